package control

import (
	"bytes"
	"context"
	"fmt"
	"maps"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	mapRowName = "cluster-map"
	// manifestPrefix is an invalid protobuf tag, which tells a manifest from the whole map that release 0.1 stored.
	manifestPrefix = "\x00"
)

// rootTable is the part of metadataclient.Client that stores the map.
type rootTable interface {
	GetRootRow(ctx context.Context, name string) (value []byte, version uint64, err error)
	SwapRootRow(ctx context.Context, name string, expectedVersion uint64, value []byte) (uint64, error)
	ListMapPages(ctx context.Context) (map[string]uint64, error)
	GetMapPage(ctx context.Context, hash string) ([]byte, error)
	SwapMapPage(ctx context.Context, hash string, expectedVersion, newVersion uint64, content []byte) error
}

// storedMap is one version of the map's row in the root shard. The row holds a manifest, and each page has a
// row of its own. On the disks of release 0.1 it holds the whole map instead.
//
// A change writes its new pages, and then swaps the map's row, which alone commits it. A page's row has the
// version of the map's row that it was written for. The writer of version v deletes the pages up to version v that
// its manifest lacks. A later writer that needs such a page raises the page's version first, so a delayed
// deletion conflicts.
type storedMap struct {
	table      rootTable
	rowVersion uint64
	// manifest has the whole map as its header, and no pages, if the row does.
	manifest *topology.MapManifest
}

func readStoredMap(ctx context.Context, table rootTable) (*storedMap, error) {
	encoded, rowVersion, err := table.GetRootRow(ctx, mapRowName)
	if err != nil {
		return nil, err
	}
	manifest := &topology.MapManifest{Header: &topology.Map{}}
	if encodedManifest, isPaged := bytes.CutPrefix(encoded, []byte(manifestPrefix)); isPaged {
		err = manifest.UnmarshalVT(encodedManifest)
	} else {
		err = manifest.Header.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the cluster map: %w", err)
	}
	return &storedMap{table, rowVersion, manifest}, nil
}

// ReadCommittedMap returns a map that includes every change committed before the call.
func ReadCommittedMap(ctx context.Context, table rootTable, view *topology.View) (*topology.Map, error) {
	var loadError error
	for failedRowVersion := uint64(0); ; {
		stored, err := readStoredMap(ctx, table)
		if err != nil {
			return nil, err
		}
		known := view.Snapshot().Map
		if stored.isIncludedIn(known) {
			return known, nil
		}
		// A change deletes the pages that it has replaced, so a failure is final only if the row is unchanged.
		if loadError != nil && stored.rowVersion == failedRowVersion {
			return nil, loadError
		}
		loaded, err := stored.loadMap(ctx, view.Paginate(known).Pages)
		if err == nil {
			return loaded, nil
		}
		loadError, failedRowVersion = err, stored.rowVersion
	}
}

func (s *storedMap) getMapVersion() uint64 { return s.manifest.Header.Version }

func (s *storedMap) isIncludedIn(clusterMap *topology.Map) bool {
	return clusterMap.IncludesVersion(s.getMapVersion(), s.manifest.Header.GetNonce())
}

// loadMap reads only the pages that are not in known.
func (s *storedMap) loadMap(ctx context.Context, known topology.Pages) (*topology.Map, error) {
	if len(s.manifest.PageHashes) == 0 {
		return s.manifest.Header, nil
	}
	return loadPagedMap(ctx, s.manifest, maps.Clone(known), func(ctx context.Context, hash []byte) (*topology.Map, error) {
		encoded, err := s.table.GetMapPage(ctx, string(hash))
		if err != nil || len(encoded) == 0 {
			return nil, err
		}
		page := &topology.Map{}
		return page, page.UnmarshalVT(encoded)
	})
}

// replaceMap commits next, or returns metadata.ErrConflict. previous is that of topology.Paginate.
func (s *storedMap) replaceMap(ctx context.Context, next *topology.Map, previous *topology.PagedMap) error {
	if failpoint.IsEnabled("store-map-in-one-row") {
		return s.swapRow(ctx, "", next)
	}
	paged := topology.Paginate(next, previous)
	pageVersions, err := s.table.ListMapPages(ctx)
	if err != nil {
		return err
	}
	if err := s.writePages(ctx, paged.Pages, pageVersions); err != nil {
		return err
	}
	if err := s.swapRow(ctx, manifestPrefix, paged.Manifest); err != nil {
		return err
	}
	var unused []string
	for hash, version := range pageVersions {
		if paged.Pages[hash] == nil && version <= s.rowVersion+1 {
			unused = append(unused, hash)
		}
	}
	// The next change deletes the pages that remain after a failure.
	_ = forEachPage(ctx, len(unused), func(ctx context.Context, index int) error {
		return s.table.SwapMapPage(ctx, unused[index], pageVersions[unused[index]], 0, nil)
	})
	return nil
}

func (s *storedMap) swapRow(ctx context.Context, prefix string, message interface{ MarshalVT() ([]byte, error) }) error {
	encoded, err := message.MarshalVT()
	if err == nil {
		_, err = s.table.SwapRootRow(ctx, mapRowName, s.rowVersion, append([]byte(prefix), encoded...))
	}
	return err
}

// writePages skips the stored pages that the current manifest lists, or that an earlier attempt has written.
func (s *storedMap) writePages(ctx context.Context, pages topology.Pages, pageVersions map[string]uint64) error {
	isListed := map[string]bool{}
	for _, hash := range s.manifest.PageHashes {
		isListed[string(hash)] = true
	}
	var hashes []string
	for hash := range pages {
		version := pageVersions[hash]
		mayBeDeleted := !isListed[hash] && version <= s.rowVersion && !failpoint.IsEnabled("reuse-unlisted-map-page")
		if version == 0 || mayBeDeleted {
			hashes = append(hashes, hash)
		}
	}
	return forEachPage(ctx, len(hashes), func(ctx context.Context, index int) error {
		encoded, err := pages[hashes[index]].MarshalVT()
		if err != nil {
			return err
		}
		return s.table.SwapMapPage(ctx, hashes[index], pageVersions[hashes[index]], s.rowVersion+1, encoded)
	})
}
