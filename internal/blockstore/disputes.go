package blockstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const methodWitness rpc.Method = "blocks.witness"

// ErrDisputed means that another replica has looked for a block in its bucket, and has not found it.
var ErrDisputed = errors.New("another replica's bucket lacks a block, so this one keeps its copy")

// disputeTimeout is how long a replica that is paused may hold up the others' work on blocks.
const disputeTimeout = 2 * time.Second

// FetchDisputed makes local copies of some blocks, from the first on that is disputed. Those are the copies that DropUndisputed would keep.
func (p *Partition) FetchDisputed(ctx context.Context, blocks []*Block) (err error) {
	others := p.store.otherReplicas(p.id)
	for ; len(blocks) > 0; blocks = blocks[1:] {
		if others, err = blocks[0].lookForDispute(ctx, others); errors.Is(err, ErrDisputed) {
			break
		} else if err != nil {
			return err
		}
	}
	for _, b := range blocks {
		if err := b.Download(ctx); err != nil {
			return err
		}
	}
	return nil
}

// DropUndisputed drops the local copies of blocks that this node has seen in its bucket. It stops at one that another
// replica has looked for in vain, since it may be the majority that has a copy of the bucket. It must be given all the
// copies that could go: a replica that has objected keeps its say until it has seen them all.
func (p *Partition) DropUndisputed(ctx context.Context, blocks []*Block) (err error) {
	if len(blocks) > 0 && p.store.HasJustFailed() {
		return nil // Readers could get these blocks nowhere else, so they go in a later round.
	}
	others := p.store.otherReplicas(p.id)
	for _, b := range blocks {
		if err := b.ConfirmUpload(ctx); err != nil {
			return err
		}
		if others, err = b.lookForDispute(ctx, others); err != nil {
			return err
		}
		b.DropLocal()
	}
	p.objectors.Clear()
	return nil
}

// lookForDispute fails if one of some nodes lacks the block, or has lacked one and does not answer now. So it does if one that does
// not answer is not known to have followed this node's change of bucket. Any other that does not answer has no say.
// It returns the nodes whose calls did not time out, so that one which is paused is waited for only once.
// It hears them all, since each that objects keeps its say.
func (b *Block) lookForDispute(ctx context.Context, others []rpc.NodeID) (inTime []rpc.NodeID, _ error) {
	objectors := &b.partition.objectors
	asking, cancel := context.WithTimeout(ctx, disputeTimeout)
	defer cancel()
	var dispute error
	for id, err := range b.askWitnesses(asking, others) {
		// Only an error's text comes from another node.
		if err != nil && strings.Contains(err.Error(), ErrNotInBucket.Error()) {
			objectors.Store(id, true)
			dispute = fmt.Errorf("%w: %v", ErrDisputed, err)
		}
		if _, objected := objectors.Load(id); objected && err != nil && dispute == nil {
			dispute = fmt.Errorf("%w: it said so earlier, and must answer again or be removed: %v", ErrDisputed, err)
		}
		if err == nil || asking.Err() == nil {
			inTime = append(inTime, id)
		}
	}
	return inTime, cmp.Or(dispute, ctx.Err())
}

// askWitnesses asks some nodes at once whether they have seen the block in their buckets, and yields the answers as they come.
func (b *Block) askWitnesses(ctx context.Context, nodes []rpc.NodeID) iter.Seq2[rpc.NodeID, error] {
	return b.store.askAll(ctx, nodes, methodWitness, b.witnessRequest())
}

func (b *Block) witnessRequest() []byte {
	request := binary.AppendUvarint(nil, uint64(b.partition.id))
	return codec.AppendVarints(codec.AppendString(request, b.Name), b.Size)
}

func (s *Store) serveWitness(ctx context.Context, _ rpc.NodeID, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	partition := model.Partition(r.Uvarint())
	ref := Ref{Name: r.Text(), Size: r.Varint()}
	if r.Finish() != nil || ref.Size <= 0 {
		return nil, errors.New("malformed question about a block")
	}
	b := s.find(partition, ref.Name)
	if b == nil {
		b = &Block{Ref: ref, store: s, partition: &Partition{store: s, id: partition}}
	}
	return nil, b.ConfirmUpload(ctx)
}
