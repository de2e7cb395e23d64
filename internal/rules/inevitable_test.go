package rules

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/watermark"
)

var expressions = flag.Uint64("expressions", 400, "how many random expressions to evaluate early")

// A heldTenant's series have a point every scrapeEvery, which is its rule's interval too. It is held at heldAt.
const scrapeEvery, firstScrape, heldAt = 10_000, 300_000, 400_000

// A heldTenant runs the early passes of one rule, on the points that have arrived.
type heldTenant struct {
	EarlyStore // What it does not override is not called.
	t          *testing.T
	pass       EarlyPass
	progress   EarlyProgress
	state      *rulestate.State
	engine     *promql.Engine
	arrived    promql.Matrix
	// omitsNothing has the nodes ignore RangeQuery.CompleteBeyond, as those of the last release do.
	omitsNothing bool
	queries      int
	paged        []rulestate.Transition
}

func newHeldTenant(t *testing.T, rule string, arrived ...promql.Series) *heldTenant {
	h := &heldTenant{t: t, state: rulestate.New(), arrived: arrived}
	h.engine = promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Hour, Parser: query.Parser()})
	h.pass.Group = mustParse(t, rule)
	h.pass.Group.Interval = scrapeEvery * time.Millisecond
	h.pass.Graph = NewGraph(nil)
	h.state.Apply(rulestate.Entry(rulestate.Define{
		Group: 1, Tenant: "t", Catalog: 1, Revision: 1, Next: heldAt + scrapeEvery, Rules: h.pass.Group.Keys(),
	}))
	return h
}

// runTo runs a pass up to a window, while the series that have never been seen are awaited from unseen on.
func (h *heldTenant) runTo(window, unseen int64) {
	h.pass.Outlook = watermark.Outlook{
		Tenant: heldAt, Unseen: unseen, Limit: window + 1,
		Troubles: []watermark.Trouble{{Span: watermark.Span{From: heldAt + 1, To: window}}},
	}
	h.pass.State, h.pass.Retry = h.state.Group(1), true
	require.NoError(h.t, h.pass.Run(h.t.Context(), h, &h.progress))
}

func (h *heldTenant) QueryRange(ctx context.Context, r RangeQuery) (promql.Matrix, []query.LaggingSeries, error) {
	h.queries++
	var all []query.LaggingSeries
	source := querytest.Queryable(func(matchers []*labels.Matcher) promql.Matrix {
		found := slices.DeleteFunc(slices.Clone(h.arrived), func(s promql.Series) bool {
			return len(s.Floats) == 0 || !labels.Selector(matchers).Matches(s.Metric)
		})
		lagging := querytest.Lagging(r.Outlook, found, func(labels.Labels) bool { return false })
		if !h.omitsNothing {
			found = querytest.Omit(found, lagging, r.CompleteBeyond)
		}
		all = append(all, lagging...)
		return found
	})
	first, last := time.UnixMilli(r.First), time.UnixMilli(r.Last)
	q, err := h.engine.NewRangeQuery(ctx, source, nil, r.Expr.String(), first, last, h.pass.Group.Interval)
	require.NoError(h.t, err)
	matrix, err := q.Exec(ctx).Matrix()
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", query.ErrExecution, err)
	}
	return matrix, all, nil
}

func (h *heldTenant) QueryBatch(context.Context, []query.Request, *watermark.Outlook) ([]*query.Answer, error) {
	return nil, nil
}

func (h *heldTenant) Reserve(_ *rulestate.Group, _ *Rule, bytes int) int { return bytes }

func (h *heldTenant) Commit(_ context.Context, op rulestate.Early) error {
	h.paged = append(h.paged, op.Transitions...)
	h.state.Apply(rulestate.Entry(op))
	return nil
}

// story lists the transitions so far, each with its number of windows since the hold began.
func (h *heldTenant) story() string {
	var events []string
	for _, t := range h.paged {
		verb := map[bool]string{true: "fires", false: "ends"}[t.Firing()]
		events = append(events, fmt.Sprintf("%s@%d", verb, (t.Window-heldAt)/scrapeEvery))
	}
	return strings.Join(events, " ")
}

