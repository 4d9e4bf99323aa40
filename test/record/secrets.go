//go:build linux

package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"time"
)

var (
	token       = rand.Text() + rand.Text()
	masterKey   = []byte(rand.Text() + rand.Text())[:32]
	customerKey = []byte(rand.Text() + rand.Text())[:32]
	defaultKey  accessKey
)

func writeRunFile(name string, data []byte) (path string) {
	path = filepath.Join(*runDirectory, name)
	requireSuccess(os.WriteFile(path, data, 0o600))
	return path
}

// rotateMasterKey appends a key, which comes into use once every node has restarted.
func rotateMasterKey() {
	lines := base64.StdEncoding.EncodeToString(masterKey) + "\n" + base64.StdEncoding.EncodeToString([]byte(rand.Text() + rand.Text())[:32]) + "\n"
	requireSuccess(os.Rename(writeRunFile("master.key.new", []byte(lines)), filepath.Join(*runDirectory, "master.key")))
}

// writeSecretFiles creates master.key, tls.crt and tls.key, and makes transport trust the certificate.
func writeSecretFiles() {
	writeRunFile("master.key", []byte(base64.StdEncoding.EncodeToString(masterKey)+"\n"))
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireSuccess(err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(0, 1, 0)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireSuccess(err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	requireSuccess(err)
	encodedCertificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	writeRunFile("tls.crt", encodedCertificate)
	writeRunFile("tls.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(encodedCertificate)
}
