package credentials

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestACertificateIsReplacedOnlyByAMatchingPair(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		cfg := Config{CertFile: filepath.Join(dir, "cert"), KeyFile: filepath.Join(dir, "key"), Logger: slog.New(slog.DiscardHandler)}
		write := func(path, kind string, der []byte, err error) {
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
		}
		writeCertificate := func(serial int64) (writeKey func()) {
			public, private, _ := ed25519.GenerateKey(nil)
			template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
			der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
			write(cfg.CertFile, "CERTIFICATE", der, err)
			return func() {
				der, err := x509.MarshalPKCS8PrivateKey(private)
				write(cfg.KeyFile, "PRIVATE KEY", der, err)
			}
		}
		writeCertificate(1)()
		c, err := Load(cfg)
		require.NoError(t, err)
		go c.Watch(t.Context(), nil)
		server := c.TLSConfig()
		servedLater := func() int64 {
			time.Sleep(reloadInterval)
			synctest.Wait()
			certificate, err := server.GetCertificate(nil)
			require.NoError(t, err)
			return certificate.Leaf.SerialNumber.Int64()
		}
		writeKey := writeCertificate(2)
		require.EqualValues(t, 1, servedLater())
		writeKey()
		require.EqualValues(t, 2, servedLater())
	})
}
