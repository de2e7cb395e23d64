package agents

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborlight/tidemark/lab/fleet"
)

// Balanced is the Node of a sender that is not pinned.
const Balanced = -1

// A Sender is the agent of one host, or a relay for many. Its exported fields never change.
type Sender struct {
	Name   string
	Tenant *fleet.Tenant
	Hosts  []*fleet.Host
	Style  Style
	Node   int // the only one it knows, or Balanced

	skew     int64 // of its clock
	delay    int64 // from a scrape to its request
	flush    int64 // between a relay's requests; 0 for an agent, which sends after each scrape
	span     int64 // of the timestamps in one batch
	parallel int
	shuffles bool
	queues   int // among which it divides a batch's series; 0 if it sends each batch as one request in the fleet's order
	settled  *atomic.Int64

	mu       sync.Mutex
	released int64   // scrapes before this have happened
	cursor   int64   // scrapes before this are in a batch, or were
	open     []int64 // where the batches start that are not acknowledged
	dropped  int64   // where the first dropped batch starts
	workers  int
	underWay []*openAttempt
}

func newSender(cfg Config, hosts []*fleet.Host, settled *atomic.Int64, now int64, rng *rand.Rand) *Sender {
	first := hosts[0]
	interval := cfg.Fleet.Config.Interval.Milliseconds()
	s := &Sender{
		Tenant: first.Tenant, Hosts: hosts, Node: Balanced, dropped: math.MaxInt64, settled: settled,
		Style: cfg.Styles[rng.IntN(len(cfg.Styles))],
		delay: rng.Int64N(min(1000, interval/15) + 1),
	}
	s.Name = s.Style.Name + "/" + first.Name
	s.parallel = s.Style.Parallel
	if node := rng.IntN(len(cfg.Client.cfg.URLs)); rng.Float64() < cfg.Pinned {
		s.Node = node
	}
	if cfg.Skew != nil {
		s.skew = cfg.Skew(first).Milliseconds()
	}
	s.span = max(1, int64(1000*float64(s.Style.Batch)/fleet.PointsPerSecond(hosts)))
	if len(hosts) > 1 {
		s.Name = s.Name + "-relay"
		s.parallel = max(s.parallel, 8)
		s.flush = min(1000, interval)
	}
	if cfg.Fleet.Config.Irregular {
		s.makeIrregular(interval, rng)
	} else if cfg.Format != "" {
		s.queues = 1
	}
	if !s.Style.Merges {
		s.span = min(s.span, cmp.Or(s.flush, first.Interval))
	}
	s.cursor = cmp.Or(cfg.From, now+s.skew)
	s.released = s.cursor
	if s.flush == 0 {
		s.cursor = first.Next(s.cursor)
	}
	s.settled.Store(s.cursor)
	return s
}

// Settled returns a time such that all its points before it have been acknowledged.
func (s *Sender) Settled() int64 { return s.settled.Load() }

// nextWake returns when, by the true clock, it should send the next scrapes from t on.
func (s *Sender) nextWake(t int64) int64 {
	if s.flush > 0 {
		t += s.flush - (t+s.delay)%s.flush
	} else {
		t = s.Hosts[0].Next(t)
	}
	return t - s.skew + s.delay
}

// release puts the scrapes before t in the buffer, and returns how many workers to start.
func (s *Sender) release(t int64) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.released = max(s.released, t)
	batches := (s.released - s.cursor + s.span - 1) / s.span
	start := int(max(0, min(batches, int64(s.parallel-s.workers))))
	s.workers += start
	return start
}

// take gives a worker the oldest batch in the buffer. If there is none, the worker must end.
func (s *Sender) take() (from, to int64, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cursor >= s.released {
		s.workers--
		return 0, 0, false
	}
	from = s.cursor
	to = min(s.cursor+s.span, s.released)
	s.cursor = to
	if s.flush == 0 {
		s.cursor = s.Hosts[0].Next(to)
	}
	s.open = append(s.open, from)
	return from, to, true
}

// finish closes the batch that starts at from.
func (s *Sender) finish(from int64, delivered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = slices.DeleteFunc(s.open, func(start int64) bool { return start == from })
	if !delivered {
		s.dropped = min(s.dropped, from)
	}
	settled := min(s.cursor, s.dropped)
	if len(s.open) > 0 {
		settled = min(settled, s.open[0])
	}
	s.settled.Store(settled)
}
