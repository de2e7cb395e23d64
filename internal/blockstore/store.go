// Package blockstore keeps the bytes of sealed blocks, and finds them by name: on this
// node's disk, on another replica, or in the bucket. It knows nothing of their contents.
//
// A [Block] is read either from a whole local copy or, when it has none, in pieces that
// are fetched from the bucket into a cache on disk. Reading never waits for the network.
// It returns a [Miss] instead, so that the caller can gather the misses of many blocks,
// give up its core, and fetch them all at once.
//
// Invariants:
//   - A name stands for one content for ever.
//   - A whole copy is used only after its hash has been checked, and an upload has
//     succeeded only after the object has been read back and checked. Pieces are left to
//     the checksums of the pages in them.
//   - Nothing in the store's own folder is needed after a restart. A copy that must
//     survive one is moved into its replica's snapshot with [Block.MoveTo].
//   - The number of open files and the size of the cache are bounded, and the cache gives way as the disk fills.
package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

// ErrUnavailable says that a block cannot be read just now. It says nothing against this node's own files.
var ErrUnavailable = errors.New("a block is unavailable")

// ErrNotInBucket says that the bucket has answered, and lacks a block.
var ErrNotInBucket = errors.New("this node's bucket lacks a block")

var errNoBucket = errors.New("it is in a bucket, and this node was started without --bucket")

// A Ref identifies a block's bytes.
type Ref struct {
	Name string
	Size int64
	Hash xxh3.Uint128
}

// Config configures a Store.
type Config struct {
	// FS is a folder of the store's own, on the same file system as the replicas' folders. It is emptied at the start.
	FS vfs.FS

	// The rest is optional.
	Bucket bucket.Bucket
	// Cluster keeps this cluster's objects apart from those of others that share the bucket.
	Cluster      uint64
	Network      rpc.Caller
	Replicas     func(model.Partition) []rpc.NodeID
	CacheBytes   int64 // the default is a tenth of the free space
	MaxOpenFiles int
	Clock        clock.Clock
	Metrics      prometheus.Registerer
}

const defaultMaxOpenFiles = 2048

// Store holds the blocks of one node. It is safe for concurrent use.
type Store struct {
	cfg     Config
	metrics *metrics
	running context.Context // ends at Close
	stop    context.CancelFunc
	open    *lru.Cache[*file, vfs.File]
	pieces  *lru.Cache[pieceID, *file]
	loose   *looseSlices
	files   atomic.Uint64 // counts the files made, to give each its own name
	fetches chan struct{} // has an element for each piece being fetched
	// cachedBytes is what the pieces take of the disk.
	cachedBytes atomic.Int64
	// heardAt is how long after opened the bucket last sent some of a block.
	opened  time.Time
	heardAt atomic.Int64
	// failFastUntil is a reading of the monotonic clock, or 0.
	failFastUntil atomic.Int64
	retainedBytes atomic.Int64
	// silent has a reading of the monotonic clock for each node that failed to answer the last question about a block.
	silent sync.Map

	checkingFit *semaphore.Weighted // guards isFit
	isFit       bool

	mu         sync.Mutex
	partitions map[model.Partition]*Partition
	fetching   map[pieceID]*fetch
}

// InBucket returns a partition's objects in a bucket, for a command that only reads them there.
func InBucket(b bucket.Bucket, cluster uint64, id model.Partition) *Partition {
	s := &Store{cfg: Config{Bucket: b, Cluster: cluster}}
	s.metrics = newMetrics(nil, s)
	return &Partition{store: s, id: id}
}

// New returns a Store with no blocks.
func New(cfg Config) (*Store, error) {
	if err := errors.Join(cfg.FS.RemoveAll("."), cfg.FS.MkdirAll(".")); err != nil {
		return nil, fmt.Errorf("emptying the block cache: %w", err)
	}
	free, err := cfg.FS.Free()
	if err != nil {
		return nil, err
	}
	if cfg.Clock == nil {
		cfg.Clock = clock.System()
	}
	s := &Store{
		cfg:         cfg,
		opened:      time.Now(),
		checkingFit: semaphore.NewWeighted(1),
		fetches:     make(chan struct{}, maxFetches),
		partitions:  map[model.Partition]*Partition{},
		fetching:    map[pieceID]*fetch{},
	}
	s.open, err = lru.NewWithEvict(cmp.Or(cfg.MaxOpenFiles, defaultMaxOpenFiles), func(_ *file, f vfs.File) { _ = f.Close() })
	if err != nil {
		return nil, err
	}
	s.cfg.CacheBytes = max(MinCacheBytes, cmp.Or(cfg.CacheBytes, free/10))
	s.loose = newLooseSlices()
	s.pieces, err = lru.NewWithEvict(int(s.cfg.CacheBytes/pieceBytes)+maxShortPieces, s.evictPiece)
	if err != nil {
		return nil, err
	}
	s.running, s.stop = context.WithCancel(context.Background())
	s.metrics = newMetrics(cfg.Metrics, s)
	if cfg.Network != nil {
		cfg.Network.Handle(methodRead, s.serveRead)
		cfg.Network.Handle(methodHolds, s.serveHolds)
		cfg.Network.Handle(methodWitness, s.serveWitness)
		cfg.Network.Handle(methodRescue, s.serveRescue)
	}
	return s, nil
}

// Close abandons the pieces that are being fetched.
func (s *Store) Close() { s.stop() }

// HasBucket reports whether the store was given a bucket.
func (s *Store) HasBucket() bool { return s.cfg.Bucket != nil }

// Partition holds the blocks of one replica.
type Partition struct {
	store   *Store
	id      model.Partition
	rescuer atomic.Pointer[Rescuer]
	// objectors has, as its keys, the nodes that have said that their buckets lack a block.
	objectors sync.Map

	mu     sync.Mutex
	blocks map[string]*Block
}

// Open begins afresh with a partition's blocks. Other nodes are served from the latest Partition that was opened.
func (s *Store) Open(id model.Partition) *Partition {
	p := &Partition{store: s, id: id, blocks: map[string]*Block{}}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.partitions[id] = p
	return p
}

// Acquire returns a block, which must be released once. It does no I/O.
func (p *Partition) Acquire(ref Ref) *Block {
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.blocks[ref.Name]
	if b == nil {
		b = &Block{Ref: ref, partition: p, store: p.store}
		p.blocks[ref.Name] = b
	}
	b.users++
	return b
}
