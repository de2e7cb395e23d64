package blockstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"time"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// ClaimInterval is how often a Claim must be renewed.
	ClaimInterval = 10 * time.Second
	// claimDelay gives another process with the same node ID several chances to notice a new claim.
	claimDelay = 4 * ClaimInterval
)

// ErrShared says that two copies of one cluster have used the bucket at the same time.
var ErrShared = errors.New("a copy of this cluster has used the same bucket")

// A Claim is a node's evidence that no copy of its cluster is using the bucket.
//
// A cluster that is started from copies of another's data folders has the same IDs and names the
// same blocks, so each would delete what the other still needs. Every process therefore writes a random
// token under its node's ID. One that finds another's token there leaves a marker, which stops all
// deletion by both clusters until an operator removes it.
//
// A Claim is for one goroutine.
type Claim struct {
	store   *Store
	object  string
	token   []byte
	written bool
	since   time.Duration
}

// NewClaim returns a claim that has yet to be written. The store must have a bucket.
func (s *Store) NewClaim(node rpc.NodeID) *Claim {
	return &Claim{
		store: s, object: path.Join(ClusterFolder(s.cfg.Cluster), "nodes", node.String()),
		token: binary.LittleEndian.AppendUint64(nil, rand.Uint64()),
	}
}

// Renew reports whether the node may delete objects until the next renewal.
func (c *Claim) Renew(ctx context.Context) (exclusive bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	cfg := &c.store.cfg
	marker := path.Join(ClusterFolder(cfg.Cluster), "shared")
	found, err := bucket.ReadRecord(ctx, cfg.Bucket, c.object)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, bucket.ErrDamaged) {
		return false, err
	}
	if !bytes.Equal(found, c.token) {
		if err == nil && c.written {
			if err := bucket.WriteRecord(ctx, cfg.Bucket, marker, []byte(c.object)); err != nil {
				return false, err
			}
		}
		if err := bucket.WriteRecord(ctx, cfg.Bucket, c.object, c.token); err != nil {
			return false, err
		}
		c.written = true
		c.since = cfg.Clock.Mono()
	}
	_, err = bucket.ReadRecord(ctx, cfg.Bucket, marker)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return cfg.Clock.Mono()-c.since >= claimDelay, nil
	case err == nil:
		return false, fmt.Errorf("%w; stop the copy for good, and then delete the object %s", ErrShared, marker)
	}
	return false, err
}
