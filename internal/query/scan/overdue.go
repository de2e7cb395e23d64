package scan

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// appendIfOverdue is appendIfLagging for an outlook that asks for gaps.
func (x *execution) appendIfOverdue(ctx context.Context, dst []byte, c *cursor) ([]byte, error) {
	gaps, err := FindGaps(ctx, x.Outlook, x.layout, c.set, c.index, &c.samples)
	c.read += len(c.samples.T) + len(c.samples.Histograms)
	if err != nil || len(gaps) == 0 {
		return dst, err
	}
	dst = codec.AppendBytes(append(binary.AppendVarint(dst, 0), flagGaps), c.labels())
	return codec.AppendList(dst, gaps, func(b []byte, g watermark.Gap) []byte {
		return codec.AppendBool(codec.AppendBool(codec.AppendVarints(b, g.After, g.Due, g.Until), g.Paced), g.Unsure)
	}), nil
}

func readGap(r *codec.Reader) watermark.Gap {
	return watermark.Gap{After: r.Varint(), Due: r.Varint(), Until: r.Varint(), Paced: r.Bool(), Unsure: r.Bool()}
}

// FindGaps returns those of one series of a set that an outlook asks for, and its seams. The set must reach back as far as
// watermark.History asks. It overwrites the buffer.
func FindGaps(ctx context.Context, o *watermark.Outlook, layout tenant.Layout, set *shard.Set, i int, buffer *shard.Samples) ([]watermark.Gap, error) {
	var reshardings []int64
	for n, span := range layout.Spans {
		if n > 0 && span.End() >= o.Tenant-watermark.History {
			reshardings = append(reshardings, span.Crossing(set.ID(i)))
		}
	}
	halves, from, to := set.Halves(i)
	all := make([]watermark.Evidence, 0, 2)
	var seams []watermark.Gap
	for half := from; half < to; half++ {
		if halves.LastWrite(half).Via == 0 {
			continue // A rule writes its windows in order, and its readers wait for it.
		}
		e, err := readRhythm(ctx, o, halves, half, buffer)
		if err != nil {
			return nil, err
		}
		seams = append(seams, e.SeamsOf(reshardings)...)
		if half+1 < to { // The next half takes the buffer.
			stale := make([]bool, len(e.Times))
			for n := range stale {
				stale[n] = e.IsStale(n)
			}
			e.Times, e.IsStale = slices.Clone(e.Times), func(n int) bool { return stale[n] }
		}
		all = append(all, e)
	}
	return append(o.GapsOf(all...), seams...), nil
}

// readRhythm reads only as much of the history that an outlook allows as it takes to know the series' step.
func readRhythm(ctx context.Context, o *watermark.Outlook, set *shard.Set, i int, buffer *shard.Samples) (watermark.Evidence, error) {
	recent := *o
	for more := int64(0); ; more = 4*more + watermark.History {
		recent.Tenant = max(o.Overdue.From-1-more, o.Tenant)
		e, err := readEvidence(ctx, &recent, set, i, buffer)
		if err != nil || e.ShowsRhythm() || recent.Tenant == o.Tenant {
			return e, err
		}
	}
}
