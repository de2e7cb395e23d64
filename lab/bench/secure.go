package bench

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/pflag"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
)

// security is how the clients reach the nodes, which real senders do with TLS and a token.
type security struct {
	tls, tokens bool
	// trust has the certificate of a cluster of the benchmark's own. It is nil without TLS.
	trust       *tls.Config
	certificate []byte // with its key
}

func (s *security) flags(f *pflag.FlagSet) {
	f.BoolVar(&s.tls, "tls", false, "have them serve TLS, with a certificate that is made for the run")
	f.BoolVar(&s.tokens, "tokens", false, "have them require credentials, and give each tenant's agents a token")
}

// completeSecurity makes the credentials that the flags call for.
func (o *options) completeSecurity() error {
	switch {
	case o.running() && (o.tls || o.format == agents.GRPC):
		return errors.New("--tls and --format otlp-grpc need nodes that the benchmark starts itself")
	case o.format == agents.Datadog && (o.fleet.Irregular || o.fleet.Interval%time.Second != 0):
		return errors.New("the times in Datadog's format are whole seconds: give such an --interval, and leave out --irregular")
	}
	o.fleet.WholeSeconds = o.format == agents.Datadog
	if o.tokens && !o.running() {
		o.token = rand.Text()
	}
	if !o.tls {
		return nil
	}
	return o.makeCertificate()
}

func (s *security) makeCertificate() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().AddDate(1, 0, 0)}
	public, publicErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, privateErr := x509.MarshalPKCS8PrivateKey(key)
	s.certificate = append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: public}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
	s.trust = &tls.Config{RootCAs: x509.NewCertPool()}
	s.trust.RootCAs.AppendCertsFromPEM(s.certificate)
	return errors.Join(publicErr, privateErr)
}

// startCluster starts nodes with the ports and credentials that the flags call for.
func (s *servers) startCluster(ctx context.Context, cfg localcluster.Config) (*localcluster.Cluster, error) {
	if s.tokens {
		cfg.Env = append(cfg.Env, "TIDEMARK_ADMIN_TOKEN="+s.token)
	}
	if s.tls {
		cfg.Certificate = filepath.Join(s.dir, "certificate.pem")
		if err := os.WriteFile(cfg.Certificate, s.certificate, 0o600); err != nil {
			return nil, err
		}
	}
	if args := cfg.Args; s.format == agents.GRPC {
		cfg.Args = func(node int) []string {
			s.grpc = append(s.grpc, localcluster.FreeAddress())
			return append([]string{"--grpc-listen", s.grpc[node]}, args(node)...)
		}
	}
	return localcluster.Start(ctx, cfg)
}

// issueTokens gives each tenant's agents a token of their own, with --tokens.
func (r *run) issueTokens(ctx context.Context) error {
	if !r.tokens {
		return nil
	}
	return forEach(ctx, r.fleet.Tenants, func(ctx context.Context, t *fleet.Tenant) error {
		grant := fmt.Sprintf(`{"name": "agents", "tenant": %q, "scopes": ["write"]}`, t.ID)
		reply, err := r.system.operate(ctx, http.MethodPost, "/admin/tokens", "", grant)
		if err != nil {
			return err
		}
		var issued struct{ Token string }
		err = json.Unmarshal(reply, &issued)
		r.client.SetToken(t, issued.Token)
		return err
	})
}
