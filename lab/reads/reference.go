package reads

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/zeebo/xxh3"
)

var promQL = parser.NewParser(parser.Options{EnableExperimentalFunctions: true, EnableBinopFillModifiers: true})

// A reference answers as one Prometheus server would: by its engine, over the points that the cluster's seed gives.
type reference struct {
	cluster *cluster
	half    int
	dir     string // keeps its answers
}

func (r reference) file(q query) string {
	path, params := q.request(q.Expr)
	return filepath.Join(r.dir, fmt.Sprintf("%016x-%d.gob", xxh3.HashString(path+params.Encode()), r.half))
}

// prepare works out an answer, unless it has been kept.
func (r reference) prepare(ctx context.Context, q query) error {
	if _, err := os.Stat(r.file(q)); err == nil {
		return nil
	}
	work := r.evaluate
	if q.List != "" {
		work = r.list
	}
	a, err := work(ctx, q)
	if err != nil {
		return fmt.Errorf("the reference cannot answer %s: %w", q.name, err)
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(a); err != nil {
		return err
	}
	if err := os.WriteFile(r.file(q)+".new", encoded.Bytes(), 0o644); err != nil {
		return err
	}
	return os.Rename(r.file(q)+".new", r.file(q))
}

func (r reference) prepared(q query) (a answer, err error) {
	encoded, err := os.ReadFile(r.file(q))
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&a)
	}
	return a, err
}

// selection returns the series that match, and have a point from one time to the other.
func (r reference) selection(matchers []*labels.Matcher, from, to int64) (found []*series) {
	// The parser puts the name last, though it is what rules out most.
	matchers = slices.Clone(matchers)
	slices.Reverse(matchers)
	for _, s := range r.cluster.series() {
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(s.labels.Get(m.Name)) }) {
			continue
		}
		// A series has no gap of three intervals.
		first := max(from, s.target.from)
		if len(s.appendPoints(nil, view{half: r.half}, first, min(to+1, first+3*s.target.interval))) > 0 {
			found = append(found, s)
		}
	}
	return found
}

func (r reference) list(_ context.Context, q query) (a answer, err error) {
	var matchers []*labels.Matcher
	if q.Expr != "" {
		if matchers, err = promQL.ParseMetricSelector(q.Expr); err != nil {
			return a, err
		}
	}
	items := map[string]bool{}
	for _, s := range r.selection(matchers, q.start, q.end) {
		a.Selected++
		switch q.List {
		case "series":
			items[s.labels.String()] = true
		case "labels":
			s.labels.Range(func(l labels.Label) { items[l.Name] = true })
		default:
			items[s.labels.Get(strings.TrimSuffix(strings.TrimPrefix(q.List, "label/"), "/values"))] = true
		}
	}
	delete(items, "")
	for item := range maps.Keys(items) {
		a.Rows = append(a.Rows, row{Name: item})
	}
	return a, nil
}

func (r reference) evaluate(ctx context.Context, q query) (a answer, err error) {
	engine := promql.NewEngine(promql.EngineOpts{
		Parser: promQL, MaxSamples: 1 << 62, Timeout: time.Hour, EnableAtModifier: true, EnableNegativeOffset: true,
		NoStepSubqueryIntervalFn: func(int64) int64 { return minute },
	})
	store := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			found := r.selection(matchers, hints.Start, hints.End)
			slices.SortFunc(found, func(x, y *series) int { return labels.Compare(x.labels, y.labels) })
			a.Selected += len(found)
			return &seriesSet{rest: found, view: view{half: r.half}, from: hints.Start, until: hints.End + 1}
		},
	}}
	var prepared promql.Query
	if q.step == 0 {
		prepared, err = engine.NewInstantQuery(ctx, store, nil, q.Expr, time.UnixMilli(q.end))
	} else {
		prepared, err = engine.NewRangeQuery(ctx, store, nil, q.Expr, time.UnixMilli(q.start), time.UnixMilli(q.end), time.Duration(q.step)*time.Millisecond)
	}
	if err != nil {
		return a, err
	}
	defer prepared.Close()
	result := prepared.Exec(ctx)
	a.Rows = rowsOf(result.Value)
	return a, result.Err
}

func rowsOf(result parser.Value) (rows []row) {
	switch v := result.(type) {
	case promql.Scalar:
		return rowsOf(promql.Vector{{T: v.T, F: v.V}})
	case promql.Vector:
		for _, s := range v {
			rows = append(rows, row{Name: s.Metric.String()})
			rows[len(rows)-1].addSample(s.T, s.F, s.H)
		}
	case promql.Matrix:
		for _, s := range v {
			r := row{Name: s.Metric.String()}
			for _, p := range s.Floats {
				r.add(p.T, p.F)
			}
			for _, p := range s.Histograms {
				r.addSample(p.T, 0, p.H)
			}
			rows = append(rows, r)
		}
	}
	return rows
}

func (r *row) addSample(t int64, f float64, h *histogram.FloatHistogram) {
	if h == nil {
		r.add(t, f)
		return
	}
	r.add(t, h.Count, h.Sum)
	for buckets := h.AllBucketIterator(); buckets.Next(); {
		if b := buckets.At(); b.Count != 0 {
			r.add(t, b.Lower, b.Upper, b.Count)
		}
	}
}

// A seriesSet makes each series' points when the engine comes to them.
type seriesSet struct {
	current     *series
	rest        []*series
	view        view
	from, until int64
}

func (s *seriesSet) Err() error                        { return nil }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.current, s.rest = s.rest[0], s.rest[1:]
	return true
}

func (s *seriesSet) At() storage.Series {
	current := s.current
	return &storage.SeriesEntry{Lset: current.labels, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
		points := make([]point, 0, (s.until-s.from)/current.target.interval+2)
		return storage.NewListSeriesIteratorWithCopy(samples(current.appendPoints(points, s.view, s.from, s.until)))
	}}
}

// samples and the methods of point are what the engine's iterator asks for.
type samples []point

func (s samples) Get(i int) chunks.Sample { return &s[i] }
func (s samples) Len() int                { return len(s) }

func (p *point) T() int64                      { return p.t }
func (p *point) ST() int64                     { return 0 }
func (p *point) F() float64                    { return p.f }
func (p *point) H() *histogram.Histogram       { return p.h }
func (p *point) FH() *histogram.FloatHistogram { return p.h.ToFloat(nil) }
func (p *point) Copy() chunks.Sample           { return new(*p) }

func (p *point) Type() chunkenc.ValueType {
	if p.h != nil {
		return chunkenc.ValHistogram
	}
	return chunkenc.ValFloat
}
