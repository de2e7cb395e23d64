package heartbeat

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// tickPhase is how long after the intakes beat all leaders write their ticks.
	tickPhase = 100
	// fresh is how long a beat is used after it has arrived.
	fresh = 2500
	// commitWait is how long receipts wait for a round's ticks to be committed.
	commitWait = 600 * time.Millisecond
)

// ProposerConfig is what a Proposer needs.
type ProposerConfig struct {
	Replicas Replicas
	// Intakes lists the members that have the intake role and have not been removed.
	Intakes func() []rpc.NodeID
	Network Network
	Clock   clock.Clock
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// A Proposer writes the intakes' beats into the logs of the partitions that its node leads.
type Proposer struct {
	cfg         ProposerConfig
	loggedBytes prometheus.Counter

	mu       sync.Mutex
	arrivals map[rpc.NodeID]*arrival
	bearings map[rpc.NodeID]bearing
	skews    map[rpc.NodeID]int64 // of the intakes whose beats are ignored
	dockets  map[model.Partition]*docket
	next     *outcome
	offset   int64 // the cluster's time less monotonic time, when an intake was last heard
}

// A bearing is an intake's time less this node's monotonic time. Within a run
// it hardly changes, so a beat that gives a far lower one was long on its way.
type bearing struct{ run, offset int64 }

// An outcome is what a round left behind, for the receipts of the beats that it used.
type outcome struct {
	done     chan struct{}
	led      []Replica
	released int64
	awaited  []uint64
}

// NewProposer returns a Proposer that takes beats at once, and writes them during Run.
func NewProposer(cfg ProposerConfig) *Proposer {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	r := &Proposer{cfg: cfg, arrivals: map[rpc.NodeID]*arrival{}, bearings: map[rpc.NodeID]bearing{}, next: &outcome{done: make(chan struct{})}}
	r.loggedBytes = promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tidemark_heartbeat_logged_bytes_total", Help: "Bytes of heartbeats that this node has proposed to its partitions' logs.",
	})
	cfg.Network.Handle(methodBeat, r.receive)
	return r
}

func (r *Proposer) mono() int64 { return r.cfg.Clock.Mono().Milliseconds() }

// receive answers after the next round, when it can say that the beat is committed.
func (r *Proposer) receive(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	m, err := decodeMessage(body)
	if err != nil {
		return nil, err
	}
	from := m.Intake
	a := newArrival(m, r.mono())
	r.mu.Lock()
	if last := r.arrivals[from]; last == nil || last.beat.Run != m.Run || last.beat.At < m.At {
		r.arrivals[from] = a
		if last, offset := r.bearings[from], m.At-a.received; last.run != m.Run || offset > last.offset-tolerance {
			r.bearings[from] = bearing{m.Run, offset}
		}
	}
	next := r.next
	r.mu.Unlock()

	select {
	case <-next.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	r.mu.Lock()
	rc := receipt{skew: r.skews[from], released: next.released, awaited: next.awaited}
	r.mu.Unlock()
	for _, replica := range next.led {
		s := standing{partition: replica.ID()}
		if in, _ := replica.Watermark().Intake(from); in.Run == m.Run {
			s.at = in.At
			s.awaited = !in.Away
		}
		rc.led = append(rc.led, s)
	}
	return rc.encode(m.At), nil
}

// Run writes one tick a second to every partition that this node leads, until
// ctx ends. All nodes do so at the same moment, so that the ticks share an fsync.
func (r *Proposer) Run(ctx context.Context) error {
	now := r.cfg.Clock.Now().UnixMilli()
	for clock.Sleep(ctx, untilPhase(now, tickPhase)) {
		began := r.mono()
		now = r.record(ctx)
		now += r.mono() - began
	}
	return nil
}

// record runs one round, and returns the cluster's time at its start.
func (r *Proposer) record(ctx context.Context) int64 {
	members := r.cfg.Intakes()
	r.mu.Lock()
	round := r.convene(members)
	result := r.next
	r.next = &outcome{done: make(chan struct{})}
	r.mu.Unlock()
	defer close(result.done)

	dockets := map[model.Partition]*docket{}
	for _, replica := range r.cfg.Replicas.All() {
		if status := replica.Status(); status.Leading {
			d := r.dockets[replica.ID()]
			if d == nil || d.term != status.Term {
				d = &docket{partition: replica.ID(), term: status.Term}
			}
			dockets[d.partition] = d
			result.led = append(result.led, replica)
			result.released = max(result.released, replica.Watermark().LastRelease())
		}
	}
	r.dockets = dockets

	finished := make(chan struct{}, len(dockets))
	proposed := 0
	lost := map[rpc.NodeID]int{}
	for _, replica := range result.led {
		if tick := r.propose(replica, dockets[replica.ID()], round, finished); tick != nil {
			proposed++
			for _, id := range tick.Lost {
				lost[id]++
			}
		}
	}
	for id, partitions := range lost {
		r.cfg.Logger.Warn("an intake has fallen silent, so watermarks freeze", "intake", id, "partitions", partitions)
	}
	wait, cancel := context.WithTimeout(ctx, commitWait)
	defer cancel()
	for ; proposed > 0 && wait.Err() == nil; proposed-- {
		select {
		case <-finished:
		case <-wait.Done():
		}
	}
	result.awaited = awaitedBy(result.led)
	return round.now
}

func awaitedBy(led []Replica) (keys []uint64) {
	for _, replica := range led {
		keys = replica.Watermark().Awaited(keys)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), maxAwaited)]
}

