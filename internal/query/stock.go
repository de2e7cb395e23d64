package query

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/query/budget"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/query/scan"
)

const (
	subqueryStep     = time.Minute // of a subquery that gives none
	maxSubquerySteps = 1_000_000

	// What the engine holds, roughly: for a sample with its share of the results
	// made from it, and for a series.
	bytesPerSample = 32
	bytesPerSeries = 512
	// heavyAbove is the memory above which an evaluation waits for a core of its own.
	heavyAbove = 8 << 20
)

// stock runs queries on Prometheus's own engine.
type stock struct {
	engine     *promql.Engine
	maxSamples int64
	// heavy bounds the large evaluations. The engine can't be made to take
	// turns, so each keeps its core to the end, and small ones go without.
	heavy *budget.Cores
}

func newStock(cfg Config, memory *budget.Memory, cores int) *stock {
	s := &stock{maxSamples: memory.Most() / 2 / bytesPerSample, heavy: budget.NewCores(cfg.Clock, max(1, cores/2))}
	s.engine = promql.NewEngine(promql.EngineOpts{
		Logger: cfg.Logger, Parser: promQL, MaxSamples: int(s.maxSamples),
		Timeout:                  365 * 24 * time.Hour, // The tenant's limit comes with the context.
		NoStepSubqueryIntervalFn: func(int64) int64 { return subqueryStep.Milliseconds() },
		EnableAtModifier:         true, EnableNegativeOffset: true,
	})
	return s
}

func (s *stock) evaluate(ctx context.Context, r *read, text string, at span) (parser.Value, annotations.Annotations, error) {
	source := &source{stock: s, read: r, ctx: ctx}
	defer source.leave()
	options := promql.NewPrometheusQueryOpts(false, at.lookback, nil)
	var q promql.Query
	var err error
	if at.step == 0 {
		q, err = s.engine.NewInstantQuery(ctx, source, options, text, at.start)
	} else {
		q, err = s.engine.NewRangeQuery(ctx, source, options, text, at.start, at.end, at.step)
	}
	if err != nil {
		return nil, nil, failure{ErrBadQuery, err}
	}
	var subqueries float64
	source.steps, subqueries = steps(q.Statement().(*parser.EvalStmt).Expr, at.end.Sub(at.start).Seconds(), at.step)
	if subqueries > maxSubquerySteps {
		return nil, nil, budget.Exceeded("subquery_steps", "its subqueries have %.0f steps, and the most is %d; give them a longer step", subqueries, maxSubquerySteps)
	}
	if err := source.reserve(1, int64(subqueries)); err != nil {
		return nil, nil, err
	}
	// The query is not closed, which would hand its result to the next one.
	result := q.Exec(ctx)
	switch _, tooLarge := errors.AsType[promql.ErrTooManySamples](result.Err); {
	case source.err != nil:
		return nil, nil, source.err
	case tooLarge:
		return nil, nil, budget.Exceeded("memory", "it would hold more than %d samples at once; select fewer series, aggregate, or use a longer step", s.maxSamples)
	case result.Err != nil:
		return nil, nil, failure{ErrExecution, result.Err}
	}
	return result.Value, result.Warnings, nil
}

// steps returns the most steps at which any part of n is evaluated, and the sum over its subqueries.
func steps(n parser.Node, seconds float64, step time.Duration) (most, subqueries float64) {
	q, isSubquery := n.(*parser.SubqueryExpr)
	if isSubquery {
		seconds, step = seconds+q.Range.Seconds(), cmp.Or(q.Step, subqueryStep)
	}
	if most = 1; step > 0 {
		most += seconds / step.Seconds()
	}
	if isSubquery {
		subqueries = most
	}
	for child := range parser.ChildrenIter(n) {
		m, s := steps(child, seconds, step)
		most, subqueries = max(most, m), subqueries+s
	}
	return most, subqueries
}

// source is the engine's storage for one query. The engine makes its selections
// before it reads any, so they all go to the nodes together.
type source struct {
	storage.LabelQuerier // never used by the engine

	*stock
	read  *read
	ctx   context.Context
	steps float64

	tasks   []scan.Task
	waiting []*selection
	err     error

	samples, bytes int64 // reserved
	leaveCore      func()
}

func (s *source) Querier(int64, int64) (storage.Querier, error) { return s, nil }
func (s *source) Close() error                                  { return nil }

func (s *source) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := &selection{source: s, at: -1}
	s.tasks = append(s.tasks, scan.Task{Kind: scan.Points, Matchers: matchers, MinT: hints.Start, MaxT: hints.End})
	s.waiting = append(s.waiting, set)
	return set
}

func (s *source) fetch() error {
	tasks, waiting := s.tasks, s.waiting
	s.tasks, s.waiting = nil, nil
	results, err := s.read.fetch(s.ctx, tasks)
	if err != nil {
		return err
	}
	var count, points int64
	for i, set := range waiting {
		if set.series, err = raw.Join(results[i]); err != nil {
			return failure{ErrUnavailable, err}
		}
		count += int64(len(set.series))
		for _, batch := range results[i] {
			points += int64(len(batch) / raw.BytesPerPoint)
		}
	}
	return s.reserve(count, max(points/4, count*int64(s.steps)))
}

// reserve accounts for what the engine is about to hold.
func (s *source) reserve(series, samples int64) error {
	samples = min(samples, s.maxSamples-s.samples)
	bytes := series*bytesPerSeries + samples*bytesPerSample
	s.samples += samples
	if s.bytes += bytes; s.bytes > heavyAbove && s.leaveCore == nil {
		job := s.heavy.Open(s.read.id, s.read.options.Background)
		done, err := job.Begin(s.ctx)
		if err != nil {
			job.Close()
			return err
		}
		s.leaveCore = func() { done(); job.Close() }
	}
	return s.read.lease.Grow(bytes)
}

func (s *source) leave() {
	if s.leaveCore != nil {
		s.leaveCore()
	}
}

// selection is a storage.SeriesSet.
type selection struct {
	source *source
	series []raw.Series
	at     int
}

func (s *selection) Next() bool {
	if len(s.source.waiting) > 0 && s.source.err == nil {
		s.source.err = s.source.fetch()
	}
	s.at++
	return s.source.err == nil && s.at < len(s.series)
}

func (s *selection) At() storage.Series                { return &s.series[s.at] }
func (s *selection) Err() error                        { return s.source.err }
func (s *selection) Warnings() annotations.Annotations { return nil }
