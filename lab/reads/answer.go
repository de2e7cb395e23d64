package reads

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// An answer is the result of any query or listing, in a form that can be compared and kept.
type answer struct {
	Rows []row
	// Selected counts the series that the reference read.
	Selected int
}

// A row is a series or a listed item. A histogram takes several values with one time:
// its count, its sum, and the bounds and the count of each bucket that is not empty.
type row struct {
	Name   string
	Times  []int64
	Values []float64
}

func (r *row) add(t int64, values ...float64) {
	for _, v := range values {
		r.Times, r.Values = append(r.Times, t), append(r.Values, v)
	}
}

// A reply is the body of an answer to a query, as far as the benchmark reads it.
type reply struct {
	ResultType string
	Result     json.RawMessage
	Stats      struct{ Path string }
}

type replySeries struct {
	Metric     map[string]string
	Value      *model.SamplePair
	Values     []model.SamplePair
	Histogram  *model.SampleHistogramPair
	Histograms []model.SampleHistogramPair
}

func (s replySeries) row() row {
	r := row{Name: labels.FromMap(s.Metric).String()}
	if s.Value != nil {
		s.Values = append(s.Values, *s.Value)
	}
	if s.Histogram != nil {
		s.Histograms = append(s.Histograms, *s.Histogram)
	}
	for _, p := range s.Values {
		r.add(int64(p.Timestamp), float64(p.Value))
	}
	for _, p := range s.Histograms {
		r.add(int64(p.Timestamp), float64(p.Histogram.Count), float64(p.Histogram.Sum))
		for _, b := range p.Histogram.Buckets {
			r.add(int64(p.Timestamp), float64(b.Lower), float64(b.Upper), float64(b.Count))
		}
	}
	return r
}

// parseAnswer also returns the path that Tidemark says that the query took.
func parseAnswer(q query, body []byte) (a answer, path string, err error) {
	switch q.List {
	case "":
	case "series":
		var list struct{ Data []map[string]string }
		err = json.Unmarshal(body, &list)
		for _, metric := range list.Data {
			a.Rows = append(a.Rows, replySeries{Metric: metric}.row())
		}
		return a, "", err
	default:
		var list struct{ Data []string }
		err = json.Unmarshal(body, &list)
		for _, name := range list.Data {
			a.Rows = append(a.Rows, row{Name: name})
		}
		return a, "", err
	}
	var r struct{ Data reply }
	if err := json.Unmarshal(body, &r); err != nil {
		return a, "", err
	}
	all := make([]replySeries, 1)
	if r.Data.ResultType == "scalar" {
		err = json.Unmarshal(r.Data.Result, &all[0].Value)
	} else {
		err = json.Unmarshal(r.Data.Result, &all)
	}
	for _, s := range all {
		a.Rows = append(a.Rows, s.row())
	}
	return a, r.Data.Stats.Path, err
}

// alike allows for the last digits, in which a sum across series depends on its order.
func alike(got, want float64) bool {
	const tolerance = 1e-12
	near := !math.IsInf(want, 0) && math.Abs(got-want) <= tolerance*max(1, math.Abs(want))
	return got == want || near || math.IsNaN(got) && math.IsNaN(want)
}

// difference describes the first thing that is wrong with an answer, or is empty.
func difference(q query, got, want answer) string {
	if q.AnyChoice {
		if !maps.Equal(got.pointsByTime(), want.pointsByTime()) {
			return "it has another number of series at some step"
		}
		return ""
	}
	if sorted := q.step == 0 && strings.HasPrefix(q.Expr, "sort"); !sorted {
		got, want = got.byName(), want.byName()
	}
	for i := range min(len(got.Rows), len(want.Rows)) {
		g, w := got.Rows[i], want.Rows[i]
		if g.Name != w.Name {
			return fmt.Sprintf("row %d of %d is %s, and should be %s of %d", i, len(got.Rows), g.Name, w.Name, len(want.Rows))
		}
		for j := range min(len(g.Times), len(w.Times)) {
			if g.Times[j] != w.Times[j] || !alike(g.Values[j], w.Values[j]) {
				return fmt.Sprintf("%s has %v at %d, and should have %v at %d", g.Name, g.Values[j], g.Times[j], w.Values[j], w.Times[j])
			}
		}
		if len(g.Times) != len(w.Times) {
			return fmt.Sprintf("%s has %d values, and should have %d", g.Name, len(g.Times), len(w.Times))
		}
	}
	if len(got.Rows) != len(want.Rows) {
		return fmt.Sprintf("it has %d rows, and should have %d", len(got.Rows), len(want.Rows))
	}
	return ""
}

func (a answer) byName() answer {
	a.Rows = slices.SortedFunc(slices.Values(a.Rows), func(x, y row) int { return cmp.Compare(x.Name, y.Name) })
	return a
}

func (a answer) pointsByTime() map[int64]int {
	counts := map[int64]int{}
	for _, r := range a.Rows {
		for _, t := range r.Times {
			counts[t]++
		}
	}
	return counts
}
