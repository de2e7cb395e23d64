package cli

import (
	"net/url"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/insight"
)

func metricsCommand(c *invocation) *cobra.Command {
	var unused bool
	var limit int
	cmd := action("metrics [PART]", "Show which queries, rules and dashboards use each metric", 0, 1, func(parts []string) error {
		form := url.Values{"match_pattern": parts, "limit": {strconv.Itoa(limit)}}
		if unused {
			form.Set("le", "0")
		}
		found, err := get[insight.Metrics](c, "/api/v1/status/metric_names_stats?"+form.Encode())
		if err != nil {
			return err
		}
		return c.showWarned(found, found.Warnings, func(t table) {
			t.row("METRIC", "SERIES", "QUERIES", "RULE GROUPS", "DASHBOARDS")
			for _, m := range found.Records {
				series := "-"
				if m.Series > 0 {
					series = humanize.Comma(int64(m.Series))
				}
				t.row(m.Name, series, m.Queries, strings.Join(m.RuleGroups, ", "), strings.Join(m.Dashboards, ", "))
			}
			t.row()
			t.printf("Queries are counted since the last start of a node, %s.", ago(float64(found.Since)))
		})
	})
	cmd.Flags().BoolVar(&unused, "unused", false, "show only those that nothing uses")
	cmd.Flags().IntVar(&limit, "limit", 10_000, "the most metrics to show")
	return cmd
}
