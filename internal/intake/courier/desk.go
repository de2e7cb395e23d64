package courier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/intake/admit"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/parcel"
	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/replog"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	progressEvery = 200 * time.Millisecond
	// A message's partitions mostly commit together. The first receipt waits this long for the others.
	linger = 2 * time.Millisecond
)

// DeskConfig configures a Desk.
type DeskConfig struct {
	Network  Network
	Replicas *partition.Set
	// Tenant looks a tenant up without waiting.
	Tenant  func(id string) (*tenant.Tenant, bool)
	Guard   *admit.Guard
	Metrics prometheus.Registerer // optional
}

// A Desk takes the messages of every Courier, for the partitions that its node leads.
type Desk struct {
	cfg     DeskConfig
	parcels sync.Pool
	entries prometheus.Counter
	bytes   prometheus.Counter
	late    prometheus.Counter
}

// NewDesk returns a Desk that serves on cfg.Network.
func NewDesk(cfg DeskConfig) *Desk {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	d := &Desk{
		cfg:     cfg,
		parcels: sync.Pool{New: func() any { return new(parcel.Parcel) }},
		entries: counter("tidemark_courier_entries_total", "Log entries of points proposed by this node."),
		bytes:   counter("tidemark_courier_entry_bytes_total", "Bytes of the parcels in those entries."),
		late:    counter("tidemark_late_points_total", "Live points that reached their partition at or behind the watermark. They are stored."),
	}
	cfg.Network.Handle(methodDeliver, d.serve)
	return d
}

// A reply gathers the receipts of one message.
type reply struct {
	via  uint32 // the intake, if the message is live
	news chan struct{}

	mu      sync.Mutex
	answer  []byte
	told    int // how much of answer has gone ahead
	waiting int // proposals
}

func (r *reply) add(position int, receipt Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answer = appendReceipt(r.answer, position, receipt)
}

func (d *Desk) serve(ctx context.Context, from peer.ID, body []byte) ([]byte, error) {
	var m message
	if err := m.decode(body); err != nil {
		return nil, err
	}
	r := &reply{news: make(chan struct{}, 1), answer: newAnswer(m.id, 3*len(m.parcels))}
	r.told = len(r.answer)
	if m.class == Live {
		r.via = uint32(from)
	}
	scratch := d.parcels.Get().(*parcel.Parcel)
	for start, end := 0, 0; start < len(m.parcels); start = end {
		for end < len(m.parcels) && m.partitions[end] == m.partitions[start] {
			end++
		}
		d.propose(ctx, &m, start, end, scratch, r)
	}
	d.parcels.Put(scratch)
	if m.company != anyCompany {
		d.cfg.Replicas.Linger(m.company)
	}
	return d.follow(ctx, from, m.id, r)
}

