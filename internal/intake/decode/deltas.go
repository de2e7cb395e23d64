package decode

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/tenant"
)

// resourceMetricsOnce skips a message that repeats an earlier one to the byte, if it is the export of one process. That
// is an export and its retry, which a Collector has put into one batch. Other messages may well be alike, as those are
// that a Collector makes for two clients of StatsD. Their deltas add up, and answers warn that they may be a retry's.
func (d *otlpDecoder) resourceMetricsOnce(message []byte) error {
	var isOfOneProcess bool
	if len(d.exports) > 0 {
		if isOfOneProcess, d.isRepeat = d.exports[xxh3.Hash128(message)]; isOfOneProcess {
			return nil
		}
	}
	if err := d.resourceMetrics(message); err != nil || !d.hasDeltas {
		return err
	}
	const bytesPerExport = 48
	if !d.b.fits(bytesPerExport * (len(d.exports) + 1)) {
		return d.b.err
	}
	if d.exports == nil {
		d.exports = map[xxh3.Uint128]bool{}
	}
	d.exports[xxh3.Hash128(message)] = d.resource.namesOneProcess()
	return nil
}

func (a *attributes) namesSDK() bool { return a.get("telemetry.sdk.name") != nil }

func (a *attributes) namesOneProcess() bool {
	return a.namesSDK() || a.get("service.instance.id") != nil ||
		(a.get("process.pid") != nil && (a.get("host.name") != nil || a.get("host.id") != nil || a.get("container.id") != nil))
}

// A deltaKey names a series and a millisecond.
type deltaKey struct {
	labels xxh3.Uint128
	t      int64
}

// A deltaCopy names the deltas of a series and millisecond that are equal.
type deltaCopy struct {
	deltaKey
	tally xxh3.Uint128
}

const bytesPerCopy = 96

// A pendingDelta is one of a Builder's series that has yet to become a tally. It has one point or one histogram.
type pendingDelta struct {
	series int
	origin tally.Origin
}

// end closes a series of the current point, and notes its origin if it is a delta.
func (d *otlpDecoder) end() {
	b := d.b
	d.noteInfoTime()
	switch {
	case d.isMerged(b.open.pairs, 0):
		// The series' other spelling is stored, but the next request may have the two in another order.
		b.noteDoubt(&b.Merged, tenant.ConflictingSenders, d.suffixed, d.t-variant.Window.Milliseconds(), d.t)
		b.Drop("otlp_translation_strategy gives it the name and labels of another series, which was sent with other names or another unit; rename one of them")
		b.BreaksSettings = true
	case d.delta:
		d.noteRepeat()
		b.endDelta(d.origin)
	default:
		b.End()
	}
}

// noteRepeat follows each delta.
func (d *otlpDecoder) noteRepeat() {
	if d.isRepeat {
		d.b.noteDoubt(&d.b.Doubled, tenant.DoubledDeltas, d.suffixed, d.t, d.t)
	}
}

// endDelta is End for a series that has one delta.
func (b *Builder) endDelta(origin tally.Origin) {
	n := len(b.Series)
	b.end()
	if len(b.Series) > n {
		b.deltas = append(b.deltas, pendingDelta{n, origin})
	}
	b.cut()
}

// tallyDeltas makes one tally of the deltas that have the same labels and millisecond.
func (b *Builder) tallyDeltas() {
	if len(b.deltas) == 0 {
		return
	}
	const bytesPerDelta = 160
	if b.scratch += bytesPerDelta * len(b.deltas); !b.fits(0) {
		return
	}
	for _, group := range b.groupDeltas() {
		sum := b.tallyOf(group)
		if b.err != nil {
			return
		}
		s := &b.Series[group[0].series]
		t := timeOf(s)
		for _, d := range group {
			part := &b.Series[d.series]
			b.Points, b.Histograms = b.Points-len(part.Points), b.Histograms-len(part.Histograms)
			part.Points, part.Histograms = nil, nil
		}
		if tally.IsNumber(sum) {
			b.Points++
		} else {
			b.Histograms++
		}
		b.histograms = append(b.histograms, model.Histogram{T: t, Data: sum})
		s.Histograms = slices.Clip(b.histograms[len(b.histograms)-1:])
	}
	b.Series = slices.DeleteFunc(b.Series, func(s model.Series) bool { return len(s.Points)+len(s.Histograms) == 0 })
}

