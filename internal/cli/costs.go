package cli

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/adminapi"
)

func usageCommand(c *invocation) *cobra.Command {
	var from, to, order string
	var top int
	var asCSV bool
	var cmd *cobra.Command
	cmd = action("usage", "Show what each tenant has used: since it was created or, with any of these flags, in a range", 0, 0, func([]string) error {
		if !slices.ContainsFunc([]string{"from", "to", "sort", "top", "csv"}, cmd.Flags().Changed) {
			return c.listUsage()
		}
		if asCSV && c.json {
			return misuse("give --csv or --json, not both")
		}
		query := url.Values{"sort": {order}, "top": {strconv.Itoa(top)}}
		for flag, text := range map[string]string{"from": from, "to": to} {
			t, err := parseDayOrPast(flag, text)
			if err != nil {
				return err
			}
			if text != "" {
				query.Set(flag, t.UTC().Format(time.RFC3339Nano))
			}
		}
		if c.tenantFlag {
			query.Set("tenant", c.cluster.Tenant)
		}
		return c.listCosts(query, asCSV)
	})
	cmd.Example = "  tidemark tenant usage --top 10\n  tidemark tenant usage --from 2027-01-01 --to 2027-02-01 --sort tenant --csv"
	cmd.Flags().StringVar(&from, "from", "", "the start: a day in UTC like 2027-01-01, or "+pastHelp+" (default a day before --to)")
	cmd.Flags().StringVar(&to, "to", "", "the end, which is left out (default now)")
	cmd.Flags().StringVar(&order, "sort", "share", "one of "+strings.Join(adminapi.CostOrders(), ", "))
	cmd.Flags().IntVar(&top, "top", 0, "list only so many tenants")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	return cmd
}

func parseDayOrPast(flag, text string) (time.Time, error) {
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		return day, nil
	}
	return parsePast(flag, text)
}

func (c *invocation) listCosts(query url.Values, asCSV bool) error {
	all, err := get[adminapi.Costs](c, adminapi.CostsPath+"?"+query.Encode())
	if err != nil {
		return err
	}
	if asCSV {
		err = all.WriteCSV(c.out)
	} else {
		err = c.show(all, func(t table) { printCosts(t, all) })
	}
	if err == nil && !all.Complete {
		return attention("%s", strings.Join(all.Warnings, "; "))
	}
	for _, warning := range all.Warnings {
		fmt.Fprintln(c.log, "warning:", warning)
	}
	return err
}

func printCosts(t table, all adminapi.Costs) {
	count := func(n uint64) string { return humanize.Comma(int64(n)) }
	t.row("TENANT", "SHARE", "OF", "SERIES", "POINTS", "QUERIES", "POINTS READ", "PROCESSOR S", "BY RULES")
	for _, u := range all.Tenants {
		t.row(u.Tenant, fmt.Sprintf("%.1f%%", 100*u.Share), strings.ReplaceAll(u.ShareOf, "_", " "), count(u.ActiveSeries), count(u.Points),
			count(u.Queries), count(u.PointsRead), fmt.Sprintf("%.2f", u.ProcessorSeconds), fmt.Sprintf("%.2f", u.RuleProcessorSeconds))
	}
	t.printf("%d of %s, from %s until %s.", len(all.Tenants), plural(all.Counted, "tenant"), all.From.Format(time.RFC3339), all.To.Format(time.RFC3339))
}
