package rpc

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
)

// protocolName is negotiated with ALPN. An incompatible change of the framing takes a new name, and
// a node offers every name that it implements.
const protocolName = "tyto/2"

var errWrongToken = errors.New("the peer has a different join token")

// newTLSConfig derives one Ed25519 key from token. Each end accepts only a peer that signs the
// handshake with that key, so no certificate authority, host name or wall clock is involved.
func newTLSConfig(token string) (*tls.Config, error) {
	if token == "" {
		return nil, errors.New("rpc: Config.Token is empty")
	}
	seed, err := hkdf.Key(sha256.New, []byte(token), nil, "tyto node identity 1", ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("rpc: derive the node key: %w", err)
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey := privateKey.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("rpc: create the node certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		NextProtos:   []string{protocolName, version1ProtocolName},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection replaces the verification of the chain and the host name.
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return errWrongToken
			}
			if state.NegotiatedProtocol != protocolName && state.NegotiatedProtocol != version1ProtocolName {
				return fmt.Errorf("the peer's protocol is %q, expected %q", state.NegotiatedProtocol, protocolName)
			}
			return nil
		},
	}, nil
}
