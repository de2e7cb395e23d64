package sim

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/replog/core"
)

const ms = time.Millisecond

// world is one run.
type world struct {
	rng    *rand.Rand
	now    time.Duration
	agenda agenda
	events uint64

	limits core.Limits
	nodes  []*node
	groups []*group
	lastID peer.ID
	net    network
	stormy bool
	// frail says that some data has fewer good copies than it should, so groups must keep their size.
	frail bool
	// cutPowerAt is the moment, if any, at which the nemesis waits to strike.
	cutPowerAt string

	reached map[string]int
	story   func(line string)
	digest  uint64 // of all that was sent
}

type event struct {
	at  time.Duration
	seq uint64
	run func()
}

type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].seq < a[j].seq
}
func (a *agenda) Push(e any) { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any {
	e := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return e
}

func (w *world) after(d time.Duration, run func()) {
	w.events++
	heap.Push(&w.agenda, event{w.now + d, w.events, run})
}

// every repeats something at random gaps of the given mean.
func (w *world) every(mean time.Duration, run func()) {
	w.after(w.upTo(2*mean), func() {
		run()
		w.every(mean, run)
	})
}

func (w *world) pass(d time.Duration) {
	end := w.now + d
	for len(w.agenda) > 0 && w.agenda[0].at <= end {
		e := heap.Pop(&w.agenda).(event)
		w.now = e.at
		e.run()
	}
	w.now = end
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d) + 1)) }
func (w *world) oneIn(n int) bool                   { return w.rng.IntN(n) == 0 }

func pick[T any](w *world, from ...T) T { return from[w.rng.IntN(len(from))] }

func (w *world) tell(format string, args ...any) {
	if w.story != nil {
		w.story(fmt.Sprintf("%9.4f ", w.now.Seconds()) + fmt.Sprintf(format, args...))
	}
}

// violation is a broken invariant. Its first words name the check.
type violation string

func (w *world) require(holds bool, format string, args ...any) {
	if !holds {
		panic(violation(fmt.Sprintf(format, args...) + fmt.Sprintf(" (at %v)", w.now)))
	}
}

// simulate runs one seed.
func simulate(seed uint64, story func(string)) (w *world, err error) {
	w = &world{rng: rand.New(rand.NewPCG(seed, 0x71de)), reached: map[string]int{}, story: story}
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("%s\n%s", p, w.describe())
		default:
			err = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	w.found()
	w.startClients()
	for range 3 {
		w.storm(5*time.Second + w.upTo(15*time.Second))
		w.calm()
		w.loseData()
	}
	w.storm(w.upTo(5 * time.Second))
	w.calm()
	return w, nil
}

func (w *world) found() {
	w.limits = core.Limits{
		CheckpointAge: pick[time.Duration](w, 1, 3, 10, 60) * time.Second, Retention: w.upTo(pick(w, 4*time.Second, 4*time.Second, 2*time.Minute)),
		LogBytes: pick[int64](w, 48, 128, 1024) << 10, SegmentBytes: pick[int64](w, 2, 8) << 10,
		Headroom: 4 << 10, UnsavedBytes: pick[int64](w, 1, 1024) << 10, PendingBytes: pick[int64](w, 32, 1024) << 10,
		MessageBytes: pick[int64](w, 128, 1024, 16384), FetchBytesPerSecond: pick[int64](w, 64, 1024) << 10,
	}
	// A checkpoint must take less time to fetch than the log takes to turn over, or nothing can heal.
	w.limits.LogBytes = max(w.limits.LogBytes, (128<<10)*128/w.limits.MessageBytes)
	w.net = network{latency: pick(w, ms/5, 2*ms, 20*ms), cut: map[link]time.Duration{}, last: map[link]time.Duration{}, lagUntil: map[peer.ID]time.Duration{}}
	for range pick(w, 1, 3, 3, 4, 5, 5, 6) {
		w.nodes = append(w.nodes, w.newNode())
	}
	for id := range core.Group(1 + w.rng.IntN(4)) {

		w.groups = append(w.groups, newGroup(id, w.someVoters()))
	}
	w.tell("%d nodes, %+v, %+v", len(w.nodes), w.limits, w.net.latency)
	for _, n := range w.nodes {
		w.after(w.upTo(time.Second), n.start)
	}
}

func (w *world) someVoters() (voters []peer.ID) {
	size := pick(w, 1, 2, 3, 3, 3, 3, 3, 5)
	if w.frail {
		size = max(size, 3)
	}
	for _, i := range w.rng.Perm(len(w.nodes))[:min(size, len(w.nodes))] {
		voters = append(voters, w.nodes[i].id)
	}
	return voters
}

func (w *world) node(id peer.ID) *node {
	for _, n := range w.nodes {
		if n.id == id {
			return n
		}
	}
	return nil
}

func (w *world) describe() (text string) {
	for _, g := range w.groups {
		text += fmt.Sprintf("group %d wants %d, has acknowledged %d\n", g.id, g.wanted, g.acknowledged)
		for _, n := range w.nodes {
			if s, ok := n.status(g); ok {
				text += fmt.Sprintf("  node %d: %d\n", n.id, []any{s.Leader, s.Term, s.Commit, s.Applied, s.Voters, s.Learners, s.ConfigIndex})
			}
		}
	}
	for _, n := range w.nodes {
		if n.life != nil {
			text += fmt.Sprintf("node %d: %+v\n", n.id, n.life.core.Stats())
		}
	}
	return text
}

// network delivers in order, like TCP, unless it is garbling.
type network struct {
	latency     time.Duration
	cut, last   map[link]time.Duration    // until when; of the last arrival
	lagUntil    map[peer.ID]time.Duration // of all that a node sends
	garbleUntil time.Duration
	lossPercent int
}

type link struct{ from, to peer.ID }

func (w *world) send(l link, deliver func()) {
	net := &w.net
	delay := net.latency/2 + w.upTo(net.latency)
	if w.now < net.lagUntil[l.from] {
		delay += 200*ms + w.upTo(400*ms)
	}
	switch {
	case w.now < net.cut[l]:
	case w.now >= net.garbleUntil:
		net.last[l] = max(net.last[l], w.now+delay)
		w.after(net.last[l]-w.now, deliver)
	case w.rng.IntN(100) >= net.lossPercent:
		w.after(w.upTo(pick(w, delay, 10*delay, 300*ms)), deliver)
		if w.oneIn(10) {
			w.after(w.upTo(5*time.Second), deliver)
		}
	}
}
