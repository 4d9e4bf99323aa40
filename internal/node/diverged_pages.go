package node

import (
	"bytes"
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/loss"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataserver "github.com/tyto-store/tyto/internal/metadata/server"
)

// excludedStoreIdleTimeout is how long the excluded journal stores stay readable after a page, so that a search opens them once.
const excludedStoreIdleTimeout = 10 * time.Second

// divergedPageServer reads the node's diverged replicas for package loss. Its fields belong to serve.
type divergedPageServer struct {
	*services
	excludedStores []*journal.ClosedStore
	// readers is nil until the first page, and again after excludedStoreIdleTimeout.
	readers []metadataserver.PageReader
}

func (s *services) startDivergedPageServer() {
	server, calls := &divergedPageServer{services: s}, make(chan func())
	s.node.startLoop(func(ctx context.Context) { server.serve(ctx, calls) })
	loss.ServeDivergedPages(s.node.transport, func(ctx context.Context, request *metadata.ReadRequest) (response *metadata.ReadResponse, err error) {
		done := make(chan struct{})
		select {
		case calls <- func() { response, err = server.readPage(request); close(done) }:
			<-done
			return response, err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.node.ctx.Done():
			return nil, s.node.ctx.Err()
		}
	})
}

func (p *divergedPageServer) serve(ctx context.Context, calls <-chan func()) {
	defer p.closeStores()
	for idleTimeout := (<-chan time.Time)(nil); ; {
		select {
		case call := <-calls:
			call()
			idleTimeout = time.After(excludedStoreIdleTimeout)
		case <-idleTimeout:
			p.closeStores()
		case <-ctx.Done():
			return
		}
	}
}

func (p *divergedPageServer) openStores() (err error) {
	if p.excludedStores, err = p.node.stores.OpenClosedDivergedStores(); err != nil {
		return err
	}
	p.readers = []metadataserver.PageReader{p.metadataServer.ReadLeaderlessPage}
	for _, store := range p.excludedStores {
		reader, err := metadataserver.LoadClosedStore(store)
		if err != nil {
			return err
		}
		p.readers = append(p.readers, reader)
	}
	return nil
}

func (p *divergedPageServer) closeStores() {
	for _, store := range p.excludedStores {
		if err := store.Close(); err != nil {
			p.node.logger.Warn("cannot close an excluded journal store", "error", err)
		}
	}
	p.excludedStores, p.readers = nil, nil
}

// readPage returns the rows of all stores, in any order. They are complete only before the resume key.
func (p *divergedPageServer) readPage(request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	if p.readers == nil {
		if err := p.openStores(); err != nil {
			p.closeStores()
			return nil, err
		}
	}
	merged := &metadata.ReadResponse{}
	for _, readPage := range p.readers {
		response, err := readPage(request)
		if err != nil {
			return nil, err
		}
		merged.Rows = append(merged.Rows, response.Rows...)
		if key := response.ResumeKey; len(key) > 0 && (merged.ResumeKey == nil || bytes.Compare(key, merged.ResumeKey) < 0) {
			merged.ResumeKey = key
		}
	}
	return merged, nil
}
