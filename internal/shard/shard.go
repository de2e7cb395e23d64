package shard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"

	series "github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/head"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Shard is one partition's series and points. Append, Forget, Capture and Close follow the
// log, and must be called one at a time. Everything else may run beside them.
type Shard struct {
	// A query passes by most shards having read only these two.
	clock    atomic.Int64 // the latest time that the log has told of
	archived atomic.Int64 // no archived series lived after this; the end of time once closed

	store     *Store
	partition series.Partition
	dir       vfs.FS
	open      context.Context // done once Close has begun
	shut      context.CancelFunc
	closing   sync.Once
	warned    atomic.Bool
	births    []index.Entry // Append's buffer of new series, for the index
	unsaved   int64
	captures  int

	writing   sync.Mutex // held by a checkpoint's write
	attempted int        // the latest capture whose write has begun
	scrub     scrubber

	mu       sync.RWMutex
	closed   bool
	tenants  map[string]*tenant
	numbered []*tenant
	roster   *seriestable.Table
	serial   uint64        // of the newest series
	heads    []*generation // oldest first; only the last is written
	files    *files
	growth   growth
}

type tenant struct {
	name   string
	number uint32 // within this shard and its files
	index  *index.Index
	known  int
	newest int64
}

// A generation is the points between two captures.
type generation struct {
	*head.Head
	points []uint64 // by tenant's number
}

// maxHeadBytes is far below what a head can hold, also after it has absorbed another.
const maxHeadBytes = 1 << 30

func (g *generation) count(tenant uint32, points uint64) {
	for int(tenant) >= len(g.points) {
		g.points = append(g.points, 0)
	}
	g.points[tenant] += points
}

func newShard(s *Store, p series.Partition, dir vfs.FS) *Shard {
	sh := &Shard{store: s, partition: p, dir: dir, tenants: map[string]*tenant{}, roster: seriestable.New(&s.pool), files: &files{}}
	sh.open, sh.shut = context.WithCancel(context.Background())
	sh.archived.Store(math.MinInt64)
	sh.newGeneration()
	return sh
}

// setFiles needs the lock.
func (sh *Shard) setFiles(fs *files) {
	archived := int64(math.MinInt64)
	for _, f := range fs[archives] {
		archived = max(archived, f.maxT)
	}
	sh.files = fs
	sh.archived.Store(archived)
}

func (sh *Shard) newGeneration() {
	sh.heads = append(sh.heads, &generation{Head: head.New(&sh.store.pool)})
}

func (sh *Shard) addTenant(name string, newest int64) *tenant {
	name = strings.Clone(name)
	t := &tenant{name: name, number: uint32(len(sh.numbered)), index: sh.store.indexOf(name), newest: newest}
	sh.tenants[name] = t
	sh.numbered = append(sh.numbered, t)
	return t
}

// Origin says how and when a batch arrived.
type Origin struct {
	Via uint32 // low bits of the intake's id; 0 is none
	At  int64  // the partition's clock, in milliseconds
}

func seconds(t int64) uint32 { return uint32(min(max(t/1000, 0), math.MaxUint32)) }

// Append stores a copy of a batch. It skips the series that it does not know and
// that came without valid labels, and returns their positions.
func (sh *Shard) Append(tenant string, from Origin, batch []series.Series) (unknown []int) {
	for next := 0; next < len(batch); {
		sh.mu.Lock()
		if sh.closed {
			sh.mu.Unlock()
			return nil
		}
		t := sh.tenants[tenant]
		if t == nil {
			t = sh.addTenant(tenant, math.MinInt64)
		}
		sh.advance(from.At)
		next, unknown = sh.appendSome(t, from, batch, next, unknown)
		sh.mu.Unlock()
		if len(sh.births) > 0 {
			t.index.Add(sh.partition, sh.births)
			clear(sh.births)
			sh.births = sh.births[:0]
		}
	}
	return unknown
}

