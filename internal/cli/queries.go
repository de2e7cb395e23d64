package cli

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/insight"
)

const activePath = "/api/v1/status/active_queries"

func queriesCommand(c *invocation) *cobra.Command {
	cmd := action("queries", "Show a tenant's running and costliest queries, and stop one", 0, 0, c.listActiveQueries)
	last := model.Duration(10 * time.Minute)
	top := action("top", "Show the queries that have taken the most time", 0, 0, func([]string) error { return c.listTopQueries(last) })
	top.Flags().Var(&last, "last", "how far to look back")
	cmd.AddCommand(top, action("stop ID", "Stop a running query", 1, 1, func(ids []string) error {
		if _, err := c.send(http.MethodDelete, activePath+"/"+url.PathEscape(ids[0]), nil); err != nil {
			return err
		}
		return c.show(map[string]string{"stopped": ids[0]}, func(t table) { t.printf("Query %s is stopped.", ids[0]) })
	}))
	return cmd
}

// showWarned is show for an answer that may be incomplete.
func (c *invocation) showWarned(v any, warnings []string, forPeople func(t table)) error {
	if err := c.show(v, forPeople); err != nil || len(warnings) == 0 {
		return err
	}
	return attention("%s", strings.Join(warnings, "; "))
}

func (c *invocation) listActiveQueries([]string) error {
	active, err := get[insight.Active](c, activePath)
	if err != nil {
		return err
	}
	return c.showWarned(active.Data, active.Warnings, func(t table) {
		t.row("ID", "RUNNING FOR", "TOKEN", "QUERY")
		for _, q := range active.Data {
			t.row(q.ID, q.Duration, q.Token, q.Query)
		}
	})
}

func (c *invocation) listTopQueries(last model.Duration) error {
	top, err := get[insight.Top](c, "/api/v1/status/top_queries?maxLifetime="+last.String())
	if err != nil {
		return err
	}
	return c.showWarned(top, top.Warnings, func(t table) {
		t.row("IN ALL", "RUNS", "POINTS", "RANGE", "QUERY")
		for _, q := range top.BySumDuration {
			length := model.Duration(time.Duration(q.RangeSeconds) * time.Second)
			t.row(fmt.Sprintf("%.3fs", q.SumSeconds), q.Count, humanize.Comma(q.SumPoints), length, q.Query)
		}
	})
}