// follow waits for a message's proposals, and sends ahead the receipts that are ready.
// The answer repeats them all, since those may be lost.
func (d *Desk) follow(ctx context.Context, to peer.ID, id uint64, r *reply) ([]byte, error) {
	timer := time.NewTimer(progressEvery)
	defer timer.Stop()
	for lingering, speak := false, false; ; {
		r.mu.Lock()
		answer, fresh, waiting := r.answer, r.answer[r.told:], r.waiting
		if speak {
			r.told = len(r.answer)
		}
		r.mu.Unlock()
		switch {
		case waiting == 0:
			return answer, nil
		case speak:
			d.cfg.Network.Send(to, peer.Control, methodProgress, append(newAnswer(id, len(fresh)), fresh...))
			lingering, speak = false, false
			timer.Reset(progressEvery)
		case len(fresh) > 0 && !lingering:
			lingering = true
			timer.Reset(linger)
		}
		select {
		case <-r.news:
		case <-timer.C:
			speak = true
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// A ticket is one parcel of a proposal.
type ticket struct {
	position int
	tenant   string
	fresh    int // series that it creates
	// The room that it holds. It has some among the births only if it has fresh series.
	memory, births admit.Pass
}

// leave is called from the log's loop. While that waits, the node leads and follows nothing.
func (t *ticket) leave() {
	if t.memory.Leave(); t.fresh > 0 {
		t.births.Leave()
	}
}

// propose makes one entry of those parcels from start to end that may enter their partition's log now.
func (d *Desk) propose(ctx context.Context, m *message, start, end int, scratch *parcel.Parcel, r *reply) {
	var status replog.Status
	replica, ok := d.cfg.Replicas.Get(m.partitions[start])
	if ok {
		status = replica.Status()
		replica.Warm(m.parcels[start:end])
	}
	parcels, tickets := m.parcels[start:start], make([]ticket, 0, end-start)
	for i := start; i < end; i++ {
		if !status.Leading {
			r.add(i, Receipt{Verdict: elsewhere, leader: status.Leader})
			continue
		}
		data := m.parcels[i]
		t, receipt := d.check(replica, m.class, data, scratch)
		if t.position = i; receipt != nil {
			r.add(i, *receipt)
			continue
		}
		if t.fresh > 0 {
			if t.births, ok = d.cfg.Guard.Births.Try(t.tenant, m.class == Backfill, t.fresh); !ok {
				r.expect()
				go d.enterLater(ctx, replica, m.class, data, t, r)
				continue
			}
		}
		parcels, tickets = append(parcels, data), append(tickets, t)
	}
	if len(tickets) > 0 {
		r.expect()
		d.enter(replica, parcels, tickets, r)
	}
}

// enterLater keeps a parcel out of the log until it is its tenant's turn to create series.
// Here it delays only its sender; in the log it would delay every reader of the partition.
func (d *Desk) enterLater(ctx context.Context, replica *partition.Replica, class Class, data []byte, t ticket, r *reply) {
	var refusal *admit.Refusal
	if t.births, refusal = d.cfg.Guard.Births.Enter(ctx, t.tenant, class == Backfill, t.fresh); refusal != nil {
		t.memory.Leave()
		r.conclude([]ticket{t}, *throttled(t.tenant, replica), nil)
		return
	}
	d.enter(replica, [][]byte{data}, []ticket{t}, r)
}

func (d *Desk) enter(replica *partition.Replica, parcels [][]byte, tickets []ticket, r *reply) {
	size := 0
	for _, data := range parcels {
		size += len(data)
	}
	d.entries.Inc()
	d.bytes.Add(float64(size))
	replica.ProposeWrite(r.via, parcels, func(short []partition.Shortfall, err error) {
		for i := range tickets {
			tickets[i].leave()
		}
		r.conclude(tickets, receiptFor(err), short)
	})
}

// check takes memory for a parcel, or says why it can't be proposed as it is.
func (d *Desk) check(replica *partition.Replica, class Class, data []byte, p *parcel.Parcel) (ticket, *Receipt) {
	// The points are decoded too, because a committed parcel that cannot be would halt every replica.
	if err := p.Decode(data); err != nil {
		return ticket{}, &Receipt{Verdict: Malformed, Detail: err.Error()}
	}
	var unknown []int
	if !p.Empty() {
		unknown = replica.Shard().Unknown(p.Tenant, p.Series, nil)
	}
	fresh := len(unknown)
	if unknown = slices.DeleteFunc(unknown, func(i int) bool { return p.Series[i].Labels != nil }); len(unknown) > 0 {
		if refusal := d.cfg.Guard.MayCreate(p.Tenant, len(unknown)); refusal != nil {
			return ticket{}, &Receipt{Verdict: NoRoom, Series: unknown, Detail: refusal.Detail}
		}
		return ticket{}, &Receipt{Verdict: Unknown, Series: unknown}
	}
	// Creating a series is as much work as storing this many bytes of points.
	const seriesCost = 512
	pass, ok := d.cfg.Guard.Proposals.Try(p.Tenant, class == Backfill, len(data)+fresh*seriesCost)
	if !ok {
		return ticket{}, throttled(p.Tenant, replica)
	}
	if class == Live {
		d.countLate(replica, p)
	}
	return ticket{tenant: p.Tenant, fresh: fresh, memory: pass}, nil
}

func throttled(tenant string, replica *partition.Replica) *Receipt {
	return &Receipt{Verdict: Throttled, Detail: fmt.Sprintf("tenant %s has its share of the leader of partition %d", tenant, replica.ID())}
}

func (d *Desk) countLate(replica *partition.Replica, p *parcel.Parcel) {
	t, ok := d.cfg.Tenant(p.Tenant)
	if !ok || p.MinT > replica.Watermark().Clock()-t.Settings.Lateness().Milliseconds() {
		return
	}
	mark := replica.Mark(t)
	if p.MinT > mark {
		return
	}
	late := 0
	for _, s := range p.Series {
		for _, point := range s.Points {
			if point.T <= mark {
				late++
			}
		}
		for _, h := range s.Histograms {
			if h.T <= mark {
				late++
			}
		}
	}
	d.late.Add(float64(late))
}

func (r *reply) expect() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting++
}

// conclude gives the usual receipt to each parcel of an expected proposal that has no shortfall.
func (r *reply) conclude(tickets []ticket, usual Receipt, short []partition.Shortfall) {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := r.told == len(r.answer)
	for i, t := range tickets {
		receipt := usual
		if usual.Verdict == Stored && len(short) > 0 && short[0].Parcel == i {
			if receipt = (Receipt{Verdict: Unknown, Series: short[0].Unknown}); short[0].Stale {
				receipt.Verdict = Stale
			}
			short = short[1:]
		}
		r.answer = appendReceipt(r.answer, t.position, receipt)
	}
	if r.waiting--; first || r.waiting == 0 {
		signal(r.news)
	}
}

func receiptFor(err error) Receipt {
	if err == nil {
		return Receipt{Verdict: Stored}
	}
	if moved, ok := errors.AsType[*replog.NotLeader](err); ok {
		return Receipt{Verdict: elsewhere, leader: moved.Leader}
	}
	switch {
	case errors.Is(err, replog.ErrNoReplica):
		return Receipt{Verdict: elsewhere}
	case errors.Is(err, codec.ErrMalformed), errors.Is(err, replog.ErrEntrySize):
		return Receipt{Verdict: Malformed, Detail: err.Error()}
	}
	return Receipt{Verdict: trouble, Detail: err.Error()}
}
