package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// lookupTimeout lets the system's resolver try every DNS server, at 5 s each.
	lookupTimeout = 30 * time.Second
	// maxRefreshWait is how long a dial waits for a lookup before it uses the previous result.
	maxRefreshWait = connectTimeout / 4
)

// hostResolver runs lookups that outlast the dials that start them. A dial has less time than the
// system's resolver waits for a silent DNS server, so its own lookup would never reach the second one.
type hostResolver struct {
	lookupHost func(ctx context.Context, host string) ([]string, error)

	mutex sync.Mutex
	hosts map[string]*hostEntry
}

type hostEntry struct {
	// addresses outlast a lookup that fails for any reason but an unknown name.
	addresses []string
	err       error
	// lookupDone is nil while no lookup runs.
	lookupDone chan struct{}
}

// resolveHost returns at least one address, or an error.
func (r *hostResolver) resolveHost(ctx context.Context, host string) ([]string, error) {
	r.mutex.Lock()
	entry := r.hosts[host]
	if entry == nil {
		entry = &hostEntry{err: fmt.Errorf("lookup %s: no DNS server has answered yet", host)}
		r.hosts[host] = entry
	}
	if entry.lookupDone == nil {
		entry.lookupDone = make(chan struct{})
		go r.refreshEntry(context.WithoutCancel(ctx), host, entry)
	}
	lookupDone := entry.lookupDone
	var refreshTimeout <-chan time.Time
	if len(entry.addresses) > 0 {
		refreshTimeout = time.After(maxRefreshWait)
	}
	r.mutex.Unlock()

	select {
	case <-lookupDone:
	case <-refreshTimeout:
	case <-ctx.Done():
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(entry.addresses) == 0 {
		return nil, entry.err
	}
	return entry.addresses, nil
}

func (r *hostResolver) refreshEntry(ctx context.Context, host string, entry *hostEntry) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, err := r.lookupHost(ctx, host)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure, isDNSError := errors.AsType[*net.DNSError](err); err == nil || isDNSError && failure.IsNotFound {
		entry.addresses = addresses
	}
	close(entry.lookupDone)
	entry.err, entry.lookupDone = err, nil
}
