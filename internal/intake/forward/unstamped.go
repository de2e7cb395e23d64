package forward

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Before release.TenantGenerations a batch has no stamp, and nothing in it says which tenant of a name it is for. So a
// leader whose partition has deleted a tenant of that name asks the sender.
const methodGeneration rpc.Method = "forward.generation"

// setAsideUnstamped returns the batches that are known not to be for a deleted tenant. Each of the others goes on alone.
func (h *AppendHandler) setAsideUnstamped(ctx context.Context, replica *partition.Replica, batches [][]byte, accepted []admittedBatch, r *reply) ([][]byte, []admittedBatch) {
	kept := 0
	for i, t := range accepted {
		if t.unstamped && replica.DeletedAt(t.holder.Tenant) > t.outlives {
			r.expect()
			go h.proposeIfCurrent(ctx, replica, t, r)
			continue
		}
		batches[kept], accepted[kept] = batches[i], t
		kept++
	}
	return batches[:kept], accepted[:kept]
}

// proposeIfCurrent proposes a batch without a stamp, unless its sender has made it for an earlier tenant of the name.
func (h *AppendHandler) proposeIfCurrent(ctx context.Context, replica *partition.Replica, t admittedBatch, r *reply) {
	id := t.holder.Tenant
	t.outlives = replica.DeletedAt(id)
	lapse := lapseCreation(t)
	generation, err := h.askGeneration(ctx, r, t.position)
	lapse.Stop()
	gone := h.isDeleted(replica, id)
	current, ok := h.cfg.Tenant(id)
	var ack *Ack
	switch {
	case err != nil:
		ack = &Ack{Outcome: Throttled, Detail: fmt.Sprintf("partition %d cannot check just now which tenant called %s the write is for: %v", replica.ID(), id, err)}
	case gone || !ok:
		ack = deletedUnheard(id)
	case generation < current.Generation:
		ack = deleted()
	default:
		h.propose(ctx, replica, [][]byte{t.data}, []admittedBatch{t}, r)
		return
	}
	h.release([]admittedBatch{t})
	r.complete([]admittedBatch{t}, *ack, nil)
}

// askGeneration returns that of the tenant for which a batch was made. An earlier release cannot say, so its batches
// pass for the latest tenant's.
func (h *AppendHandler) askGeneration(ctx context.Context, r *reply, position int) (uint64, error) {
	question := codec.AppendCount(newResponse(r.id, binary.MaxVarintLen32), position)
	answer, err := h.cfg.Network.Call(ctx, r.from, rpc.Control, methodGeneration, question)
	if remote, ok := errors.AsType[*rpc.RemoteError](err); ok && strings.Contains(remote.Error(), "does not serve") {
		// A node that is starting says the same, but cannot confirm a message of the process before it. The first answer
		// may be to a question that was already open, from when that process still ran.
		rpc.Ask(ctx)
		rpc.Ask(ctx)
		return math.MaxUint64, ctx.Err()
	}
	if err != nil {
		return 0, err
	}
	in := codec.NewReader(answer)
	in.Version(version)
	generation := in.Uvarint()
	return generation, in.Finish()
}

// serveGeneration answers askGeneration.
func (fw *Forwarder) serveGeneration(_ context.Context, from rpc.NodeID, body []byte) ([]byte, error) {
	id, in := openResponse(body)
	position := in.Uvarint()
	if err := in.Finish(); err != nil {
		return nil, err
	}
	fw.mu.Lock()
	defer fw.mu.Unlock()
	c := fw.inflight[id]
	if c == nil || c.node != from || position >= uint64(len(c.items)) || c.items[position] == nil {
		return nil, errors.New("the batch is no longer awaited")
	}
	return binary.AppendUvarint([]byte{version}, c.items[position].Generation), nil
}
