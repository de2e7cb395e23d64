package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/query/buckets"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/query/promengine"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/query/sandbox"
	"github.com/harborlight/tidemark/internal/query/scan"
)

const (
	// reusedSandboxMemory is the limit with which most sandboxed queries start, on a node that is not small.
	reusedSandboxMemory = 32 << 20
	// sandboxGrowth is how much more memory a query gets each time it has run out.
	sandboxGrowth = 4
)

// ServeSandbox must be the first thing that a program with an Engine calls. It returns
// at once, unless an Engine has started this process to evaluate queries in.
func ServeSandbox() { sandbox.Main(promengine.NewEngine(promQL).Serve) }

// sandboxes are the child processes in which Prometheus's engine does all work that is not known to be small.
type sandboxes struct {
	*sandbox.Pool
	reusedMemory int64
	// perTenant is how many of a tenant's queries, and how many of its rules, may have a child at once.
	// Together they start with at most half of the tenant's share of memory. That share keeps room for other tenants.
	perTenant int
	// always leaves nothing to be evaluated in this process, so that tests can compare the two ways.
	always bool
}

func newSandboxes(cfg Config, memory *budget.Pool) *sandboxes {
	s := &sandboxes{reusedMemory: min(reusedSandboxMemory, max(sandbox.MinMemory, memory.Most()/8))}
	s.perTenant = max(1, min(max(2, cfg.Scheduler.Cores()/2), int(memory.Most()/s.reusedMemory/4)))
	s.Pool = sandbox.NewPool(sandbox.Config{ReusedMemory: s.reusedMemory, MaxIdle: s.perTenant, Account: cfg.AccountChildren})
	return s
}

// fallBack answers a query whose data the kernels could not take. The usual cause is native
// histograms, whose rates the nodes can still add up. Failing that, the engine gets all the points.
func (r *read) fallBack(ctx context.Context, text string, s span) (value parser.Value, warnings annotations.Annotations, err error) {
	for _, pushDown := range []promengine.PushDown{promengine.HistogramSumsAndQuantiles, promengine.NoPlans} {
		r.stats.Series = 0
		r.stats.Points, r.stats.KeptPoints = 0, 0
		value, warnings, err = r.evaluateWithEngine(ctx, text, s, pushDown)
		if !r.needsEngine(err) {
			break
		}
	}
	return value, warnings, err
}

// needsEngine reports whether a plan has failed on data that Prometheus's engine may take. Two series may differ only in
// whether a tag is their own or their host's, which only the engine's input shows.
func (r *read) needsEngine(err error) bool {
	return errors.Is(err, kernel.ErrNeedsEngine) || (r.joinsTags && errors.Is(err, plan.ErrSameLabels))
}

// evaluateWithEngine answers a query with Prometheus's engine. The parts that are pushed down
// are evaluated by the kernels first, and the engine gets their results.
func (r *read) evaluateWithEngine(ctx context.Context, text string, s span, pushDown promengine.PushDown) (parser.Value, annotations.Annotations, error) {
	q, err := r.prepareForEngine(ctx, promengine.Request{Text: text, Start: s.start, End: s.end, Step: s.step, Lookback: s.lookback, PushDown: pushDown})
	if err != nil {
		return nil, nil, err
	}
	r.stats.Path = Raw
	data, warnings, err := r.fetchSelections(ctx, q.Selections, s.lookback)
	if err != nil {
		return nil, nil, err
	}
	var result promengine.Result
	cost := q.Cost(data)
	// The bound can be far above the need, so it is no reason to refuse a query.
	if cost.Small && cost.Memory <= r.memory.Most()/4 && !r.sandboxes.always {
		if err := r.lease.Grow(cost.Memory); err != nil {
			return nil, nil, err
		}
		result = q.Evaluate(ctx, data)
	} else {
		result, err = r.evaluateInSandbox(ctx, q, data, cost.Memory)
		if err != nil {
			return nil, nil, r.classifySandboxError(text, err)
		}
	}
	if result.Err != nil {
		return nil, nil, classifyEngineError(result.Err)
	}
	return result.Value, result.Warnings.Merge(warnings), nil
}