func timeOf(s *model.Series) int64 {
	if len(s.Points) > 0 {
		return s.Points[0].T
	}
	return s.Histograms[0].T
}

// groupDeltas returns the deltas of each series and millisecond, in the order of the request.
func (b *Builder) groupDeltas() (groups [][]pendingDelta) {
	positions := make(map[deltaKey]int, len(b.deltas))
	groups = make([][]pendingDelta, 0, len(b.deltas))
	for i, d := range b.deltas {
		s := &b.Series[d.series]
		key := deltaKey{xxh3.Hash128(s.Labels), timeOf(s)}
		if at, seen := positions[key]; seen {
			groups[at] = append(groups[at], d)
		} else {
			positions[key] = len(groups)
			groups = append(groups, b.deltas[i:i+1:i+1])
		}
	}
	return groups
}

// tallyOf returns the tally of one group of deltas. Equal ones are numbered, so that each counts.
func (b *Builder) tallyOf(group []pendingDelta) []byte {
	if len(group) == 1 && b.parts == nil {
		return b.appendTally(group[0])
	}
	if b.copies == nil {
		b.copies = map[deltaCopy]uint64{}
	}
	s := &b.Series[group[0].series]
	key := deltaCopy{deltaKey: deltaKey{xxh3.Hash128(s.Labels), timeOf(s)}}
	var parts [][]byte
	size := 0
	for _, d := range group {
		part := b.appendTally(d)
		key.tally = xxh3.Hash128(part)
		if earlier := b.copies[key]; earlier > 0 {
			d.origin.Copy += earlier
			part = b.appendTally(d)
		}
		b.copies[key]++
		parts, size = append(parts, part), size+len(part)
	}
	if !b.fits(3 * size) {
		return nil
	}
	sum := tally.Join(parts)
	if allCount, _ := tally.Find(tally.Concat(parts), sum); !allCount {
		why := "it has both a number and a histogram at one time; give the two metrics different names"
		if len(sum) >= tally.FullBytes {
			why = "it has too many deltas in one millisecond; keep the attributes that tell their streams apart"
		}
		b.Reject("series %.300s: %s", s.Labels.WithoutHalf().String(), why)
	}
	b.data = append(b.data, sum...)
	return slices.Clip(b.data[len(b.data)-len(sum):])
}

// appendTally adds the tally of one delta to the arena, and returns it. It returns nil if there is no room.
func (b *Builder) appendTally(d pendingDelta) []byte {
	if !b.fits(0) {
		return nil
	}
	start := len(b.data)
	if s := &b.Series[d.series]; len(s.Points) > 0 {
		b.data = tally.AppendNumber(b.data, s.Points[0].V, d.origin)
	} else {
		b.data = tally.AppendHistogram(b.data, s.Histograms[0].Data, d.origin)
	}
	return slices.Clip(b.data[start:])
}

// restoreTally adds a copy of a tally that a cluster has once stored to the open series.
func (b *Builder) restoreTally(t int64, data []byte) {
	err := tally.Check(data, func(h *histogram.FloatHistogram) error {
		return cmp.Or(b.validate(h), checkZeroThreshold(h.ZeroThreshold))
	})
	switch {
	case t < b.rules.MinT || t > b.rules.MaxT:
		b.outOfBounds(t)
	case err != nil:
		b.Invalidate("the deltas at %s are invalid: %v", formatTimestamp(t), err)
	case b.fits(len(data)):
		b.data = append(codec.Double(b.data, len(data)), data...)
		kept := slices.Clip(b.data[len(b.data)-len(data):])
		b.histograms = append(codec.Double(b.histograms, 1), model.Histogram{T: t, Data: kept})
	}
}
