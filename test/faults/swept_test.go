//go:build faults

package faults

import (
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/verify"
)

// takeTheLane has some runs' nodes serve writes as those of a busy cluster do. No run's load is heavy enough for that.
// About half of their writes then take the lane, and the run fails if too few have.
func takeTheLane(t *testing.T, cfg *verify.Config) {
	switch path.Base(t.Name()) {
	case "seed-1":
		cfg.Swept, cfg.Certificate = true, loopbackCertificate(t)
	case "seed-2", "seed-3", "seed-25", "intake-paused", "late-intake", "overload", "tenant-refused", "rolling-restart":
		cfg.Swept = true
	}
}

// loopbackCertificate returns a file with the certificate and the key of httptest's servers.
func loopbackCertificate(t *testing.T) string {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	file := filepath.Join(t.TempDir(), "certificate.pem")
	require.NoError(t, os.WriteFile(file, text, 0o600))
	return file
}