// classifyEngineError knows a panic that the engine has recovered from by its text, since nothing else comes back from a sandbox.
func classifyEngineError(err error) error {
	if strings.HasPrefix(err.Error(), "unexpected error: ") {
		err = failure{ErrBug, err}
	}
	return failure{ErrExecution, err}
}

// prepareForEngine has the engine parse the query again.
func (r *read) prepareForEngine(ctx context.Context, request promengine.Request) (q *promengine.Query, err error) {
	err = r.reparsing(ctx, request.Text, func(ctx context.Context) (err error) {
		q, err = r.promEngine.Prepare(ctx, request)
		if err != nil {
			return cmp.Or[error](ctx.Err(), failure{ErrBadQuery, err})
		}
		return nil
	})
	return q, err
}

// reparsing calls a function that parses a text, in turns with other work if that is large.
func (r *read) reparsing(ctx context.Context, text string, parse func(context.Context) error) error {
	if isSmall(text) {
		return parse(ctx)
	}
	return r.parsing(ctx, []string{text}, parse)
}

// fetchSelections gets the data for all the selections with one call to each node.
func (r *read) fetchSelections(ctx context.Context, selections []promengine.Selection, lookback time.Duration) ([]promengine.Data, annotations.Annotations, error) {
	if len(selections) == 0 {
		return nil, nil, nil
	}
	var tasks []scan.Task
	for _, s := range selections {
		if s.Plan != nil {
			r.stats.Path = Mixed
			tasks = append(tasks, tasksOf(s.Plan, s.Grid, lookback)...)
		} else {
			tasks = append(tasks, scan.Task{Kind: kindFor(s.Use), Matchers: s.Matchers, MinT: s.MinT, MaxT: s.MaxT})
		}
	}
	results, err := r.fetch(ctx, tasks)
	if err != nil {
		return nil, nil, err
	}
	data := make([]promengine.Data, len(selections))
	var all annotations.Annotations
	for i, s := range selections {
		if s.Plan == nil {
			data[i].Batches = results[0]
			results = results[1:]
			continue
		}
		var out plan.Output
		err := r.onCore(ctx, expectedTurns(s.Plan), func(ctx context.Context) (err error) {
			out, err = r.finishPlan(ctx, s.Plan, s.Grid, lookback, results[:s.Plan.Leaves()])
			if err != nil {
				return err
			}
			data[i], err = r.dataOf(ctx, out.Rows, s.Grid)
			return err
		})
		if err != nil {
			return nil, nil, err
		}
		all.Merge(out.Annotations)
		results = results[s.Plan.Leaves():]
	}
	return data, all, nil
}

func kindFor(use promengine.Use) scan.Kind {
	switch use {
	case promengine.Instants:
		return scan.Instants
	case promengine.Windows:
		return scan.Windows
	}
	return scan.Points
}

// dataOf returns a plan's rows as the engine needs them. They are either all floats or all parts of histograms.
func (r *read) dataOf(ctx context.Context, rows []kernel.Row, g kernel.Grid) (promengine.Data, error) {
	if len(rows) == 0 || !buckets.IsPart(rows[0].Labels) {
		return promengine.Data{Rows: rows}, nil
	}
	batch, err := buckets.Assemble(ctx, rows, g, r.lease.Grow)
	return promengine.Data{Batches: [][]byte{batch}}, err
}

