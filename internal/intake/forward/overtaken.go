package forward

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/rpc"
)

// setAsideOvertaken returns the batches that no deletion can have overtaken. Each of the others goes on alone, since
// matching it against the deletions may take long. So does each that a deletion has barred.
func (h *AppendHandler) setAsideOvertaken(ctx context.Context, replica *partition.Replica, batches [][]byte, accepted []admittedBatch, r *reply) ([][]byte, []admittedBatch) {
	// All are looked up before any is passed on, as workOn requires.
	overtaken, barred := map[int]partition.Overtakers{}, map[int]<-chan struct{}{}
	for i, t := range accepted {
		if lifted := replica.Barred(t.holder.Tenant, t.minT); lifted != nil {
			barred[i] = lifted
		}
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
		if lifted, ok := barred[i]; ok {
			r.expect()
			alone, data := []admittedBatch{t}, slices.Clone(batches[i]) // It may lie in the message's scratch.
			go h.workOn(alone, r, func() { h.proposeOnceLifted(ctx, replica, data, alone, lifted, r) })
			continue
		}
		batches[kept], accepted[kept] = batches[i], t
		kept++
	}
	return batches[:kept], accepted[:kept]
}

func (h *AppendHandler) proposeOnceLifted(ctx context.Context, replica *partition.Replica, data []byte, alone []admittedBatch, lifted <-chan struct{}, r *reply) {
	defer lapseCreation(alone...).Stop()
	select {
	case <-lifted:
		h.propose(ctx, replica, [][]byte{data}, alone, r)
	case <-ctx.Done():
		h.finish(alone, ackFor(ctx.Err()), r)
	}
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
