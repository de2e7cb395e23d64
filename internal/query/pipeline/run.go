package pipeline

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/buckets"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// Each worker has an aggregator of its own, which needs no lock. If that grows beyond ownSize there are many
// groups, and holding and merging them once for every core would cost too much. The worker then adds to the shared
// aggregators, between which the groups are divided by their hash.
const (
	ownSize           = 64 << 10
	sharedAggregators = 32
)

// Memory accounts for what a Run takes, and may refuse it. It must be safe for concurrent use.
type Memory interface {
	// Grow is told of working memory.
	Grow(bytes int64) error
	// ReserveResult is told of the bytes of the result.
	ReserveResult(bytes int) error
}

// Run is one execution of a valid pipeline, by any number of workers.
type Run struct {
	*Pipeline
	// Mask, if set, may clear some steps of each row, once the row is on the result's grid.
	Mask func(row []float64)

	memory  Memory
	indexes []*partnerIndex // by stage
	workers []*Worker
	buffers Buffers
	shared  *[sharedAggregators]sharedAggregator // nil while there is one worker
}

type sharedAggregator struct {
	sync.Mutex
	kernel.Aggregator
}

// NewRun indexes the partners of the pipeline's joins.
func NewRun(ctx context.Context, p *Pipeline, memory Memory) (*Run, error) {
	r := &Run{Pipeline: p, memory: memory}
	for i, s := range p.Stages {
		if s.Join == nil {
			continue
		}
		if r.indexes == nil {
			r.indexes = make([]*partnerIndex, len(p.Stages))
		}
		index, err := newPartnerIndex(ctx, s.Join, p.Grid.Count, memory.Grow)
		if err != nil {
			return nil, err
		}
		r.indexes[i] = index
	}
	return r, nil
}

// Worker takes some of a run's series. It is for one goroutine at a time.
type Worker struct {
	run    *Run
	window *kernel.WindowEvaluator
	// deltaSums is made when the first series of deltas comes.
	deltaSums *kernel.WindowEvaluator
	// splitter is made when the first native histogram comes.
	splitter  *buckets.Splitter
	flattened chunk.Points
	row       []float64
	stages    []stageState
	// maskAt is the stage before which the run's Mask applies.
	maskAt int
	effort int
	// unlooked is the work of ops since the last that was given the real context.
	unlooked int
	// unreserved is the bytes of the result of which the run's Memory has yet to be told.
	unreserved int

	nameless, metric, key model.Labels

	metrics    kernel.Metrics
	matches    []byte
	aggregator kernel.Aggregator // used if the pipeline aggregates
	rows       Buffer            // used if it does not
	// class is that of the series in hand, and places remembers where the rows of some classes have gone.
	class  uint32
	places []place
}

// stageState is a worker's buffers for one stage.
type stageState struct {
	// grid is that of the rows that enter the stage.
	grid   kernel.Grid
	labels model.Labels
	row    []float64
	// A subquery also has these:
	window *kernel.WindowEvaluator
	times  []int64
	// A Relabel has these. The run's Memory has been told of labelBytes for the labels.
	relabeler  *Relabeler
	labelBytes int
}

// NewWorker adds a worker. It must not be called while any other is working.
func (r *Run) NewWorker() (*Worker, error) {
	// A step of a window takes its value, its bounds, and in a subquery its time and the window's own buffers.
	const bytesPerStep, bytesPerSubqueryStep = 16, 64
	w := &Worker{run: r, stages: make([]stageState, len(r.Stages)), maskAt: r.afterSubqueries()}
	if r.takesTotals() || r.TakesQuantiles() {
		w.maskAt = max(w.maskAt, 1) // A histogram has no row until then.
	}
	g := r.Grid
	for i, stage := range slices.Backward(r.Stages) {
		s := &w.stages[i]
		s.grid = g
		if stage.Relabel != nil {
			if err := r.prepareRelabel(s, stage.Relabel); err != nil {
				return nil, err
			}
		}
		if stage.Subquery == nil && stage.Join == nil {
			continue
		}
		bytes := bytesPerStep * g.Count
		if stage.Subquery != nil {
			s.grid = stage.Subquery.InnerGrid(g)
			s.window = kernel.NewWindowEvaluator(stage.Subquery.Window, g)
			bytes += bytesPerSubqueryStep * s.grid.Count
		}
		if err := r.memory.Grow(int64(bytes)); err != nil {
			return nil, err
		}
		s.row = make([]float64, g.Count)
		g = s.grid
	}
	w.window = kernel.NewWindowEvaluator(r.Window, g)
	w.row = make([]float64, g.Count)
	if r.Aggregation.Op != "" {
		w.aggregator = kernel.NewAggregator(r.Aggregation, r.Grid.Count)
	}
	if len(r.workers) == 1 {
		r.shared = new([sharedAggregators]sharedAggregator)
	}
	r.workers = append(r.workers, w)
	return w, nil
}

// AddRow takes a row that is on the pipeline's InputGrid.
func (w *Worker) AddRow(ctx context.Context, r kernel.EncodedRow) error {
	r.Decode(w.row)
	return w.runStages(ctx, 0, r.Labels, w.row)
}

// dropName returns the labels without those that describe the metric, which it notes.
func (w *Worker) dropName(l model.Labels) model.Labels {
	if !kernel.HasMetric(l) {
		return l
	}
	w.metric, w.nameless = kernel.SplitMetric(l, w.metric[:0], w.nameless[:0])
	w.metrics.Add(w.metric)
	return w.nameless
}