func windowAt(n int) int64 { return heldAt + int64(n)*scrapeEvery }

// scraped returns a series of x up to a window. It has the values in turn from the first held window on, and the last
// for good.
func scraped(zone string, through int, values ...float64) promql.Series {
	s := promql.Series{Metric: labels.FromStrings("__name__", "x", "job", "node", "instance", zone+"1", "zone", zone)}
	for at := int64(firstScrape); at <= windowAt(through); at += scrapeEvery {
		i := min(max(int((at-heldAt)/scrapeEvery)-1, 0), len(values)-1)
		s.Floats = append(s.Floats, promql.FPoint{T: at, F: values[i]})
	}
	return s
}

// Zone a is high in windows 3 to 6. Zone c was high when it fell silent, which its late points may yet undo.
func TestAnAlertThatNoLatePointCanUndoFiresAtOnceAndDoesNotEnd(t *testing.T) {
	for fields, want := range map[string]string{
		`expr: max(x) > 0.9`:                                  "fires@3",
		`expr: max(x) > 0.9, for: 30s`:                        "fires@6",
		`expr: max(x) > 0.9, for: 40s`:                        "",
		`expr: 90 <= 100 * max(x)`:                            "fires@3",
		`expr: min(1 - x) < 0.1`:                              "fires@3",
		`expr: count(x > 0.2) > 1`:                            "fires@3",
		`expr: sum(x > bool 0.2) >= 2`:                        "fires@3",
		`expr: max(x) - min(x) > 0.6`:                         "fires@3",
		`expr: max(x) > 0.9 or max(y) > 0.9`:                  "fires@3",
		`expr: 'max_over_time(max(x)[20s:10s]) > 0.9'`:        "fires@3",
		`expr: max by (instance) (x) > 0.9`:                   "fires@3",
		`expr: 'x{zone="b"} and on (job) x > 0.9'`:            "fires@3",
		`expr: x > 0.9`:                                       "fires@3 ends@7",
		`expr: sum(x) > 0.9`:                                  "",
		`expr: avg(x) > 0.1`:                                  "",
		`expr: max(x) < 2`:                                    "",
		`expr: count(x) < 5`:                                  "",
		`expr: max(x) > 0.9 unless min(x) < 0`:                "",
		`expr: max(x) > 0.9, labels: {level: "{{ $value }}"}`: "",
	} {
		h := newHeldTenant(t, "{alert: A, "+fields+"}",
			scraped("a", 9, 0.1, 0.1, 1, 1, 1, 1, 0.1), scraped("b", 9, 0.3), scraped("c", 0, 0.95))
		for n := 1; n <= 9; n++ {
			h.runTo(windowAt(n), heldAt)
		}
		assert.Equal(t, want, h.story(), fields)
	}
}

func TestAnInevitableAlertHasTheValueOfTheCompleteSeriesAndOutlastsTheBases(t *testing.T) {
	h := newHeldTenant(t, `{alert: A, expr: max(x) > 1, for: 10m, annotations: {value: "{{ $value }}"}}`,
		scraped("a", 70, 2), scraped("c", 0, 5))
	for n := 1; n <= 70; n++ {
		h.runTo(windowAt(n), heldAt)
	}
	require.Equal(t, "fires@61", h.story())
	assert.Equal(t, model.FromStrings("value", "2"), h.paged[0].Annotations)
}

func TestTheCompleteSeriesAreQueriedOnlyForAnUndecidedBreach(t *testing.T) {
	h := newHeldTenant(t, `{alert: A, expr: max(x) > 1}`, scraped("a", 9, 0, 0, 2), scraped("c", 0, 0))
	for n, want := range []int{1, 1, 2, 2, 2} {
		h.queries = 0
		h.runTo(windowAt(n+1), heldAt)
		assert.Equal(t, want, h.queries, "window %d", n+1)
	}
}

