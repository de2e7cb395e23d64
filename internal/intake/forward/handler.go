package forward

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/convoy"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/wakeup"
)

const (
	// progressEvery is the longest that a handler stays silent while it works on a message.
	progressEvery = 200 * time.Millisecond
	// A message's partitions mostly commit together, so the first ack waits ackDelay for the others before it is sent
	// ahead.
	ackDelay = 2 * time.Millisecond
	// Replicas create maxSeriesInCreation series in a few tens of milliseconds, for which readers of their logs wait.
	maxSeriesInCreation = 16 << 10
	// maxBatchBytes leaves room in an entry for the batches, of any tenants, that come before the last in a message.
	maxBatchBytes = multiraft.MaxEntry - 2*maxMessageBytes
)

// AppendHandlerConfig configures an AppendHandler.
type AppendHandlerConfig struct {
	Network  Network
	Replicas *partition.Set
	// Tenant looks a tenant up without waiting.
	Tenant func(id string) (*tenant.Tenant, bool)
	// Inherited, if set, is catalog.Catalog.Inherited for the copy in which Tenant looks.
	Inherited func(model.Partition, multiraft.Status) bool
	Scheduler *scheduler.Scheduler
	Clock     clock.Clock
	Memory    *budget.Budget
	Metrics   prometheus.Registerer // optional
	Guard     *crashguard.Guard     // optional
}

// An AppendHandler is the leader's end of the write path. It takes messages from the Forwarders of all nodes, checks
// each batch, proposes the batches of each partition as one Raft entry, and acks them when that is applied.
//
// Everything that may refuse a batch for lack of resources happens before the proposal, because every replica must
// apply an entry once it is committed.
type AppendHandler struct {
	cfg AppendHandlerConfig
	// creation counts the series that proposed entries are about to create.
	creation *scheduler.Queue
	// readingBack counts the batches that are being read back, and readingBackLate those that may wait for the bucket.
	readingBack, readingBackLate *scheduler.Queue
	scratch                      sync.Pool
	entries                      prometheus.Counter
	bytes                        prometheus.Counter
	late                         prometheus.Counter
	judge                        *variant.Judge
}

// NewAppendHandler returns an AppendHandler that serves on cfg.Network.
func NewAppendHandler(cfg AppendHandlerConfig) *AppendHandler {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	h := &AppendHandler{
		cfg:             cfg,
		creation:        cfg.Scheduler.NewQueue(scheduler.QueueConfig{Room: func() int64 { return maxSeriesInCreation }}),
		readingBack:     newReadBackQueue(cfg),
		readingBackLate: newReadBackQueue(cfg),
		scratch:         sync.Pool{New: func() any { return new(scratch) }},
		entries:         counter("tidemark_forward_entries_total", "Log entries of points proposed by this node."),
		bytes:           counter("tidemark_forward_entry_bytes_total", "Bytes of the batches in those entries."),
		late:            counter("tidemark_late_points_total", "Live points that reached their partition at or behind the watermark. They are stored."),
		judge:           variant.NewJudge(int(min(cfg.Memory.Limit()/memoryPerContest, mostContests))),
	}
	cfg.Network.Handle(methodAppend, h.serve)
	return h
}

// A scratch is the memory in which the batches of one message are checked. It is pooled.
type scratch struct {
	// batch is the last that was checked, and serials has its series' serial numbers, unless it has no points.
	batch   batch.Batch
	serials []uint64
	// shortened holds the batches of the next entry that name their series by serial number.
	shortened []byte
	// term is that of the batch's partition.
	term uint64
	// moved is the batch's Item.Moved.
	moved bool
	// variants are the batch's, and writers their IDs.
	variants variant.List
	writers  []uint32
}

// A reply collects the acks of one message, as its proposals finish.
type reply struct {
	// from is the message's sender, and id its ID there.
	from rpc.NodeID
	id   uint64
	via  uint32 // the intake that a live message came through, or 0
	// sentAfter is a time that had passed when the message was sent.
	sentAfter time.Time
	changed   wakeup.Signal

	mu        sync.Mutex
	response  []byte
	sentAhead int // how many bytes of response have been sent as progress
	waiting   int // proposals that have not ended
	// spent has the batches that have ended, and whose memory the handler is to give back, unless it has left.
	spent [][]admittedBatch
	left  bool
}

