package heartbeat

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// current is how old a replica's last tick may be before another is worth asking.
	current = 2500

	hedgeAfter  = 100 * time.Millisecond
	settleAfter = 300 * time.Millisecond
	giveUpAfter = 2 * time.Second
)

// MarksConfig is what Marks needs.
type MarksConfig struct {
	Replicas  Replicas
	Placement Placement
	Network   Network
	Clock     clock.Clock
}

// Marks reads tenants' watermarks from anywhere in the cluster. Any replica's
// answer is safe, since one that lags only gives an earlier time.
type Marks struct {
	cfg MarksConfig

	mu      sync.Mutex
	highest map[string]peak // by tenant
}

// A peak is a watermark that was returned, and the wall clock less the monotonic one at that time.
type peak struct{ mark, offset int64 }

// NewMarks returns a Marks, which also answers other nodes.
func NewMarks(cfg MarksConfig) *Marks {
	m := &Marks{cfg: cfg, highest: map[string]peak{}}
	cfg.Network.Handle(methodMarks, m.serveMarks)
	cfg.Network.Handle(methodExplain, m.serveExplain)
	cfg.Network.Handle(methodRelease, m.serveRelease)
	return m
}

func (m *Marks) read(p series.Partition, terms watermark.Terms) reading {
	replica, ok := m.cfg.Replicas.Get(p)
	if !ok {
		return reading{}
	}
	state := replica.Watermark()
	return reading{Tick: state.LastTick(), Mark: state.MarkOn(terms)}
}

func (m *Marks) serveMarks(_ context.Context, _ peer.ID, body []byte) ([]byte, error) {
	questions, err := decodeQuestions(body)
	if err != nil {
		return nil, err
	}
	var readings []reading
	for _, q := range questions {
		for _, p := range q.Partitions {
			readings = append(readings, m.read(p, q.Terms))
		}
	}
	return encodeReadings(readings), nil
}

// A slot is the best reading so far for one tenant in one partition.
type slot struct {
	terms     watermark.Terms
	partition series.Partition
	asked     peer.ID
	reading
}

// Of returns each tenant's watermark: the least among its partitions, and never
// less than this node has returned before under the same date. Zero means that it is not known.
func (m *Marks) Of(ctx context.Context, tenants []*tenant.Tenant) []int64 {
	var slots []slot
	for _, t := range tenants {
		terms := watermark.TermsOf(t)
		for _, p := range t.Layout.Partitions() {
			slots = append(slots, slot{terms: terms, partition: p, reading: m.read(p, terms)})
		}
	}
	m.improve(ctx, slots)
	marks := make([]int64, len(tenants))
	for i, t := range tenants {
		n := len(t.Layout.Partitions())
		mark := int64(math.MaxInt64)
		for _, s := range slots[:n] {
			mark = min(mark, s.Mark)
		}
		marks[i], slots = m.raise(t.ID, mark), slots[n:]
	}
	return marks
}

// raise keeps a watermark from going back when its readings come from other
// replicas than last time, or its tenant's lateness has grown. A mark from
// the future, or from before the wall clock was set back, may be of a wrong date, and binds nothing.
func (m *Marks) raise(tenant string, mark int64) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.cfg.Clock.Now().UnixMilli()
	offset := now - m.cfg.Clock.Mono().Milliseconds()
	switch highest := m.highest[tenant]; {
	case highest.mark > mark && offset > highest.offset-tolerance:
		return highest.mark
	case mark < now+tolerance:
		m.highest[tenant] = peak{mark, offset}
	}
	return mark
}

type answer struct {
	slots    []*slot
	readings []reading
}

// improve asks about the slots that this node cannot fill: one replica of each
// at first, and all the others if that one is slow, gone or behind.
func (m *Marks) improve(ctx context.Context, slots []slot) {
	recent := m.cfg.Clock.Now().UnixMilli() - current
	stale := func(s slot) bool { return s.Tick < recent }
	if !slices.ContainsFunc(slots, stale) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	answers := make(chan answer)
	pending := m.ask(ctx, slots, stale, false, answers)
	hedge, settle := time.After(hedgeAfter), time.After(settleAfter)
	for slices.ContainsFunc(slots, stale) {
		if pending == 0 && hedge == nil || settle == nil && !slices.ContainsFunc(slots, func(s slot) bool { return s.Tick == 0 }) {
			return
		}
		if pending == 0 {
			hedge = time.After(0)
		}
		select {
		case a := <-answers:
			pending--
			for i, r := range a.readings {
				s := a.slots[i]
				s.Mark, s.Tick = max(s.Mark, r.Mark), max(s.Tick, r.Tick)
			}
		case <-hedge:
			hedge, pending = nil, pending+m.ask(ctx, slots, stale, true, answers)
		case <-settle:
			settle = nil
		case <-ctx.Done():
			return
		}
	}
}

// ask makes one call to each node concerned, and returns how many.
func (m *Marks) ask(ctx context.Context, slots []slot, wanted func(slot) bool, everyReplica bool, answers chan<- answer) int {
	byNode := map[peer.ID][]*slot{}
	for i := range slots {
		s := &slots[i]
		if !wanted(*s) {
			continue
		}
		for _, id := range m.cfg.Placement.Replicas(s.partition) {
			if id == m.cfg.Network.Self() || id == s.asked {
				continue
			}
			byNode[id] = append(byNode[id], s)
			if !everyReplica {
				s.asked = id
				break
			}
		}
	}
	for id, slots := range byNode {
		var questions []question
		for _, s := range slots {
			if n := len(questions); n == 0 || questions[n-1].Terms != s.terms {
				questions = append(questions, question{Terms: s.terms})
			}
			q := &questions[len(questions)-1]
			q.Partitions = append(q.Partitions, s.partition)
		}
		go func() {
			a := answer{slots: slots}
			if body, err := m.cfg.Network.Call(ctx, id, peer.Control, methodMarks, encodeQuestions(questions)); err == nil {
				if readings, err := decodeReadings(body); err == nil && len(readings) == len(slots) {
					a.readings = readings
				}
			}
			select {
			case answers <- a:
			case <-ctx.Done():
			}
		}()
	}
	return len(byNode)
}
