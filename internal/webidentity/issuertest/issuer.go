// Package issuertest is an OpenID Connect issuer on loopback, for tests.
package issuertest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"
)

// Issuer publishes one signing key over HTTPS.
type Issuer struct {
	*httptest.Server
	// FetchCount counts the requests for the keys, which fail while IsDown.
	FetchCount atomic.Int64
	IsDown     atomic.Bool

	t   testing.TB
	key atomic.Pointer[jose.JSONWebKey]
}

// Start returns an issuer that stops with the test.
func Start(t testing.TB) *Issuer {
	issuer, routes := &Issuer{t: t}, http.NewServeMux()
	issuer.RotateKey()
	routes.HandleFunc("/.well-known/openid-configuration", func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, `{"issuer": "https://%s", "jwks_uri": "https://%[1]s/keys"}`, request.Host)
	})
	routes.HandleFunc("/keys", func(writer http.ResponseWriter, _ *http.Request) {
		if issuer.FetchCount.Add(1); issuer.IsDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(writer).Encode(map[string][]any{"keys": {map[string]string{"kty": "unknown"}, issuer.key.Load().Public()}})
	})
	issuer.Server = httptest.NewTLSServer(routes)
	t.Cleanup(issuer.Close)
	return issuer
}

// RotateKey replaces the signing key.
func (i *Issuer) RotateKey() { i.ReplaceKey(rand.Text()) }

// ReplaceKey is RotateKey with a given key ID, which may be empty.
func (i *Issuer) ReplaceKey(id string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(i.t, err)
	i.key.Store(&jose.JSONWebKey{Key: key, KeyID: id})
}

// GetClaims returns claims that may assume the role of WriteRoles for a day.
func (i *Issuer) GetClaims() jwt.Claims {
	return jwt.Claims{Issuer: i.URL, Audience: jwt.Audience{"tyto"}, Subject: "lake:trino", Expiry: jwt.NewNumericDate(time.Now().Add(24 * time.Hour))}
}

// Sign returns a token.
func (i *Issuer) Sign(claims jwt.Claims) string {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: i.key.Load()}, nil)
	require.NoError(i.t, err)
	token, err := jwt.Signed(signer).Claims(claims).Serialize()
	require.NoError(i.t, err)
	return token
}

// WriteRoles returns the path of a file with the role "engine", for the subjects "lake:*".
func (i *Issuer) WriteRoles(accessKeyID string) string {
	directory := i.t.TempDir()
	authorityPath, path := filepath.Join(directory, "ca.pem"), filepath.Join(directory, "roles.yaml")
	require.NoError(i.t, os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: i.Certificate().Raw}), 0o600))
	const format = `roles: [{name: engine, issuer: %q, audience: tyto, subjects: ["lake:*"], access_key: %q, ca_file: %q}]`
	require.NoError(i.t, os.WriteFile(path, fmt.Appendf(nil, format, i.URL, accessKeyID, authorityPath), 0o600))
	return path
}