// leaveToHandler spares the ended batches of an entry a goroutine of their own, or reports false. Others may be waiting
// for the room that new series take, so that is never left.
func (r *reply) leaveToHandler(batches []admittedBatch) bool {
	for i := range batches {
		if batches[i].newSeries > 0 {
			return false
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.left {
		r.spent = append(r.spent, batches)
	}
	return !r.left
}

// releaseSpent is called by the handler whenever it wakes, and as it leaves.
func (h *AppendHandler) releaseSpent(r *reply, leaving bool) {
	r.mu.Lock()
	spent := r.spent
	r.spent, r.left = nil, leaving
	r.mu.Unlock()
	for _, batches := range spent {
		h.release(batches)
	}
}

func (r *reply) add(position int, ack Ack) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.response = appendAck(r.response, position, ack)
}

// serve handles one message from a Forwarder, and returns when every batch in it has an ack.
func (h *AppendHandler) serve(ctx context.Context, from rpc.NodeID, body []byte) ([]byte, error) {
	convoy.GrowStack()
	var m message
	if err := m.decode(body); err != nil {
		return nil, err
	}
	r := &reply{from: from, id: m.id, sentAfter: rpc.MadeAfter(ctx), changed: wakeup.New(), response: newResponse(m.id, 3*len(m.batches))}
	r.sentAhead = len(r.response)
	if m.class == Live {
		r.via = uint32(from)
	}
	s := h.scratch.Get().(*scratch)
	for start, end := 0, 0; start < len(m.batches); start = end {
		for end < len(m.batches) && m.partitions[end] == m.partitions[start] {
			end++
		}
		h.handlePartition(ctx, &m, start, end, s, r)
	}
	h.scratch.Put(s)
	h.cfg.Replicas.Linger(m.linger)
	return h.awaitAcks(ctx, r)
}

// awaitAcks waits for a message's proposals and returns the response. Meanwhile it sends ahead the acks that are
// ready, so that a slow partition delays no other. Those messages may be lost, so the response repeats all the acks.
func (h *AppendHandler) awaitAcks(ctx context.Context, r *reply) ([]byte, error) {
	timer := time.NewTimer(progressEvery)
	defer timer.Stop()
	defer h.releaseSpent(r, true)
	var delaying, sendNow bool
	for {
		h.releaseSpent(r, false)
		r.mu.Lock()
		response := r.response
		unsent := r.response[r.sentAhead:]
		waiting := r.waiting
		if sendNow {
			r.sentAhead = len(r.response)
		}
		r.mu.Unlock()
		switch {
		case waiting == 0:
			return response, nil
		case sendNow:
			h.cfg.Network.Send(r.from, rpc.Control, methodProgress, append(newResponse(r.id, len(unsent)), unsent...))
			delaying = false
			sendNow = false
			timer.Reset(progressEvery)
		case len(unsent) > 0 && !delaying:
			delaying = true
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

// An admittedBatch is a batch that has passed its checks, and what it holds until its proposal ends.
type admittedBatch struct {
	position int
	// data is the batch as it came, and minT and maxT bound its timestamps.
	data       []byte
	minT, maxT int64
	// age is as in its message. Unless that is 0, only a deletion that was called after reachedAfter can have overtaken the batch.
	age          time.Duration
	reachedAfter time.Time
	holder       budget.Holder
	bytes        int64
	newSeries    int // series that it creates
	// reserved is the memory that their labels will take, beyond what is usual.
	reserved int64
	// endCreation gives back the room for creating those, and may be called again. It is nil until there is such room.
	endCreation func()
	class       Class
	// overlapping is set once it is applied, as in partition.BatchResult.
	overlapping []int
	// replaces says that addReplacements has changed data.
	replaces bool
	screening
}

func (t *admittedBatch) claim() scheduler.Claim {
	return scheduler.Claim{
		Flow: scheduler.Flow{Tenant: t.holder.Tenant, Background: t.holder.Backfill},
		Size: int64(t.newSeries), MaxWait: scheduler.MaxWriteWait,
	}
}

func (h *AppendHandler) release(batches []admittedBatch) {
	for _, t := range batches {
		h.releaseMemory(t)
		if t.endCreation != nil {
			t.endCreation()
		}
	}
}

// lapseCreation is for batches whose sender is being asked a question. Unless the timer is stopped, they soon lose their
// room for creating series, and go on without it. Otherwise a sender that is paused would keep that from all the others.
func lapseCreation(batches ...admittedBatch) *time.Timer {
	var ends []func()
	for _, t := range batches {
		if t.newSeries > 0 {
			ends = append(ends, t.endCreation)
		}
	}
	return time.AfterFunc(progressEvery, func() {
		for _, end := range ends {
			end()
		}
	})
}

func (h *AppendHandler) releaseMemory(t admittedBatch) {
	h.cfg.Memory.Proposals.Give(t.holder, t.bytes)
	if t.reserved > 0 {
		h.cfg.Memory.Unreserve(t.reserved)
	}
}

// handlePartition takes the batches of m from start to end, which are all for one partition. It proposes as one entry
// those that can be admitted now, and acks or defers the others.
func (h *AppendHandler) handlePartition(ctx context.Context, m *message, start, end int, s *scratch, r *reply) {
	var status multiraft.Status
	replica, ok := h.cfg.Replicas.Get(m.partitions[start])
	if ok {
		status = replica.Status()
		replica.Warm(m.batches[start:end])
	}
	behind := status.Leading && h.cfg.Inherited != nil && !h.cfg.Inherited(m.partitions[start], status)
	s.shortened, s.term = s.shortened[:0], status.Term
	batches := m.batches[start:start]
	accepted := make([]admittedBatch, 0, end-start)
	for i := start; i < end; i++ {
		if !status.Leading {
			r.add(i, Ack{Outcome: notLeader, leader: status.Leader})
			continue
		}
		if behind {
			r.add(i, Ack{Outcome: unavailable, Detail: "its new leader has yet to learn whether it has missed a change of settings"})
			continue
		}
		data := m.batches[i]
		s.moved = m.isMoved(i)
		t, ack := h.admit(replica, m.class, data, m.variantsOf(i), s)
		t.position, t.class = i, m.class
		t.age, t.reachedAfter = m.ages[i], r.sentAfter.Add(-m.ages[i])
		if ack != nil {
			r.add(i, *ack)
			continue
		}
		if t.needsScreening() {
			r.expect()
			h.proposeScreened(ctx, replica, t, r)
			continue
		}
		if t.newSeries > 0 {
			permit, ok := h.creation.TryAcquire(t.claim())
			if !ok {
				r.expect()
				h.proposeLater(ctx, replica, data, t, r)
				continue
			}
			t.endCreation = sync.OnceFunc(permit.Release)
		}
		if len(s.serials) > 0 && s.batch.Labelled == 0 {
			from := len(s.shortened)
			s.shortened = s.batch.AppendBySerial(s.shortened, s.serials)
			data = s.shortened[from:]
		}
		batches = append(batches, data)
		accepted = append(accepted, t)
	}
	if len(accepted) > 0 {
		r.expect()
		h.propose(ctx, replica, batches, accepted, r)
	}
}

// proposeLater waits, in the background, until a batch's tenant may create more series, and then proposes the batch alone. Creating series
// is slow. Waiting here delays only the batch's sender, whereas a backlog in the Raft log would delay every reader of
// the partition.
func (h *AppendHandler) proposeLater(ctx context.Context, replica *partition.Replica, data []byte, t admittedBatch, r *reply) {
	alone := []admittedBatch{t}
	go h.workOn(alone, r, func() {
		permit, err := h.creation.Acquire(ctx, t.claim())
		if err != nil {
			h.finish(alone, *throttled(t.holder.Tenant, replica), r)
			return
		}
		alone[0].endCreation = sync.OnceFunc(permit.Release)
		h.propose(ctx, replica, [][]byte{data}, alone, r)
	})
}

// propose has admitted batches appended, unless their message may be a late copy from before one of the partition's
// deletions. It then first asks whether the sender still waits, which holds up no other partition.
func (h *AppendHandler) propose(ctx context.Context, replica *partition.Replica, batches [][]byte, accepted []admittedBatch, r *reply) {
	if replica.Deletions().TryFollow(ctx, func() { h.appendEntry(ctx, replica, batches, accepted, r) }) {
		return
	}
	kept := make([][]byte, len(batches))
	for i, data := range batches {
		kept[i] = slices.Clone(data) // It may lie in the message's scratch.
	}
	go h.workOn(accepted, r, func() {
		defer lapseCreation(accepted...).Stop()
		if err := replica.Deletions().Follow(ctx, func() { h.appendEntry(ctx, replica, kept, accepted, r) }); err != nil {
			h.finish(accepted, ackFor(err), r)
		}
	})
}

// appendEntry appends admitted batches to the partition's Raft log as one entry, and acks them when it is applied or
// fails. It runs in the order of the partition's deletions.
func (h *AppendHandler) appendEntry(ctx context.Context, replica *partition.Replica, batches [][]byte, accepted []admittedBatch, r *reply) {
	if batches, accepted = h.setAsideOvertaken(ctx, replica, batches, accepted, r); len(accepted) == 0 {
		r.complete(nil, Ack{}, nil)
		return
	}
	size, period := 0, uint64(0)
	for i, data := range batches {
		size += len(data)
		if own := accepted[i].period; own != 0 && (period == 0 || own < period) {
			period = own
		}
	}
	h.entries.Inc()
	h.bytes.Add(float64(size))
	done := func(results []partition.BatchResult, err error) {
		// This is the loop that drives all of the node's Raft groups. It must not queue for a lock behind a rush of writes.
		unread := r.complete(accepted, ackFor(err), results)
		for _, t := range unread {
			h.completeByReadingBack(ctx, replica, t, r)
		}
		// Both lists are in the order of the message.
		accepted = slices.DeleteFunc(accepted, func(t admittedBatch) bool {
			_, found := slices.BinarySearchFunc(unread, t, func(a, b admittedBatch) int { return a.position - b.position })
			return found
		})
		if !r.leaveToHandler(accepted) {
			go h.release(accepted)
		}
	}
	h.workOn(accepted, r, func() { replica.ProposeWriteIn(period, r.via, batches, done) })
}

// expect notes one more proposal to wait for. Each must be ended by a call of complete.
func (r *reply) expect() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting++
}

// complete ends a proposal, and gives each of its batches the usual ack. The exceptions are the batches that were
// committed but could not be applied in full: a series was forgotten, or the tenant resharded or deleted, after they
// were checked. It returns the stored batches that have no ack until they are read back, each of which is expected.
func (r *reply) complete(
	accepted []admittedBatch, usual Ack, results []partition.BatchResult,
) (unread []admittedBatch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := r.sentAhead == len(r.response)
	for i, t := range accepted {
		ack := usual
		if usual.Outcome == Stored && len(results) > 0 && results[0].Batch == i {
			ack, t.overlapping = ackOf(results[0]), results[0].Overlapping
			results = results[1:]
		}
		if ack.Outcome == Stored && t.mustReadBack() {
			unread = append(unread, t)
			continue
		}
		r.response = appendAck(r.response, t.position, t.amend(ack))
	}
	r.waiting += len(unread) - 1
	if first || r.waiting == 0 {
		r.changed.Send()
	}
	return unread
}

func ackOf(result partition.BatchResult) Ack {
	switch {
	case result.Deleted:
		return *deleted()
	case result.Superseded:
		return Ack{Outcome: Outdated, Detail: tenant.ErrSuperseded.Error()}
	case result.AfterCut:
		return Ack{Outcome: unavailable, Detail: "it has begun a new block since the write was checked"}
	case result.Stale:
		return Ack{Outcome: StaleLayout}
	case len(result.Unknown) > 0:
		return Ack{Outcome: UnknownSeries, Series: result.Unknown}
	}
	return Ack{Outcome: Stored}
}

// ackFor gives the ack for all the batches of an entry. They are of many tenants, so it never tells a sender to give up.
func ackFor(err error) Ack {
	if err == nil {
		return Ack{Outcome: Stored}
	}
	if moved, ok := errors.AsType[*multiraft.NotLeader](err); ok {
		return Ack{Outcome: notLeader, leader: moved.Leader}
	}
	if errors.Is(err, multiraft.ErrNoReplica) {
		return Ack{Outcome: notLeader}
	}
	return Ack{Outcome: unavailable, Detail: err.Error()}
}
