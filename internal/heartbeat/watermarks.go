package heartbeat

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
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

// WatermarksConfig is what Watermarks needs.
type WatermarksConfig struct {
	Replicas  Replicas
	Placement Placement
	Network   rpc.Caller
	Clock     clock.Clock
}

// Watermarks reads tenants' watermarks from anywhere in the cluster. Any replica's
// answer is safe, since one that lags only gives an earlier time.
type Watermarks struct {
	cfg        WatermarksConfig
	explaining explainTurns

	mu      sync.Mutex
	highest map[watermark.Terms]peak // by tenant
	// confirmed has the end of the last leap that each tenant's senders are known to have confirmed.
	confirmed map[string]int64
	// failedAt is when each node last gave no recent reading, by the monotonic clock, unless it has since.
	failedAt map[rpc.NodeID]time.Duration
	// usual is how long the other answers have lately taken.
	usual time.Duration
}

// A peak is a watermark that was returned, and the wall clock less the monotonic one at that time.
type peak struct{ mark, offset int64 }

// NewWatermarks returns a Watermarks, which also answers other nodes.
func NewWatermarks(cfg WatermarksConfig) *Watermarks {
	w := &Watermarks{cfg: cfg, highest: map[watermark.Terms]peak{}, failedAt: map[rpc.NodeID]time.Duration{}, confirmed: map[string]int64{}}
	w.explaining.place = make(chan struct{}, 1)
	cfg.Network.Handle(methodMarks, w.serveMarks)
	cfg.Network.Handle(methodExplain, w.serveExplain)
	cfg.Network.Handle(methodRelease, w.serveRelease)
	return w
}

func (w *Watermarks) read(p model.Partition, terms watermark.Terms) reading {
	replica, ok := w.cfg.Replicas.Get(p)
	if !ok {
		return reading{}
	}
	state := replica.Watermark()
	r := reading{Tick: state.LastTick(), Outlook: state.Outlook(terms)}
	r.Written = replica.Written(terms.Tenant)
	return r
}

func (w *Watermarks) serveMarks(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	questions, err := decodeQuestions(body)
	if err != nil {
		return nil, err
	}
	count := 0
	for _, q := range questions {
		count += len(q.Partitions)
	}
	readings := make([]reading, 0, count)
	for _, q := range questions {
		if err := ctx.Err(); err != nil {
			return nil, err // The caller has had another replica's answer, or has given up.
		}
		for _, p := range q.Partitions {
			readings = append(readings, w.read(p, q.Terms))
		}
	}
	return encodeReadings(readings), nil
}

// A slot is the best reading so far for one tenant in one partition.
type slot struct {
	terms     watermark.Terms
	partition model.Partition
	reading
}

// Outlooks returns each tenant's outlook over all its partitions. The tenant's watermark in it is never
// less than this node has returned before under the same date, and is zero if it is not known.
func (w *Watermarks) Outlooks(ctx context.Context, tenants []*tenant.Tenant) []watermark.Outlook {
	return w.outlooks(ctx, tenants, anyTerms)
}

// ByTerms is Watermarks for those who must not rely on what this node said under other terms. It may have gone on by a
// short lateness long after that was raised, if it was split from the catalog.
type ByTerms struct{ *Watermarks }

// ByTerms returns the same watermarks, except that one may go back when its tenant's terms change.
func (w *Watermarks) ByTerms() ByTerms { return ByTerms{w} }

// Outlooks is Watermarks.Outlooks.
func (w ByTerms) Outlooks(ctx context.Context, tenants []*tenant.Tenant) []watermark.Outlook {
	return w.outlooks(ctx, tenants, watermark.TermsOf)
}

// anyTerms is the key of a tenant's highest watermark under all the terms that it has had. No tenant has such terms.
func anyTerms(t *tenant.Tenant) watermark.Terms { return watermark.Terms{Tenant: t.ID, Lateness: -1} }

// readSlots returns one for each partition of each tenant, in order.
func (w *Watermarks) readSlots(ctx context.Context, tenants []*tenant.Tenant) []slot {
	count := 0
	for _, t := range tenants {
		count += len(t.Layout.Partitions())
	}
	slots := make([]slot, 0, count)
	for _, t := range tenants {
		terms := watermark.TermsOf(t)
		for _, p := range t.Layout.Partitions() {
			slots = append(slots, slot{terms: terms, partition: p, reading: w.read(p, terms)})
		}
	}
	w.improve(ctx, slots)
	return slots
}

func (w *Watermarks) outlooks(ctx context.Context, tenants []*tenant.Tenant, key func(*tenant.Tenant) watermark.Terms) []watermark.Outlook {
	slots := w.readSlots(ctx, tenants)
	outlooks := make([]watermark.Outlook, len(tenants))
	for i, t := range tenants {
		n := len(t.Layout.Partitions())
		o := slots[0].Outlook
		for _, s := range slots[1:n] {
			o = o.Merge(s.Outlook)
		}
		o.Written, o.OnTimeSince, o.LateWrites = writtenIn(slots[:n]), onTimeSince(slots[:n]), lateWritesIn(slots[:n])
		if raised := w.raise(key(t), o.Tenant); raised != o.Tenant { // These replicas have yet to apply some writes up to it.
			o.Tenant, o.OnTimeSince, o.LateWrites = raised, 0, nil
		}
		o.Unseen = max(o.Unseen, o.Tenant)
		o.Limit = max(o.Limit, o.Tenant)
		outlooks[i] = o.WithPatience(t.Settings.Patience().Milliseconds())
		slots = slots[n:]
	}
	return outlooks
}

