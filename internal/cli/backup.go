package cli

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/rules"
)

const placeHelp = `

PLACE is a folder, or s3://bucket/prefix. An S3-compatible store is reached with
AWS_ENDPOINT_URL, AWS_REGION and AWS's usual credentials.`

func backupCommand(c *invocation) *cobra.Command {
	var o backup.Options
	cmd := action("backup PLACE", "Copy a running cluster's samples, tenants, rules and tokens; with --tenant, only that tenant's",
		1, 1, func(args []string) error { return c.backup(args[0], o) })
	c.bindSecretsKey(cmd)
	cmd.Flags().BoolVar(&o.PlainSecrets, "plain-secrets", false, "if there is no key for the pagers' secrets, store them unencrypted")
	cmd.Flags().StringVar(&o.Since, "since", "", "copy only the blocks that this backup lacks; it must be beside PLACE, and a restore will need it")
	cmd.Long = cmd.Short + "." + placeHelp
	cmd.Example = "  tidemark backup s3://backups/tidemark/$(date +%F)"
	return cmd
}

func restoreCommand(c *invocation) *cobra.Command {
	var fromBucket bool
	var how backup.RestoreOptions
	var o backup.BucketOptions
	cmd := action("restore PLACE", "Send a backup into a running cluster of any size; with --tenant, only that tenant",
		1, 1, func(args []string) error { return c.restore(args[0], fromBucket, how, o) })
	cmd.Flags().BoolVar(&how.Replace, "replace", false, "also undo the later edits of settings, rule groups, pagers, silences and dashboards")
	cmd.Flags().BoolVar(&how.NoGap, "no-gap", false, "the senders had stopped before the backup, so do not mark the answers about the time since")
	c.bindSecretsKey(cmd)
	cmd.Flags().BoolVar(&fromBucket, "from-bucket", false, "PLACE is no backup, but the --bucket of a cluster that has been lost")
	cmd.Flags().StringVar(&o.Cluster, "cluster-id", "", "with --from-bucket, which of several clusters to restore")
	cmd.Flags().BoolVar(&o.TrustReusedNames, "trust-reused-names", false, "with --from-bucket, also restore what may be a deleted tenant's into a later tenant of its name")
	cmd.Long = cmd.Short + "." + placeHelp
	cmd.Example = "  tidemark restore s3://backups/tidemark/2027-01-01"
	return cmd
}

func (c *invocation) bindSecretsKey(cmd *cobra.Command) {
	cmd.Flags().StringVar(&c.secretsKey, "secrets-key", "",
		"the `secret` of the backup's pagers, if it is not this cluster's --secrets-key or admin token (TIDEMARK_SECRETS_KEY)")
}

func (c *invocation) givenSecretsKey() string {
	return cmp.Or(c.secretsKey, os.Getenv("TIDEMARK_SECRETS_KEY"))
}

func (c *invocation) backup(place string, o backup.Options) error {
	store, err := backup.OpenStore(place, true)
	if err != nil {
		return err
	}
	if o.Since != "" {
		if o.Since, err = backup.SiblingName(place, o.Since); err != nil {
			return err
		}
	}
	o.Tenant, o.SecretsKey = c.cluster.Tenant, c.givenSecretsKey()
	m, err := backup.Take(c.ctx, c.cluster.As(""), store, o, c.progress())
	if err != nil {
		return err
	}
	var bytes int64
	needs := []string{}
	var lost []string
	for p, a := range m.Archives {
		for _, name := range a.Lost {
			lost = append(lost, fmt.Sprintf("block %s of partition %d, which the cluster has lost", name, p))
		}
		bytes += a.Bytes
		for _, e := range a.Earlier {
			needs = append(needs, e.Backup)
		}
	}
	slices.Sort(needs)
	needs = slices.Compact(needs)
	tenants := len(m.Catalog.Tenants)
	whose := plural(tenants, "tenant")
	if m.Tenant != "" {
		whose = "only tenant " + m.Tenant
	}
	summary := map[string]any{"began": m.Began, "tenants": tenants, "bytes": bytes, "needs": needs}
	holds := "all"
	if len(lost) > 0 {
		summary["left_out"] = lost
		holds = "all, except for lost blocks,"
	}
	err = c.show(summary, func(t table) {
		t.printf("%s holds %s that was acknowledged before %s: %s in %s.",
			place, holds, m.Began.Format(time.RFC3339), whose, byteSize(bytes))
		if len(needs) > 0 {
			t.printf("To be restored it needs these beside it: %s.", strings.Join(needs, ", "))
		}
	})
	if len(m.Catalog.Pagers) > 0 {
		fmt.Fprintln(c.log, "The pagers' secrets are in it unencrypted. To end that, give this command or the nodes a --secrets-key, and finalize any upgrade.")
	}
	return cmp.Or(err, c.reportLeftOut(lost))
}

