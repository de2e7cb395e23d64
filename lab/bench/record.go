package bench

import (
	"cmp"
	"encoding/json"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/lab/panel"
)

type outcome uint8

const (
	good    outcome = iota
	refused         // a write that got a status other than 2xx; a query that got 429 or 503, or an answer marked incomplete
	failed          // no answer, or an error
	wrong
)

// An event is one write attempt or query. It has no pointers: there are millions.
type event struct {
	at      int64 // when it began or was due, in Unix nanoseconds
	took    time.Duration
	tenant  int32
	points  int32
	node    int16
	class   uint8
	outcome outcome
	final   bool // a write was refused with a status that does not ask for another try
}

// A record is the events of one kind, with examples of what went wrong.
type record struct {
	mu sync.Mutex
	// chunks hold the events in the order in which they ended. One slice would stall the senders whenever it grew.
	chunks   []chunk
	examples [wrong + 1][]string
}

type chunk struct {
	events           []event
	earliest, latest int64 // of their beginnings
}

const chunkEvents = 1 << 14

// add takes an event, and for one that is not good, what was wrong with it.
func (r *record) add(e event, problem string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.chunks) == 0 || len(r.chunks[len(r.chunks)-1].events) == chunkEvents {
		r.chunks = append(r.chunks, chunk{events: make([]event, 0, chunkEvents), earliest: e.at})
	}
	last := &r.chunks[len(r.chunks)-1]
	last.events = append(last.events, e)
	last.earliest, last.latest = min(last.earliest, e.at), max(last.latest, e.at)
	if e.outcome != good && len(r.examples[e.outcome]) < 3 {
		when := time.Unix(0, e.at).Format("15:04:05.000 ")
		r.examples[e.outcome] = append(r.examples[e.outcome], when+problem[:min(len(problem), 600)])
	}
}

func (r *record) problems() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Concat(r.examples[wrong], r.examples[refused], r.examples[failed])
}

// during returns the events that began in [from, to).
// It counts them first, since a slice that grows leaves four times its size in garbage.
func (r *record) during(from, to time.Time) []event {
	events, count := r.between(from, to), 0
	for range events {
		count++
	}
	return slices.AppendSeq(make([]event, 0, count), events)
}

// between is during without a copy.
func (r *record) between(from, to time.Time) iter.Seq[event] {
	r.mu.Lock()
	chunks := slices.Clone(r.chunks)
	r.mu.Unlock()
	first, end := from.UnixNano(), to.UnixNano()
	return func(yield func(event) bool) {
		for _, c := range chunks {
			if c.latest < first || c.earliest >= end {
				continue
			}
			for _, e := range c.events {
				if first <= e.at && e.at < end && !yield(e) {
					return
				}
			}
		}
	}
}

func (r *record) all() []event { return r.during(time.Unix(0, 0), time.Unix(0, math.MaxInt64)) }

func filter(events []event, keep func(event) bool) (kept []event) {
	for _, e := range events {
		if keep(e) {
			kept = append(kept, e)
		}
	}
	return kept
}

type slowQuery struct {
	Tenant       string          `json:"tenant"`
	Query        string          `json:"query"`
	At           time.Time       `json:"at"`
	Milliseconds float64         `json:"ms"`
	Stats        json.RawMessage `json:"stats,omitempty"` // the server's account of where the time went
}

// slowest keeps the few slowest queries of each class, as a start for whoever wants them faster.
type slowest struct {
	mu      sync.Mutex
	byClass [8][]slowQuery
}

func (s *slowest) consider(e event, p panel.Panel, stats json.RawMessage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := append(s.byClass[e.class], slowQuery{p.Tenant.ID, p.Query(), time.Unix(0, e.at), round(e.took.Seconds() * 1000), stats})
	slices.SortFunc(kept, func(a, b slowQuery) int { return cmp.Compare(b.Milliseconds, a.Milliseconds) })
	s.byClass[e.class] = kept[:min(len(kept), 5)]
}

func (s *slowest) list() []slowQuery {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Concat(s.byClass[:]...)
}

// A latency sums up durations, in milliseconds.
type latency struct {
	Count   int     `json:"count"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	Max     float64 `json:"max_ms"`
	Refused int     `json:"refused,omitempty"` // or marked incomplete
	Failed  int     `json:"failed,omitempty"`
	Wrong   int     `json:"wrong,omitempty"`
}

// spread takes percentiles by nearest rank, so that with under 100 durations p99 is the worst.
func spread(durations []time.Duration) latency {
	if len(durations) == 0 {
		return latency{}
	}
	slices.Sort(durations)
	rank := func(percent int) float64 {
		return round(durations[(len(durations)*percent+99)/100-1].Seconds() * 1000)
	}
	return latency{Count: len(durations), P50: rank(50), P99: rank(99), Max: rank(100)}
}

func summarize(events []event) latency {
	durations := make([]time.Duration, len(events))
	var counts [wrong + 1]int
	for i, e := range events {
		durations[i] = e.took
		counts[e.outcome]++
	}
	l := spread(durations)
	l.Refused = counts[refused]
	l.Failed = counts[failed]
	l.Wrong = counts[wrong]
	return l
}

func round(v float64) float64 { return math.Round(v*100) / 100 }
