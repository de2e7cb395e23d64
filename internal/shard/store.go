// Package shard stores the points of a node's partitions and finds them again.
//
// A [Shard] holds one partition. In memory it has a table of its series, and a head with
// the points appended since the last snapshot. The rest of the last hour is in files of the
// replica's own, and everything older is in blocks that all replicas share. The [Store] holds
// a node's shards, and one label index for each tenant across all of them.
//
//	log ─▶ Append ─▶ series table, index ──snapshot─▶ label files, index files ─┐
//	             └─▶ head ─────────────────snapshot─▶ chunk files ──────────────┴─seal─▶ blocks ─▶ merged ─▶ expired
//
// A series is known while it is being written. When it has been idle for a while the log
// tells the shard to forget it, and a later snapshot evicts it from memory to an index file.
// If it is written again it becomes a new incarnation, with a new key. Keys and tenants'
// numbers follow from the log, so they mean the same in every replica's files and in blocks.
//
// Writes are in append.go. A read finds the matching incarnations (find.go), groups them into
// series (select.go), and gathers each series' points from blocks, files and heads (read.go).
// A snapshot (snapshot.go) writes a chunk file, a label file (labelfile.go), an index file of
// the series that it evicts (evict.go) and its state (state.go). The log is cut into periods
// (period.go). The leader seals each into blocks, and later merges those (seal.go, build.go),
// and every replica adopts the list of blocks that it finds in the log (history.go). With a
// bucket, a head there commits each list before the log has it (commit.go, line.go, recover.go).
// Deleted points are hidden by tombstones (tombstone.go) until the blocks are rewritten (purge.go).
//
// What callers may rely on:
//   - Which series a shard knows, and so Append's result, CountSeries, LastWritten and Newest, depend
//     only on the calls to Append, Forget and Delete, never on when snapshots were taken.
//   - Of two points of a series with one timestamp, reads give the one appended first.
//     Append does not look for the other: heads and chunk files keep the order of the log,
//     and the later point is dropped when the two meet, in a read or a merge.
//   - A read sees every point appended before it began, or fails. It never returns
//     bytes that did not pass a checksum.
//   - Append touches no file. Only a snapshot's write puts files in the replica's folder.
//
// Locks are held for a few hundred series at most, and never across the disk.
// A shard's lock and an index's are never held together.
package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/slab"
	"github.com/harborlight/tidemark/internal/shard/table"
	"github.com/harborlight/tidemark/internal/vfs"
)

var (
	// ErrNotOpen says that a read named a partition that this node does not hold, or no longer does.
	ErrNotOpen = errors.New("partition is not open on this node")
	// ErrDamaged says that a file is missing, unreadable or fails its checksum.
	ErrDamaged = table.ErrDamaged
	// ErrTooManySeries says that a selection matched more than its MaxSeries.
	ErrTooManySeries = errors.New("too many series")
)

// Config configures a Store. Every field is optional.
type Config struct {
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	Clock   clock.Clock
	// Earliest returns a time that has surely come. No point expires by a later one. The default is the Clock's.
	Earliest func() time.Time
	// Retention says how long a tenant's points are kept. It must return 0, which
	// keeps them, whenever it is in doubt.
	Retention func(tenant string) time.Duration
	// ReplicaLabel returns a tenant's ha_replica_label, for the deletions that do not state it.
	ReplicaLabel func(tenant string) string
	// Memory, if set, is the node's, and bounds the series of one block on a small node.
	Memory int64
	// ConfirmRetention reports whether Retention now reflects every change that was made before the call. No point is
	// dropped unless it does, so none expires by a retention that is older than its write.
	ConfirmRetention func(context.Context) bool
	// MayExpire, if set, must also agree before any points of a tenant are dropped. It is asked only if some have expired.
	MayExpire func(ctx context.Context, tenant string, retention time.Duration) bool
	// Leadership is needed if the shards have logs and a bucket.
	Leadership Leadership
	// Damaged is told each time that a partition meets a damaged file. It must not block.
	Damaged func(model.Partition, error)
	// NoteGivenUp, if set, must succeed before a lost block is given up. It has the answers marked that would need the block.
	NoteGivenUp func(context.Context, model.Partition, LostBlock) error
	// MayRecordLoss reports whether a partition may be sealed without pages that fail their checksums, with a
	// record of what they had. It must report false if another replica could have them.
	MayRecordLoss func(model.Partition) bool
	// MayLackBlocks lets a shard be opened without some of its blocks, for SkipRemoteBlocks.
	MayLackBlocks bool
	// Blocks is needed to build or read blocks.
	Blocks *blockstore.Store
	// BlockDuration is the length of a period, and scales the windows into which blocks are merged.
	BlockDuration time.Duration
	// Guard runs the parts of seals, merges and snapshots that go through tenants' data.
	Guard *crashguard.Guard
	// KeptBytes is the memory for selections that are made again and again. It is 4 MiB by default.
	KeptBytes int64
}

// Store holds the shards of one node. It is safe for concurrent use.
type Store struct {
	cfg     Config
	metrics *metrics
	// Heads come and go, so their pages are kept out of the frames of what stays.
	pool, headPool slab.Pool

	indexed atomic.Int64 // series
	keeper  *index.Keeper
	finders sync.Pool
	readers sync.Pool
	// largeSelections has the buffers that are too large for finders to keep.
	largeSelections sync.Pool
	// newBlock is block.NewWriter, unless a test wants blocks as older releases left them.
	newBlock func(out *blockstore.Writer, retention time.Duration, sealedSerial uint64, downsampled, compact bool) *block.Writer

	mu      sync.RWMutex
	shards  []*Shard // by partition
	indexes map[string]*index.Index
}

