package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// maxInlineBytes is the largest map, delta or batch of reports in one response. The response to a
	// heartbeat shares its connection with Raft.
	maxInlineBytes  = 1 << 20
	pageConcurrency = 8
	pageTimeout     = 10 * time.Second
)

var mapPageMethod = rpc.NewMethod[MapPageRequest, MapPageResponse](0x0430, rpc.ClassBulk)

// offerMap returns either clusterMap, one of the view's maps, or the manifest from which receiveMap fetches it.
func offerMap(transport *rpc.Transport, view *topology.View, clusterMap *topology.Map) (*topology.Map, *MapOffer) {
	if clusterMap.SizeVT() <= maxInlineBytes || failpoint.IsEnabled("send-map-in-one-message") {
		return clusterMap, nil
	}
	return nil, &MapOffer{Manifest: view.Paginate(clusterMap).Manifest, Address: transport.Address()}
}

func serveMapPages(transport *rpc.Transport, view *topology.View) {
	// Declaring the handler with ClassJoin admits joining nodes too.
	mapPageMethod.WithClass(rpc.ClassJoin).Handle(transport, func(_ context.Context, _ rpc.Peer, request *MapPageRequest) (*MapPageResponse, error) {
		paged := view.Paginate(view.Snapshot().Map)
		if page := paged.Pages[string(request.Hash)]; page != nil {
			return &MapPageResponse{Page: page}, nil
		}
		return &MapPageResponse{Manifest: paged.Manifest}, nil
	})
}

// mapReplacedError says that the source no longer has a page, because it has a newer map.
type mapReplacedError struct{ manifest *topology.MapManifest }

func (mapReplacedError) Error() string { return "the cluster map was replaced" }

// receiveMap returns inline if offer is nil. Otherwise it fetches the pages that view lacks, and returns the offered
// map or a newer one. view is nil on a node that is joining.
func receiveMap(ctx context.Context, transport *rpc.Transport, view *topology.View, inline *topology.Map, offer *MapOffer) (*topology.Map, error) {
	if offer == nil {
		return inline, nil
	}
	method, pages := mapPageMethod.WithClass(rpc.ClassJoin), topology.Pages{}
	if view != nil {
		method, pages = mapPageMethod, maps.Clone(view.Paginate(view.Snapshot().Map).Pages)
	}
	fetchPage := func(ctx context.Context, hash []byte) (*topology.Map, error) {
		ctx, cancel := context.WithTimeout(ctx, pageTimeout)
		defer cancel()
		response, err := method.Call(ctx, transport, offer.Address, &MapPageRequest{Hash: hash})
		if err != nil {
			return nil, fmt.Errorf("fetch the cluster map from %s: %w", offer.Address, err)
		}
		if response.Page == nil {
			return nil, mapReplacedError{response.Manifest}
		}
		return response.Page, nil
	}
	for manifest := offer.Manifest; ; {
		received, err := loadPagedMap(ctx, manifest, pages, fetchPage)
		replaced, isReplaced := errors.AsType[mapReplacedError](err)
		if !isReplaced {
			return received, err
		}
		manifest = replaced.manifest
	}
}

// loadPagedMap returns the map of manifest. It adds the missing pages to pages, also if it then fails.
func loadPagedMap(
	ctx context.Context, manifest *topology.MapManifest, pages topology.Pages,
	loadPage func(ctx context.Context, hash []byte) (*topology.Map, error),
) (*topology.Map, error) {
	missing := slices.DeleteFunc(slices.Clone(manifest.GetPageHashes()), func(hash []byte) bool { return pages[string(hash)] != nil })
	loaded := make([]*topology.Map, len(missing))
	err := forEachPage(ctx, len(missing), func(ctx context.Context, index int) (err error) {
		loaded[index], err = loadPage(ctx, missing[index])
		return err
	})
	for index, hash := range missing {
		pages[string(hash)] = loaded[index]
	}
	if err != nil {
		return nil, err
	}
	return pages.AssembleMap(manifest)
}

// forEachPage runs operation for pageConcurrency indexes at a time, and cancels the rest at the first error.
func forEachPage(ctx context.Context, pageCount int, operation func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pageConcurrency)
	for index := range pageCount {
		group.Go(func() error { return operation(ctx, index) })
	}
	return group.Wait()
}
