package ruler

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A database holds what agents send, all known in advance, and what rules write.
type database struct {
	engine *promql.Engine

	lock           sync.Mutex
	sent, recorded map[string][]promql.FPoint
	// unseen has, by series, the points that are late though no watermark knows of it.
	unseen map[string]unseenFailure
}

func (d *database) init() {
	d.sent, d.recorded = map[string][]promql.FPoint{}, map[string][]promql.FPoint{}
	d.engine = promql.NewEngine(promql.EngineOpts{
		MaxSamples: 1e6, Timeout: time.Minute, Parser: query.Parser(), EnableNegativeOffset: true, EnableAtModifier: true,
	})
}

// store keeps points in order, and the first value for each time.
func (d *database) store(into map[string][]promql.FPoint, ls model.Labels, t int64, v float64) {
	d.lock.Lock()
	defer d.lock.Unlock()
	if i, found := search(into[string(ls)], t); !found {
		into[string(ls)] = slices.Insert(slices.Clip(into[string(ls)]), i, promql.FPoint{T: t, F: v})
	}
}

func search(points []promql.FPoint, t int64) (int, bool) {
	return slices.BinarySearchFunc(points, t, func(p promql.FPoint, t int64) int { return int(p.T - t) })
}

func (d *database) isRecorded(ls labels.Labels) bool {
	d.lock.Lock()
	defer d.lock.Unlock()
	return d.recorded[string(model.FromPrometheus(ls))] != nil
}

// find returns the points that have arrived.
func (w *world) find(matchers []*labels.Matcher) (found promql.Matrix) {
	arrived := w.arrived()
	arrivedLate := min(arrived, max(cmp.Or(w.refusedSince(), arrived), w.retriedUntil.Load()))
	w.lock.Lock()
	defer w.lock.Unlock()
	for _, table := range []map[string][]promql.FPoint{w.sent, w.recorded} {
		for _, key := range slices.Sorted(maps.Keys(table)) {
			ls := model.Labels(key).Prometheus()
			n, _ := search(table[key], arrived+1)
			if ls.Has("late") {
				n, _ = search(table[key], arrivedLate+1)
			}
			if n > 0 && labels.Selector(matchers).Matches(ls) {
				found = append(found, promql.Series{Metric: ls, Floats: w.unseen[key].without(table[key][:n])})
			}
		}
		arrived = time.Now().UnixMilli()
		arrivedLate = arrived
	}
	return found
}

// written counts the points that have arrived, and one more.
func (w *world) written() uint64 {
	points := 1
	for _, s := range w.find(nil) {
		points += len(s.Floats)
	}
	return uint64(points)
}

func (w *world) View(context.Context, string) (*query.View, error) {
	w.views.Add(1)
	return &query.View{}, nil
}

func (w *world) Overloaded() bool { return false }

func (w *world) ChargeEarlyPass(string, time.Duration) {}

func (w *world) RunWhole(_ context.Context, _ string, work func()) error {
	w.parses.Add(1)
	work()
	return nil
}

// AdmitRules gives the later classes only their guarantee while there is no spare time, and all of them while
// processors are out of order.
func (w *world) AdmitRules(ctx context.Context, _ string, class scheduler.Class) (func(), error) {
	if (class > scheduler.Dashboard && w.fails("spare time")) || w.fails("processors") {
		clock.Sleep(ctx, w.guarantee.Reserve().Delay())
	}
	return func() {}, ctx.Err()
}

// EvaluateBatch leaves out the queries that are costly. While speed is out of order, all are.
func (w *world) EvaluateBatch(ctx context.Context, _ string, requests []query.Request, o query.Options) []*query.Answer {
	if o.Outlook.AsksForOverdue() {
		w.confirming.Add(1)
	} else {
		w.queries.Add(1)
	}
	if allowance := w.earlyAllowance.Load(); allowance != nil && o.Outlook.AsksForLagging() {
		_ = allowance.Wait(ctx) // The answers fail if ctx has ended.
	}
	answers := make([]*query.Answer, len(requests))
	for i, r := range requests {
		if w.fails("bug-in-batch") && strings.Contains(r.Expr.String(), "costly") {
			panic("a bug")
		}
		if strings.Contains(r.Expr.String(), "costly") || w.fails("speed") {
			continue
		}
		if a, err := w.answer(ctx, r, o); err == nil && a.Complete {
			answers[i] = a
		}
	}
	return answers
}

func (w *world) Evaluate(ctx context.Context, id string, p *query.Prepared, at time.Time, o query.Options) (*query.Answer, error) {
	return w.EvaluateRange(ctx, id, p, at, at, 0, o)
}

