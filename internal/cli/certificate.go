package cli

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

const certificatePollInterval = time.Second

// certificateFiles serves the last valid pair of a certificate chain and its private key.
type certificateFiles struct {
	certificatePath, keyPath string
	current                  atomic.Pointer[tls.Certificate]
	// certificatePEM and keyPEM are the contents of current. Only load uses them.
	certificatePEM, keyPEM []byte
}

// load reports whether it replaced the current pair.
func (f *certificateFiles) load() (isReplaced bool, err error) {
	certificatePEM, certificateErr := os.ReadFile(f.certificatePath)
	keyPEM, keyErr := os.ReadFile(f.keyPath)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return false, err
	}
	if f.current.Load() != nil && bytes.Equal(certificatePEM, f.certificatePEM) && bytes.Equal(keyPEM, f.keyPEM) {
		return false, nil
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return false, err
	}
	f.current.Store(&certificate)
	f.certificatePEM, f.keyPEM = certificatePEM, keyPEM
	return true, nil
}

func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return f.current.Load(), nil
}

// reloadPeriodically runs until ctx ends. The two files are not replaced atomically, so an invalid pair is
// expected for a moment, and leaves the current one in use.
func (f *certificateFiles) reloadPeriodically(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(certificatePollInterval)
	defer ticker.Stop()
	for lastFailure := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		isReplaced, err := f.load()
		if isReplaced {
			logger.Info("reloaded the S3 certificate", "path", f.certificatePath, "not_after", f.current.Load().Leaf.NotAfter)
		}
		if err == nil {
			lastFailure = ""
		} else if err.Error() != lastFailure {
			lastFailure = err.Error()
			logger.Warn("--tls-cert and --tls-key are not a valid pair; the previous certificate stays in use", "error", err)
		}
	}
}
