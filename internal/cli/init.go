package cli

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/client"
)

type initOptions struct {
	nodes    int
	beside   bool
	wait     time.Duration
	certFile string
}

// InitCommand returns "tidemark init".
func InitCommand() *cobra.Command {
	var o initOptions
	c := &invocation{}
	cmd := action("init", "Found a cluster of nodes that have empty disks, and print its ID", 0, 0,
		func([]string) error { return c.found(o) })
	cmd.Long = cmd.Short + `.

Every node that --join names must answer that it is empty. Run this once, and
never from a script that runs at each start: if those nodes had lost their
disks while the rest of their cluster was down, it would found a second one.
Exits with 3 if there is a cluster.`
	cmd.Example = "  tidemark init --url http://a:9400"
	c.bind(cmd)
	f := cmd.Flags()
	f.IntVar(&o.nodes, "nodes", 0, "wait for at least this many nodes, if --join does not name them all")
	f.BoolVar(&o.beside, "beside", false, "go on though a running cluster has members at these nodes' addresses")
	f.DurationVar(&o.wait, "wait", 10*time.Second, "how long to wait for the nodes")
	f.StringVar(&o.certFile, "tls-cert", "", "trust only a node with the certificate in this PEM `file`, by any name")
	return cmd
}

func (c *invocation) found(o initOptions) (err error) {
	if err := c.refuseTenantFlag(nodesAreShared); err != nil {
		return err
	}
	if o.certFile != "" {
		if c.cluster.Transport, err = pinCertificate(o.certFile); err != nil {
			return misuse("--tls-cert: %w", err)
		}
	}
	path := fmt.Sprintf("/admin/init?nodes=%d&beside=%t", o.nodes, o.beside)
	var founded adminapi.Founded
	waiting := func(reason error) { fmt.Fprintln(c.log, "Waiting:", reason) }
	err = client.Retry(c.ctx, o.wait, waiting, func() (err error) {
		founded, err = call[adminapi.Founded](c, http.MethodPost, path, nil)
		return err
	})
	if client.StatusOf(err) == http.StatusConflict {
		return attention("%w", err)
	} else if err != nil {
		return err
	}
	return c.show(founded, func(t table) { t.row(founded.ClusterID) })
}

// pinCertificate returns a transport that accepts only the first certificate of a file. No load balancer leads to a
// node that is not ready, so the node must be called by its own name, which its certificate often lacks.
func pinCertificate(file string) (http.RoundTripper, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	pinned, _ := pem.Decode(text)
	if pinned == nil || pinned.Type != "CERTIFICATE" {
		return nil, fmt.Errorf("%s does not begin with a certificate in PEM", file)
	}
	verify := func(s tls.ConnectionState) error {
		if !bytes.Equal(s.PeerCertificates[0].Raw, pinned.Bytes) {
			return client.Permanent{Err: fmt.Errorf("the node's certificate is not the one in %s", file)}
		}
		return nil
	}
	// The comparison takes the place of the usual check of name and issuer.
	return &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true, VerifyConnection: verify}}, nil
}