// appendSome does about a tenth of a millisecond's work, and returns where to go on.
func (sh *Shard) appendSome(t *tenant, from Origin, batch []series.Series, next int, unknown []int) (int, []int) {
	const budget, seriesCost = 8192, 32
	if sh.heads[len(sh.heads)-1].PointBytes() > maxHeadBytes {
		sh.newGeneration()
	}
	g := sh.heads[len(sh.heads)-1]
	at := seconds(from.At)
	find := sh.newLookup(t.number, batch, g.Head)
	for spent := 0; spent < budget && next < len(batch); next++ {
		s := &batch[next]
		points := len(s.Points) + len(s.Histograms)
		spent += seriesCost + points
		slot, ok := find.slot(next)
		if !ok {
			if len(s.Labels) == 0 || !s.Labels.Valid() {
				unknown = append(unknown, next)
				continue
			}
			slot = sh.addSeries(t, s)
		}
		rec := sh.roster.Get(slot)
		rec.Note(from.Via, at)
		if points > 0 {
			minT, maxT := bounds(s)
			rec.Life = rec.Life.Join(seriestable.Between(minT, maxT))
			t.newest = max(t.newest, maxT)
			g.Append(slot, s.Points, s.Histograms)
			g.count(t.number, uint64(points))
		}
	}
	sh.unsaved = max(0, g.PointBytes()-int64(sh.roster.Len())*firstPointsBytes)
	return next, unknown
}

// firstPointsBytes is what a series' first few points take in a head.
const firstPointsBytes = 48

func (sh *Shard) addSeries(t *tenant, s *series.Series) (slot uint32) {
	sh.serial++
	t.known++
	key := seriestable.NewKey(s.Labels.Get(series.MetricName), sh.serial)
	slot = sh.roster.Add(seriestable.Record{ID: s.ID, Key: key, Life: seriestable.Unborn(), Tenant: t.number})
	sh.births = append(sh.births, index.Entry{Ref: index.Ref{Key: key, Slot: slot}, Labels: s.Labels})
	return slot
}

func bounds(s *series.Series) (minT, maxT int64) {
	minT = math.MaxInt64
	maxT = math.MinInt64
	for _, p := range s.Points {
		minT = min(minT, p.T)
		maxT = max(maxT, p.T)
	}
	for _, h := range s.Histograms {
		minT = min(minT, h.T)
		maxT = max(maxT, h.T)
	}
	return minT, maxT
}

func (sh *Shard) advance(now int64) {
	if now > sh.clock.Load() {
		sh.clock.Store(now)
		sh.growth.advance(now, sh.serial)
	}
}

// Unknown appends to dst the positions of the series in batch that are not known, with labels or without.
func (sh *Shard) Unknown(tenant string, batch []series.Series, dst []int) []int {
	for i := 0; i < len(batch); {
		sh.mu.RLock()
		number := uint32(math.MaxUint32)
		if t := sh.tenants[tenant]; t != nil {
			number = t.number
		}
		find := sh.newLookup(number, batch, nil)
		for end := min(i+stride, len(batch)); i < end; i++ {
			if _, ok := find.slot(i); !ok {
				dst = append(dst, i)
			}
		}
		sh.mu.RUnlock()
	}
	return dst
}

// stride is how many series are handled in one hold of a shard's lock.
const stride = 512

// Forget stops knowing the series that were last written in a second before that of
// the given time. They can still be read. Checkpoints free their memory: the next one if
// they are many.
func (sh *Shard) Forget(before int64) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.advance(before)
	limit := seconds(before)
	for _, rec := range sh.roster.All() {
		if rec.At < limit && !rec.Forgotten {
			rec.Forgotten = true
			sh.numbered[rec.Tenant].known--
		}
	}
}

// Census counts, by tenant, the known series last written through via in the second of since or later.
func (sh *Shard) Census(via uint32, since int64) map[string]int { return sh.census(via, since, true) }

// Residents is Census without the series that are in the habit of changing intakes.
func (sh *Shard) Residents(via uint32, since int64) map[string]int {
	return sh.census(via, since, false)
}