func TestNothingIsInevitableIfANodeHasReadALaggingSeries(t *testing.T) {
	h := newHeldTenant(t, `{alert: A, expr: max(x) > 1}`, scraped("a", 9, 0), scraped("c", 0, 2))
	h.omitsNothing = true
	h.runTo(windowAt(5), heldAt)
	assert.Empty(t, h.story())
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func randomComparison(r *rand.Rand) string {
	return oneOf(r, ">", ">", ">=", "<", "<", "<=", "==", "!=")
}
func randomNumber(r *rand.Rand) string { return oneOf(r, "-2", "0", "1", "2", "3", "5", "Inf", "-Inf") }

func randomVector(r *rand.Rand, depth int) string {
	if depth == 0 {
		return oneOf(r, "x", "x", "y", `x{zone="0"}`, `y{zone!="0"}`, "rate(x[30s])", "changes(y[30s])", "x offset 20s")
	}
	operand := func() string { return "(" + randomVector(r, r.IntN(depth)) + ")" }
	arithmetic := oneOf(r, "+", "-", "*", "/", "%", "^", randomComparison(r), randomComparison(r)+" bool")
	matching := oneOf(r, "", "", "on (zone)", "on ()", "ignoring (core)")
	switch r.IntN(10) {
	case 0:
		return fmt.Sprint(operand(), arithmetic, " ", oneOf(r, randomNumber(r), randomNumber(r), "scalar(max(y))"))
	case 1:
		return fmt.Sprint("(", randomNumber(r), ")", arithmetic, operand())
	case 2:
		return fmt.Sprint(operand(), arithmetic, " ", matching, oneOf(r, "", "", " fill(0)"), operand())
	case 3:
		return fmt.Sprint(operand(), oneOf(r, "and ", "or ", "unless "), matching, operand())
	case 4:
		return fmt.Sprintf(oneOf(r,
			"-%s", "abs%s", "ceil%s", "absent%s", "sort%s", "sum(topk(2, %s))", "clamp_min(%s, 1)",
			`label_replace(%s, "zone", "0", "core", "1")`,
		), operand())
	case 5:
		operator := oneOf(r, "max", "min", "count", "sum", "avg", "present")
		return fmt.Sprint(operator, "_over_time(", operand(), "[30s:10s])")
	}
	grouping := oneOf(r, "", "", " by (zone)", " by (host)", " without (host)")
	return fmt.Sprint(oneOf(r, "max", "max", "min", "min", "count", "group", "sum", "avg"), grouping, operand())
}

// randomHistory returns the points of four hosts, and for each point the window by which it arrives.
func randomHistory(r *rand.Rand, windows int, newcomers bool) (all promql.Matrix, arrivals [][]int) {
	// A series that has ended counts as never seen, so it can come back late only while those are awaited.
	end := map[bool]float64{true: math.Float64frombits(value.StaleNaN)}[newcomers]
	for host := range 4 {
		unseen, stops := newcomers && r.IntN(4) == 0, oneOf(r, math.MaxInt64, math.MaxInt64, windowAt(r.IntN(5)))
		back := 1 + r.IntN(2*windows)
		for i := range 4 {
			s := promql.Series{Metric: labels.FromStrings("__name__", []string{"x", "y"}[i/2],
				"core", fmt.Sprint(i%2), "host", fmt.Sprint(host), "zone", fmt.Sprint(host/2))}
			var arrival []int
			v := float64(r.IntN(5))
			for at := int64(firstScrape); at <= windowAt(windows); at += scrapeEvery {
				late := unseen || (at > stops && r.IntN(8) > 0)
				if r.IntN(3) == 0 {
					v = float64(r.IntN(10) - 3)
				} else if at > heldAt && r.IntN(map[bool]int{true: 6, false: 40}[late]) == 0 {
					v = oneOf(r, math.NaN(), math.Inf(1), math.Inf(-1), end, 99, -99)
				}
				s.Floats = append(s.Floats, promql.FPoint{T: at, F: v})
				arrival = append(arrival, map[bool]int{true: back}[late]+map[bool]int{true: windows}[unseen])
			}
			all, arrivals = append(all, s), append(arrivals, arrival)
		}
	}
	return all, arrivals
}

// firingByPrometheus returns the windows in which each alert fires by Prometheus's engine, unless the rule fails.
func (h *heldTenant) firingByPrometheus(all promql.Matrix, windows int) (firing map[string][]int64, ok bool) {
	r := h.pass.Group.Rules[0]
	h.arrived = all
	matrix, _, err := h.QueryRange(h.t.Context(), RangeQuery{Expr: r.Expr, First: windowAt(1), Last: windowAt(windows)})
	active := map[string][]int64{}
	for _, s := range matrix {
		key := string(model.FromPrometheus(labels.NewBuilder(s.Metric).Del("__name__").Set("alertname", "A").Labels()))
		for _, p := range s.Floats {
			active[key] = append(active[key], p.T)
		}
	}
	firing = map[string][]int64{}
	for key, times := range active {
		fires, was, since := false, false, int64(0)
		for at := windowAt(1); at <= windowAt(windows); at += scrapeEvery {
			if is := slices.Contains(times, at); is != was {
				was, since = is, at
			}
			if at-since >= map[bool]time.Duration{true: r.For, false: r.KeepFiringFor}[was].Milliseconds() {
				fires = was
			}
			if fires {
				firing[key] = append(firing[key], at)
			}
		}
	}
	return firing, err == nil
}

func TestWhateverPagesOrEndsEarlyDoesSoWithAllTheData(t *testing.T) {
	t.Parallel()
	const windows = 12
	inevitable := 0
	for seed := range *expressions {
		r := rand.New(rand.NewPCG(seed, 0))
		threshold := oneOf(r, "", randomComparison(r)+randomNumber(r), ">"+randomNumber(r), "<"+randomNumber(r))
		rule := fmt.Sprintf("{alert: A, expr: '(%s)%s', for: %s, keep_firing_for: %s}",
			randomVector(r, 1+r.IntN(4)), threshold, oneOf(r, "0s", "20s"), oneOf(r, "0s", "0s", "20s"))
		h := newHeldTenant(t, rule)
		newcomers := r.IntN(2) == 0
		all, arrivals := randomHistory(r, windows, newcomers)
		truth, ok := h.firingByPrometheus(all, windows)
		for n := 1 + r.IntN(4); ok && n <= windows; n += 1 + r.IntN(6) {
			h.arrived = nil
			for i, s := range all {
				h.arrived = append(h.arrived, promql.Series{Metric: s.Metric})
				for j, p := range s.Floats {
					if arrivals[i][j] <= n {
						h.arrived[i].Floats = append(h.arrived[i].Floats, p)
					}
				}
			}
			h.runTo(windowAt(n), map[bool]int64{true: heldAt, false: windowAt(n) + 1}[newcomers])
		}
		for _, p := range h.paged {
			require.Equal(t, slices.Contains(truth[string(p.Labels)], p.Window), p.Firing(),
				"seed %d: %s: %v in window %d", seed, rule, p.Labels, (p.Window-heldAt)/scrapeEvery)
			if newcomers && h.pass.Group.Rules[0].analysis.watermarks(&h.pass.Outlook, nil).of(p.Labels) <= p.Window {
				inevitable++
			}
		}
	}
	t.Log("pages that were inevitable, and not decided:", inevitable)
	require.Greater(t, inevitable, int(*expressions)/40)
}

// The host's first spell lies in windows that were replayed before it had been seen.
func TestAnInevitableAlertDoesNotOvertakeAnEarlierSpellThatHasComeSince(t *testing.T) {
	h := newHeldTenant(t, `{alert: A, expr: max(x) > 1}`, scraped("c", 0, 0))
	for n := 1; n <= 30; n++ {
		h.runTo(windowAt(n), heldAt)
	}
	h.arrived = append(h.arrived, scraped("a", 31, slices.Concat([]float64{0, 2}, make([]float64, 28), []float64{2})...))
	h.progress.rules[h.pass.Group.Rules[0].Key].base.replayedAt = windowAt(30)
	h.runTo(windowAt(31), heldAt)
	assert.Equal(t, "fires@2", h.story())
}
