package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
)

// defaultSteps is how many steps a range is cut into, unless --step is given.
const defaultSteps = 60

type queryAnswer struct {
	Data struct {
		ResultType model.ValueType
		Result     json.RawMessage
	}
	Warnings, Infos []string
	Tidemark        struct {
		Complete  bool
		Watermark float64
	}
}

func queryCommand(c *invocation) *cobra.Command {
	var at string
	var span, step model.Duration
	cmd := action("query PROMQL", "Run a PromQL query", 1, 1, func(args []string) error {
		end, err := parseTime("time", at)
		if err != nil {
			return err
		}
		return c.query(queryPath(args[0], end, time.Duration(span), time.Duration(step)))
	})
	cmd.Long = cmd.Short + ".\n\nExits with 3 if the answer is incomplete."
	cmd.Example = "  tidemark query 'sum by (region) (cpu.load)'\n" +
		"  tidemark query --range 1h --step 5m 'rate(http_requests_total[5m])'"
	cmd.Flags().StringVar(&at, "time", "", "when to evaluate, in RFC 3339 or Unix seconds (default now)")
	cmd.Flags().Var(&span, "range", "evaluate over so long, up to --time")
	cmd.Flags().Var(&step, "step", "time between the steps of --range")
	return cmd
}

// queryPath asks for an instant if span is 0.
func queryPath(expr string, end time.Time, span, step time.Duration) string {
	if span == 0 {
		return "/api/v1/query?" + url.Values{"query": {expr}, "time": {end.Format(time.RFC3339Nano)}}.Encode()
	}
	return "/api/v1/query_range?" + url.Values{
		"query": {expr},
		"start": {end.Add(-span).Format(time.RFC3339Nano)},
		"end":   {end.Format(time.RFC3339Nano)},
		"step":  {model.Duration(cmp.Or(step, max(span/defaultSteps, time.Second))).String()},
	}.Encode()
}

func parseTime(flag, text string) (time.Time, error) {
	if text == "" {
		return time.Now(), nil
	}
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		return unixTime(seconds), nil
	}
	t, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return t, misuse("--%s must be like 2027-01-01T12:00:00Z or 1798804800, not %q", flag, text)
	}
	return t, nil
}

func (c *invocation) query(path string) error {
	whole, err := get[json.RawMessage](c, path)
	if err != nil {
		return err
	}
	var a queryAnswer
	if err := json.Unmarshal(whole, &a); err != nil {
		return err
	}
	var printErr error
	if err := c.show(whole, func(t table) { printErr = a.print(t) }); err != nil || printErr != nil {
		return cmp.Or(err, printErr)
	}
	notes := append(a.Warnings, slices.DeleteFunc(a.Infos, func(info string) bool { return slices.Contains(a.Warnings, info) })...)
	if !a.Tidemark.Complete {
		return attention("%s", strings.Join(notes, "; "))
	}
	for _, note := range notes {
		fmt.Fprintln(c.log, oneLine(note))
	}
	return nil
}

func (a queryAnswer) print(t table) error {
	var vector model.Vector
	var matrix model.Matrix
	var scalar [2]any
	into := map[model.ValueType]any{
		model.ValVector: &vector, model.ValMatrix: &matrix, model.ValScalar: &scalar, model.ValString: &scalar,
	}
	if err := json.Unmarshal(a.Data.Result, into[a.Data.ResultType]); err != nil {
		return err
	}
	if scalar[1] != nil {
		t.row(scalar[1])
	}
	for _, s := range vector {
		if s.Histogram != nil {
			t.row(s.Metric, s.Histogram)
		} else {
			t.row(s.Metric, s.Value)
		}
	}
	point := func(at model.Time, value any) {
		if when := at.Time().Format(time.DateTime); at.Time().After(unixTime(a.Tidemark.Watermark)) {
			t.row("", when, value, "(still filling in)")
		} else {
			t.row("", when, value)
		}
	}
	for _, s := range matrix {
		t.row(s.Metric)
		for _, p := range s.Values {
			point(p.Timestamp, p.Value)
		}
		for _, p := range s.Histograms {
			point(p.Timestamp, p.Histogram)
		}
	}
	return nil
}