// evaluateInSandbox takes memory from the query's lease, and starts a child process that the operating system
// limits to that much. How much a query needs is not known beforehand, so one that runs out starts again with
// more, until the lease can get no more.
func (r *read) evaluateInSandbox(ctx context.Context, q *promengine.Query, data []promengine.Data, guess int64) (promengine.Result, error) {
	leave, err := r.awaitSandbox(ctx)
	if err != nil {
		return promengine.Result{}, err
	}
	defer leave()

	// Rows are copied on their way to the child.
	for _, d := range data {
		if err := r.lease.Grow(int64(raw.Measure(nil, d.Rows).Bytes)); err != nil {
			return promengine.Result{}, err
		}
	}
	parent := promengine.Parent{Grow: r.lease.Grow, Fetch: r.fetchOnce(ctx)}
	limits := sandbox.Limits{CPUTime: r.maxWork}
	least := r.sandboxes.reusedMemory
	most := max(guess, r.sandboxes.reusedMemory)
	for {
		var giveBack func()
		limits.Memory, giveBack, err = r.lease.Borrow(least, most)
		if err != nil {
			return promengine.Result{}, err
		}
		var reply promengine.Reply
		used, err := r.sandboxes.Run(ctx, limits, func(conn *sandbox.Conn) (err error) {
			reply, err = q.EvaluateIn(conn, data, parent)
			return err
		})
		giveBack()
		if r.cfg.Spent != nil {
			r.cfg.Spent(r.id, r.options.Background, 0, used)
		}
		r.metrics.sandboxed.WithLabelValues(sandboxOutcome(err)).Inc()
		if err == nil {
			return reply.Decode(r.lease.Grow)
		}
		if !errors.Is(err, sandbox.ErrMemory) {
			return promengine.Result{}, err
		}
		least = limits.Memory + limits.Memory/4
		most = limits.Memory * sandboxGrowth
		if limits.CPUTime > 0 {
			limits.CPUTime = max(1, limits.CPUTime-used)
		}
	}
}

// fetchOnce returns a function that fetches a selection, and remembers it in case the query starts again.
func (r *read) fetchOnce(ctx context.Context) func(promengine.Selection) (promengine.Data, error) {
	fetched := map[string][]promengine.Data{}
	return func(s promengine.Selection) (promengine.Data, error) {
		key := fmt.Sprint(s.MinT, s.MaxT, s.Matchers)
		if fetched[key] == nil {
			data, _, err := r.fetchSelections(ctx, []promengine.Selection{s}, 0)
			if err != nil {
				return promengine.Data{}, err
			}
			fetched[key] = data
		}
		return fetched[key][0], nil
	}
}

func sandboxOutcome(err error) string {
	switch {
	case err == nil:
		return "finished"
	case errors.Is(err, sandbox.ErrMemory):
		return "memory"
	case errors.Is(err, sandbox.ErrCrashed):
		return "crashed"
	case errors.Is(err, sandbox.ErrUnavailable):
		return "unavailable"
	}
	return "stopped"
}

// classifySandboxError gives the error of a sandboxed query its kind, and tells the operator whose query it was.
func (r *read) classifySandboxError(text string, err error) error {
	switch {
	case errors.Is(err, sandbox.ErrUnavailable):
		r.cfg.Logger.Error("a query could not be given a process to run in", "tenant", r.id, "error", err)
		return failure{ErrUnavailable, err}
	case errors.Is(err, sandbox.ErrCrashed):
		err = failure{ErrExecution, err}
	case errors.Is(err, sandbox.ErrCPUTime):
		err = scan.TooLong(r.maxWork)
	case !errors.Is(err, ErrLimit):
		return err
	}
	// A query that lacked only what others held has not shown that it is too costly.
	if excess, ok := errors.AsType[*budget.Excess](err); ok && (excess.Limit == budget.NodeMemory || (r.options.Background && r.lease.Contended())) {
		return err
	}
	r.cfg.Logger.Warn("a query was stopped in its sandbox", "tenant", r.id, "rule", r.options.Background, "query", fmt.Sprintf("%.200s", text), "error", err)
	return failure{ErrTooCostly, err}
}
