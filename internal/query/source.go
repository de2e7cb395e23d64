package query

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/query/budget"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/query/scan"
)

// source is the storage of Prometheus's engine for one query. The engine makes
// its selections before it reads any, so they all go to the nodes together.
type source struct {
	storage.LabelQuerier // never used by the engine

	*stock
	read  *read
	ctx   context.Context
	steps float64 // the most at which any selector is evaluated

	standIns map[*labels.Matcher]*selection
	waiting  []*selection
	err      error

	samples int64
	handled float64

	job  *budget.Job // once the evaluation is known to be heavy
	turn *budget.Turn
}

// selection is a storage.SeriesSet: the series of a selector, or the rows of a plan.
type selection struct {
	source *source
	tasks  []scan.Task
	// overlap is in how many windows a point is, for a selector.
	overlap float64
	plan    *plan.Plan
	grid    kernel.Grid

	series   []storage.Series
	warnings annotations.Annotations
	taken    int
}

func (s *source) Querier(int64, int64) (storage.Querier, error) { return s, nil }
func (s *source) Close() error                                  { return nil }

// standIn returns a selector whose series are the value of a plan. It is known by
// its one matcher, which is of a kind that absent makes no label from.
func (s *source) standIn(part parser.Expr, p *plan.Plan, g kernel.Grid, lookback time.Duration) parser.Expr {
	if s.standIns == nil {
		s.standIns = map[*labels.Matcher]*selection{}
	}
	marker := labels.MustNewMatcher(labels.MatchNotEqual, "plan", "")
	s.standIns[marker] = &selection{source: s, tasks: tasksOf(p, g, lookback), plan: p, grid: g}
	return &parser.VectorSelector{LabelMatchers: []*labels.Matcher{marker}, PosRange: part.PositionRange()}
}

func (s *source) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	var set *selection
	if len(matchers) == 1 {
		set = s.standIns[matchers[0]]
	}
	if set == nil {
		set = &selection{source: s, overlap: 1, tasks: []scan.Task{{Kind: scan.Points, Matchers: matchers, MinT: hints.Start, MaxT: hints.End}}}
		if hints.Step > 0 {
			set.overlap += min(s.steps, float64(hints.Range)/float64(hints.Step))
		}
	}
	s.waiting = append(s.waiting, set)
	return set
}

func (s *source) fetch() error {
	waiting := s.waiting
	s.waiting = nil
	var tasks []scan.Task
	for _, set := range waiting {
		tasks = append(tasks, set.tasks...)
	}
	if s.job != nil {
		s.turn.End()
	}
	results, err := s.read.fetch(s.ctx, tasks)
	if s.job != nil && err == nil {
		err = s.turn.Pause()
	}
	for _, set := range waiting {
		if err == nil {
			err = set.fill(results[:len(set.tasks)])
			results = results[len(set.tasks):]
		}
	}
	return err
}

func (set *selection) fill(results [][][]byte) (err error) {
	s, points := set.source, 0
	if set.plan != nil {
		var rows []kernel.Row
		rows, set.warnings, err = s.read.finishPlan(s.ctx, set.plan, set.grid, results)
		set.series = raw.FromRows(rows, set.grid)
	} else {
		if set.series, err = raw.Join(results[0]); err != nil {
			err = failure{ErrUnavailable, err}
		}
		for _, batch := range results[0] {
			points += len(batch) / raw.BytesPerPoint
		}
	}
	if err != nil {
		return err
	}
	count := int64(len(set.series))
	samples := max(int64(points), count*int64(s.steps))
	return s.reserve(count, samples, float64(samples)+float64(points)*set.overlap)
}

// reserve accounts for the series and samples that the engine is about to hold,
// and for those that it will handle on the way.
func (s *source) reserve(series, samples int64, handled float64) error {
	if s.handled += handled; s.handled > heavyAbove && s.job == nil {
		s.job = s.heavy.Open(s.read.id, s.read.options.Background)
		s.job.Limit(s.read.maxWork, func() { s.read.stop(scan.TooLong(s.read.maxWork)) })
		s.job.Expect(int(s.handled / handledPerTurn))
		var err error
		if s.turn, err = s.job.Begin(s.ctx); err != nil {
			return err
		}
	}
	samples = min(samples, s.maxSamples-s.samples)
	s.samples += samples
	return s.read.lease.Grow(series*bytesPerSeries + samples*bytesPerSample)
}

func (s *source) leave() {
	if s.job != nil {
		s.turn.End()
		s.job.Close()
	}
}

// yielding is a series of a heavy evaluation. When the engine turns to it is the
// only time at which the engine can be made to give up its core.
type yielding struct {
	storage.Series
	source *source
}

func (y yielding) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	_ = y.source.turn.Pause() // If the query has been cancelled, the engine is about to notice.
	return y.Series.Iterator(reuse)
}

func (set *selection) Next() bool {
	if s := set.source; len(s.waiting) > 0 && s.err == nil {
		s.err = s.fetch()
	}
	set.taken++
	return set.source.err == nil && set.taken <= len(set.series)
}

func (set *selection) At() storage.Series {
	if set.source.job != nil {
		return yielding{set.series[set.taken-1], set.source}
	}
	return set.series[set.taken-1]
}

func (set *selection) Err() error                        { return set.source.err }
func (set *selection) Warnings() annotations.Annotations { return set.warnings }
