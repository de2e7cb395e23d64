package replay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	common "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

// patience is how long a request is repeated while it gets 503, as it does in place of an incomplete answer.
const patience = 2 * time.Minute

var errNotCarriedOut = errors.New("the query failed")

// evaluate returns an expression's complete results. A native histogram stands there as an empty one, since the API
// does not give it as it is stored.
func (r *Replay) evaluate(ctx context.Context, expr string, g grid) (results, error) {
	all, warnings, err := r.ask(ctx, expr, g, nil)
	r.noteWarnings(warnings)
	return all, err
}

// stored is evaluate for a look at what rules have written, of which expired points are just not there.
func (r *Replay) stored(ctx context.Context, expr string, g grid) (results, error) {
	all, _, err := r.ask(ctx, expr, g, nil)
	return all, err
}

// evaluateRecorded is evaluate for a recording rule. It fails with errExpired if the results may be short.
func (r *Replay) evaluateRecorded(ctx context.Context, rec Member, g grid) (results, error) {
	return r.evaluateOver(ctx, rec, g, rec.Group.Interval.Milliseconds())
}

// evaluateOver is evaluateRecorded with deltas added up over so many milliseconds.
func (r *Replay) evaluateOver(ctx context.Context, rec Member, g grid, interval int64) (results, error) {
	all, warnings, err := r.ask(ctx, rec.Rule.Expr.String(), g, url.Values{"record_interval": {fmt.Sprintf("%dms", interval)}})
	r.noteWarnings(warnings)
	isShort := func(w string) bool {
		return strings.HasPrefix(w, "expired:") && !(r.Imported && strings.HasPrefix(w, tenant.FormerRetentionWarning))
	}
	if slices.ContainsFunc(warnings, isShort) {
		return nil, errExpired
	}
	if i := slices.IndexFunc(warnings, isOfRejection); i >= 0 && err == nil {
		err = r.checkWarned(ctx, rec, g, warnings[i])
	}
	return all, err
}

// isOfRejection leaves out the warnings of second writers and repeated deltas. One stray sample causes those, and must not stop a replay.
func isOfRejection(warning string) bool { return strings.HasPrefix(warning, "rejected: new series of") }

// checkWarned fails unless answers that read a rule's records will warn of a rejection, as the rule's own answer has.
func (r *Replay) checkWarned(ctx context.Context, rec Member, g grid, warning string) error {
	_, warnings, err := r.ask(ctx, fmt.Sprintf("count({__name__=%q})", rec.Rule.Name), g, nil)
	if err != nil || slices.ContainsFunc(warnings, isOfRejection) {
		return err
	}
	return fmt.Errorf("rule %s may give too little, and its records would not say so; replay the times before and after this apart: %s", rec.Rule.Name, warning)
}

// ask makes one query, with more of the API's parameters.
func (r *Replay) ask(ctx context.Context, expr string, g grid, more url.Values) (_ results, warnings []string, _ error) {
	seconds := func(ms int64) []string { return []string{common.Time(ms).String()} }
	path, form := "/api/v1/query", url.Values{"time": seconds(g.first)}
	if g.first < g.last {
		path, form = "/api/v1/query_range", url.Values{"start": seconds(g.first), "end": seconds(g.last), "step": seconds(g.step)}
	}
	maps.Copy(form, more)
	form.Set("query", expr)
	form.Set("resolution", "raw")
	var got answer
	err := client.Retry(ctx, patience, nil, func() error {
		form.Set("partial_response", "false")
		err := r.post(ctx, path, form, &got)
		if err == nil || !strings.Contains(err.Error(), secondWriters) {
			return err
		}
		// That mark lasts, and the ruler goes by the same answer.
		form.Set("partial_response", "true")
		if err = r.post(ctx, path, form, &got); err == nil && slices.ContainsFunc(got.Warnings, isOtherwiseIncomplete) {
			err = errors.New(strings.Join(got.Warnings, "; "))
		}
		return err
	})
	if client.StatusOf(err) == http.StatusUnprocessableEntity {
		err = fmt.Errorf("%w: %w", errNotCarriedOut, err)
	}
	if err != nil {
		return nil, nil, err
	}
	all, err := decodeResults(got.Data.ResultType, got.Data.Result)
	return all, got.Warnings, err
}

type answer struct {
	Data struct {
		ResultType common.ValueType
		Result     json.RawMessage
	}
	Warnings []string
}

func (r *Replay) post(ctx context.Context, path string, form url.Values, got *answer) error {
	body, err := r.Cluster.Send(ctx, http.MethodPost, path, []byte(form.Encode()),
		"Content-Type", "application/x-www-form-urlencoded", "Cache-Control", "no-store")
	if *got = (answer{}); err != nil {
		return err
	} else if err := json.Unmarshal(body, got); err != nil {
		return client.Permanent{Err: err}
	}
	return nil
}

// secondWriters begins the mark of an answer that is incomplete for no other reason.
const secondWriters = "incomplete: several senders write one series"

func isOtherwiseIncomplete(warning string) bool {
	return strings.HasPrefix(warning, "incomplete:") && !strings.HasPrefix(warning, secondWriters)
}

// HasSecondWriters reports whether some windows were judged on one writer's points of a series that had several.
func (r *Replay) HasSecondWriters() bool {
	return slices.ContainsFunc(r.Warnings, func(w string) bool { return strings.HasPrefix(w, secondWriters) })
}

// noteWarnings keeps those that say that data is missing.
func (r *Replay) noteWarnings(warnings []string) {
	for _, kind := range []string{"expired:", "rejected:", secondWriters} {
		isOfKind := func(w string) bool { return strings.HasPrefix(w, kind) }
		if i := slices.IndexFunc(warnings, isOfKind); i >= 0 && !slices.ContainsFunc(r.Warnings, isOfKind) {
			r.Warnings = append(r.Warnings, warnings[i])
		}
	}
}

func decodeResults(kind common.ValueType, data []byte) (_ results, err error) {
	var matrix common.Matrix
	switch kind {
	case common.ValScalar:
		matrix = common.Matrix{{Values: make([]common.SamplePair, 1)}}
		err = json.Unmarshal(data, &matrix[0].Values[0])
	case common.ValVector:
		var vector common.Vector
		err = json.Unmarshal(data, &vector)
		for _, s := range vector {
			stream := &common.SampleStream{Metric: s.Metric, Values: []common.SamplePair{{Timestamp: s.Timestamp, Value: s.Value}}}
			if s.Histogram != nil {
				stream.Values, stream.Histograms = nil, []common.SampleHistogramPair{{Timestamp: s.Timestamp}}
			}
			matrix = append(matrix, stream)
		}
	default:
		err = json.Unmarshal(data, &matrix)
	}
	all := results{}
	for _, stream := range matrix {
		b := labels.NewBuilder(labels.EmptyLabels())
		for name, value := range stream.Metric {
			b.Set(string(name), string(value))
		}
		metric := b.Labels()
		add := func(s promql.Sample) { all[s.T] = append(all[s.T], s) }
		for _, p := range stream.Values {
			add(promql.Sample{Metric: metric, T: int64(p.Timestamp), F: float64(p.Value)})
		}
		for _, p := range stream.Histograms {
			add(promql.Sample{Metric: metric, T: int64(p.Timestamp), H: &histogram.FloatHistogram{}})
		}
	}
	return all, err
}

// Query answers the queries in a rule's templates.
func (r *Replay) Query(ctx context.Context, expr *query.Prepared, at int64) (parser.Value, error) {
	all, err := r.evaluate(ctx, expr.String(), grid{first: at, last: at})
	return all[at], err
}
