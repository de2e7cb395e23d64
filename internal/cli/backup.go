package cli

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/backup"
)

const placeHelp = `

PLACE is a folder, or s3://bucket/prefix. An S3-compatible store is reached with
AWS_ENDPOINT_URL, AWS_REGION and AWS's usual credentials.`

func backupCommand(c *invocation) *cobra.Command {
	cmd := action("backup PLACE", "Copy a running cluster's points, tenants and rules; with --tenant, only that tenant's", 1, 1, c.backup)
	cmd.Long = cmd.Short + "." + placeHelp
	cmd.Example = "  tidemark backup s3://backups/tidemark/$(date +%F)"
	return cmd
}

func restoreCommand(c *invocation) *cobra.Command {
	cmd := action("restore PLACE", "Send a backup into a running cluster of any size; with --tenant, only that tenant",
		1, 1, c.restore)
	cmd.Long = cmd.Short + "." + placeHelp
	cmd.Example = "  tidemark restore s3://backups/tidemark/2027-01-01"
	return cmd
}

func (c *invocation) backup(args []string) error {
	place := args[0]
	store, err := backup.OpenStore(place)
	if err != nil {
		return err
	}
	m, err := backup.Take(c.ctx, c.cluster.As(""), store, c.cluster.Tenant, c.progress())
	if err != nil {
		return err
	}
	var bytes int64
	for _, a := range m.Archives {
		bytes += a.Bytes
	}
	tenants := len(m.Catalog.Tenants)
	whose := plural(tenants, "tenant")
	if m.Tenant != "" {
		whose = "only tenant " + m.Tenant
	}
	return c.show(map[string]any{"began": m.Began, "tenants": tenants, "bytes": bytes}, func(t table) {
		t.printf("%s holds all that was acknowledged before %s: %s in %s.",
			place, m.Began.Format(time.RFC3339), whose, byteSize(bytes))
	})
}

func (c *invocation) restore(args []string) error {
	store, err := backup.OpenStore(args[0])
	if err != nil {
		return err
	}
	done, err := backup.Restore(c.ctx, store, c.cluster.As(""), strings.Fields(c.cluster.Tenant), c.progress())
	if err != nil {
		return err
	}
	return c.show(done, func(t table) {
		t.printf("Restored %s, %s and %s.",
			plural(done.Tenants, "tenant"), plural(done.RuleGroups, "rule group"), plural(int(done.Points), "point"))
	})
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
			fmt.Fprintf(c.log, "%d of %d partitions\n", done, of)
			told = time.Now()
		}
	}
}