func (w *world) EvaluateRange(ctx context.Context, _ string, p *query.Prepared, start, end time.Time, step time.Duration, o query.Options) (*query.Answer, error) {
	if strings.Contains(o.Asker, "confirmation of") {
		w.confirming.Add(1)
	} else {
		w.queries.Add(1)
	}
	if tell := w.beforeQuery.Load(); tell != nil {
		(*tell)(p.String())
	}
	return w.answer(ctx, query.Request{Expr: p, Start: start, End: end, Step: step}, o)
}

// summedMetric is the one whose deltas a recording rule adds up here, as the real engine does with all.
const summedMetric = "sold_items"

func (w *world) prepare(ctx context.Context, r query.Request, source storage.Queryable) (promql.Query, error) {
	text := r.Expr.String()
	if over := r.Expr.SumsOver(); over != 0 {
		text = strings.ReplaceAll(text, summedMetric, fmt.Sprintf("(sum_over_time(%s[%dms]) or 0 * %[1]s)", summedMetric, over.Milliseconds()))
	}
	if r.Step == 0 {
		return w.engine.NewInstantQuery(ctx, source, nil, text, r.Start)
	}
	return w.engine.NewRangeQuery(ctx, source, nil, text, r.Start, r.End, r.Step)
}

func (w *world) answer(ctx context.Context, r query.Request, o query.Options) (*query.Answer, error) {
	if w.fails("speed") && !o.Outlook.AsksForLagging() {
		time.Sleep(2 * time.Second)
	}
	switch {
	case o.Asker == "":
		return nil, errors.New("the query does not say whose it is, so a node that it crashed could not blame its rule")
	case w.leavesHole(r.Expr.String()):
		return nil, errHole
	case w.fails("bug-in-rule") && strings.Contains(r.Expr.String(), "costly"):
		panic("a bug")
	case w.fails("bug-in-engine") && strings.Contains(r.Expr.String(), "costly"):
		return nil, errors.Join(query.ErrExecution, query.ErrBug)
	case w.fails("bug-on-most") && strings.Contains(r.Expr.String(), "costly"):
		return nil, errors.Join(query.ErrExecution, query.ErrBug, query.ErrNotOnAll)
	case w.fails("suspicion") && strings.Contains(r.Expr.String(), "costly_too"):
		return nil, &crashguard.Error{Doubtful: true}
	case w.fails("queries"):
		return nil, fmt.Errorf("%w: overloaded", query.ErrUnavailable)
	case w.fails("sandbox") && strings.Contains(r.Expr.String(), "costly") && !o.Outlook.AsksForOverdue(): // Counting series needs no sandbox.
		time.Sleep(20 * time.Second)
		return nil, query.ErrTooCostly
	case w.fails("kernels") && strings.Contains(r.Expr.String(), "costly"):
		return nil, budget.Exceeded("max_query_seconds", "too long")
	case w.fails("series") && strings.Contains(r.Expr.String(), "costly"):
		return nil, budget.Exceeded("max_query_series", "too many")
	case w.fails("bucket and a node") && strings.Contains(r.Expr.String(), "[1w]"):
		time.Sleep(10 * time.Second)
		return &query.Answer{Coverage: query.Coverage{Missing: []model.Partition{1}, Unreadable: []model.Partition{1}}}, nil
	case (w.fails("block") || w.fails("bucket")) && strings.Contains(r.Expr.String(), "[1w]"):
		return &query.Answer{Coverage: query.Coverage{Missing: []model.Partition{1}, Unreadable: []model.Partition{1}, Lost: w.fails("block")}}, nil
	case w.fails("gap checks") && o.Outlook.AsksForOverdue():
		return nil, budget.Exceeded("memory", "too much")
	case w.fails("answers"):
		return &query.Answer{Value: promql.Vector{}, Coverage: query.Coverage{Missing: []model.Partition{1}}}, nil
	}
	coverage := query.Coverage{Complete: true, LatestRecovery: max(w.recovered[0].Load(), w.recovered[1].Load())}
	q, err := w.prepare(ctx, r, querytest.Queryable(func(matchers []*labels.Matcher) promql.Matrix {
		found := w.withoutLost(w.find(matchers), &coverage)
		lagging := querytest.Lagging(o.Outlook, found, w.isRecorded)
		found = querytest.Omit(found, lagging, o.CompleteBeyond)
		coverage.Lagging = append(coverage.Lagging, lagging...)
		return found
	}))
	if err != nil {
		return nil, err
	}
	result := q.Exec(context.WithoutCancel(ctx))
	if result.Err != nil {
		return nil, fmt.Errorf("%w: %w", query.ErrExecution, result.Err)
	}
	return &query.Answer{Value: result.Value, Coverage: coverage}, nil
}