// propose keeps one tick at most under way, so a stalled log strikes no intake.
func (r *Proposer) propose(replica Replica, d *docket, round *round, finished chan<- struct{}) *watermark.Tick {
	r.mu.Lock()
	busy := d.busy
	r.mu.Unlock()
	if busy {
		return nil
	}
	tick, attended := d.plan(round, replica.Watermark())
	if tick == nil {
		return nil
	}
	entry := tick.Encode()
	r.loggedBytes.Add(float64(len(entry)))
	d.busy = true
	replica.ProposeWatermark(entry, func(_ any, err error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		d.busy = false
		if err == nil {
			d.attended = attended
		}
		finished <- struct{}{}
	})
	return tick
}

// convene finds the cluster's time, which is the median of the clocks that this
// node hears, and sets aside the beats that a majority of them contradict.
func (r *Proposer) convene(members []rpc.NodeID) *round {
	mono := r.mono()
	maps.DeleteFunc(r.arrivals, func(_ rpc.NodeID, a *arrival) bool { return mono-a.received > fresh })
	maps.DeleteFunc(r.bearings, func(id rpc.NodeID, _ bearing) bool { return r.arrivals[id] == nil && !slices.Contains(members, id) })
	var clocks []int64
	for id := range r.arrivals {
		clocks = append(clocks, mono+r.bearings[id].offset)
	}
	if len(clocks) == 0 && r.offset != 0 {
		clocks = append(clocks, mono+r.offset) // Nobody could contradict a step of the wall clock.
	} else if r.arrivals[r.cfg.Network.Self()] == nil {
		clocks = append(clocks, r.cfg.Clock.Now().UnixMilli())
	}
	slices.Sort(clocks)
	round := &round{now: clocks[(len(clocks)-1)/2], arrivals: maps.Clone(r.arrivals)}
	if len(r.arrivals) > 0 {
		r.offset = round.now - mono
	}
	voices := len(clocks)
	agreeing := len(slices.DeleteFunc(clocks, func(t int64) bool { return abs(t-round.now) > tolerance }))

	r.skews = map[rpc.NodeID]int64{}
	for id, a := range r.arrivals {
		if skew := a.beat.At + mono - a.received - round.now; abs(skew) > tolerance && 2*agreeing > voices {
			r.skews[id] = skew
			delete(round.arrivals, id)
		}
	}
	round.senders = slices.Sorted(maps.Keys(round.arrivals))
	for _, id := range members {
		if r.arrivals[id] == nil {
			round.absent = append(round.absent, id)
		}
	}
	return round
}
