package cli

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func createCertificate(t *testing.T, serialNumber int64) (certificatePEM, keyPEM []byte) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber)}
	certificate, err := x509.CreateCertificate(nil, template, template, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
}

func TestRenewedCertificateIsServedOnceBothFilesMatch(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		files := &certificateFiles{certificatePath: filepath.Join(directory, "cert.pem"), keyPath: filepath.Join(directory, "key.pem")}
		requireSerialNumber := func(expected int64) {
			time.Sleep(3 * certificatePollInterval)
			synctest.Wait()
			served, err := files.getCertificate(nil)
			require.NoError(t, err)
			require.Equal(t, expected, served.Leaf.SerialNumber.Int64())
		}
		_, err := files.load()
		require.ErrorIs(t, err, os.ErrNotExist)
		certificate, key := createCertificate(t, 1)
		require.NoError(t, os.WriteFile(files.certificatePath, certificate, 0o600))
		require.NoError(t, os.WriteFile(files.keyPath, key, 0o600))
		_, err = files.load()
		require.NoError(t, err)
		var log bytes.Buffer
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go files.reloadPeriodically(ctx, slog.New(slog.NewTextHandler(&log, nil)))

		certificate, key = createCertificate(t, 2)
		require.NoError(t, os.WriteFile(files.certificatePath, certificate, 0o600))
		requireSerialNumber(1)
		require.NoError(t, os.Remove(files.keyPath))
		requireSerialNumber(1)
		require.NoError(t, os.WriteFile(files.keyPath, key, 0o600))
		requireSerialNumber(2)
		require.Equal(t, 2, strings.Count(log.String(), "level=WARN"), log.String())
		require.Equal(t, 1, strings.Count(log.String(), "reloaded"), log.String())
	})
}
