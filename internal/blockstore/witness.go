package blockstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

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
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := binary.AppendUvarint(nil, uint64(b.partition.id))
	request = codec.AppendVarints(codec.AppendString(request, b.Name), b.Size)
	// All are asked at once, so that one which is paused costs nothing.
	answers := make(chan error, len(others))
	for _, id := range others {
		calls.Go(func() {
			_, err := s.cfg.Network.Call(ctx, id, rpc.Bulk, methodWitness, request)
			if err != nil {
				err = fmt.Errorf("node %v: %w", id, err)
			}
			answers <- err
		})
	}
	var failures []error
	needed := max(1, len(others)/2)
	for range others {
		if err := <-answers; err != nil {
			failures = append(failures, err)
		} else if needed--; needed == 0 {
			return nil
		}
	}
	return fmt.Errorf("%w: too few other replicas have seen %s in their buckets; check that every node has the same --bucket: %v",
		ErrUnavailable, b.Name, errors.Join(failures...))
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
