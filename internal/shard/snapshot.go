package shard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A snapshot is a shard as it was at one place in the log, on its way to disk.
// It changes the shard's files only at its very end, so one that fails leaves none
// behind, and the next takes over its heads.
type snapshot struct {
	sh      *Shard
	number  int // of captures so far
	clock   int64
	serial  uint64
	tenants []tenant
	// frozen is the series table, until it has been copied to series, in order of tenant and then of serial number.
	frozen *seriestable.Frozen
	series []capturedSeries
	heads  []*periodHead
	period period
	logged *block.List
	lineage
	// served is as of the capture. A list that is adopted later may seal periods that were still open then.
	served     *history
	tombstones tombstones
	unmatched  []*unmatched
	lateHalves lateHalves

	next    files
	created []*table.Table
	// writingFor is the name of the tenant whose data was last read.
	writingFor string
}

// A capturedSeries is a series of the series table, as it was at the capture.
type capturedSeries struct {
	seriestable.Record
	slot     uint32
	evicting bool // it goes to an index file in this snapshot
}

// Capture begins a snapshot: it starts a new head and freezes the series table. The
// function that it returns does the rest, beside further appends, and gives the
// state to Open with and the files that go with it. If it fails it may be called again,
// until the next Capture.
func (sh *Shard) Capture() (write func() (state []byte, files []string, err error)) {
	sh.captures++
	c := &snapshot{sh: sh, number: sh.captures, clock: sh.clock.Load()}
	var superseded *history
	sh.changing(func() {
		c.period = sh.period
		c.logged = sh.logged
		c.lineage = sh.lineage
		c.tombstones, c.unmatched = sh.tombstones(), sh.unmatchedSeries()
		c.served = sh.acquire(sh.served.List)
		superseded = sh.captured
		sh.captured = c.served
		c.frozen = sh.table.Freeze()
		if !sh.closed {
			c.heads = slices.Clone(sh.heads)
			sh.newHead()
			sh.unsaved = 0
			sh.unsavedInOldHeads = 0
		}
	})
	superseded.release()

	sh.mu.RLock()
	defer sh.mu.RUnlock()
	c.serial = sh.serial
	c.lateHalves = maps.Clone(sh.lateHalves)
	c.tenants = make([]tenant, len(sh.tenantsByNumber))
	for i, t := range sh.tenantsByNumber {
		c.tenants[i] = *t
	}
	return c.write
}

func (c *snapshot) write() (state []byte, names []string, err error) {
	sh := c.sh
	sh.writing.Lock()
	defer sh.writing.Unlock()
	began := sh.store.cfg.Clock.Mono()
	if c.number < sh.lastWritten {
		return nil, nil, errors.New("a later snapshot has been written")
	}
	sh.lastWritten = c.number
	c.copySeries()
	if !c.begin() {
		return nil, nil, notOpen(sh.partition)
	}
	err = c.guard(sh.lifetime, "snapshot", c.writeFiles)
	if err == nil {
		names, err = c.keepBlocks()
	}
	if err == nil && len(c.created)+len(names) > 0 {
		err = sh.dir.SyncDir(".")
	}
	if err != nil {
		c.discard(&files{})
		c.mergeHeads()
		return nil, nil, fmt.Errorf("snapshot of partition %d: %w", sh.partition, err)
	}
	state = c.appendState(make([]byte, 0, usualRecordBytes*len(c.series)))
	for _, f := range c.next.all() {
		names = append(names, f.Name())
	}
	c.install()
	c.scrubFiles()
	sh.store.metrics.snapshotSeconds.Observe((sh.store.cfg.Clock.Mono() - began).Seconds())
	return state, names, nil
}

