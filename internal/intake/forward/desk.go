package forward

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
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	progressEvery = 200 * time.Millisecond
	// A message's partitions mostly commit together. The first receipt waits this long for the others.
	linger = 2 * time.Millisecond
)

// AppendHandlerConfig configures a AppendHandler.
type AppendHandlerConfig struct {
	Network  Network
	Replicas *partition.Set
	// Tenant looks a tenant up without waiting.
	Tenant        func(id string) (*tenant.Tenant, bool)
	MemoryLimiter *limits.MemoryLimiter
	Metrics       prometheus.Registerer // optional
}

// A AppendHandler takes the messages of every Forwarder, for the partitions that its node leads.
type AppendHandler struct {
	cfg     AppendHandlerConfig
	parcels sync.Pool
	entries prometheus.Counter
	bytes   prometheus.Counter
	late    prometheus.Counter
}

// NewAppendHandler returns a AppendHandler that serves on cfg.Network.
func NewAppendHandler(cfg AppendHandlerConfig) *AppendHandler {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	d := &AppendHandler{
		cfg:     cfg,
		parcels: sync.Pool{New: func() any { return new(batch.Batch) }},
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

func (r *reply) add(position int, receipt Ack) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answer = appendReceipt(r.answer, position, receipt)
}

func (d *AppendHandler) serve(ctx context.Context, from rpc.NodeID, body []byte) ([]byte, error) {
	var m message
	if err := m.decode(body); err != nil {
		return nil, err
	}
	r := &reply{news: make(chan struct{}, 1), answer: newAnswer(m.id, 3*len(m.parcels))}
	r.told = len(r.answer)
	if m.class == Live {
		r.via = uint32(from)
	}
	scratch := d.parcels.Get().(*batch.Batch)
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
func (d *AppendHandler) follow(ctx context.Context, to rpc.NodeID, id uint64, r *reply) ([]byte, error) {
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
			d.cfg.Network.Send(to, rpc.Control, methodProgress, append(newAnswer(id, len(fresh)), fresh...))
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
	memory, births limits.Permit
}

// leave is called from the log's loop. While that waits, the node leads and follows nothing.
func (t *ticket) leave() {
	t.memory.Release()
	if t.fresh > 0 {
		t.births.Release()
	}
}

// propose makes one entry of those parcels from start to end that may enter their partition's log now.
func (d *AppendHandler) propose(ctx context.Context, m *message, start, end int, scratch *batch.Batch, r *reply) {
	var status multiraft.Status
	replica, ok := d.cfg.Replicas.Get(m.partitions[start])
	if ok {
		status = replica.Status()
		replica.Warm(m.parcels[start:end])
	}
	parcels := m.parcels[start:start]
	tickets := make([]ticket, 0, end-start)
	for i := start; i < end; i++ {
		if !status.Leading {
			r.add(i, Ack{Outcome: elsewhere, leader: status.Leader})
			continue
		}
		data := m.parcels[i]
		t, receipt := d.check(replica, m.class, data, scratch)
		t.position = i
		if receipt != nil {
			r.add(i, *receipt)
			continue
		}
		if t.fresh > 0 {
			t.births, ok = d.cfg.MemoryLimiter.SeriesCreation.TryAcquire(t.tenant, m.class == Backfill, t.fresh)
			if !ok {
				r.expect()
				go d.enterLater(ctx, replica, m.class, data, t, r)
				continue
			}
		}
		parcels = append(parcels, data)
		tickets = append(tickets, t)
	}
	if len(tickets) > 0 {
		r.expect()
		d.enter(replica, parcels, tickets, r)
	}
}

// enterLater keeps a parcel out of the log until it is its tenant's turn to create series.
// Here it delays only its sender; in the log it would delay every reader of the partition.
func (d *AppendHandler) enterLater(ctx context.Context, replica *partition.Replica, class Class, data []byte, t ticket, r *reply) {
	var refusal *limits.Refusal
	t.births, refusal = d.cfg.MemoryLimiter.SeriesCreation.Acquire(ctx, t.tenant, class == Backfill, t.fresh)
	if refusal != nil {
		t.memory.Release()
		r.conclude([]ticket{t}, *throttled(t.tenant, replica), nil)
		return
	}
	d.enter(replica, [][]byte{data}, []ticket{t}, r)
}

func (d *AppendHandler) enter(replica *partition.Replica, parcels [][]byte, tickets []ticket, r *reply) {
	size := 0
	for _, data := range parcels {
		size += len(data)
	}
	d.entries.Inc()
	d.bytes.Add(float64(size))
	replica.ProposeWrite(r.via, parcels, func(short []partition.BatchError, err error) {
		for i := range tickets {
			tickets[i].leave()
		}
		r.conclude(tickets, receiptFor(err), short)
	})
}

// check takes memory for a parcel, or says why it can't be proposed as it is.
func (d *AppendHandler) check(replica *partition.Replica, class Class, data []byte, p *batch.Batch) (ticket, *Ack) {
	// The points are decoded too, because a committed parcel that cannot be would halt every replica.
	if err := p.Decode(data); err != nil {
		return ticket{}, &Ack{Outcome: Malformed, Detail: err.Error()}
	}
	var unknown []int
	if !p.Empty() {
		unknown = replica.Shard().Unknown(p.Tenant, p.Series, nil)
	}
	fresh := len(unknown)
	unknown = slices.DeleteFunc(unknown, func(i int) bool { return p.Series[i].Labels != nil })
	if len(unknown) > 0 {
		if refusal := d.cfg.MemoryLimiter.MayCreate(p.Tenant, len(unknown)); refusal != nil {
			return ticket{}, &Ack{Outcome: NoRoom, Series: unknown, Detail: refusal.Detail}
		}
		return ticket{}, &Ack{Outcome: Unknown, Series: unknown}
	}
	// Creating a series is as much work as storing this many bytes of points.
	const seriesCost = 512
	pass, ok := d.cfg.MemoryLimiter.Proposals.TryAcquire(p.Tenant, class == Backfill, len(data)+fresh*seriesCost)
	if !ok {
		return ticket{}, throttled(p.Tenant, replica)
	}
	if class == Live {
		d.countLate(replica, p)
	}
	return ticket{tenant: p.Tenant, fresh: fresh, memory: pass}, nil
}

func throttled(tenant string, replica *partition.Replica) *Ack {
	return &Ack{Outcome: Throttled, Detail: fmt.Sprintf("tenant %s has its share of the leader of partition %d", tenant, replica.ID())}
}

func (d *AppendHandler) countLate(replica *partition.Replica, p *batch.Batch) {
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
func (r *reply) conclude(tickets []ticket, usual Ack, short []partition.BatchError) {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := r.told == len(r.answer)
	for i, t := range tickets {
		receipt := usual
		if usual.Outcome == Stored && len(short) > 0 && short[0].Batch == i {
			receipt = (Ack{Outcome: Unknown, Series: short[0].Unknown})
			if short[0].Stale {
				receipt.Outcome = Stale
			}
			short = short[1:]
		}
		r.answer = appendReceipt(r.answer, t.position, receipt)
	}
	r.waiting--
	if first || r.waiting == 0 {
		signal(r.news)
	}
}

func receiptFor(err error) Ack {
	if err == nil {
		return Ack{Outcome: Stored}
	}
	if moved, ok := errors.AsType[*multiraft.NotLeader](err); ok {
		return Ack{Outcome: elsewhere, leader: moved.Leader}
	}
	switch {
	case errors.Is(err, multiraft.ErrNoReplica):
		return Ack{Outcome: elsewhere}
	case errors.Is(err, codec.ErrMalformed), errors.Is(err, multiraft.ErrEntrySize):
		return Ack{Outcome: Malformed, Detail: err.Error()}
	}
	return Ack{Outcome: trouble, Detail: err.Error()}
}
