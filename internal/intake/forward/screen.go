package forward

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
)

// Two kinds of point must not enter the log as they are: a second writer's, and one that loses to a value of an earlier
// period. The latter would be read once that value's block was lost. Nearly every batch is known at once to have neither.
// The others are screened: compared with the shard in the background, changed, and proposed alone.

// A screening is what an admitted batch knows of that.
type screening struct {
	// period was open when the batch was admitted, or is 0 if it is not compared. old is as Shard.OldPoints returns it.
	period uint64
	old    []int
	// verdicts are the judge's, by position. Once they have been carried out, parted is set in their place.
	verdicts map[int]*variant.Verdict
	parted   *parting
	// moved is Item.Moved, of a batch that has verdicts.
	moved bool
	// dropped is nil unless points have been taken out.
	dropped *dropped
}

// dropped describes the points that screening has taken out of a batch.
type dropped struct {
	secondValues shard.Conflicts
	// uncompared, unless empty, says why the points behind the watermark were taken out.
	uncompared string
}

func (s *screening) needsScreening() bool { return len(s.old)+len(s.verdicts) > 0 }

// proposeScreened screens a batch in the background, and proposes what is left of it.
func (h *AppendHandler) proposeScreened(ctx context.Context, replica *partition.Replica, t admittedBatch, r *reply) {
	alone := []admittedBatch{t}
	go h.workOn(alone, r, func() {
		t, failure := &alone[0], (*Ack)(nil)
		if len(t.verdicts) > 0 {
			failure = h.partWriters(ctx, replica, t)
		}
		if failure == nil && len(t.old) > 0 {
			failure = h.screen(ctx, replica, t)
		}
		switch {
		case failure != nil:
			h.finish(alone, *failure, r)
		case t.newSeries > 0:
			h.proposeLater(ctx, replica, t.data, *t, r)
		default:
			h.propose(ctx, replica, [][]byte{t.data}, alone, r)
		}
	})
}

// screen takes out of a batch the points that must not be stored. If it cannot tell, it returns the batch's ack.
func (h *AppendHandler) screen(ctx context.Context, replica *partition.Replica, t *admittedBatch) *Ack {
	var p batch.Batch
	if err := p.Decode(t.data); err != nil {
		return &Ack{Outcome: Malformed, Detail: err.Error()}
	}
	var d dropped
	compare := func(ctx context.Context, queue *scheduler.Queue) *Ack {
		failure := h.readShard(ctx, replica, t, queue, func(ctx context.Context) (err error) {
			d.secondValues, err = replica.Shard().DropSecondValues(ctx, p.Tenant, p.Series, t.old)
			return err
		})
		if failure != nil && failure.NeedsLostBlock() {
			// The points may be all that is left of that block. Reading back fails as well, so none of them is refused for good.
			return nil
		}
		return failure
	}
	var failure *Ack
	if !h.mayStayUncompared(replica, *t) {
		failure = compare(ctx, h.readingBack)
	} else {
		late, cancel := boundLateRead(ctx)
		defer cancel()
		// Alerts wait for the points ahead of the watermark, and comparing those needs no bucket.
		if failure = compare(late, h.readingBackLate); failure != nil && h.dropUncompared(replica, &p, t) {
			d.uncompared, failure = failure.Detail, nil
			if t.needsScreening() {
				failure = compare(ctx, h.readingBack)
			}
		}
	}
	if failure == nil && (len(d.secondValues.Series) > 0 || d.uncompared != "") {
		t.data, t.dropped = encodeAgain(&p), &d
	}
	return failure
}

// dropUncompared takes out the points behind the watermark of the series that are yet to be compared.
// Their sender will be asked to send them again.
func (h *AppendHandler) dropUncompared(replica *partition.Replica, p *batch.Batch, t *admittedBatch) (ok bool) {
	owner, ok := h.cfg.Tenant(p.Tenant)
	if !ok {
		return false
	}
	mark := replica.Mark(owner)
	t.old = slices.DeleteFunc(t.old, func(i int) bool {
		s := &p.Series[i]
		s.Points = slices.DeleteFunc(slices.Clone(s.Points), func(p model.Point) bool { return p.T <= mark })
		s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(h model.Histogram) bool { return h.T <= mark })
		return len(s.Points)+len(s.Histograms) == 0
	})
	return true
}

// amend returns the ack of a batch, given the ack of what screening has left of it.
func (s *screening) amend(ack Ack) Ack { return s.parted.amend(s.dropped.amend(ack)) }

func (d *dropped) amend(ack Ack) Ack {
	if d == nil || (ack.Outcome != Stored && ack.Outcome != Repeated && ack.Outcome != Conflict) {
		return ack
	}
	if d.uncompared != "" {
		return Ack{Outcome: Uncompared, Detail: d.uncompared}
	}
	series := d.secondValues.Series
	loss := Loss{T: d.secondValues.T, Points: d.secondValues.Points, Histograms: d.secondValues.Histograms}
	if later, ok := ack.Loss(); ok && ack.Outcome == Conflict {
		if len(series) == 0 || ack.Series[0] < series[0] {
			loss.T = later.T
		}
		series = slices.Compact(slices.Sorted(slices.Values(slices.Concat(series, ack.Series))))
		loss.Points, loss.Histograms = loss.Points+later.Points, loss.Histograms+later.Histograms
	}
	return Ack{Outcome: Conflict, Series: series, Detail: loss.encode()}
}
