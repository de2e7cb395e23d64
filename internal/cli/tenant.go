package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/api/watermarkapi"
	"github.com/harborlight/tidemark/internal/ruler/serieslimit"
	"github.com/harborlight/tidemark/internal/tenant"
)

const shortUsage = "usage leaves out the partitions that have no leader"

const settingsHelp = `

The tenant _default sets them for all that have none of their own, and the value null
returns a setting to that. The settings are:

  `

func tenantCommand(c *invocation) *cobra.Command {
	list := func([]string) error { return c.listTenants() }
	show := func(args []string) error {
		if len(args) == 0 {
			return c.showTenant(c.cluster.Tenant)
		}
		return c.showTenant(args[0])
	}
	cmd := action("tenant [TENANT]", "List tenants, find what fills one, and change its settings", 0, 1, func(args []string) error {
		if len(args) == 0 && c.cluster.Tenant == "" {
			return c.listTenants()
		}
		return show(args)
	})
	var discard bool
	set := action("set TENANT SETTING=VALUE...", "Change settings, creating the tenant if need be", 2, many,
		func(args []string) error { return c.setTenant(args, discard) })
	set.Flags().BoolVar(&discard, "discard", false, "with loss_accepted_until, give up the samples that are set aside in the bucket and have not been restored")
	set.Long = set.Short + "." + settingsHelp + strings.Join(tenant.SettingNames(), "\n  ")
	set.Example = "  tidemark tenant set team-a max_series=5000000 partitions=32"
	cmd.AddCommand(
		action("list", "List the tenants, the largest first", 0, 0, list),
		action("show [TENANT]", "Show usage, settings, and the metrics and labels with the most series and the most new ones",
			0, 1, show),
		usageCommand(c),
		set,
		deleteTenantCommand(c),
		action("reject [METRIC]", "Answer 400 to a metric's new series, or to all beyond max_series, so that their senders move on; those series are lost",
			0, 1, func(args []string) error { return c.answerNewSeries("reject", args) }),
		action("allow [METRIC]", "Undo tidemark tenant reject", 0, 1, func(args []string) error { return c.answerNewSeries("allow", args) }),
		action("release TENANT", "Let go of what holds the watermark; alerts may then fire on data that is only late",
			1, 1, c.releaseTenant),
	)
	return cmd
}

func (c *invocation) answerNewSeries(verb string, metrics []string) error {
	path := "/api/v1/new_series/" + verb
	if len(metrics) > 0 {
		path += "?metric=" + url.QueryEscape(metrics[0])
	}
	s, err := call[adminapi.NewSeries](c, http.MethodPost, path, nil)
	if err != nil {
		return err
	}
	return c.show(s, func(t table) {
		if s.OverSeriesLimit != tenant.Reject && len(s.RejectedMetrics) == 0 {
			t.printf("No new series are rejected. Those beyond max_series get 503, and their senders try again.")
		}
		printRejected(t, s)
	})
}

func printRejected(t table, s adminapi.NewSeries) {
	for _, metric := range s.RejectedMetrics {
		t.printf("New series of %s are rejected, and lost. To undo that: tidemark tenant allow %s", metric, serieslimit.Quote(metric))
	}
	if s.OverSeriesLimit == tenant.Reject {
		t.printf("New series beyond max_series are rejected, and lost. To undo that: tidemark tenant allow")
	}
}

func (c *invocation) releaseTenant(args []string) error {
	if err := c.checkTenantFlag(args[0]); err != nil {
		return err
	}
	s, err := call[watermarkapi.Status](c, http.MethodPost, "/admin/tenants/"+url.PathEscape(args[0])+"/release", nil)
	if err != nil {
		return err
	}
	return c.show(s, func(t table) { printWatermark(t, args[0], s) })
}

func (c *invocation) listTenants() error {
	if err := c.refuseTenantFlag("the list is of all tenants, and tidemark tenant show is for one"); err != nil {
		return err
	}
	tenants, err := getAll[adminapi.Tenant](c, "/admin/tenants")
	if err != nil {
		return err
	}
	slices.SortStableFunc(tenants, func(a, b adminapi.Tenant) int { return cmp.Compare(b.Usage.Series, a.Usage.Series) })
	err = c.show(tenants, func(t table) {
		t.row("TENANT", "SERIES", "RULES", "STORED", "PARTITIONS")
		for _, x := range tenants {
			t.row(x.ID, against(x.Usage.Series, x.MaxSeries), x.Usage.Rules, byteSize(x.Usage.Bytes), len(x.PartitionIDs))
		}
	})
	if err == nil && slices.ContainsFunc(tenants, func(x adminapi.Tenant) bool { return !x.Usage.Complete }) {
		return attention(shortUsage)
	}
	return err
}

