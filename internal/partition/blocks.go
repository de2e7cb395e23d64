package partition

import (
	"context"
	"math/rand/v2"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// CutDue returns the open period, and reports whether it should end. It goes by the time that dates the writes. The clock
// can stand behind that, and would then look as if it had been set back.
func (r *Replica) CutDue() (period uint64, due bool) { return r.shard.CutDue(r.watermark.Heard()) }

// ProposeCut proposes to end a period, so that it can be sealed.
func (r *Replica) ProposeCut(period uint64) {
	cut := &partitionpb.CutEntry{Period: period}
	if r.shard.HasHead() {
		cut.Nonce = rand.Uint64()
	}
	if entry, err := encodeEntry(kindCut, cut); err == nil {
		r.propose(entry, func(any, error) {})
	}
}

func (r *Replica) applyCut(body []byte) error {
	var e partitionpb.CutEntry
	if err := codec.UnmarshalStrict(body, &e); err != nil {
		return err
	}
	r.shard.CutWithNonce(e.Period, e.Nonce)
	return nil
}

// ProposeBlocks is a shard.Proposer. A list that is not the next version does nothing.
func (r *Replica) ProposeBlocks(ctx context.Context, list []byte) error {
	entry, done := append(newEntry(kindBlocks, len(list)), list...), newProposal()
	if term, host := shard.TermOf(ctx), r.set.host.Load(); term == 0 || host == nil {
		r.propose(entry, done.end)
	} else if err := r.check(entry); err != nil {
		return err
	} else {
		r.proposeEpoch(*host)
		(*host).ProposeInTerm(multiraft.Group(r.id), term, entry, done.end)
	}
	_, err := done.await(ctx)
	return err
}

func (r *Replica) applyBlocks(body []byte) error {
	list, err := block.DecodeList(body)
	if err == nil {
		r.shard.Publish(list)
	}
	return err
}

// SnapshotBlocks returns the blocks that a snapshot's state needs. Those that are in the bucket may not be among its files.
func SnapshotBlocks(state []byte) (*block.List, error) {
	shardState, err := new(Replica).restoreAllButShard(state)
	if err != nil || shardState == nil {
		return &block.List{}, err
	}
	return shard.SnapshotBlocks(shardState)
}
