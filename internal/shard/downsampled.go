package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A downsampledRead gathers the downsampled points of one series, apart from its raw ones.
//
// Each block was downsampled by itself, so its choice is right only if nothing else has changed
// that stretch of the series. Where a late point, a deletion or the retention has, raw points are read.
type downsampledRead struct {
	need downsample.Need
	// A block that begins before wholeFrom has expired in part.
	wholeFrom int64
	points    downsample.Points
	runs      []downsampledRun
}

// A downsampledRun is the part of the points that came from one block.
type downsampledRun struct{ from, to int }

func (d *downsampledRead) begin(sel *Selection, minT int64, rawOnly bool) {
	d.reset()
	d.need = sel.Downsampled
	if rawOnly || sel.Latest {
		d.need = downsample.Raw
	}
	d.wholeFrom = math.MinInt64
	if minT > sel.MinT {
		d.wholeFrom = minT
	}
}

func (d *downsampledRead) reset() {
	d.points.Truncate(0)
	d.runs = d.runs[:0]
}

func (d *downsampledRead) mayUse(b *sealedBlock) bool {
	return d.need != downsample.Raw && b.Downsampled && b.MinT >= d.wholeFrom
}

// readDownsampled reports false if the block has no rows for the series that meet the need.
func (r *reader) readDownsampled(c *table.Cursor, t *table.Table, minT, maxT int64) (bool, error) {
	d := &r.downsampled
	key := block.DownsampledKey(r.key)
	from := d.points.Len()
	c.Use(t)
	found := false
	for ok := c.Seek(key[:]); ok && bytes.Equal(c.Key(), key[:]); ok = c.Next() {
		var err error
		found, err = downsample.Decode(&d.points, c.Value(), d.need, minT, maxT)
		if err != nil {
			c.Fail(err)
		}
		if !found {
			break
		}
	}
	if c.Err() != nil || !found {
		d.points.Truncate(from)
		return false, c.Err()
	}
	if to := d.points.Len(); to > from {
		d.runs = append(d.runs, downsampledRun{from, to})
	}
	return true, r.meter.Add(d.points.Len()-from, 0)
}

// addDownsampled merges the downsampled points in [minT, maxT] into r.points, which are normalized, and sets into.Skipped.
// It reports false if a run overlaps another or a raw point.
func (r *reader) addDownsampled(into *Samples, minT, maxT int64) bool {
	d := &r.downsampled
	if len(r.points.H) > 0 {
		return false
	}
	raw := &r.recent
	raw.Reset()
	raw.Add(&r.points, 0, r.points.Len())
	r.points.Reset()
	var total int64
	add := func(t int64, v float64, skipped int64) {
		if t >= minT && t <= maxT {
			total += skipped
			r.points.AddFloat(t, v)
			into.Skipped = append(into.Skipped, total)
		}
	}
	times := d.points.T
	slices.SortFunc(d.runs, func(a, b downsampledRun) int { return cmp.Compare(times[a.from], times[b.from]) })
	next := 0
	for n, run := range d.runs {
		for ; next < raw.Len() && raw.T[next] < times[run.from]; next++ {
			add(raw.T[next], raw.V[next], 0)
		}
		hasRawInside := next < raw.Len() && raw.T[next] <= times[run.to-1]
		if hasRawInside || (n > 0 && times[run.from] <= times[d.runs[n-1].to-1]) {
			into.Skipped = into.Skipped[:0]
			return false
		}
		for i := run.from; i < run.to; i++ {
			add(times[i], d.points.V[i], d.points.Skipped[i])
		}
	}
	for ; next < raw.Len(); next++ {
		add(raw.T[next], raw.V[next], 0)
	}
	return true
}