// writtenIn returns the Written of a tenant's outlook, given a slot for each of its partitions.
func writtenIn(slots []slot) (sum uint64) {
	for _, s := range slots {
		if s.Written == 0 {
			return 0
		}
		sum += s.Written
	}
	return sum
}

func lateWritesIn(slots []slot) (all watermark.LateWrites) {
	for _, s := range slots {
		all = append(all, s.LateWrites...)
	}
	return watermark.LateWrites(nil).Merge(all)
}

func onTimeSince(slots []slot) (since int64) {
	for _, s := range slots {
		if s.OnTimeSince == 0 {
			return 0
		}
		since = max(since, s.OnTimeSince)
	}
	return since
}

// raise keeps a watermark from going back when its readings come from other
// replicas than last time, or its tenant's lateness has grown. A mark from
// the future, or from before the wall clock was set back, may be of a wrong date, and binds nothing.
func (w *Watermarks) raise(key watermark.Terms, mark int64) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.cfg.Clock.Now().UnixMilli()
	offset := now - w.cfg.Clock.Mono().Milliseconds()
	switch highest := w.highest[key]; {
	case highest.mark > mark && offset > highest.offset-tolerance:
		return highest.mark
	case mark < now+tolerance:
		w.highest[key] = peak{mark, offset}
	}
	return mark
}

// improve asks other replicas about the slots for which this node has no recent reading.
func (w *Watermarks) improve(ctx context.Context, slots []slot) {
	recent := w.cfg.Clock.Now().UnixMilli() - current
	var stale []*slot
	for i := range slots {
		if slots[i].Tick < recent {
			stale = append(stale, &slots[i])
		}
	}
	if len(stale) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	hedge := w.hedge()
	others := map[model.Partition][]rpc.NodeID{}
	isSelf := func(id rpc.NodeID) bool { return id == w.cfg.Network.Self() }
	scatter.Gather[*slot, []reading]{
		Replicas: func(s *slot) []rpc.NodeID {
			if _, ok := others[s.partition]; !ok {
				others[s.partition] = w.answeringFirst(slices.DeleteFunc(slices.Clone(w.cfg.Placement.Replicas(s.partition)), isSelf))
			}
			return others[s.partition]
		},
		Ask: func(ctx context.Context, node rpc.NodeID, slots []*slot) ([]reading, error) {
			began := w.cfg.Clock.Mono()
			readings, err := w.askReadings(ctx, node, slots)
			w.noteAnswer(node, began, err == nil && readings[0].Tick >= recent)
			return readings, err
		},
		Take: func(asked []*slot, readings []reading) {
			for i, s := range asked {
				if readings[i].after(s.reading) {
					s.reading = readings[i]
				}
			}
		},
		Quality: func(s *slot) scatter.Quality { return scatter.QualityOf(s.Tick != 0, s.Tick >= recent) },
		Hedge:   hedge, Timeout: hedge + settleAfter - hedgeAfter,
	}.Run(ctx, stale)
}

func (w *Watermarks) noteAnswer(node rpc.NodeID, askedAt time.Duration, recent bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if recent {
		delete(w.failedAt, node)
		w.usual += (w.cfg.Clock.Mono() - askedAt - w.usual) / 8
	} else {
		w.failedAt[node] = w.cfg.Clock.Mono()
	}
}

// hedge is longer while all nodes are slow. Asking every replica would then triple the work that they are short of time for.
func (w *Watermarks) hedge() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return min(max(hedgeAfter, 3*w.usual), giveUpAfter/2)
}

// answeringFirst sorts nodes in place, so that one which is dead or behind costs a hedge only once.
func (w *Watermarks) answeringFirst(nodes []rpc.NodeID) []rpc.NodeID {
	w.mu.Lock()
	defer w.mu.Unlock()
	slices.SortStableFunc(nodes, func(a, b rpc.NodeID) int { return cmp.Compare(w.failedAt[a], w.failedAt[b]) })
	return nodes
}

// askReadings returns one reading for each slot.
func (w *Watermarks) askReadings(ctx context.Context, node rpc.NodeID, slots []*slot) ([]reading, error) {
	var questions []question
	for _, s := range slots {
		if n := len(questions); n == 0 || questions[n-1].Terms != s.terms {
			questions = append(questions, question{Terms: s.terms})
		}
		q := &questions[len(questions)-1]
		q.Partitions = append(q.Partitions, s.partition)
	}
	body, err := w.cfg.Network.Call(ctx, node, rpc.Control, methodMarks, encodeQuestions(questions))
	if err != nil {
		return nil, err
	}
	readings, err := decodeReadings(body)
	if err == nil && len(readings) != len(slots) {
		err = fmt.Errorf("node %s gave %d readings where %d were asked for", node, len(readings), len(slots))
	}
	return readings, err
}
