package webidentity

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
)

const (
	// refreshAge bounds how long a key that the issuer has withdrawn is accepted, and maxKeyAge does so while it is down.
	refreshAge = 5 * time.Minute
	maxKeyAge  = time.Hour
	// minFetchInterval keeps unauthenticated requests with unknown key IDs from loading the issuer.
	minFetchInterval = 5 * time.Second
	fetchTimeout     = 4 * time.Second
	maxDocumentSize  = 1 << 20
	// maxWaiters bounds the unauthenticated requests that a slow issuer holds.
	maxWaiters = 256
)

// keyCache holds the signing keys of one issuer.
type keyCache struct {
	issuer  string
	client  *http.Client
	getTime func() time.Time
	// fetchMutex serializes the replacements of state.
	fetchMutex  sync.Mutex
	waiterCount atomic.Int32
	state       atomic.Pointer[keyState]
}

type keyState struct {
	keys                   []jose.JSONWebKey
	fetchTime, attemptTime time.Time
	// err is that of the last attempt.
	err error
}

func newKeyCache(issuer, caFile string) (*keyCache, error) {
	if err := checkURL(issuer); err != nil {
		return nil, err
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if caFile != "" {
		certificates, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("ca_file %s has no PEM certificate", caFile)
		}
	}
	cache := &keyCache{issuer: issuer, getTime: time.Now, client: &http.Client{
		Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	cache.state.Store(&keyState{})
	return cache, nil
}

// checkURL refuses clear text except on loopback, because whoever can replace the keys can assume the roles.
func checkURL(text string) error {
	if parsed, err := url.Parse(text); err == nil && parsed.Host != "" {
		address, _ := netip.ParseAddr(parsed.Hostname())
		if parsed.Scheme == "https" || parsed.Scheme == "http" && (address.IsLoopback() || parsed.Hostname() == "localhost") {
			return nil
		}
	}
	return fmt.Errorf("the URL is %q; expected https, or http on loopback", text)
}

// selectKeys returns every key if id is empty.
func (s *keyState) selectKeys(id string) (keys []jose.JSONWebKey) {
	for _, key := range s.keys {
		if id == "" || key.KeyID == id {
			keys = append(keys, key)
		}
	}
	return keys
}

// isIssuerDown reports whether an attempt has failed so recently that the next one need not have ended.
func (s *keyState) isIssuerDown(now time.Time) bool {
	return s.err != nil && now.Sub(s.attemptTime) < minFetchInterval+fetchTimeout
}

// hasSigner reports whether a key with the ID id satisfies isSigner. It fetches the keys again if none does, because an
// issuer can replace a key and keep its ID, or use no IDs.
func (c *keyCache) hasSigner(ctx context.Context, id string, isSigner func(jose.JSONWebKey) bool) (bool, error) {
	state := c.state.Load()
	if c.getTime().Sub(state.fetchTime) < refreshAge && slices.ContainsFunc(state.selectKeys(id), isSigner) {
		return true, nil
	}
	state, err := c.refreshKeys(ctx)
	now, maxAge := c.getTime(), refreshAge
	if state.isIssuerDown(now) {
		maxAge = maxKeyAge
	}
	if now.Sub(state.fetchTime) < maxAge && slices.ContainsFunc(state.selectKeys(id), isSigner) {
		return true, nil
	}
	return false, cmp.Or(err, state.err)
}

// refreshKeys returns the earlier state and an error if too many requests wait.
func (c *keyCache) refreshKeys(ctx context.Context) (*keyState, error) {
	defer c.waiterCount.Add(-1)
	if c.waiterCount.Add(1) > maxWaiters {
		return c.state.Load(), fmt.Errorf("%d requests wait for the issuer", maxWaiters)
	}
	c.fetchMutex.Lock()
	defer c.fetchMutex.Unlock()
	next := *c.state.Load()
	if c.getTime().Sub(next.attemptTime) < minFetchInterval {
		return &next, nil
	}
	keys, err := c.fetchKeys(ctx)
	if next.attemptTime, next.err = c.getTime(), err; err == nil {
		next.keys, next.fetchTime = keys, next.attemptTime
	}
	c.state.Store(&next)
	return &next, nil
}

func (c *keyCache) fetchKeys(ctx context.Context) (keys []jose.JSONWebKey, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var discovery struct {
		Issuer  string `json:"issuer"`
		KeysURL string `json:"jwks_uri"`
	}
	if err := c.fetchDocument(ctx, strings.TrimSuffix(c.issuer, "/")+"/.well-known/openid-configuration", &discovery); err != nil {
		return nil, err
	}
	if discovery.Issuer != c.issuer {
		return nil, fmt.Errorf("the discovery document names the issuer %q; expected %q", discovery.Issuer, c.issuer)
	}
	var set struct{ Keys []json.RawMessage }
	if err := c.fetchDocument(ctx, discovery.KeysURL, &set); err != nil {
		return nil, err
	}
	for _, encoded := range set.Keys {
		// A set can also have keys of unknown types, and keys for encryption.
		if key := (jose.JSONWebKey{}); key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

func (c *keyCache) fetchDocument(ctx context.Context, address string, document any) error {
	if err := checkURL(address); err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %d", address, response.StatusCode)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxDocumentSize)).Decode(document); err != nil {
		return fmt.Errorf("GET %s: %w", address, err)
	}
	return nil
}
