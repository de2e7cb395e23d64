package plan

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/buckets"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

const (
	// maxBroadcastBytes bounds the partners that are sent to one node.
	maxBroadcastBytes = 32 << 20
	// bytesPerEncodedRow is the size of a kernel.EncodedRow, with the spare room of its slice.
	bytesPerEncodedRow = 64
)

// evaluate runs the chain, and merges its results.
func (c *chain) evaluate(e *evaluation) ([]kernel.Row, error) {
	results, err := c.run(e)
	if err != nil {
		return nil, err
	}
	e.out.Gathered = e.out.Gathered || (c.givesSeries() && c != e.root)
	steps := e.Grid.Count
	if c.fixed() {
		steps = 1
	}
	rows, err := c.merge(e, results, steps)
	if err != nil || !c.fixed() {
		return rows, err
	}
	return rows, e.repeat(rows)
}

// givesSeries reports whether the chain has a row for each series of a selector.
func (c *chain) givesSeries() bool { return c.selector != nil && c.pipeline.Aggregation.Op == "" }

// eachEntry calls read, which must take one entry, until the results have none left.
func eachEntry(results []pipeline.Result, read func(*codec.Reader) error) error {
	for _, result := range results {
		for _, entries := range result.Entries {
			for r := codec.NewReader(entries); r.Len() > 0; {
				if err := read(r); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// repeat gives rows of one value that value at every step.
func (e *evaluation) repeat(rows []kernel.Row) error {
	for i, r := range rows {
		if err := e.grow(8 * e.Grid.Count); err != nil {
			return err
		}
		rows[i].Values = slices.Repeat(r.Values, e.Grid.Count)
	}
	return nil
}

// run returns the results of the chain's whole pipeline, wherever it had to run.
func (c *chain) run(e *evaluation) (results []pipeline.Result, err error) {
	p := c.pipeline
	p.Grid = e.Grid
	p.Stages, err = c.withPartners(e)
	if err != nil {
		return nil, err
	}
	if c.selector != nil {
		results, err = c.runFromSelector(e, p)
	} else {
		results, err = c.runFromSource(e, p)
	}
	if err != nil {
		return nil, err
	}
	metrics, err := pipeline.Check(e.ctx, results, e.Coordinator.Grow)
	if err != nil {
		return nil, err
	}
	if c.oneMetric && len(metrics) > 1 {
		// The series have one name, but different types or units, which were dropped too. Or only some are histograms.
		return nil, kernel.ErrNeedsEngine
	}
	for _, metric := range metrics {
		if name := metric.Get(model.MetricName); c.counterAt != nil && !buckets.IsPart(metric) && !namedAsCounter(string(name)) {
			e.out.Annotations.Add(annotations.NewPossibleNonCounterInfo(string(name), *c.counterAt))
		}
	}
	return results, nil
}

func namedAsCounter(name string) bool {
	return name == "" || slices.ContainsFunc([]string{"_total", "_sum", "_count", "_bucket"}, func(s string) bool { return strings.HasSuffix(name, s) })
}

// withPartners evaluates the other side of each join, and returns the chain's stages with those rows.
func (c *chain) withPartners(e *evaluation) (stages []pipeline.Stage, err error) {
	if len(c.partners) == 0 {
		return c.pipeline.Stages, nil
	}
	stages = slices.Clone(c.pipeline.Stages)
	partners := c.partners
	for i, s := range stages {
		if s.Join == nil {
			continue
		}
		j := *s.Join
		j.Partners, err = e.encodedRows(partners[0])
		if err != nil {
			return nil, err
		}
		stages[i].Join = &j
		partners = partners[1:]
	}
	return stages, nil
}

// runFromSelector goes on from the results of the chain's firstScan.
func (c *chain) runFromSelector(e *evaluation, p pipeline.Pipeline) ([]pipeline.Result, error) {
	results, err := decodeResults(e.Results[c.selector.number])
	if err != nil || len(c.partners) == 0 {
		return results, err
	}
	if slices.ContainsFunc(results, func(r pipeline.Result) bool { return r.Deferred }) {
		var broadcast bool
		results, broadcast, err = c.rescan(e, p.Stages, results)
		if err != nil || broadcast {
			return results, err
		}
	}
	e.out.Gathered = true
	metrics, err := pipeline.Check(e.ctx, results, e.Coordinator.Grow)
	if err != nil {
		return nil, err
	}
	rows, err := e.splitEntries(results)
	if err != nil {
		return nil, err
	}
	p.Window = kernel.Window{}
	p.Stages = p.Stages[c.firstJoin():]
	joined, err := e.runHere(&p, rows)
	joined.Metrics = joined.Metrics.Union(metrics)
	return []pipeline.Result{joined}, err
}

// rescan has the nodes read the series that they only counted. It broadcasts the partners, so that the
// nodes run all the stages, if that moves fewer bytes than gathering the chain's own rows would.
func (c *chain) rescan(e *evaluation, stages []pipeline.Stage, counted []pipeline.Result) (_ []pipeline.Result, broadcast bool, _ error) {
	selected := 0
	for _, r := range counted {
		selected += r.Selected
	}
	room := min(maxBroadcastBytes, selected*rowBytes(e.Grid)/len(counted))
	size := 0
	for _, s := range stages {
		if s.Join != nil {
			bytes, err := s.Join.PartnerBytes(e.ctx, room-size)
			if err != nil {
				return nil, false, err
			}
			size += bytes
		}
	}
	broadcast = size <= room
	s := c.firstScan(e.Grid, e.Lookback)
	s.DeferAbove = 0
	if broadcast {
		// Each node's request is encoded, and then copied into its envelope.
		if err := e.grow(2 * size * len(counted)); err != nil {
			return nil, false, err
		}
		s = c.scan(e.Grid, e.Lookback)
		s.Pipeline.Stages = stages
	}
	encoded, err := e.Coordinator.Rescan(e.ctx, s, selected)
	if err != nil {
		return nil, false, err
	}
	results, err := decodeResults(encoded)
	return results, broadcast, err
}

func decodeResults(encoded [][]byte) (results []pipeline.Result, err error) {
	results = make([]pipeline.Result, len(encoded))
	for i := range encoded {
		results[i], err = pipeline.DecodeResult(encoded[i])
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (c *chain) runFromSource(e *evaluation, p pipeline.Pipeline) ([]pipeline.Result, error) {
	e.out.Gathered = e.out.Gathered || slices.ContainsFunc(c.partners, givesSeries)
	e.Grid, _ = p.InputGrid()
	rows, err := c.source.encodedRows(e)
	e.Grid = p.Grid
	if err != nil {
		return nil, err
	}
	result, err := e.runHere(&p, rows)
	return []pipeline.Result{result}, err
}

func givesSeries(n node) bool {
	c, ok := n.(*chain)
	return ok && c.givesSeries()
}

// runHere runs a pipeline on the coordinator, on as many cores as are worth it. Unless it aggregates, the rows stay in order.
func (e *evaluation) runHere(p *pipeline.Pipeline, rows []kernel.EncodedRow) (pipeline.Result, error) {
	run, err := pipeline.NewRun(e.ctx, p, e.Coordinator)
	if err != nil {
		return pipeline.Result{}, err
	}
	input, _ := p.InputGrid()
	milliseconds := millisecondsFor(len(rows), input.Count)
	workers := make([]*pipeline.Worker, e.Coordinator.Workers(e.ctx, milliseconds))
	for i := range workers {
		workers[i], err = run.NewWorker()
		if err != nil {
			return pipeline.Result{}, err
		}
	}
	err = e.divide(len(rows), len(workers), milliseconds, func(ctx context.Context, worker, from, to int) error {
		for _, row := range rows[from:to] {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := workers[worker].AddRow(ctx, row); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return pipeline.Result{}, err
	}
	pieces, err := run.Finish(e.ctx, 0)
	if err != nil {
		return pipeline.Result{}, err
	}
	return pipeline.DecodeResult(pieces...)
}

// divide gives each of some workers an equal part of n items, which take so many milliseconds in all.
func (e *evaluation) divide(n, workers, milliseconds int, work func(ctx context.Context, worker, from, to int) error) error {
	if workers == 1 {
		return work(e.ctx, 0, 0, n)
	}
	return e.Coordinator.Parallel(e.ctx, workers, milliseconds, func(ctx context.Context, i int) error {
		return work(ctx, i, n*i/workers, n*(i+1)/workers)
	})
}

// splitEntries finds the rows in the results of a pipeline that does not aggregate.
func (e *evaluation) splitEntries(results []pipeline.Result) (rows []kernel.EncodedRow, _ error) {
	const rowsPerCheck = 64
	err := eachEntry(results, func(r *codec.Reader) error {
		rows = append(rows, kernel.ReadRow(r, e.Grid.Count))
		if r.Err() == nil && len(rows)%rowsPerCheck == 0 {
			return e.grow(rowsPerCheck * bytesPerEncodedRow)
		}
		return r.Err()
	})
	return rows, err
}
