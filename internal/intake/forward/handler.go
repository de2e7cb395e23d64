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
	ackDelay = 2 * time.Millisecond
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
	scratch sync.Pool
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
		scratch: sync.Pool{New: func() any { return new(batch.Batch) }},
		entries: counter("tidemark_courier_entries_total", "Log entries of points proposed by this node."),
		bytes:   counter("tidemark_courier_entry_bytes_total", "Bytes of the parcels in those entries."),
		late:    counter("tidemark_late_points_total", "Live points that reached their partition at or behind the watermark. They are stored."),
	}
	cfg.Network.Handle(methodAppend, d.serve)
	return d
}

// A reply gathers the receipts of one message.
type reply struct {
	via     uint32 // the intake, if the message is live
	changed chan struct{}

	mu        sync.Mutex
	response  []byte
	sentAhead int // how much of answer has gone ahead
	waiting   int // proposals
}

func (r *reply) add(position int, ack Ack) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.response = appendAck(r.response, position, ack)
}

func (d *AppendHandler) serve(ctx context.Context, from rpc.NodeID, body []byte) ([]byte, error) {
	var m message
	if err := m.decode(body); err != nil {
		return nil, err
	}
	r := &reply{changed: make(chan struct{}, 1), response: newResponse(m.id, 3*len(m.batches))}
	r.sentAhead = len(r.response)
	if m.class == Live {
		r.via = uint32(from)
	}
	scratch := d.scratch.Get().(*batch.Batch)
	for start, end := 0, 0; start < len(m.batches); start = end {
		for end < len(m.batches) && m.partitions[end] == m.partitions[start] {
			end++
		}
		d.handlePartition(ctx, &m, start, end, scratch, r)
	}
	d.scratch.Put(scratch)
	if m.linger != defaultLinger {
		d.cfg.Replicas.Linger(m.linger)
	}
	return d.awaitAcks(ctx, from, m.id, r)
}

