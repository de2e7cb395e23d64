package blockstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"path"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const methodHolds rpc.Method = "blocks.holds"

// These are names of objects beside a partition's blocks.
const (
	// HeadName is the object that commits the partition's list of blocks.
	HeadName = "head"
	// ProbeName is there for a moment during ConfirmSameBucket.
	ProbeName = "probe"
)

const fitTimeout = 3 * requestTimeout

// CheckFit returns nil once the bucket has shown this process that it can keep a head.
func (s *Store) CheckFit(ctx context.Context) error {
	if !s.HasBucket() {
		return errNoBucket
	}
	ctx, cancel := context.WithTimeout(ctx, fitTimeout)
	defer cancel()
	if err := s.checkingFit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.checkingFit.Release(1)
	if s.isFit {
		return nil
	}
	var self rpc.NodeID
	if s.cfg.Network != nil {
		self = s.cfg.Network.Self()
	}
	err := s.metrics.request(ctx, "put", CheckFit(ctx, s.cfg.Bucket, s.cfg.Cluster, self))
	s.isFit = err == nil
	return err
}

// CheckFit is Store.CheckFit for a node that has opened no store.
func CheckFit(ctx context.Context, b bucket.Bucket, cluster uint64, node rpc.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, fitTimeout)
	defer cancel()
	return bucket.CheckFit(ctx, b, claimObjectIn(cluster, node)+".check")
}

// LoadRecord is bucket.LoadRecord for the partition's head, or a list that is set aside.
func (p *Partition) LoadRecord(ctx context.Context, name string) ([]byte, bucket.Tag, error) {
	if !p.store.HasBucket() {
		return nil, bucket.Absent, errNoBucket
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	data, tag, err := bucket.LoadRecord(ctx, p.store.cfg.Bucket, path.Join(p.folder(), name))
	return data, tag, p.store.metrics.lookup(ctx, err)
}

// SwapRecord is bucket.SwapRecord for the same objects. CheckFit must have passed.
func (p *Partition) SwapRecord(ctx context.Context, name string, data []byte, old bucket.Tag) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := bucket.SwapRecord(ctx, p.store.cfg.Bucket, path.Join(p.folder(), name), data, old)
	return p.store.metrics.request(ctx, "put", err)
}

// ConfirmSameBucket returns nil once a majority of the partition's replicas have read what this node has just written.
func (p *Partition) ConfirmSameBucket(ctx context.Context) error {
	probe := fmt.Append(nil, rand.Uint64())
	if err := p.WriteRecord(ctx, ProbeName, probe); err != nil {
		return err
	}
	return errors.Join(p.ConfirmRecord(ctx, ProbeName, probe), p.DeleteObject(ctx, ProbeName))
}

// ConfirmRecord returns nil once a majority of the partition's replicas, this one included, have read a record from
// their own buckets. This node's own sight of it is not enough: nothing in a bucket shows that it is not a copy.
func (p *Partition) ConfirmRecord(ctx context.Context, name string, data []byte) error {
	request := codec.AppendString(binary.AppendUvarint(nil, uint64(p.id)), name)
	return p.askMajority(ctx, methodHolds, binary.AppendUvarint(request, xxh3.Hash(data)), name)
}

func (s *Store) serveHolds(ctx context.Context, _ rpc.NodeID, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	p, name, hash := &Partition{store: s, id: model.Partition(r.Uvarint())}, r.Text(), r.Uvarint()
	switch {
	case r.Finish() != nil || (name != HeadName && name != ProbeName):
		return nil, errors.New("malformed question about a record")
	case !s.HasBucket():
		return nil, errNoBucket
	}
	data, err := p.ReadRecord(ctx, name)
	if err == nil && xxh3.Hash(data) != hash {
		err = errors.New("its bucket has another " + name)
	}
	return nil, err
}

// askMajority returns nil once half of the other replicas, and at least one, have confirmed an object, or if the
// partition has no other.
func (p *Partition) askMajority(ctx context.Context, method rpc.Method, request []byte, object string) error {
	others := p.store.otherReplicas(p.id)
	if len(others) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var failures []error
	needed := max(1, len(others)/2)
	for _, err := range p.store.askAll(ctx, others, method, request) {
		if err != nil {
			failures = append(failures, err)
		} else if needed--; needed == 0 {
			return nil
		}
	}
	return fmt.Errorf("%w: too few other replicas have seen %s in their buckets; "+
		"check that every node has the same --bucket: %v", ErrUnavailable, object, errors.Join(failures...))
}

// askAll calls some nodes at once, and yields their errors as they come.
func (s *Store) askAll(ctx context.Context, nodes []rpc.NodeID, method rpc.Method, request []byte,
) iter.Seq2[rpc.NodeID, error] {
	type answer struct {
		from rpc.NodeID
		err  error
	}
	return func(yield func(rpc.NodeID, error) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan answer, len(nodes))
		for _, id := range nodes {
			calls.Go(func() {
				_, err := s.cfg.Network.Call(ctx, id, rpc.Bulk, method, request)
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
