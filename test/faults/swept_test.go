//go:build faults

package faults

import (
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/verify"
	"github.com/harborlight/tidemark/lab/verify/fault"
)

// runSwept adds runs whose writes take the lane, as those of a busy cluster do. The other runs are too light for that.
func runSwept(t *testing.T, binary string) {
	runApart(t, binary, "swept-intake-paused", func(t *testing.T) {
		run(t, verify.Config{Binary: binary, Seed: 1, Scenario: "intake-paused", Speed: 5, Swept: true})
	})
	runApart(t, binary, "swept-with-tls", func(t *testing.T) {
		run(t, verify.Config{
			Binary: binary, Seed: 31, Duration: time.Minute, Speed: 5, Swept: true, Certificate: loopbackCertificate(t),
			Faults: []fault.Kind{fault.Kill, fault.Pause, fault.Isolate, fault.Restart, fault.Reshard},
		})
	})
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
