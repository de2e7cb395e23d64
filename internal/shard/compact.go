package shard

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/shard/chunkfile"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/table"
)

const (
	// maxFileBytes bounds how long one merge can delay a snapshot.
	maxFileBytes = 512 << 20
	// A file is written over at most this part of the retention, so that files expire whole, and soon.
	filesPerRetention = 5
	// A tenant's expired points stay no longer than this in a file that others keep alive.
	maxOverdue = 24 * time.Hour
)

// A compaction expires and merges the files of one kind.
type compaction struct {
	*snapshot
	kind     fileKind
	merge    func(context.Context, *table.Writer, []*table.Table, func(tenant uint32) int64) error
	horizons []int64 // by tenant's number
}

// compact is best effort: a snapshot that fails would keep the log from being cut,
// and so make a full disk worse.
func (c *snapshot) compact(idle bool) {
	cfg := &c.sh.store.cfg
	cutoffs := make([]int64, len(c.tenants))
	wall := cfg.Clock.Now().UnixMilli()
	var maxSpan int64
	for number, t := range c.tenants {
		retention := cfg.Retention(t.name)
		cutoffs[number] = retentionCutoff(retention, c.clock, wall)
		if retention <= 0 {
			retention = math.MaxInt64
		}
		maxSpan = max(maxSpan, retention.Milliseconds()/filesPerRetention)
	}
	// Partitions differ in how many files they gather, or all would come to their large merges together.
	gain := 2.5 + float64(c.sh.partition%8)/4
	if idle {
		gain = 1.25
	}
	for _, k := range []compaction{{c, chunkFiles, chunkfile.Merge, cutoffs}, {c, indexFiles, diskindex.Merge, cutoffs}} {
		err := k.expire()
		if list := c.next[k.kind]; err == nil {
			if from := mergeFrom(list, gain, maxSpan); from < len(list) {
				err = k.rewrite(from, len(list))
			}
		}
		err = c.sh.reportDamage(err)
		if err != nil && !errors.Is(err, ErrDamaged) && c.sh.lifetime.Err() == nil {
			cfg.Logger.Warn("cannot merge a shard's files; the next snapshot tries again",
				"partition", c.sh.partition, "error", err)
		}
	}
}

// mergeFrom returns the start of the longest run of latest files that is worth merging,
// or len(list). Only neighbours are merged, which keeps the order of the log. The result
// must be gain times its largest part, so a point is rewritten log(size)/log(gain) times.
func mergeFrom(list []file, gain float64, maxSpan int64) int {
	from := len(list)
	var total, largest int64
	for i, f := range slices.Backward(list) {
		total, largest = total+f.Size(), max(largest, f.Size())
		if f.damaged || total > maxFileBytes || list[len(list)-1].until-f.since > maxSpan {
			break
		}
		if float64(total) >= gain*float64(largest) {
			from = i
		}
	}
	return from
}

func (k compaction) expire() error {
	for i := len(k.next[k.kind]) - 1; i >= 0; i-- {
		f := k.next[k.kind][i]
		var expiredBytes int64
		alive, overdue := false, false
		for _, e := range f.Extents() {
			if h := k.horizons[e.Tenant]; e.MaxT < h {
				expiredBytes += int64(e.Bytes)
				overdue = overdue || e.MaxT+maxOverdue.Milliseconds() < h
			} else {
				alive = true
			}
		}
		if !alive {
			k.next[k.kind] = slices.Delete(k.next[k.kind], i, i+1)
		} else if (overdue || expiredBytes > f.Size()/3) && !f.damaged {
			if err := k.rewrite(i, i+1); err != nil {
				return err
			}
		}
	}
	return nil
}

// rewrite replaces some files with one, less what has expired.
func (k compaction) rewrite(from, to int) error {
	list := k.next[k.kind]
	var tables []*table.Table
	for _, f := range list[from:to] {
		tables = append(tables, f.Table)
	}
	v := list[to-1].provenance
	v.since = list[from].since
	merged, err := k.create(k.kind, v, func(w *table.Writer) error {
		return k.merge(k.sh.lifetime, w, tables, func(tenant uint32) int64 {
			if int(tenant) >= len(k.horizons) {
				return math.MinInt64
			}
			return k.horizons[tenant]
		})
	})
	if err != nil {
		list[from].damaged = errors.Is(err, ErrDamaged)
		return err
	}
	k.next[k.kind] = slices.Replace(list, from, to, merged...)
	return nil
}
