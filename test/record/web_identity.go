//go:build linux

package main

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"
)

// issuerPortOffset follows the admin ports of at most 99 nodes.
const issuerPortOffset = adminPortOffset + 99

// roleKey is the parent of the sessions of web identities.
var roleKey = accessKey{ID: "TYRECORDROLEPARENT", Secret: rand.Text() + rand.Text()}

var issuerKey *rsa.PrivateKey

func getIssuerAddress() string { return fmt.Sprintf("127.0.0.1:%d", *basePort+issuerPortOffset) }

// startIssuer serves OpenID Connect discovery on loopback, and writes roles.yaml.
func startIssuer() {
	var err error
	issuerKey, err = rsa.GenerateKey(rand.Reader, 2048)
	requireSuccess(err)
	listener, err := net.Listen("tcp", getIssuerAddress())
	requireSuccess(err)
	routes := http.NewServeMux()
	routes.HandleFunc("/.well-known/openid-configuration", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"issuer":"http://%s","jwks_uri":"http://%[1]s/keys"}`, getIssuerAddress())
	})
	routes.HandleFunc("/keys", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"keys":[{"kty":"RSA","kid":"1","alg":"RS256","use":"sig","e":"AQAB","n":%q}]}`, base64.RawURLEncoding.EncodeToString(issuerKey.N.Bytes()))
	})
	go func() { requireSuccess(http.Serve(listener, routes)) }()
	writeRunFile("roles.yaml", fmt.Appendf(nil, `{"roles":[{"name":"engine","issuer":"http://%s","audience":"tyto","subjects":["job-*"],"access_key":%q}]}`, getIssuerAddress(), roleKey.ID))
}

func assumeWebIdentity(subject string, lifetime time.Duration) (*accessKey, response) {
	encode := base64.RawURLEncoding.EncodeToString
	signed := encode([]byte(`{"alg":"RS256","kid":"1"}`)) + "." +
		encode(fmt.Appendf(nil, `{"iss":"http://%s","aud":"tyto","sub":%q,"exp":%d}`, getIssuerAddress(), subject, time.Now().Add(lifetime).Unix()))
	digest := sha256.Sum256([]byte(signed))
	signature, err := rsa.SignPKCS1v15(nil, issuerKey, crypto.SHA256, digest[:])
	requireSuccess(err)
	return requestSession(nil, url.Values{"Action": {"AssumeRoleWithWebIdentity"}, "RoleArn": {"arn:aws:iam::000000000000:role/engine"}, "WebIdentityToken": {signed + "." + encode(signature)}})
}

func runWebIdentityRound() {
	session, _ := assumeWebIdentity("job-1", time.Hour)
	if session == nil {
		return
	}
	promiseWebIdentity.verifyStatus("read", sendRequest(chooseNode(), request{method: "HEAD", path: "/lake/source", key: session}), 200)
	promiseWebIdentity.verifyStatus("write", sendRequest(chooseNode(), request{method: "PUT", path: "/lake/probe", key: session}), 403)
	// The lifetimes exceed the steps of the clocks.
	for subject, lifetime := range map[string]time.Duration{"other": time.Hour, "job-expired": -time.Hour} {
		if _, answer := assumeWebIdentity(subject, lifetime); answer.isDefinite() {
			promiseWebIdentity.verify(answer.status >= 400, "the subject %s: %v", subject, answer)
		}
	}
}
