package cli

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/client"
)

const (
	yesHelp       = "do it; without this flag the command only shows what it would delete"
	notDeleted    = "nothing is deleted; add --yes to delete for good"
	previewSeries = 20
)

func deleteCommand(c *invocation) *cobra.Command {
	var start, end string
	var yes, afterRestores bool
	var cmd *cobra.Command
	cmd = action("delete SELECTOR...", "Delete the samples of the series that match any selector", 1, many, func(selectors []string) error {
		form := url.Values{"match[]": selectors}
		for name, text := range map[string]string{"start": start, "end": end} {
			if !cmd.Flags().Changed(name) {
				continue
			}
			if text == "" {
				return misuse("--%s is empty; give a time, or leave it out to delete without that bound", name)
			}
			at, err := parseTime(name, text)
			if err != nil {
				return err
			}
			form.Set(name, at.Format(time.RFC3339Nano))
		}
		if !yes {
			return c.previewDeletion(form)
		}
		if err := c.findTenant("/api/v1/status/tenant"); err != nil {
			return err
		}
		if afterRestores {
			form.Set("after_restores", "true")
		}
		if _, err := c.send(http.MethodPost, "/api/v1/admin/tsdb/delete_series?"+form.Encode(), nil); err != nil {
			return err
		}
		return c.show(struct{}{}, func(t table) { t.printf("The points are deleted.") })
	})
	cmd.Example = `  tidemark delete --tenant team-a 'session_bytes{job="shop"}' --yes`
	cmd.Flags().StringVar(&start, "start", "", "the first time to delete, in RFC 3339 or Unix seconds (default the earliest)")
	cmd.Flags().StringVar(&end, "end", "", "the last time to delete (default the latest)")
	cmd.Flags().BoolVar(&afterRestores, "after-restores", false, "delete although a recovery is open, since nothing more will be restored")
	cmd.Flags().BoolVar(&yes, "yes", false, yesHelp)
	return cmd
}

// findTenant fails if a tenant does not exist, or the cluster cannot tell. Deleting from none succeeds, which would
// hide a typing mistake. A 403 does not count, since a token that may delete need not be allowed to read.
func (c *invocation) findTenant(path string) error {
	if _, err := c.send(http.MethodGet, path, nil); !hasStatus(err, http.StatusForbidden) {
		return err
	}
	return nil
}

func hasStatus(err error, status int) bool {
	refusal, ok := errors.AsType[*client.Refusal](err)
	return ok && refusal.Status == status
}

func (c *invocation) previewDeletion(form url.Values) error {
	form.Set("limit", strconv.Itoa(previewSeries+1))
	form.Set("partial_response", "false")
	found, err := get[struct{ Data []model.Metric }](c, "/api/v1/series?"+form.Encode())
	if hasStatus(err, http.StatusUnprocessableEntity) {
		return attention("the series that match cannot be listed (%v); %s", err, notDeleted)
	} else if err != nil {
		return err
	}
	err = c.show(found.Data, func(t table) {
		for _, series := range found.Data[:min(len(found.Data), previewSeries)] {
			t.row(series)
		}
		if len(found.Data) == 0 {
			t.printf("No series matches.")
		} else if len(found.Data) > previewSeries {
			t.printf("and more")
		}
	})
	return cmp.Or(err, attention(notDeleted))
}

func deleteTenantCommand(c *invocation) *cobra.Command {
	var yes bool
	cmd := action("delete TENANT", "Delete a tenant's samples, rules, tokens and settings", 1, 1, func(args []string) error {
		if err := c.checkTenantFlag(args[0]); err != nil {
			return err
		}
		path := "/admin/tenants/" + url.PathEscape(args[0])
		if !yes {
			return c.previewTenantDeletion(path)
		}
		missing := c.findTenant(path)
		if missing != nil && !hasStatus(missing, http.StatusNotFound) {
			return missing
		}
		// The request is sent even if there is no tenant, since it may finish an earlier deletion.
		if _, err := c.send(http.MethodDelete, path, nil); err != nil || missing != nil {
			return cmp.Or(err, missing)
		}
		return c.show(struct{}{}, func(t table) { t.printf("%s is deleted.", args[0]) })
	})
	cmd.Flags().BoolVar(&yes, "yes", false, yesHelp)
	return cmd
}

func (c *invocation) previewTenantDeletion(path string) error {
	x, err := get[adminapi.Tenant](c, path)
	if err != nil {
		return err
	}
	err = c.show(x, func(t table) {
		t.printf("%s has %s, %s and %s, in %s.", x.ID, against(x.Usage.Series, 0)+" active series",
			plural(int(x.Usage.Points), "point"), plural(x.Usage.Rules, "rule"), byteSize(x.Usage.Bytes))
	})
	return cmp.Or(err, attention(notDeleted))
}
