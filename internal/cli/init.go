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
	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/outbound"
)

type initOptions struct {
	nodes    int
	beside   bool
	grow     bool
	wait     time.Duration
	certFile string
	// from is the backup, or with fromBucket the bucket, whose settings are loaded before any write is taken.
	from       string
	fromBucket bool
	source     backup.BucketOptions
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
	c.bindSecretsKey(cmd)
	f := cmd.Flags()
	f.IntVar(&o.nodes, "nodes", 0, "wait for at least this many nodes, if --join does not name them all")
	f.BoolVar(&o.beside, "beside", false, "go on though another cluster has members at these nodes' addresses, or uses their bucket")
	f.BoolVar(&o.grow, "grow", false, "found nothing, but tell a single node that waits that its cluster has never had another member")
	f.StringVar(&o.from, "from", "", "take no write until the tenants' settings and tokens are loaded from this `backup`")
	f.BoolVar(&o.fromBucket, "from-bucket", false, "--from is no backup, but the --bucket of a cluster that has been lost")
	f.StringVar(&o.source.Cluster, "cluster-id", "", "with --from-bucket, which of several clusters to load")
	f.DurationVar(&o.wait, "wait", 10*time.Second, "how long to wait for the nodes")
	f.StringVar(&o.certFile, "tls-cert", "", "trust only a node with the certificate in this PEM `file`, by any name")
	cmd.MarkFlagsMutuallyExclusive("grow", "from")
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
	if err := c.checkSource(o); err != nil {
		return err
	}
	path := fmt.Sprintf("/admin/init?nodes=%d&beside=%t&for_restore=%t&grow=%t", o.nodes, o.beside, o.from != "", o.grow)
	var founded adminapi.Founded
	waiting := func(reason error) { fmt.Fprintln(c.log, "Waiting:", reason) }
	err = client.Retry(c.ctx, o.wait, waiting, func() (err error) {
		founded, err = call[adminapi.Founded](c, http.MethodPost, path, nil)
		return err
	})
	if client.StatusOf(err) == http.StatusConflict {
		if founded.ClusterID = c.unfinishedFounding(o); founded.ClusterID == "" {
			return attention("%w", err)
		}
	} else if err != nil {
		return err
	}
	if founded.LacksAlertmanager {
		fmt.Fprintln(c.log, "Warning: this node", noAlertmanager)
	}
	if err := c.show(founded, func(t table) { t.row(founded.ClusterID) }); err != nil || o.from == "" {
		return err
	}
	return c.loadSettings(o)
}

// checkSource fails if --from cannot be read, since the cluster would then take no writes.
func (c *invocation) checkSource(o initOptions) error {
	switch {
	case o.from == "" && (o.fromBucket || o.source.Cluster != ""):
		return misuse("--from-bucket and --cluster-id need --from")
	case o.from == "":
		return nil
	case o.fromBucket:
		from, err := bucket.Open(o.from)
		if err != nil {
			return err
		}
		return backup.CheckBucket(c.ctx, from, o.source)
	}
	store, err := backup.OpenStore(o.from, false)
	if err != nil {
		return err
	}
	return backup.Check(c.ctx, store)
}

// unfinishedFounding returns the cluster's ID if an earlier run has founded it, and has not loaded its settings.
func (c *invocation) unfinishedFounding(o initOptions) string {
	if o.from == "" {
		return ""
	}
	d, err := get[backup.Description](c, "/admin/backup/catalog")
	if err != nil || !d.AwaitsSettings {
		return ""
	}
	return fmt.Sprintf("%016x", d.InitialCluster.Cluster.ID)
}

func (c *invocation) loadSettings(o initOptions) error {
	c.cluster = c.cluster.As("")
	done, err := c.runRestore(o.from, o.fromBucket, backup.RestoreOptions{SettingsOnly: true}, o.source)
	if err != nil {
		return fmt.Errorf("the cluster is founded, and takes no writes until this command or tidemark restore has loaded its settings: %w", err)
	}
	fmt.Fprintf(c.log, "Loaded the settings of %s, whose senders may now write. Load the rest with tidemark restore.\n", plural(done.Tenants, "tenant"))
	if done.Tokens > 0 {
		fmt.Fprintln(c.log, adviceOnTokens(done.Tokens))
	}
	return c.reportLeftOut(done.LeftOut)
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
	transport := outbound.NewTransport()
	transport.TLSClientConfig = &tls.Config{InsecureSkipVerify: true, VerifyConnection: verify}
	transport.Proxy = nil // A node's own name is often known only inside its network.
	return transport, nil
}
