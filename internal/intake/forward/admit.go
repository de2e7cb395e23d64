package forward

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

// admit checks a batch and takes memory for it. If the batch cannot be proposed as it is, it returns the ack that says
// why.
func (h *AppendHandler) admit(replica *partition.Replica, class Class, data, variants []byte, s *scratch) (t admittedBatch, refusal *Ack) {
	if failure := h.contain("", func() { refusal = h.checkAndTake(replica, class, data, variants, s, &t) }); failure != nil {
		refusal = failure
	}
	if refusal != nil && t.bytes > 0 {
		h.releaseMemory(t)
	}
	return t, refusal
}

// checkAndTake is the work of admit. It notes in t what it has taken, even if it goes on to fail.
func (h *AppendHandler) checkAndTake(replica *partition.Replica, class Class, data, variants []byte, s *scratch, t *admittedBatch) *Ack {
	p := &s.batch
	if len(data) > maxBatchBytes {
		detail := fmt.Sprintf("one of its series takes over %d MiB; send its points in several requests", maxBatchBytes>>20)
		return &Ack{Outcome: Malformed, Detail: detail}
	}
	// The points are decoded too, because a committed batch that cannot be decoded would halt every replica.
	if err := p.Decode(data); err != nil {
		return &Ack{Outcome: Malformed, Detail: err.Error()}
	}
	if ack := h.checkStamp(replica, p); ack != nil {
		return ack
	}
	var unknown []int
	s.serials = s.serials[:0]
	if !p.Empty() {
		s.serials, unknown = identify(replica, class, p, s.serials)
	}
	if unlabelled := slices.DeleteFunc(slices.Clone(unknown), func(i int) bool { return p.Series[i].Labels != nil }); len(unlabelled) > 0 {
		if err := h.mayCreate(replica, class, p, unlabelled); errors.Is(err, budget.ErrHistoryFull) {
			return &Ack{Outcome: Throttled, Detail: err.Error()}
		} else if err != nil {
			return &Ack{Outcome: NoMemory, Series: unlabelled, Detail: err.Error()}
		}
		return &Ack{Outcome: UnknownSeries, Series: unlabelled}
	}
	// What rules write is little, and pages wait for it.
	if class != Derived && !p.Empty() {
		if err := h.cfg.Memory.MayAppend(p.Tenant); err != nil {
			return &Ack{Outcome: Throttled, Detail: err.Error()}
		}
	}
	*t = admittedBatch{holder: budget.Holder{Tenant: p.Tenant, Backfill: class == Backfill}, newSeries: len(unknown)}
	t.data, t.minT, t.maxT = data, p.MinT, p.MaxT
	// Any one batch must be able to enter, however small the pool has become.
	bytes := min(int64(len(data)), h.cfg.Memory.Proposals.Size()/4)
	if !h.cfg.Memory.Proposals.Take(t.holder, bytes) {
		return throttled(p.Tenant, replica)
	}
	t.bytes = bytes
	if s.moved && len(unknown) > 0 {
		if err := h.cfg.Memory.MayMove(p.Tenant, len(unknown), replica.Status().FullestFollower); err != nil {
			return &Ack{Outcome: NoMemory, Series: unknown, Detail: err.Error()}
		}
	} else if further := furtherBytes(p, unknown); further > 0 {
		// The leaders of this node's other replicas may be allowing as much just now, which it will have to store too.
		status := replica.Status()
		further *= int64(max(1, len(status.Voters)))
		if err := h.cfg.Memory.Reserve(p.Tenant, further, status.FullestFollower); err != nil {
			return &Ack{Outcome: NoMemory, Series: unknown, Detail: err.Error()}
		}
		t.reserved = further
	}
	if class == Live {
		h.countLate(replica, p)
	}
	if class == Derived || p.Empty() {
		return nil
	}
	t.period, t.old = replica.Shard().OldPoints(p.Tenant, p.Series, s.serials, p.MinT)
	return h.judgeWriters(replica, variants, s, t)
}

// checkStamp refuses a batch whose sender had an older copy of the catalog than this node, if that makes a difference.
func (h *AppendHandler) checkStamp(replica *partition.Replica, p *batch.Batch) *Ack {
	if !p.Stamped {
		return &Ack{Outcome: Outdated, Detail: "the write does not say which tenant of its name it is for"}
	}
	if p.Predates(replica.DeletedAt(p.Tenant)) {
		return deleted()
	}
	if p.Stamp.Revision == 0 {
		return nil
	}
	t, ok := h.cfg.Tenant(p.Tenant)
	if ok && t.Revision > p.Stamp.Revision && SumOf(&t.Settings, h.cfg.Replicas.ClusterVersion()) != p.Stamp.ReplicaLabel {
		return &Ack{Outcome: Outdated, Detail: "the tenant's ha_replica_label, or another setting that names series or limits exemplars, has changed since this node read it; send the request again"}
	}
	return nil
}

// SumOf is what a batch's stamp says of the settings by which it was made.
func SumOf(s *tenant.Settings, cluster release.Version) uint32 {
	if cluster.WritesV11() {
		return s.ReplicaLabelSum()
	}
	return s.IntakeSum()
}

func deleted() *Ack { return &Ack{Outcome: Outdated, Detail: tenant.ErrDeleted.Error()} }

func throttled(tenant string, replica *partition.Replica) *Ack {
	return &Ack{Outcome: Throttled, Detail: fmt.Sprintf("tenant %s has its share of the leader of partition %d", tenant, replica.ID())}
}

// countLate counts, for a metric, the batch's points that are at or behind the tenant's watermark.
func (h *AppendHandler) countLate(replica *partition.Replica, p *batch.Batch) {
	t, ok := h.cfg.Tenant(p.Tenant)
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
	h.late.Add(float64(late))
}