func (w *world) Write(_ context.Context, _ *tenant.Tenant, batch []model.Series, headroom func(model.Labels) int) (leftOut []model.Labels, refusal error) {
	time.Sleep(commitTime)
	if w.fails("bug-in-group") {
		panic("a bug")
	}
	if w.fails("writes") {
		return nil, errors.New("no majority")
	}
	for _, s := range batch {
		w.lock.Lock()
		known := w.recorded[string(s.Labels)] != nil
		w.lock.Unlock()
		if !known && w.fails("memory") && headroom(s.Labels) > 0 {
			refusal = errors.New("no memory")
		}
		full := w.fails("headroom") || w.fails("memory")
		if !known && (full || (w.fails("room") && headroom(s.Labels) <= 0)) {
			leftOut = append(leftOut, s.Labels)
		} else {
			w.store(w.recorded, s.Labels, s.Points[0].T, s.Points[0].V)
		}
	}
	return leftOut, refusal
}

// alertmanagers remember each alert's latest word, as the real one does, and note what changes.
type alertmanagers struct {
	destinations []string
	// routes is what they answer when they are asked for their routes, or empty if they do not show those.
	routes string
	// muting, if it is set, takes the place of the Alertmanager a.
	muting atomic.Pointer[realPager]

	heardMu sync.Mutex
	remedy  string // of the latest TidemarkAlertsDelayed
	firing  map[string]time.Time
	heard   []event
	// stragglers are requests that were given up, but are still on their way.
	stragglers []*http.Request
}

// slowResolution is how long a resolution takes to arrive, if those are out of order. That is just within a request's timeout.
const slowResolution = 9 * time.Second

type event struct{ alert, text string }

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	if p := w.muting.Load(); p != nil && r.URL.Host == "a" {
		return p.RoundTrip(r)
	}
	if r.Method != http.MethodPost && w.routes == "" {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	if strings.HasSuffix(r.URL.Path, "/silences") {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("[]"))}, nil
	}
	if r.Method != http.MethodPost {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(w.routes))}, nil
	}
	if w.fails("bug-in-delivery") {
		panic("a bug")
	}
	if w.fails("posts") {
		w.heardMu.Lock()
		w.stragglers = append(w.stragglers, r)
		w.heardMu.Unlock()
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	var alerts []struct {
		Labels, Annotations map[string]string
		StartsAt, EndsAt    time.Time
	}
	if err := json.NewDecoder(r.Body).Decode(&alerts); err != nil || w.fails(r.URL.Host) {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	}
	if w.fails("resolutions to "+r.URL.Host) && len(alerts) > 0 && !alerts[0].EndsAt.After(time.Now()) {
		time.Sleep(slowResolution)
	}
	w.heardMu.Lock()
	defer w.heardMu.Unlock()
	if w.firing == nil {
		w.firing = map[string]time.Time{}
	}
	for _, a := range alerts {
		name := a.Labels["alertname"]
		delete(a.Labels, "alertname")
		delete(a.Labels, "tenant")
		key := fmt.Sprintf("%s: %s%s", r.URL.Host, name, labels.FromMap(a.Labels))
		since, wasFiring := w.firing[key]
		switch firing := a.EndsAt.After(time.Now()); {
		case firing && name == delayedAlert && !wasFiring:
			w.firing[key] = a.StartsAt
			w.heard = append(w.heard, event{key, "fires: " + a.Annotations["cause"]})
			w.remedy = a.Annotations["remedy"]
		case firing && name == recoveredAlert && !wasFiring:
			w.firing[key] = a.StartsAt
			w.heard = append(w.heard, event{key, "fires: " + a.Annotations["summary"]})
			w.heard = append(w.heard, w.readReport(r.URL.Host, a.Annotations["spells"])...)
		case firing && name != delayedAlert && !since.Equal(a.StartsAt):
			w.firing[key] = a.StartsAt
			text := "fires from " + w.format(a.StartsAt.UnixMilli())
			if len(a.Annotations) > 0 {
				text += " " + labels.FromMap(a.Annotations).String()
			}
			w.heard = append(w.heard, event{key, text})
		case !firing && wasFiring && name == delayedAlert:
			delete(w.firing, key)
			w.heard = append(w.heard, event{key, "resolved"})
		case !firing && wasFiring:
			delete(w.firing, key)
			w.heard = append(w.heard, event{key, "resolved at " + w.format(a.EndsAt.UnixMilli())})
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func (w *world) arrive() {
	w.heardMu.Lock()
	stragglers := w.stragglers
	w.stragglers = nil
	w.heardMu.Unlock()
	for _, r := range stragglers {
		_, _ = w.RoundTrip(r)
	}
}

// format gives whole seconds since the world began.
func (w *world) format(t int64) string { return fmt.Sprintf("%ds", (t-w.epoch)/1000) }