// copySeries fills c.series, unless an earlier attempt has. It leaves out the series that another write has evicted since
// the capture.
func (c *snapshot) copySeries() {
	sh, frozen := c.sh, c.frozen
	if frozen == nil {
		return
	}
	each := func(visit func(slot uint32, rec *seriestable.Record)) {
		for walk := frozen.Walk(); walk.More(); {
			sh.reading(func() {
				walk.Step(recordsPerLock, func(slot uint32, rec *seriestable.Record) {
					if !rec.Forgotten() || sh.table.HasKey(slot, rec.Key) {
						visit(slot, rec)
					}
				})
			})
		}
	}
	next := make([]int, len(c.tenants)+1)
	each(func(_ uint32, rec *seriestable.Record) { next[rec.Tenant+1]++ })
	for t := range c.tenants {
		next[t+1] += next[t]
	}
	c.series = make([]capturedSeries, next[len(c.tenants)])
	each(func(slot uint32, rec *seriestable.Record) {
		c.series[next[rec.Tenant]] = capturedSeries{Record: *rec, slot: slot}
		next[rec.Tenant]++
	})
	c.frozen = nil
	sh.mu.Lock()
	defer sh.mu.Unlock()
	frozen.Thaw()
}

// begin leaves out whatever another write has dealt with since the capture.
func (c *snapshot) begin() bool {
	sh := c.sh
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	c.heads = slices.DeleteFunc(c.heads, func(g *periodHead) bool { return !slices.Contains(sh.heads, g) })
	for kind, list := range sh.files {
		c.next[kind] = slices.Clone(list)
	}
	if !sh.closed {
		for i := range c.tenants {
			c.tenants[i].sealedMaxT = sh.tenantsByNumber[i].sealedMaxT
		}
	}
	c.created = nil
	return !sh.closed
}

// guard runs a part of the snapshot that changes nothing of the shard.
func (c *snapshot) guard(ctx context.Context, kind string, do func(context.Context) error) error {
	w := crashguard.Work{Kind: kind, Name: fmt.Sprint("partition ", c.sh.partition)}
	return c.sh.store.cfg.Guard.RunShared(ctx, w, func() string { return c.writingFor }, do)
}

func (c *snapshot) writeFiles(ctx context.Context) error {
	if err := c.finishDeletions(ctx); err != nil {
		return err
	}
	c.dropSealedFiles()
	c.chooseEvictions()
	if err := c.writeLabels(); err != nil {
		return err
	}
	byKey := c.byKey()
	if err := c.writeIndexFiles(byKey); err != nil {
		return err
	}
	for rest := c.heads; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].period == rest[0].period {
			n++
		}
		if err := c.writeChunkFiles(byKey, rest[:n]); err != nil {
			return err
		}
		rest = rest[n:]
	}
	c.mergeFiles(ctx)
	return c.sh.lifetime.Err()
}

// dropSealedFiles leaves out the files that the served blocks have replaced. An index file
// stays while it is recent, because it is much smaller than the indexes of the blocks.
func (c *snapshot) dropSealedFiles() {
	c.next[chunkFiles] = ofPeriods(c.next[chunkFiles], c.served.Sealed+1, math.MaxUint64)
	c.next[indexFiles] = slices.DeleteFunc(c.next[indexFiles], func(f file) bool {
		if f.period > c.served.Sealed || (c.sh.policy.IsRecent(f.maxT, c.clock) && !c.namesPurged(&f)) {
			return false
		}
		for _, e := range f.Extents() {
			t := &c.tenants[e.Tenant]
			t.sealedMaxT = max(t.sealedMaxT, e.MaxT)
		}
		return true
	})
}

// keepBlocks makes the blocks that the replica has on its disk files of the snapshot, and returns
// their names. They then survive a restart, and travel with the snapshot to a new replica.
func (c *snapshot) keepBlocks() (names []string, err error) {
	for _, b := range c.served.blocks {
		switch err := b.bytes.MoveTo(c.sh.dir); {
		case err == nil:
			names = append(names, b.Name)
		case !c.served.InBucket || b.bytes.IsLocal():
			return nil, err
		}
	}
	return names, nil
}

