package cli

import (
	"fmt"
	"net/url"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/budgetapi"
	"github.com/harborlight/tidemark/internal/intake/containment"
)

func budgetsCommand(c *invocation) *cobra.Command {
	var maxSeries, top int
	cmd := action("budgets [LABEL]", "Show how full the series budgets are, or try one for a label", 0, 1, func(args []string) error {
		query := url.Values{"limit": {strconv.Itoa(top)}}
		if len(args) == 1 {
			query.Set("label", args[0])
			query.Set("max_series", strconv.Itoa(maxSeries))
		} else if maxSeries != 0 {
			return misuse("--max-series needs the label to try it for, as in: tidemark budgets job --max-series %d", maxSeries)
		}
		answer, err := get[struct{ Data []containment.Standing }](c, budgetapi.Path+"?"+query.Encode())
		if err != nil {
			return err
		}
		if err := c.show(answer.Data, func(t table) { printBudgets(t, answer.Data) }); err != nil {
			return err
		}
		for _, s := range answer.Data {
			if !s.Complete {
				return attention("the counts for %s may be too low: a partition did not answer, or the label has too many values", s.Label)
			} else if s.Full > 0 {
				return attention("%s of %s at the limit", plural(s.Full, "value"), s.Label)
			}
		}
		return nil
	})
	cmd.Example = "  tidemark budgets job --max-series 50000\n" +
		`  tidemark settings set 'series_budgets=[{"label": "job", "max_series": 50000}]'`
	cmd.Flags().IntVar(&maxSeries, "max-series", 0, "the limit to try for each value of LABEL; nothing is changed")
	cmd.Flags().IntVar(&top, "top", 20, "how many values to list for each label")
	return cmd
}

func printBudgets(t table, standings []containment.Standing) {
	if len(standings) == 0 {
		t.printf("This tenant has no series_budgets. To see what one would do: tidemark budgets job --max-series 50000")
	}
	for i, s := range standings {
		if i > 0 {
			t.row()
		}
		outcome := "Its new series are rejected while a value is full."
		if s.DryRun {
			outcome = fmt.Sprintf("This is a dry run, which would have rejected %s series.", humanize.Comma(int64(s.Excess)))
		}
		t.printf("%s has %s: %d full, and %d more at 80%% or above. %s", s.Label, plural(s.Counted, "value"), s.Full, s.Near, outcome)
		t.row("VALUE", "SERIES", "LIMIT", "USED")
		for _, use := range s.Fullest {
			if use.Limit == 0 {
				t.row(use.Value, humanize.Comma(int64(use.Series)), "none", "")
			} else {
				t.row(use.Value, humanize.Comma(int64(use.Series)), humanize.Comma(int64(use.Limit)), fmt.Sprintf("%d%%", 100*use.Series/use.Limit))
			}
		}
	}
}
