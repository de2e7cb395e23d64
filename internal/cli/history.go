package cli

import (
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/historyapi"
)

func historyCommand(c *invocation) *cobra.Command {
	var fromText, toText string
	cmd := action("history [ALERT]", "Show why alerts did or did not page", 0, 1, func(names []string) error {
		from, to, err := parseRange(fromText, toText)
		if err != nil {
			return err
		}
		form := url.Values{"start": {from.Format(time.RFC3339Nano)}, "end": {to.Format(time.RFC3339Nano)}, "alertname": names}
		a, err := get[historyapi.Answer](c, "/api/v1/alerts/history?"+form.Encode())
		if err != nil {
			return err
		}
		return c.showWarned(a.Data.Events, a.Warnings, func(t table) { printEvents(t, a.Data.Events) })
	})
	cmd.Flags().StringVar(&fromText, "from", "1d", "the start, "+pastHelp)
	cmd.Flags().StringVar(&toText, "to", "", "the end (default now)")
	return cmd
}

func printEvents(t table, events []historyapi.Event) {
	t.row("TIME", "EVENT", "ALERT", "DETAIL")
	for _, e := range events {
		var alert string
		if len(e.Alerts) > 0 {
			alert = alertText(e.Alerts[0])
		}
		if others := max(0, len(e.Alerts)-1) + int(e.MoreAlerts); others > 0 {
			alert += fmt.Sprintf(" and %d more", others)
		}
		t.row(e.Time.Format(time.RFC3339), e.Type, alert, e.Detail)
	}
}