// awaitAcks waits for a message's proposals, and sends ahead the receipts that are ready.
// The answer repeats them all, since those may be lost.
func (d *AppendHandler) awaitAcks(ctx context.Context, to rpc.NodeID, id uint64, r *reply) ([]byte, error) {
	timer := time.NewTimer(progressEvery)
	defer timer.Stop()
	for lingering, sendNow := false, false; ; {
		r.mu.Lock()
		response, fresh, waiting := r.response, r.response[r.sentAhead:], r.waiting
		if sendNow {
			r.sentAhead = len(r.response)
		}
		r.mu.Unlock()
		switch {
		case waiting == 0:
			return response, nil
		case sendNow:
			d.cfg.Network.Send(to, rpc.Control, methodProgress, append(newResponse(id, len(fresh)), fresh...))
			lingering, sendNow = false, false
			timer.Reset(progressEvery)
		case len(fresh) > 0 && !lingering:
			lingering = true
			timer.Reset(ackDelay)
		}
		select {
		case <-r.changed:
		case <-timer.C:
			sendNow = true
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// A admitted is one parcel of a proposal.
type admitted struct {
	position  int
	tenant    string
	newSeries int // series that it creates
	// The room that it holds. It has some among the births only if it has fresh series.
	memory, creation limits.Permit
}

// release is called from the log's loop. While that waits, the node leads and follows nothing.
func (t *admitted) release() {
	t.memory.Release()
	if t.newSeries > 0 {
		t.creation.Release()
	}
}

// handlePartition makes one entry of those parcels from start to end that may enter their partition's log now.
func (d *AppendHandler) handlePartition(ctx context.Context, m *message, start, end int, scratch *batch.Batch, r *reply) {
	var status multiraft.Status
	replica, ok := d.cfg.Replicas.Get(m.partitions[start])
	if ok {
		status = replica.Status()
		replica.Warm(m.batches[start:end])
	}
	batches := m.batches[start:start]
	entries := make([]admitted, 0, end-start)
	for i := start; i < end; i++ {
		if !status.Leading {
			r.add(i, Ack{Outcome: notLeader, leader: status.Leader})
			continue
		}
		data := m.batches[i]
		t, ack := d.admit(replica, m.class, data, scratch)
		t.position = i
		if ack != nil {
			r.add(i, *ack)
			continue
		}
		if t.newSeries > 0 {
			t.creation, ok = d.cfg.MemoryLimiter.SeriesCreation.TryAcquire(t.tenant, m.class == Backfill, t.newSeries)
			if !ok {
				r.expect()
				go d.proposeLater(ctx, replica, m.class, data, t, r)
				continue
			}
		}
		batches = append(batches, data)
		entries = append(entries, t)
	}
	if len(entries) > 0 {
		r.expect()
		d.propose(replica, batches, entries, r)
	}
}

// proposeLater keeps a parcel out of the log until it is its tenant's turn to create series.
// Here it delays only its sender; in the log it would delay every reader of the partition.
func (d *AppendHandler) proposeLater(ctx context.Context, replica *partition.Replica, class Class, data []byte, t admitted, r *reply) {
	var refusal *limits.Refusal
	t.creation, refusal = d.cfg.MemoryLimiter.SeriesCreation.Acquire(ctx, t.tenant, class == Backfill, t.newSeries)
	if refusal != nil {
		t.memory.Release()
		r.complete([]admitted{t}, *throttled(t.tenant, replica), nil)
		return
	}
	d.propose(replica, [][]byte{data}, []admitted{t}, r)
}

func (d *AppendHandler) propose(replica *partition.Replica, batches [][]byte, entries []admitted, r *reply) {
	size := 0
	for _, data := range batches {
		size += len(data)
	}
	d.entries.Inc()
	d.bytes.Add(float64(size))
	replica.ProposeWrite(r.via, batches, func(short []partition.BatchError, err error) {
		for i := range entries {
			entries[i].release()
		}
		r.complete(entries, ackFor(err), short)
	})
}

// admit takes memory for a parcel, or says why it can't be proposed as it is.
func (d *AppendHandler) admit(replica *partition.Replica, class Class, data []byte, p *batch.Batch) (admitted, *Ack) {
	// The points are decoded too, because a committed parcel that cannot be would halt every replica.
	if err := p.Decode(data); err != nil {
		return admitted{}, &Ack{Outcome: Malformed, Detail: err.Error()}
	}
	var unknown []int
	if !p.Empty() {
		unknown = replica.Shard().Unknown(p.Tenant, p.Series, nil)
	}
	fresh := len(unknown)
	unknown = slices.DeleteFunc(unknown, func(i int) bool { return p.Series[i].Labels != nil })
	if len(unknown) > 0 {
		if refusal := d.cfg.MemoryLimiter.MayCreate(p.Tenant, len(unknown)); refusal != nil {
			return admitted{}, &Ack{Outcome: NoMemory, Series: unknown, Detail: refusal.Detail}
		}
		return admitted{}, &Ack{Outcome: UnknownSeries, Series: unknown}
	}
	// Creating a series is as much work as storing this many bytes of points.
	const seriesCost = 512
	permit, ok := d.cfg.MemoryLimiter.Proposals.TryAcquire(p.Tenant, class == Backfill, len(data)+fresh*seriesCost)
	if !ok {
		return admitted{}, throttled(p.Tenant, replica)
	}
	if class == Live {
		d.countLate(replica, p)
	}
	return admitted{tenant: p.Tenant, newSeries: fresh, memory: permit}, nil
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

// complete gives the usual receipt to each parcel of an expected proposal that has no shortfall.
func (r *reply) complete(entries []admitted, usual Ack, short []partition.BatchError) {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := r.sentAhead == len(r.response)
	for i, t := range entries {
		ack := usual
		if usual.Outcome == Stored && len(short) > 0 && short[0].Batch == i {
			ack = (Ack{Outcome: UnknownSeries, Series: short[0].Unknown})
			if short[0].Stale {
				ack.Outcome = StaleLayout
			}
			short = short[1:]
		}
		r.response = appendAck(r.response, t.position, ack)
	}
	r.waiting--
	if first || r.waiting == 0 {
		signal(r.changed)
	}
}

func ackFor(err error) Ack {
	if err == nil {
		return Ack{Outcome: Stored}
	}
	if moved, ok := errors.AsType[*multiraft.NotLeader](err); ok {
		return Ack{Outcome: notLeader, leader: moved.Leader}
	}
	switch {
	case errors.Is(err, multiraft.ErrNoReplica):
		return Ack{Outcome: notLeader}
	case errors.Is(err, codec.ErrMalformed), errors.Is(err, multiraft.ErrEntrySize):
		return Ack{Outcome: Malformed, Detail: err.Error()}
	}
	return Ack{Outcome: unavailable, Detail: err.Error()}
}
