// Package credentials reads a node's TLS certificate and its cluster's secrets, and reads them again while the node
// runs, so that either can be changed without a restart.
//
// Invariant: a file that is missing, half written or wrong never replaces what is in use.
package credentials

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// MinSecretLength is the least length of a cluster secret or an administrator's token.
	MinSecretLength = 16
	// reloadInterval is for places such as Kubernetes, where files change and nobody sends a signal.
	reloadInterval = 10 * time.Second
)

// Config says where the credentials are. Any of them may be left out.
type Config struct {
	CertFile, KeyFile string
	// Secret is a cluster secret that never changes. SecretFile holds one or more instead, one to a line.
	Secret, SecretFile string
	Logger             *slog.Logger
}

// Credentials are those that a node uses now.
type Credentials struct {
	// Keyring is nil if there is no cluster secret.
	Keyring *rpc.Keyring

	cfg         Config
	certificate atomic.Pointer[tls.Certificate]
	secrets     []string
}

// Load reads the credentials for the first time.
func Load(cfg Config) (*Credentials, error) {
	c := &Credentials{cfg: cfg}
	_, certErr := c.loadCertificate()
	_, secretErr := c.loadSecrets()
	return c, errors.Join(certErr, secretErr)
}

// TLSConfig returns the configuration for serving HTTPS, or nil if there is no certificate.
func (c *Credentials) TLSConfig() *tls.Config {
	if c.certificate.Load() == nil {
		return nil
	}
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil },
		NextProtos:     []string{"http/1.1"},
	}
}

// CertificateExpiry returns when the certificate expires, and false if there is none.
func (c *Credentials) CertificateExpiry() (time.Time, bool) {
	if certificate := c.certificate.Load(); certificate != nil {
		return certificate.Leaf.NotAfter, true
	}
	return time.Time{}, false
}

// Watch reads the files again every few seconds and at each signal, until ctx ends.
func (c *Credentials) Watch(ctx context.Context, signals <-chan os.Signal) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
			c.cfg.Logger.Info("reading the certificate and the cluster secrets again, on SIGHUP")
		case <-ticker.C:
		}
		if changed, err := c.loadCertificate(); err != nil {
			c.cfg.Logger.Error("the old certificate stays in use", "error", err)
		} else if changed {
			c.cfg.Logger.Info("a new certificate is in use", "expires", c.certificate.Load().Leaf.NotAfter)
		}
		if changed, err := c.loadSecrets(); err != nil {
			c.cfg.Logger.Error("the old cluster secrets stay in use", "error", err)
		} else if changed {
			c.cfg.Logger.Info("new cluster secrets are in use", "accepted", len(c.secrets))
		}
	}
}

func (c *Credentials) loadCertificate() (changed bool, _ error) {
	if c.cfg.CertFile == "" {
		return false, nil
	}
	certificate, err := tls.LoadX509KeyPair(c.cfg.CertFile, c.cfg.KeyFile)
	if err != nil {
		return false, fmt.Errorf("--tls-cert and --tls-key must be a matching pair of PEM files: %w", err)
	}
	old := c.certificate.Swap(&certificate)
	return old == nil || !old.Leaf.Equal(certificate.Leaf), nil
}

func (c *Credentials) loadSecrets() (changed bool, _ error) {
	secrets, err := c.readSecrets()
	if err != nil || slices.Equal(secrets, c.secrets) {
		return false, err
	}
	if c.Keyring == nil {
		c.Keyring, err = rpc.NewKeyring(secrets...)
	} else {
		err = c.Keyring.Replace(secrets)
	}
	if err != nil {
		return false, err
	}
	c.secrets = secrets
	return true, nil
}

func (c *Credentials) readSecrets() ([]string, error) {
	if c.cfg.Secret != "" {
		return []string{c.cfg.Secret}, nil
	}
	if c.cfg.SecretFile == "" {
		return nil, nil
	}
	text, err := os.ReadFile(c.cfg.SecretFile)
	if err != nil {
		return nil, fmt.Errorf("--cluster-secret-file: %w", err)
	}
	var secrets []string
	for line := range strings.Lines(strings.TrimSpace(string(text))) {
		secrets = append(secrets, strings.TrimSpace(line))
	}
	if len(secrets) == 0 || slices.ContainsFunc(secrets, func(s string) bool { return len(s) < MinSecretLength }) {
		return nil, fmt.Errorf("--cluster-secret-file must have one secret of at least %d characters on each line", MinSecretLength)
	}
	return secrets, nil
}