func against(used, limit int) string {
	if limit == 0 {
		return humanize.Comma(int64(used))
	}
	return fmt.Sprintf("%s (%d%%)", humanize.Comma(int64(used)), 100*used/limit)
}

type count struct {
	Name  string `json:"name"`
	Value int64  `json:"value"`
}

type cardinality struct {
	SeriesByMetric    []count `json:"seriesCountByMetricName"`
	NewSeriesByMetric []count `json:"newSeriesCountByMetricName"`
	ValuesByLabel     []count `json:"labelValueCountByLabelName"`
	NewValuesByLabel  []count `json:"newValueCountByLabelName"`
}

func (c *invocation) showTenant(id string) error {
	if err := c.checkTenantFlag(id); err != nil {
		return err
	}
	var shown struct {
		adminapi.Tenant
		Cardinality cardinality `json:"cardinality"`
	}
	var err error
	if id == tenant.Template {
		shown.Tenant, err = get[adminapi.Tenant](c, "/admin/tenants/"+id)
		if err != nil {
			return err
		}
		return c.show(shown.Tenant, func(t table) { printSettings(t, shown.Tenant) })
	}
	c.cluster.Tenant = id
	shown.Tenant, err = get[adminapi.Tenant](c, "/api/v1/status/tenant")
	if err != nil {
		return err
	}
	counted, err := get[struct {
		Data     cardinality
		Warnings []string
	}](c, "/api/v1/status/tsdb")
	if err != nil {
		return err
	}
	shown.Cardinality = counted.Data
	err = c.show(shown, func(t table) {
		u := shown.Usage
		t.printf("%s has %s series and %s rules, in %s.",
			shown.ID, against(u.Series, shown.MaxSeries), against(u.Rules, shown.MaxRules), byteSize(u.Bytes))
		printCounts(t, "GROWING METRIC", "NEW SERIES", counted.Data.NewSeriesByMetric)
		printCounts(t, "GROWING LABEL", "NEW VALUES", counted.Data.NewValuesByLabel)
		printCounts(t, "METRIC", "SERIES", counted.Data.SeriesByMetric)
		printCounts(t, "LABEL", "VALUES", counted.Data.ValuesByLabel)
		t.row()
		printSettings(t, shown.Tenant)
	})
	if !shown.Usage.Complete {
		counted.Warnings = append(counted.Warnings, shortUsage)
	}
	if err == nil && len(counted.Warnings) > 0 {
		return attention("%s", strings.Join(counted.Warnings, "; "))
	}
	return err
}

func printCounts(t table, what, unit string, counts []count) {
	if len(counts) > 0 {
		t.row()
		t.row(what, unit)
	}
	for _, c := range counts {
		t.row(c.Name, humanize.Comma(c.Value))
	}
}

func printSettings(t table, x adminapi.Tenant) {
	var values tenant.Overrides
	data, _ := json.Marshal(x.Settings) // They came as JSON.
	_ = json.Unmarshal(data, &values)
	t.row("SETTING", "VALUE", "FROM")
	for _, name := range tenant.SettingNames() {
		from := "default"
		if slices.Contains(x.Overridden, name) {
			from = x.ID
		}
		t.row(name, string(values[name]), from)
	}
}

func (c *invocation) setTenant(args []string, discard bool) error {
	if err := c.checkTenantFlag(args[0]); err != nil {
		return err
	}
	overrides, err := parseSettings(args[1:])
	if err != nil {
		return err
	}
	path := "/admin/tenants/" + url.PathEscape(args[0])
	if discard {
		if overrides["loss_accepted_until"] == nil {
			return misuse("--discard goes with loss_accepted_until=$(date +%%s)")
		}
		path += "?discard=true"
	}
	x, err := call[adminapi.Tenant](c, http.MethodPut, path, overrides)
	if err != nil {
		return err
	}
	err = c.show(x, func(t table) { printSettings(t, x) })
	if err == nil && args[0] == tenant.Template && overrides["loss_accepted_until"] != nil {
		return c.checkAcceptedByAll()
	}
	return err
}

func parseSettings(args []string) (map[string]any, error) {
	overrides := map[string]any{}
	for _, arg := range args {
		switch name, value, ok := strings.Cut(arg, "="); {
		case !ok:
			return nil, misuse("%q is not SETTING=VALUE, such as max_series=100000", arg)
		case json.Valid([]byte(value)):
			overrides[name] = json.RawMessage(value)
		case strings.HasSuffix(name, "_urls") || name == "rejected_metrics":
			overrides[name] = strings.Split(value, ",")
		default:
			overrides[name] = value
		}
	}
	return overrides, nil
}
