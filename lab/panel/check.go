package panel

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// A Range is the steps of a range query, in Unix milliseconds, End included.
type Range struct{ Start, End, Step int64 }

// An Answer is a range query's matrix.
type Answer struct {
	// Incomplete is set if the server said that the answer may be short.
	Incomplete bool
	// Downsampled is set if it said that it did not read every point.
	Downsampled bool
	// Warnings are the server's, which say why.
	Warnings []string
	// Stats is data.stats, if the server sent any.
	Stats  json.RawMessage
	series []answerSeries
}

type answerSeries struct {
	Metric labels.Labels `json:"metric"`
	Values points        `json:"values"`
}

// points keeps values as text, since most are never looked at.
type points struct {
	times  []int64
	values []string
}

// UnmarshalJSON reads [[time, "value"], ...].
func (p *points) UnmarshalJSON(data []byte) error {
	rest := string(data[1:])
	n := strings.Count(rest, "[")
	p.times = make([]int64, n)
	p.values = make([]string, n)
	for i := range n {
		var seconds string
		_, rest, _ = strings.Cut(rest, "[")
		seconds, rest, _ = strings.Cut(rest, ",")
		_, rest, _ = strings.Cut(rest, `"`)
		p.values[i], rest, _ = strings.Cut(rest, `"`)
		t, err := strconv.ParseFloat(strings.TrimSpace(seconds), 64)
		if err != nil {
			return err
		}
		p.times[i] = int64(math.Round(t * 1000))
	}
	return nil
}

// ParseAnswer reads the body of a reply from /api/v1/query_range.
func ParseAnswer(body []byte) (Answer, error) {
	var reply struct {
		Status, Error string
		Data          struct {
			Result []answerSeries
			Stats  json.RawMessage
		}
		Warnings  []string
		IsPartial bool // VictoriaMetrics's word
		Tidemark  *struct {
			Complete   bool
			Resolution string
		}
	}
	if err := json.Unmarshal(body, &reply); err != nil {
		return Answer{}, fmt.Errorf("not a matrix: %w", err)
	}
	if reply.Status != "success" {
		return Answer{}, fmt.Errorf("status %q: %s", reply.Status, reply.Error)
	}
	warned := slices.ContainsFunc(reply.Warnings, func(w string) bool { return strings.HasPrefix(w, "incomplete:") })
	return Answer{
		Incomplete:  warned || reply.IsPartial || (reply.Tidemark != nil && !reply.Tidemark.Complete),
		Downsampled: reply.Tidemark != nil && reply.Tidemark.Resolution != "",
		Warnings:    reply.Warnings,
		Stats:       reply.Data.Stats,
		series:      reply.Data.Result,
	}, nil
}

// Last returns the newest value of the first series.
func (a Answer) Last() (float64, bool) {
	if len(a.series) == 0 || len(a.series[0].Values.values) == 0 {
		return 0, false
	}
	values := a.series[0].Values.values
	v, err := strconv.ParseFloat(values[len(values)-1], 64)
	return v, err == nil
}

// Expectation is what the asker knew when a query began.
type Expectation struct {
	Origin  int64 // no point before this time was ever sent
	Settled int64 // all the tenant's points from Origin to before this time had been acknowledged
	// Tolerance is the relative error that is allowed, if more than rounding is.
	Tolerance float64
}

const (
	checkBudget = 240   // about how many hosts times steps a check works out
	rounding    = 1e-9  // relative; it covers only the order of additions
	tie         = 1e-13 // how far that order can move a quantile's rank
)

// Check reports the first way in which an answer is wrong. Every series must be in order and
// on the steps. Settled steps must have exactly the expected series and values: all of them
// for one host, and for more the newest and at least two more at random.
func (p Panel) Check(a Answer, r Range, k Expectation) error {
	names := make([]string, len(a.series))
	for i, s := range a.series {
		names[i] = s.Metric.String()
		previous := r.Start - 1
		for _, t := range s.Values.times {
			if t <= previous || t > r.End || (t-r.Start)%r.Step != 0 {
				return fmt.Errorf("%s has a point at %d, after one at %d, in %+v", names[i], t, previous, r)
			}
			previous = t
		}
	}
	if k.Settled <= r.Start {
		return nil
	}
	newest := int((min(r.End, k.Settled-1) - r.Start) / r.Step)
	steps := append([]int{newest}, rand.Perm(newest)...)
	for _, step := range steps[:min(len(steps), max(3, checkBudget/p.hosts))] {
		t := r.Start + int64(step)*r.Step
		differs := func(e expr) error { return a.compare(names, t, e.eval(k.Origin, t), max(k.Tolerance, rounding)) }
		err := differs(p.expr)
		// A rank that ties with a bucket's count jumps across the empty buckets above, by its last bits alone.
		if q, ok := p.expr.(quantile); ok && err != nil && (differs(quantile{q.q - tie, q.scope}) == nil || differs(quantile{q.q + tie, q.scope}) == nil) {
			continue
		}
		if err != nil {
			return fmt.Errorf("at %d (%d ms before the settled time): %w", t, k.Settled-t, err)
		}
	}
	return nil
}

func (a Answer) compare(names []string, t int64, want vector, tolerance float64) error {
	for i, s := range a.series {
		at, ok := slices.BinarySearch(s.Values.times, t)
		if !ok {
			continue
		}
		got, err := strconv.ParseFloat(s.Values.values[at], 64)
		expected, ok := want[names[i]]
		if !ok {
			return fmt.Errorf("%s is %v, but should be absent or is there twice", names[i], got)
		}
		if near := math.Abs(got-expected) <= tolerance*math.Abs(expected); err != nil || (!near && !(math.IsNaN(got) && math.IsNaN(expected))) {
			return fmt.Errorf("%s is %s, but should be %v", names[i], s.Values.values[at], expected)
		}
		delete(want, names[i])
	}
	for name, expected := range want {
		return fmt.Errorf("%s is absent, but should be %v", name, expected)
	}
	return nil
}
