package shard

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/chunkfile"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A replica's own files last only until their period is sealed, so compressing them further would be
// wasted work. But a read of the last hour takes a page from each, so merges keep them few, and copy chunks as they are.
const (
	maxChunkFiles = 3
	maxIndexFiles = 4
	// A merge must make a file mergeGain times as large as its largest input.
	mergeGain = 3
	// maxFileBytes bounds how long one merge can delay a snapshot.
	maxFileBytes = 512 << 20
)

type mergeFunc func(context.Context, *table.Writer, []*table.Table, func(tenant uint32) int64) error

// mergeFiles is best effort: a snapshot that failed would keep the log from being trimmed,
// and so make a full disk worse.
func (c *snapshot) mergeFiles(ctx context.Context) {
	c.writingFor = ""
	err := c.guard(ctx, "merge of files", func(context.Context) error {
		return errors.Join(
			c.mergeOnePeriod(chunkFiles, maxChunkFiles, chunkfile.Merge),
			c.mergeOnePeriod(indexFiles, maxIndexFiles, diskindex.Merge),
		)
	})
	err = c.sh.reportDamage(err)
	if err != nil && !errors.Is(err, ErrDamaged) && c.sh.lifetime.Err() == nil {
		c.sh.store.cfg.Logger.Warn("cannot merge a shard's files; the next snapshot tries again", "partition", c.sh.partition, "error", err)
	}
}

// mergeOnePeriod merges some files of the latest period that has too many.
func (c *snapshot) mergeOnePeriod(kind fileKind, maxFiles int, merge mergeFunc) error {
	list := c.next[kind]
	for end := len(list); end > 0; {
		period := list[end-1].period
		start := slices.IndexFunc(list, func(f file) bool { return f.period == period })
		// A period that is still here after the next has ended is waiting for the bucket, perhaps for days.
		if end-start > maxFiles || period+1 < c.period.number {
			if from := start + mergeFrom(list[start:end]); from < end {
				return c.rewrite(kind, from, end, merge)
			}
		}
		end = start
	}
	return nil
}

// mergeFrom returns the start of the longest run of latest files that is worth merging,
// or len(list). Only neighbours are merged, which keeps the order of the log.
func mergeFrom(list []file) int {
	from := len(list)
	var total, largest int64
	for i, f := range slices.Backward(list) {
		total += f.Size()
		largest = max(largest, f.Size())
		if f.damaged || total > maxFileBytes {
			break
		}
		if total >= mergeGain*largest {
			from = i
		}
	}
	return from
}

// rewrite replaces some files with one, less what has expired.
func (c *snapshot) rewrite(kind fileKind, from, to int, merge mergeFunc) error {
	list := c.next[kind]
	var tables []*table.Table
	for _, f := range list[from:to] {
		tables = append(tables, f.Table)
	}
	cfg := &c.sh.store.cfg
	confirmed := cfg.ConfirmRetention(c.sh.lifetime)
	retentions := make([]block.Retention, len(c.tenants))
	for number, t := range c.tenants {
		retention := cfg.Retention(t.name)
		retentions[number] = block.Retention{Duration: retention, Cutoff: c.sh.cutoff(retention, 0)}
	}
	if confirmed {
		c.sh.withConsent(c.sh.lifetime, func(number int) string { return c.tenants[number].name }, retentions, c.next[chunkFiles])
	}
	merged, err := c.create(kind, list[to-1].provenance, func(w *table.Writer) error {
		return merge(c.sh.lifetime, w, tables, func(tenant uint32) int64 {
			if int(tenant) < len(c.tenants) {
				c.writingFor = c.tenants[tenant].name
			}
			if !confirmed || int(tenant) >= len(retentions) {
				return math.MinInt64
			}
			return retentions[tenant].Cutoff
		})
	})
	if err != nil {
		list[from].damaged = errors.Is(err, ErrDamaged)
		return err
	}
	c.next[kind] = slices.Replace(list, from, to, merged...)
	return nil
}