// New returns an empty Store.
func New(cfg Config) *Store {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if cfg.Clock == nil {
		cfg.Clock = clock.System()
	}
	if cfg.Earliest == nil {
		cfg.Earliest = cfg.Clock.Now
	}
	if cfg.Retention == nil {
		cfg.Retention = func(string) time.Duration { return 0 }
	}
	if cfg.ReplicaLabel == nil {
		cfg.ReplicaLabel = func(string) string { return "" }
	}
	if cfg.ConfirmRetention == nil {
		cfg.ConfirmRetention = func(context.Context) bool { return true }
	}
	if cfg.Leadership == nil {
		cfg.Leadership = soleLeadership{}
	}
	if cfg.Damaged == nil {
		cfg.Damaged = func(model.Partition, error) {}
	}
	if cfg.MayRecordLoss == nil {
		cfg.MayRecordLoss = func(model.Partition) bool { return false }
	}
	if cfg.BlockDuration == 0 {
		cfg.BlockDuration = block.DefaultDuration
	}
	s := &Store{cfg: cfg, newBlock: block.NewWriter, indexes: map[string]*index.Index{}}
	s.keeper = index.NewKeeper(cmp.Or(cfg.KeptBytes, 4<<20), cfg.Clock.Mono)
	s.finders.New = func() any { return new(finder) }
	s.readers.New = func() any { return new(reader) }
	s.metrics = newMetrics(cfg.Metrics, s)
	return s
}

// Open loads partition p from a snapshot's state and the files in dir, or starts it
// empty if there is no state. It closes any shard that p had. Different partitions
// may be opened in parallel.
func (s *Store) Open(p model.Partition, dir vfs.FS, state []byte) (*Shard, error) {
	s.mu.RLock()
	old := s.shard(p)
	s.mu.RUnlock()
	if old != nil {
		old.Close()
	}
	sh := newShard(s, p, dir)
	if s.cfg.Blocks != nil {
		sh.blocks = s.cfg.Blocks.Open(p)
	}
	if len(state) > 0 {
		if err := sh.restore(state); err != nil {
			sh.Close()
			return nil, fmt.Errorf("partition %d: %w", p, err)
		}
	}
	if sh.blocks != nil {
		sh.blocks.ServeRescues(sh.rescueForLeader)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if missing := int(p) + 1 - len(s.shards); missing > 0 {
		s.shards = append(s.shards, make([]*Shard, missing)...)
	}
	s.shards[p] = sh
	return sh, nil
}

// shard needs the lock.
func (s *Store) shard(p model.Partition) *Shard {
	if int(p) >= len(s.shards) {
		return nil
	}
	return s.shards[p]
}

func (s *Store) unregister(sh *Shard) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shard(sh.partition) == sh {
		s.shards[sh.partition] = nil
	}
}

func (s *Store) indexOf(tenant string) *index.Index {
	s.mu.Lock()
	defer s.mu.Unlock()
	ix := s.indexes[tenant]
	if ix == nil {
		ix = index.New(&s.pool, &s.indexed, rand.Uint64())
		s.indexes[tenant] = ix
	}
	return ix
}

// ShareOfSeries returns the fraction of the series in memory that are a tenant's.
func (s *Store) ShareOfSeries(tenant string) float64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if ix := s.indexes[tenant]; ix != nil {
		return ix.Share()
	}
	return 0
}

// Stats is what a Store holds.
type Stats struct {
	Series                                  int // in memory, known or lately forgotten
	SeriesTableBytes, HeadBytes, IndexBytes int64
	Files                                   int
	PointBytes, LabelBytes                  int64  // on disk; labels are those of known and evicted series
	DiskPoints                              uint64 // in files and blocks
	Blocks                                  int
	BlockBytes, LocalBlockBytes             int64
	// UnsealedPeriods is the most periods that have ended in any shard and that it does not yet read from blocks.
	UnsealedPeriods uint64
	// Tombstones counts the deletions whose points may still be in this node's files or in blocks.
	Tombstones int
}

// Stats adds up all shards and indexes.
func (s *Store) Stats() (st Stats) {
	s.mu.RLock()
	indexes := slices.Collect(maps.Values(s.indexes))
	s.mu.RUnlock()
	st.IndexBytes = s.keeper.Bytes()
	for _, ix := range indexes {
		st.IndexBytes += ix.Bytes()
	}
	for _, sh := range s.openShards() {
		sh.mu.RLock()
		st.Series += sh.table.Len()
		st.SeriesTableBytes += sh.table.Bytes()
		for _, g := range sh.heads {
			st.HeadBytes += g.Bytes()
		}
		st.Tombstones += len(sh.tombstones())
		files := sh.files
		served := sh.served
		st.UnsealedPeriods = max(st.UnsealedPeriods, sh.period.number-1-served.Sealed)
		sh.mu.RUnlock()
		st.addBlocks(served)
		for kind, f := range files.all() {
			st.Files++
			if kind == chunkFiles {
				st.PointBytes += f.Size()
				if f.period > served.Sealed {
					st.DiskPoints += f.items
				}
			} else {
				st.LabelBytes += f.Size()
			}
		}
	}
	return st
}

func (st *Stats) addBlocks(h *history) {
	for _, b := range h.blocks {
		st.Blocks++
		st.BlockBytes += b.Size
		if b.bytes.IsLocal() {
			st.LocalBlockBytes += b.Size
		}
		for _, s := range b.Tenants {
			st.DiskPoints += s.Points
		}
	}
}
