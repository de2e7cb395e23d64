// Package promengine runs Prometheus's own engine, for the expressions that have no plan.
//
// The engine bounds only the number of samples that it holds, and looks at its context only now
// and then, so a short expression can make it take any amount of memory and time. A query is therefore
// evaluated in two stages. Prepare finds what it selects, without evaluating anything. Once the
// caller has fetched that, Cost bounds the work from the expression and the size of the data. If the
// bound is small, Evaluate does the work in this process. All else goes to EvaluateIn and a sandbox.
//
// Invariants:
//   - An expression that Cost does not know has no bound.
//   - Both ways of evaluating run the same code on the same data, and give the same answer.
package promengine

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/plan"
)

// Request is an expression and the times at which to evaluate it. An instant query has no Step.
type Request struct {
	Text           string
	Start, End     time.Time
	Step, Lookback time.Duration
	PushDown       PushDown
}

// PushDown says which parts of an expression are evaluated by plans before the engine runs.
type PushDown byte

// The kinds of PushDown.
const (
	NoPlans PushDown = iota
	AllPlans
	// HistogramSumsAndQuantiles are the plans that can take native histograms.
	HistogramSumsAndQuantiles
)

// Grid is the request's times.
func (r Request) Grid() kernel.Grid {
	g := kernel.Grid{Start: r.Start.UnixMilli(), Step: max(1, r.Step.Milliseconds())}
	g.Count = int((r.End.UnixMilli()-g.Start)/g.Step) + 1
	return g
}

// Selection is data that a query needs: the rows of a plan on a grid, or else
// all the points between two times of the series that match.
type Selection struct {
	Plan *plan.Plan
	Grid kernel.Grid

	Matchers   []*labels.Matcher
	MinT, MaxT int64
	Use        Use
}

// Use says what a query does with the points of a Selection, which decides what it needs of a pair.
type Use byte

// The kinds of Use.
const (
	Instants Use = iota // an instant selector takes the newest at each step
	Windows             // a function takes a window of them at each step
	Returned            // they are the answer
)

// Data is what a Selection selects: a plan's rows, or batches of package raw. A plan's native histograms are a batch too.
type Data struct {
	Rows    []kernel.Row
	Batches [][]byte
}

// Result is a query's answer. Err is the engine's own error.
type Result struct {
	Value    parser.Value
	Warnings annotations.Annotations
	Err      error
}

// Engine prepares queries. It is safe for concurrent use.
type Engine struct{ engine *promql.Engine }

// NewEngine returns an Engine for the language that p parses.
func NewEngine(p parser.Parser) *Engine {
	return &Engine{promql.NewEngine(promql.EngineOpts{
		Parser: p,
		// Memory and time are limited from outside.
		MaxSamples: 1 << 62, Timeout: 365 * 24 * time.Hour,
		NoStepSubqueryIntervalFn: func(int64) int64 { return plan.SubqueryStep.Milliseconds() },
		EnableAtModifier:         true, EnableNegativeOffset: true,
	})}
}

// Query is a prepared Request. It can be evaluated once in this process, and any number of times in a sandbox.
type Query struct {
	// Selections are in the order in which the data for them must be given.
	Selections []Selection

	request Request
	query   promql.Query
	source  *source
	// selectors gives each selector's place in Selections.
	selectors map[*parser.VectorSelector]int
}

// Prepare parses a request and finds what it selects. It calls ctx.Err often, except while it parses.
func (e *Engine) Prepare(ctx context.Context, r Request) (*Query, error) {
	q := &Query{request: r, source: &source{}, selectors: map[*parser.VectorSelector]int{}}
	options := promql.NewPrometheusQueryOpts(false, r.Lookback, nil)
	var err error
	if r.Step == 0 {
		q.query, err = e.engine.NewInstantQuery(ctx, q.source, options, r.Text, r.Start)
	} else {
		q.query, err = e.engine.NewRangeQuery(ctx, q.source, options, r.Text, r.Start, r.End, r.Step)
	}
	if err != nil {
		return nil, err
	}
	plans := map[*parser.VectorSelector]Selection{}
	planner := plan.NewPlanner(ctx)
	planOf := planner.Plan
	if r.PushDown == HistogramSumsAndQuantiles {
		planOf = planner.HistogramSumOrQuantiles
	}
	if r.PushDown != NoPlans {
		plan.FindSubplans(&q.statement().Expr, r.Grid(), planOf, func(part *parser.Expr, p *plan.Plan, g kernel.Grid) {
			// The matcher is of a kind from which absent makes no label.
			matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "plan", "")}
			selector := &parser.VectorSelector{LabelMatchers: matchers, PosRange: (*part).PositionRange()}
			plans[selector] = Selection{Plan: p, Grid: g}
			*part = selector
		})
	}
	makeExact(q.statement().Expr, plan.NewPlanner(ctx))
	ignoreEmptyBuckets(&q.statement().Expr)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	q.findSelections(plans)
	return q, nil
}

func (q *Query) statement() *parser.EvalStmt { return q.query.Statement().(*parser.EvalStmt) }

// findSelections has the engine say what it selects, since the times that it needs are intricate. The engine opens
// its storage, makes all its selections, and looks at its context before it evaluates anything. So it is
// run with a context that ends when the storage is opened.
func (q *Query) findSelections(plans map[*parser.VectorSelector]Selection) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	*q.source = source{opened: cancel}
	q.query.Exec(ctx)

	q.Selections = make([]Selection, len(q.source.sets))
	parser.Inspect(q.statement().Expr, func(n parser.Node, path []parser.Node) error {
		if selector, ok := n.(*parser.VectorSelector); ok {
			set := selector.UnexpandedSeriesSet.(*seriesSet)
			q.selectors[selector] = set.index
			q.Selections[set.index] = set.selection
			q.Selections[set.index].Use = useOf(path)
			if planned, ok := plans[selector]; ok {
				q.Selections[set.index] = planned
			}
		}
		return nil
	})
}

// useOf returns the Use of the selector that has some ancestors.
func useOf(path []parser.Node) Use {
	if len(path) == 0 {
		return Instants
	}
	if _, hasRange := path[len(path)-1].(*parser.MatrixSelector); !hasRange {
		return Instants
	}
	for _, ancestor := range path {
		if _, isCall := ancestor.(*parser.Call); isCall {
			return Windows
		}
	}
	return Returned
}

// Evaluate runs the query in this process, which is safe only if its Cost is small.
func (q *Query) Evaluate(ctx context.Context, data []Data) Result {
	return q.evaluate(ctx, data, nil)
}

func (q *Query) evaluate(ctx context.Context, data []Data, more func(Selection) (Data, error)) Result {
	*q.source = source{ctx: ctx, known: q.Selections, data: data, more: more}
	// The query is not closed, which would hand its result to the next one.
	result := q.query.Exec(ctx)
	return Result{Value: result.Value, Warnings: result.Warnings, Err: result.Err}
}