func (sh *Shard) census(via uint32, since int64, roamers bool) map[string]int {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	counts := make([]int, len(sh.numbered))
	limit := seconds(since)
	for _, rec := range sh.roster.All() {
		if rec.Via == via && rec.At >= limit && !rec.Forgotten && (roamers || !rec.Roams()) {
			counts[rec.Tenant]++
		}
	}
	census := map[string]int{}
	for number, n := range counts {
		if n > 0 {
			census[sh.numbered[number].name] = n
		}
	}
	return census
}

// Active counts a tenant's known series.
func (sh *Shard) Active(tenant string) int {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if t := sh.tenants[tenant]; t != nil {
		return t.known
	}
	return 0
}

// Newest is the highest timestamp that the tenant ever wrote, or math.MinInt64.
func (sh *Shard) Newest(tenant string) int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if t := sh.tenants[tenant]; t != nil {
		return t.newest
	}
	return math.MinInt64
}

// Unsaved is the memory that a checkpoint would free for long: the points since the last
// Capture, less the first few of each series, whose room the next scrape takes again.
// Like Append, it follows the log.
func (sh *Shard) Unsaved() int64 { return sh.unsaved }

// Usage is what a tenant holds in a shard.
type Usage struct {
	Series int    // known
	Points uint64 // a retried point may count twice until it is merged
	Bytes  int64  // on disk
}

// Usage reports on every tenant that holds anything.
func (sh *Shard) Usage() map[string]Usage {
	sh.mu.RLock()
	tenants := sh.numbered
	files := sh.files
	byNumber := make([]Usage, len(tenants))
	for number, t := range tenants {
		byNumber[number].Series = t.known
	}
	for _, g := range sh.heads {
		for number, points := range g.points {
			byNumber[number].Points += points
		}
	}
	sh.mu.RUnlock()
	for kind, f := range files.all() {
		for _, e := range f.Extents() {
			byNumber[e.Tenant].Bytes += int64(e.Bytes)
			if kind == blocks {
				byNumber[e.Tenant].Points += e.Items
			}
		}
	}
	usage := make(map[string]Usage, len(tenants))
	for number, u := range byNumber {
		if u != (Usage{}) {
			usage[tenants[number].name] = u
		}
	}
	return usage
}

// Close drops the shard's memory and closes its files. It stops a checkpoint that
// is being written, and reads under way fail.
func (sh *Shard) Close() {
	sh.closing.Do(func() {
		sh.shut()
		sh.writing.Lock()
		defer sh.writing.Unlock()
		sh.mu.Lock()
		sh.archived.Store(math.MaxInt64)
		tenants := sh.numbered
		open := sh.files
		for _, g := range sh.heads {
			g.Free()
		}
		sh.roster.Free()
		sh.closed = true
		sh.tenants = nil
		sh.numbered = nil
		sh.heads = nil
		sh.files = &files{}
		sh.mu.Unlock()
		for _, f := range open.all() {
			f.Close()
		}
		for _, t := range tenants {
			t.index.Remove(sh.partition, func(seriestable.Key) bool { return true })
		}
		sh.store.unregister(sh)
	})
}

func notOpen(p series.Partition) error { return fmt.Errorf("partition %d: %w", p, ErrNotOpen) }

// report passes on an error, having told the Store's owner of it if it is damage.
func (sh *Shard) report(err error) error {
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	sh.store.metrics.damage.Inc()
	if !sh.warned.Swap(true) {
		sh.store.cfg.Logger.Error("a shard's file is damaged; reads that need it fail until the replica is repaired",
			"partition", sh.partition, "error", err)
	}
	sh.store.cfg.Damaged(sh.partition, err)
	return &Damage{Partition: sh.partition, err: err}
}

// Damage is an ErrDamaged that says whose file it is.
type Damage struct {
	Partition series.Partition
	err       error
}

func (d *Damage) Error() string { return fmt.Sprintf("partition %d: %v", d.Partition, d.err) }
func (d *Damage) Unwrap() error { return d.err }