// reportLeftOut names what a backup or a restore lacks, and returns the error for its exit status.
func (c *invocation) reportLeftOut(leftOut []string) error {
	for _, what := range leftOut {
		fmt.Fprintf(c.log, "left out: %s\n", what)
	}
	if len(leftOut) > 0 {
		return attention("all is done except for what is named above as left out")
	}
	return nil
}

func (c *invocation) runRestore(place string, fromBucket bool, how backup.RestoreOptions, o backup.BucketOptions) (backup.Restored, error) {
	c.cluster = c.cluster.WithAllRoles()
	how.SecretsKey = c.givenSecretsKey()
	how.Waiting, how.LoadOrder = c.waiting, rules.LoadOrder
	if fromBucket {
		from, err := bucket.Open(place)
		if err != nil {
			return backup.Restored{}, err
		}
		return backup.RestoreBucket(c.ctx, from, o, c.cluster.As(""), how, c.progress())
	}
	store, err := backup.OpenStore(place, false)
	if err != nil {
		return backup.Restored{}, err
	}
	return backup.Restore(c.ctx, store, c.cluster.As(""), how, c.progress())
}

func (c *invocation) restore(place string, fromBucket bool, how backup.RestoreOptions, o backup.BucketOptions) error {
	how.Only = strings.Fields(c.cluster.Tenant)
	done, err := c.runRestore(place, fromBucket, how, o)
	if err != nil {
		// The next run finds these changes made, and could not name them.
		c.reportReplaced(done.Replaced)
		_ = c.reportLeftOut(done.LeftOut) // The failure decides the exit status.
		return err
	}
	err = c.show(done, func(t table) {
		t.printf("Restored %s, %s and %s.",
			plural(done.Tenants, "tenant"), plural(done.RuleGroups, "rule group"), plural(int(done.Points), "point"))
		if done.Tokens > 0 {
			t.row(adviceOnTokens(done.Tokens))
		}
		if fromBucket {
			t.printf("Points that had not been sealed, which is usually the last hour, were not in the bucket. " +
				"Answers are marked until you set loss_accepted_until.")
		} else if done.Marked {
			t.printf("Answers about the time since the backup are marked until you set loss_accepted_until.")
		}
	})
	c.reportReplaced(done.Replaced)
	for _, what := range done.Kept {
		fmt.Fprintf(c.log, "kept: %s\n", what)
	}
	if len(done.Kept) > 0 {
		fmt.Fprintln(c.log, "To undo those too, restore again with --replace, and with --tenant for one tenant.")
	}
	return cmp.Or(err, c.reportLeftOut(done.LeftOut))
}

func adviceOnTokens(restored int) string {
	return fmt.Sprintf("Senders may use the %s at once. For the other scopes, revoke any that have been revoked since "+
		"(see tidemark token list), and run tidemark token confirm.", plural(restored, "restored token"))
}

func (c *invocation) reportReplaced(replaced []string) {
	for _, what := range replaced {
		fmt.Fprintf(c.log, "put back: %s\n", what)
	}
}

func (c *invocation) progress() backup.Progress {
	var mu sync.Mutex
	done := 0
	told := time.Now()
	return func(of int) {
		mu.Lock()
		defer mu.Unlock()
		done++
		if time.Since(told) > 2*time.Second {
			fmt.Fprintf(c.log, "%d of %d partitions%s\n", (done-1)%of+1, of, strings.Repeat(", for the large tenants", (done-1)/of))
			told = time.Now()
		}
	}
}