// runStages takes a row, which it may change, through the stages from i on and into the result.
func (w *Worker) runStages(ctx context.Context, i int, l model.Labels, row []float64) (err error) {
	for ; ; i++ {
		if i == w.maskAt && w.run.Mask != nil {
			w.run.Mask(row)
		}
		if kernel.Empty(row) {
			return nil
		}
		if i == len(w.stages) {
			return w.addToResult(l, row)
		}
		stage := &w.run.Stages[i]
		switch {
		case stage.Join != nil:
			return w.join(ctx, i, l, row)
		case stage.Subquery != nil:
			row, err = w.subquery(ctx, &w.stages[i], row)
		case stage.Relabel != nil:
			l, err = w.relabel(ctx, i, l, row)
		default:
			err = stage.Op.Apply(w.nowAndThen(ctx, len(row)), w.stages[i].grid, row)
			w.effort += len(row)
		}
		if err != nil {
			return err
		}
		if !stage.KeepsName() && (stage.Subquery == nil || !kernel.Empty(row)) {
			l = w.dropName(l)
		}
	}
}

// nowAndThen returns the context for an op on so many steps. Looking at the real one reads the clock, which takes longer
// than an op on a few steps, so short rows take turns at that.
func (w *Worker) nowAndThen(ctx context.Context, steps int) context.Context {
	const stepsPerLook, stepsPerRow = 128, 16
	if w.unlooked += stepsPerRow + steps; w.unlooked < stepsPerLook {
		return context.Background()
	}
	w.unlooked = 0
	return ctx
}

// subquery treats a row's values as points, and returns the window's row. It overwrites its argument.
func (w *Worker) subquery(ctx context.Context, s *stageState, row []float64) ([]float64, error) {
	s.times = s.times[:0]
	values := row[:0]
	for i, v := range row {
		if kernel.Present(v) {
			s.times = append(s.times, s.grid.At(i))
			values = append(values, v)
		}
	}
	effort, err := s.window.Evaluate(s.times, values, s.row)
	w.effort += effort + len(row)
	return s.row, cmp.Or(err, ctx.Err())
}

// noteResult accounts for more bytes of the result. It does so in batches, because the workers share the account.
func (w *Worker) noteResult(bytes int) error {
	const batchBytes = 32 << 10
	w.unreserved += bytes
	if w.unreserved < batchBytes {
		return nil
	}
	bytes, w.unreserved = w.unreserved, 0
	return w.run.memory.ReserveResult(bytes)
}

func (w *Worker) addToResult(l model.Labels, row []float64) error {
	r := w.run
	a := w.aggregator
	if a == nil {
		return w.noteResult(w.rows.Add(kernel.AppendRow(w.rows.Next(), l, row)))
	}
	to := w.knownPlace()
	if to == nil {
		to = &place{class: w.class}
		if r.shared != nil && a.Size() > ownSize {
			w.key = r.Aggregation.Append(w.key[:0], l)
			to.shared = 1 + uint8(xxh3.Hash(w.key)%sharedAggregators)
		}
	}
	if to.shared > 0 {
		shared := &r.shared[to.shared-1]
		shared.Lock()
		defer shared.Unlock()
		if shared.Aggregator == nil {
			shared.Aggregator = kernel.NewAggregator(r.Aggregation, r.Grid.Count)
		}
		a = shared.Aggregator
	}
	before := a.Size()
	if err := w.addAt(to, a, l, row); err != nil || a.Size() == before {
		return err
	}
	return r.memory.Grow(a.Size() - before)
}

// Finish returns the encoding of a Result, in pieces that hold whole entries. The first piece has no entries. Rows are
// in the order of the workers, and then in the order in which they were added. The workers must have stopped.
func (r *Run) Finish(ctx context.Context, selected int) ([][]byte, error) {
	var metrics kernel.Metrics
	var matches []byte
	pieces := make([][]byte, 1, 2)
	for _, w := range r.workers {
		if err := r.memory.ReserveResult(w.unreserved); err != nil {
			return nil, err
		}
		metrics = metrics.Union(w.metrics)
		matches = append(matches, w.matches...)
		pieces = w.rows.AppendTo(pieces)
	}
	pieces[0] = appendHeader(nil, selected, false, metrics, matches)
	if r.Aggregation.Op == "" || len(r.workers) == 0 {
		return pieces, nil
	}
	aggregators := []kernel.Aggregator{r.workers[0].aggregator}
	for _, w := range r.workers[1:] {
		if err := mergeInto(ctx, aggregators[0], w.aggregator); err != nil {
			return nil, err
		}
	}
	for i := 0; r.shared != nil && i < sharedAggregators; i++ {
		if a := r.shared[i].Aggregator; a != nil {
			aggregators = append(aggregators, a)
		}
	}
	for _, a := range aggregators {
		buffer := takeBuffer(int(a.Size()))
		r.buffers = append(r.buffers, buffer)
		encoding, err := a.AppendTo(ctx, *buffer)
		a.Release()
		if err := cmp.Or(err, r.memory.ReserveResult(len(encoding))); err != nil {
			return nil, err
		}
		pieces = append(pieces, encoding)
	}
	return pieces, nil
}

// Buffers returns those that hold the pieces which Finish has returned.
func (r *Run) Buffers() Buffers { return r.buffers }

func mergeInto(ctx context.Context, a, other kernel.Aggregator) error {
	// Only a list keeps parts of what it merges, and workers have none.
	buffer := takeBuffer(int(other.Size()))
	defer releaseBuffer(buffer)
	encoding, err := other.AppendTo(ctx, *buffer)
	other.Release()
	for r := codec.NewReader(encoding); err == nil && r.Len() > 0; {
		err = cmp.Or(a.Merge(r), ctx.Err())
	}
	return err
}
