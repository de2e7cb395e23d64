package blockstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

const methodWitness rpc.Method = "blocks.witness"

// ConfirmWitnessed returns nil once half of the other replicas, and at least one, have seen the block in their buckets, or if the
// partition has no other. This node's own sight of it is not enough: nothing in a bucket shows that it is not a copy of the cluster's.
func (b *Block) ConfirmWitnessed(ctx context.Context) error {
	s := b.store
	others := s.otherReplicas(b.partition.id)
	if len(others) == 0 || s.cfg.ClusterVersion() < release.WitnessedBlocks {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var failures []error
	needed := max(1, len(others)/2)
	for _, err := range b.askWitnesses(ctx, others) {
		if err != nil {
			failures = append(failures, err)
		} else if needed--; needed == 0 {
			return nil
		}
	}
	return fmt.Errorf("%w: too few other replicas have seen %s in their buckets; check that every node has the same --bucket: %v",
		ErrUnavailable, b.Name, errors.Join(failures...))
}

// ErrDisputed means that another replica has looked for a block in its bucket, and has not found it.
var ErrDisputed = errors.New("another replica's bucket lacks a block, so this one keeps its copy")

// disputeTimeout is how long a replica that is paused may hold up the others' work on blocks.
const disputeTimeout = 2 * time.Second

// DropUndisputed drops the local copies of blocks that this node has seen in its bucket. It stops at one that another
// replica has looked for in vain, since it may be the majority that has a copy of the bucket. One that does not answer has no say.
func (p *Partition) DropUndisputed(ctx context.Context, blocks []*Block) error {
	var others []rpc.NodeID
	if p.store.cfg.ClusterVersion() >= release.WitnessedBlocks {
		others = p.store.otherReplicas(p.id)
	}
	for _, b := range blocks {
		if err := b.ConfirmUpload(ctx); err != nil {
			return err
		}
		inTime, err := b.lookForDispute(ctx, others)
		if err != nil {
			return err
		}
		others = inTime // One that is paused is waited for only once.
		b.DropLocal()
	}
	return nil
}

// lookForDispute fails if one of some nodes lacks the block. Otherwise it returns those whose calls did not time out.
func (b *Block) lookForDispute(ctx context.Context, others []rpc.NodeID) (inTime []rpc.NodeID, _ error) {
	asking, cancel := context.WithTimeout(ctx, disputeTimeout)
	defer cancel()
	for id, err := range b.askWitnesses(asking, others) {
		// Only an error's text comes from another node.
		if err != nil && strings.Contains(err.Error(), ErrNotInBucket.Error()) {
			return nil, fmt.Errorf("%w: %v", ErrDisputed, err)
		}
		if asking.Err() == nil {
			inTime = append(inTime, id)
		}
	}
	return inTime, ctx.Err()
}

// askWitnesses asks some nodes at once whether they have seen the block in their buckets, and yields the answers as they come.
func (b *Block) askWitnesses(ctx context.Context, nodes []rpc.NodeID) iter.Seq2[rpc.NodeID, error] {
	type answer struct {
		from rpc.NodeID
		err  error
	}
	return func(yield func(rpc.NodeID, error) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		request := binary.AppendUvarint(nil, uint64(b.partition.id))
		request = codec.AppendVarints(codec.AppendString(request, b.Name), b.Size)
		answers := make(chan answer, len(nodes))
		for _, id := range nodes {
			calls.Go(func() {
				_, err := b.store.cfg.Network.Call(ctx, id, rpc.Bulk, methodWitness, request)
				if err != nil {
					err = fmt.Errorf("node %v: %w", id, err)
				}
				answers <- answer{id, err}
			})
		}
		for range nodes {
			if a := <-answers; !yield(a.from, a.err) {
				return
			}
		}
	}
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
