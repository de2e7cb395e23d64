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
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// ClaimInterval is how often a Claim must be renewed.
	ClaimInterval = 10 * time.Second
	// claimDelay gives another process with the same node ID several chances to notice a new claim.
	claimDelay = 4 * ClaimInterval
	tokenBytes = 8
)

// ErrShared says that two copies of one cluster may have used the bucket.
var ErrShared = errors.New("a node has moved, or a copy of this cluster has used the same bucket")

// A Claim is a node's evidence that no copy of its cluster is using the bucket.
//
// A cluster that is started from copies of another's data folders has the same IDs and names the
// same blocks, so each would delete what the other still needs. Every process therefore writes a random
// token under its node's ID. One that finds another's token there leaves a marker, which stops all
// deletion by both clusters until an operator removes it.
//
// The original may be stopped while the copy runs, so the token is followed by the node's place. A node that starts
// in another place than it last ran in leaves the marker too. Only an operator can tell a move from a copy.
//
// Of two that run at once, the one that has moved, or else the later, also writes no head while the marker is there.
// A node that has moved and meets no other goes on with its own heads, since containers move in ordinary operation.
// It only adds to them: see CheckUnshared.
//
// Renew is for one goroutine.
type Claim struct {
	store   *Store
	object  string
	token   []byte // tokenBytes that are random, and then the place
	written bool
	since   time.Duration
	// predecessors are the tokens of the earlier processes of this data folder.
	predecessors [][]byte
	// isDuplicate says that this process met another in the same place before it was established.
	isDuplicate bool
	// isHome says that the bucket has this place as the one where the node last ran without the marker.
	isHome bool

	// established says that the claim has once gone unchallenged for claimDelay.
	established atomic.Bool
	// isOriginal says that the node is at home, and that no other process ran there first.
	isOriginal atomic.Bool
	// hasRival says that another process has replaced this one's token, since the marker was last missing.
	hasRival atomic.Bool
	// isUnshared says that the latest renewal to reach the marker has found none, and hasRenewed that there has been such a renewal.
	isUnshared, hasRenewed atomic.Bool
}

// NewClaim returns a claim that has yet to be written. The store must have a bucket.
func (s *Store) NewClaim(node rpc.NodeID, place string) *Claim {
	return &Claim{
		store: s, object: s.claimObject(node),
		token: append(binary.LittleEndian.AppendUint64(nil, rand.Uint64()), place...),
	}
}

// Succeed takes the tokens of the node's earlier processes, and returns those to keep for the next. It must precede Renew.
func (c *Claim) Succeed(earlier [][]byte) [][]byte {
	const remembered = 16
	c.predecessors = earlier
	return append(slices.Clip(earlier[max(0, len(earlier)+1-remembered):]), c.token)
}

func (s *Store) claimObject(node rpc.NodeID) string { return claimObjectIn(s.cfg.Cluster, node) }

func claimObjectIn(cluster uint64, node rpc.NodeID) string {
	return path.Join(ClusterFolder(cluster), "nodes", node.String())
}

