package forward

import (
	"context"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/rpc"
)

// setAsideOvertaken returns the batches that no deletion can have overtaken. Each of the others goes on alone, since
// matching it against the deletions may take long.
func (h *AppendHandler) setAsideOvertaken(ctx context.Context, replica *partition.Replica, batches [][]byte, accepted []admittedBatch, r *reply) ([][]byte, []admittedBatch) {
	// All are looked up before any is passed on, as workOn requires.
	overtaken := map[int]partition.Overtakers{}
	for i, t := range accepted {
		if t.age <= 0 {
			continue
		}
		if overtakers := replica.Overtakers(t.holder.Tenant, t.minT, t.maxT, t.reachedAfter); len(overtakers) > 0 {
			overtaken[i] = overtakers
		}
	}
	kept := 0
	for i, t := range accepted {
		if overtakers, ok := overtaken[i]; ok {
			r.expect()
			alone := []admittedBatch{t}
			go h.workOn(alone, r, func() { h.proposeUnlessDeleted(ctx, replica, alone[0], overtakers, r) })
			continue
		}
		batches[kept], accepted[kept] = batches[i], t
		kept++
	}
	return batches[:kept], accepted[:kept]
}

// proposeUnlessDeleted proposes a batch, unless one of the deletions that may have overtaken it names a point of it.
func (h *AppendHandler) proposeUnlessDeleted(ctx context.Context, replica *partition.Replica, t admittedBatch, overtakers partition.Overtakers, r *reply) {
	// The doubt may come only from not knowing when the message was sent. After a question that is known of the next.
	began := time.Now()
	lapse := lapseCreation(t)
	rpc.Ask(ctx)
	lapse.Stop()
	var p batch.Batch
	var named bool
	err := p.Decode(t.data)
	if err == nil {
		named, err = replica.WouldDelete(ctx, overtakers, p.Series)
	}
	ack := Ack{Outcome: Overtaken}
	switch {
	case err != nil:
		ack = Ack{Outcome: Throttled, Detail: fmt.Sprintf("partition %d cannot check just now whether a deletion has overtaken the write: %v", replica.ID(), err)}
	case !named:
		t.reachedAfter = overtakers.CalledBy()
		h.propose(ctx, replica, [][]byte{t.data}, []admittedBatch{t}, r)
		return
	default:
		replica.NoteOvertaken(t.holder.Tenant, t.minT, t.age+time.Since(began))
	}
	h.finish([]admittedBatch{t}, ack, r)
}