// byKey returns the captured series in the order of chunk files and index files.
func (c *snapshot) byKey() []*capturedSeries {
	// They are in order of serial number, so it is enough to deal each tenant's out by the two bytes of their metrics' hashes.
	sorted := make([]*capturedSeries, len(c.series))
	var spare []*capturedSeries
	for from, to := 0, 0; from < len(sorted); from = to {
		for ; to < len(sorted) && c.series[to].Tenant == c.series[from].Tenant; to++ {
			sorted[to] = &c.series[to]
		}
		spare = slices.Grow(spare[:0], to-from)[:to-from]
		dealByMetric(spare, sorted[from:to], 0)
		dealByMetric(sorted[from:to], spare, 8)
	}
	return sorted
}

// dealByMetric is a stable sort by one byte of the metric's hash.
func dealByMetric(dst, series []*capturedSeries, shift int) {
	var next [256 + 1]int
	for _, m := range series {
		next[int(byte(m.Key.Metric()>>shift))+1]++
	}
	for pile := range 256 {
		next[pile+1] += next[pile]
	}
	for _, m := range series {
		pile := byte(m.Key.Metric() >> shift)
		dst[next[pile]] = m
		next[pile]++
	}
}

// create writes one file. It returns none if fill adds no rows.
func (c *snapshot) create(kind fileKind, v provenance, fill func(*table.Writer) error) ([]file, error) {
	// Files travel between replicas, so a name must never stand for two contents.
	w, err := table.Create(c.sh.dir, fmt.Sprintf("%016x.%s", rand.Uint64(), kind), kind.format())
	if err != nil {
		return nil, err
	}
	filled := false
	defer func() {
		if !filled { // It has failed, or panicked.
			w.Abort()
		}
	}()
	if err := fill(w); err != nil {
		return nil, err
	}
	filled = true
	t, err := w.Finish()
	if t == nil {
		return nil, err
	}
	c.created = append(c.created, t)
	c.sh.store.metrics.writtenBytes.WithLabelValues(kind.String()).Add(float64(t.Size()))
	return []file{newFile(t, v)}, nil
}

// add writes a file of what is new in this snapshot.
func (c *snapshot) add(kind fileKind, fill func(*table.Writer) error) error {
	created, err := c.create(kind, provenance{c.period.number, c.serial}, fill)
	c.next[kind] = append(c.next[kind], created...)
	return err
}

// discard removes the files that this snapshot created and that are not kept.
func (c *snapshot) discard(kept *files) {
	for _, t := range c.created {
		if !kept.holds(t) {
			t.Close()
			_ = c.sh.dir.Remove(t.Name())
		}
	}
}

// mergeHeads keeps snapshots that fail again and again from leaving a head each.
func (c *snapshot) mergeHeads() {
	n := len(c.heads)
	if n < 2 || c.heads[n-2].period != c.heads[n-1].period || c.heads[n-2].PointBytes() > maxHeadBytes {
		return
	}
	earlier := c.heads[n-2]
	later := c.heads[n-1]
	c.sh.changing(func() {
		earlier.Absorb(later.Head)
		for number, points := range later.points {
			earlier.count(uint32(number), points, later.bytes[number])
		}
		c.sh.heads = slices.Delete(c.sh.heads, n-1, n)
	})
	later.Free()
}

// install swaps the captured heads for the new files, and then lets the evicted
// series go. In that order, a reader that misses a series in memory finds it on disk.
func (c *snapshot) install() {
	sh, next := c.sh, c.next
	var old *files
	var held bool
	sh.changing(func() {
		old = sh.files
		for i, t := range c.tenants {
			sh.tenantsByNumber[i].sealedMaxT = t.sealedMaxT
		}
		sh.setFiles(&next)
		sh.noteExpiryOfBackfills(sh.served.Sealed)
		sh.deleted.Store(new(slices.Clone(sh.tombstones().after(c.served.Purged))))
		sh.heads = slices.Delete(sh.heads, 0, len(c.heads))
		held = sh.captured == c.served
		if held {
			sh.captured = &history{}
		}
	})
	if held {
		c.served.release()
	}
	for _, g := range c.heads {
		g.Free()
	}
	for _, f := range old.all() {
		if !next.holds(f.Table) {
			f.Close()
		}
	}
	c.discard(&next)
	c.evict()
}