// ConfirmShared returns nil if the bucket has another replica's claim, or if the partition has no other
// replica. A folder whose mount is missing has only this node's claim.
func (s *Store) ConfirmShared(ctx context.Context, p model.Partition) error {
	others := s.otherReplicas(p)
	switch {
	case !s.HasBucket():
		return fmt.Errorf("%w: %v", ErrUnavailable, errNoBucket)
	case len(others) == 0:
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var err error
	for _, id := range others {
		if _, err = s.readRecord(ctx, s.claimObject(id)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%w: no other replica is known to use this node's bucket; check that every node has the same --bucket: %v", ErrUnavailable, err)
}

func sharedMarker(cluster uint64) string { return path.Join(ClusterFolder(cluster), "shared") }

// MayBeShared reports whether a bucket has the marker that a Claim leaves.
func MayBeShared(ctx context.Context, b bucket.Bucket, cluster uint64) (bool, error) {
	_, err := bucket.ReadRecord(ctx, b, sharedMarker(cluster))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Renew reports whether the node may delete objects until the next renewal.
func (c *Claim) Renew(ctx context.Context) (exclusive bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	cfg := &c.store.cfg
	marker := sharedMarker(cfg.Cluster)
	found, err := bucket.ReadRecord(ctx, cfg.Bucket, c.object)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, bucket.ErrDamaged) {
		return false, err
	}
	isOwn := bytes.Equal(found, c.token)
	if !isOwn {
		moved := len(found) > tokenBytes && !bytes.Equal(found[tokenBytes:], c.token[tokenBytes:])
		if err == nil && (moved || (c.written && !c.isOfPredecessor(ctx, found))) {
			c.hasRival.Store(c.written)
			c.isDuplicate = c.isDuplicate || (!moved && !c.established.Load())
			if err := c.presumeHome(ctx, found[min(tokenBytes, len(found)):]); err != nil {
				return false, err
			}
			if err := bucket.WriteRecord(ctx, cfg.Bucket, marker, []byte(c.object)); err != nil {
				return false, err
			}
		}
		if err := bucket.WriteRecord(ctx, cfg.Bucket, c.object, c.token); err != nil {
			return false, err
		}
	}
	// The token may be there though its write seemed to fail.
	if !isOwn || !c.written {
		c.written, c.since = true, cfg.Clock.Mono()
	}
	_, err = bucket.ReadRecord(ctx, cfg.Bucket, marker)
	unchallenged := cfg.Clock.Mono()-c.since >= claimDelay
	c.established.CompareAndSwap(false, unchallenged)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		c.isUnshared.Store(err != nil)
		c.hasRenewed.Store(true)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = c.settle(ctx)
		return unchallenged && err == nil, err
	case err == nil:
		if err := c.yieldUnlessHome(ctx); err != nil {
			return false, err
		}
		return false, c.sharedError()
	}
	return false, err
}

func (c *Claim) sharedError() error {
	return fmt.Errorf("%w; once no other copy will ever run again, delete the object %s", ErrShared, sharedMarker(c.store.cfg.Cluster))
}

// CheckUnshared fails with ErrShared while the bucket has the marker, and with another error if that is not known yet. A deletion
// needs it: a copy must not take points out of the original's heads, and neither could remove them from the bucket.
func (c *Claim) CheckUnshared(ctx context.Context) error {
	if c.isUnshared.Load() {
		return nil
	}
	if !c.hasRenewed.Load() {
		return errors.New("this node has yet to reach its bucket, to see whether a copy of the cluster uses that too")
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	shared, err := MayBeShared(ctx, c.store.cfg.Bucket, c.store.cfg.Cluster)
	if shared {
		return c.sharedError()
	}
	return err
}

// isOfPredecessor reports whether a token that has replaced this one's is of an earlier process, as in a bucket that is
// mounted late. This folder may be a copy of one whose process still runs, but that leaves the marker before its token.
func (c *Claim) isOfPredecessor(ctx context.Context, token []byte) bool {
	if !slices.ContainsFunc(c.predecessors, func(earlier []byte) bool { return bytes.Equal(earlier, token) }) {
		return false
	}
	shared, err := MayBeShared(ctx, c.store.cfg.Bucket, c.store.cfg.Cluster)
	return err == nil && !shared
}

func (c *Claim) homeObject() string { return c.object + ".home" }

// presumeHome records where the node ran before, if the release that ran there recorded no home.
func (c *Claim) presumeHome(ctx context.Context, place []byte) error {
	_, err := bucket.ReadRecord(ctx, c.store.cfg.Bucket, c.homeObject())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, bucket.ErrDamaged) {
		return bucket.WriteRecord(ctx, c.store.cfg.Bucket, c.homeObject(), place)
	}
	return err
}

// settle makes this place the node's home, since nothing says that there is a copy.
func (c *Claim) settle(ctx context.Context) error {
	if !c.isHome {
		if err := bucket.WriteRecord(ctx, c.store.cfg.Bucket, c.homeObject(), c.token[tokenBytes:]); err != nil {
			return err
		}
	}
	c.isHome, c.isDuplicate = true, false
	c.isOriginal.Store(true)
	c.hasRival.Store(false)
	return nil
}

func (c *Claim) yieldUnlessHome(ctx context.Context) error {
	home, err := bucket.ReadRecord(ctx, c.store.cfg.Bucket, c.homeObject())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	hasMoved := err == nil && !bytes.Equal(home, c.token[tokenBytes:])
	c.isHome = err == nil && !hasMoved
	c.isOriginal.Store(!hasMoved && !c.isDuplicate)
	return nil
}

// IsOriginal reports whether the bucket has been read, and shows no sign that this node is a copy.
func (c *Claim) IsOriginal() bool { return c.isOriginal.Load() }

// A HeadWrite is what a leader is about to do to a partition's head.
type HeadWrite int

const (
	// Continuing is for a log that has all that is in the head, and the same life.
	Continuing HeadWrite = iota
	// Fencing gives the head the life of a recovery, after which no earlier log can seal.
	Fencing
	// Usurping replaces another log's head, though no operator has asked for a recovery.
	Usurping
)

// MayWriteHead fails if this node may belong to a copy of the cluster, and the write could harm the original.
func (c *Claim) MayWriteHead(write HeadWrite) error {
	isOriginal := c.isOriginal.Load()
	if !isOriginal && (write != Continuing || c.hasRival.Load()) {
		return fmt.Errorf("this node may be a copy; if the bucket has the object %s, and the node has only moved "+
			"or no other copy will ever run again, delete that", sharedMarker(c.store.cfg.Cluster))
	}
	if mustWait := !isOriginal || write == Usurping; mustWait && !c.established.Load() {
		return fmt.Errorf("this node waits %v for signs that another process runs as the same node", claimDelay)
	}
	return nil
}
