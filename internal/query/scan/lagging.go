package scan

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A LaggingSeries is a selected series whose watermark is before the limit of the request's outlook, or one that vouches
// or has dropped points.
type LaggingSeries struct {
	Labels    model.Labels
	Watermark int64
	// Awaited says that the series was running, and stopped during a trouble.
	Awaited bool
	// Stays is as in watermark.Outlook.Stays. It is never set for a pair.
	Stays bool `json:"-"`
	// Vouches is as in watermark.Outlook.Vouches.
	Vouches bool `json:",omitempty"`
	// Omitted says that the results lack the series, as Request.CompleteBeyond has asked.
	Omitted bool `json:"-"`
	// Dropped is as in watermark.Outlook.Dropped.
	Dropped []watermark.Span `json:"-"`
	// Gaps are as in watermark.Outlook.GapsOf.
	Gaps []watermark.Gap `json:"-"`
}

// The flags of a lagging series.
const (
	flagAwaited = 1 << iota
	flagVouches
	flagOmitted
	flagDropped
	flagStays
	flagGaps
)

// An omission is the series that the tasks pass over. It is filled before they run, and then sealed.
type omission struct {
	mu     sync.Mutex
	labels map[string]bool
	sealed bool
}

// add reports false for a series that has been found too late, since the tasks may have read it.
func (o *omission) add(c *cursor) bool {
	if o.sealed {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.labels == nil {
		o.labels = map[string]bool{}
	}
	o.labels[string(c.labels())] = true
	return true
}

func (o *omission) has(c *cursor) bool {
	return o.sealed && len(o.labels) > 0 && o.labels[string(c.labels())]
}

// runWithLagging runs the tasks, and adds to their results the lagging series among those that they select.
//
// Those are found first, on the replicas that the tasks then read, so a series that had no gap
// has none in the results. If series were created meanwhile, those have to be checked as well.
func (x *execution) runWithLagging(ctx context.Context) ([]pieces, error) {
	checks := make([]check, len(x.Tasks))
	for i, t := range x.Tasks {
		c := &checks[i]
		c.task = Task{Kind: Points, Matchers: t.Matchers, Tags: t.Tags, MinT: min(t.MinT, x.Outlook.Tenant-watermark.History), MaxT: math.MaxInt64}
		if err := x.compile(ctx, &c.task); err != nil {
			return nil, err
		}
		if err := x.checkAll(ctx, c); err != nil {
			return nil, err
		}
	}
	x.omitted.sealed = true
	results, err := x.run(ctx)
	if err != nil {
		return nil, err
	}
	lagging := make([]pieces, len(checks))
	for i := range checks {
		if err := x.checkAgain(ctx, &checks[i]); err != nil {
			return nil, err
		}
		lagging[i] = checks[i].lagging
	}
	if x.LaggingByTask {
		return append(results, lagging...), nil
	}
	return append(results, slices.Concat(lagging...)), nil
}

// A check finds which of one task's series are lagging.
type check struct {
	// task selects every series that the original could come to select when more points arrive.
	task    Task
	lagging pieces
	series  int64
}

// checkAll looks at every series. They do not count against the request's limit a second time.
func (x *execution) checkAll(ctx context.Context, c *check) error {
	counted, moved := x.series, x.moved
	defer func() { x.series, x.moved = counted, moved }()
	x.series, x.moved = 0, 0
	if x.Check != CheckNever {
		defer x.points.Store(x.points.Load()) // A panel that fits its limit in good health must fit while its tenant is held.
	}
	found, err := x.collect(ctx, &c.task, x.appendIfLagging)
	c.lagging = append(c.lagging, found...)
	c.series = x.series
	return err
}

// checkAgain looks at the series again if they are no longer the same in number.
func (x *execution) checkAgain(ctx context.Context, c *check) error {
	memory := x.lease.Loan()
	set, err := x.cfg.Store.Select(ctx, x.selection(&c.task), memory)
	if err != nil {
		return err
	}
	selected := int64(set.Len())
	set.Close()
	memory.Repay()
	if selected == c.series {
		return nil
	}
	return x.checkAll(ctx, c)
}

func (x *execution) appendIfLagging(ctx context.Context, dst []byte, c *cursor) ([]byte, error) {
	if x.Outlook.AsksForOverdue() {
		return x.appendIfOverdue(ctx, dst, c)
	}
	if !x.Outlook.AsksForLagging() && x.Outlook.PromotedAt == 0 && !mayDrop(c.set, c.index) {
		return dst, nil
	}
	if isOver, err := x.isPastPart(ctx, c); isOver || err != nil {
		return dst, err
	}
	d, halves, err := checkHalves(ctx, x.Outlook, c.set, c.index, &c.samples)
	if x.FollowsTargets && x.Background && x.Outlook.AsksForLagging() {
		x.lateHalves.note(halves)
		d = x.withoutLateHalves(d, halves)
	}
	c.read += len(c.samples.T) + len(c.samples.Histograms)
	if err != nil || (d.Watermark >= x.Outlook.Limit && !d.Vouches && d.Dropped == nil) {
		return dst, err
	}
	var flags byte
	if d.Awaited {
		flags |= flagAwaited
	}
	if d.Stays {
		flags |= flagStays
	}
	if d.Vouches {
		flags |= flagVouches
	}
	if d.Dropped != nil {
		flags |= flagDropped
	}
	if x.CompleteBeyond != 0 && d.Watermark <= x.CompleteBeyond && x.omitted.add(c) {
		flags |= flagOmitted
	}
	dst = append(binary.AppendVarint(dst, d.Watermark), flags)
	dst = codec.AppendBytes(dst, c.labels())
	if d.Dropped != nil {
		dst = codec.AppendList(dst, d.Dropped, appendSpan)
	}
	return dst, nil
}

// isPastPart reports whether a series has moved to another partition, and the watermark has passed the time of its first
// point there. The part that it has left only looks silent, and the other shows whatever it lacks.
func (x *execution) isPastPart(ctx context.Context, c *cursor) (bool, error) {
	o, id, here := x.Outlook, c.set.ID(c.index), c.set.Partition(c.index)
	if len(x.layout.Spans) < 2 || !o.AsksForLagging() || len(o.Outages) > 0 || x.layout.Route(id, math.MaxInt64) == here || x.layout.Route(id, o.Tenant) == here {
		return false, nil
	}
	halves, from, to := c.set.Halves(c.index)
	for half := from; half < to; half++ {
		if e, err := readEvidence(ctx, o, halves, half, &c.samples); err != nil || !e.WasDueAgainBy(o.Tenant) {
			return false, err
		}
	}
	return true, nil
}

// mayDrop reports whether a series, or a half of a pair, may lack the points of an outage. It reads no point.
func mayDrop(set *shard.Set, i int) bool {
	halves, from, to := set.Halves(i)
	for half := from; half < to; half++ {
		if halves.LastWrite(half).Via&model.SourceMayDrop != 0 || isUsageSeries(halves, half) {
			return true
		}
	}
	return false
}

func isUsageSeries(set *shard.Set, i int) bool {
	return set.LastWrite(i).Via == 0 && bytes.HasPrefix(set.Labels(i, nil).Get(model.MetricName), []byte(model.UsagePrefix))
}

func appendSpan(b []byte, s watermark.Span) []byte { return codec.AppendVarints(b, s.From, s.To) }

func readSpan(r *codec.Reader) watermark.Span {
	return watermark.Span{From: r.Varint(), To: r.Varint()}
}

// CheckSeries compares an outlook with one series of a set, which must reach back as far as watermark.History asks.
// It leaves out the labels, and overwrites the buffer.
//
// The halves of a pair are checked apart, because their merged points would hide which sender stopped when. The pair is
// complete as far as both halves are, and also as far as either has come without any gap.
func CheckSeries(ctx context.Context, o *watermark.Outlook, set *shard.Set, i int, buffer *shard.Samples) (LaggingSeries, error) {
	d, _, err := checkHalves(ctx, o, set, i, buffer)
	return d, err
}

// checkHalves is CheckSeries, and for a pair also returns how far each half has come.
func checkHalves(ctx context.Context, o *watermark.Outlook, set *shard.Set, i int, buffer *shard.Samples) (_ LaggingSeries, each []progress, _ error) {
	halves, from, to := set.Halves(i)
	mark := int64(math.MaxInt64)
	awaited, vouches, stays, hasWholeHalf := false, false, false, false
	var dropped []watermark.Span
	unbroken := int64(math.MinInt64)
	failedAt, err := failedScrapes(ctx, set, i, buffer)
	if err != nil {
		return LaggingSeries{}, nil, err
	}
	for half := from; half < to; half++ {
		e, err := readEvidence(ctx, o, halves, half, buffer)
		if err != nil {
			return LaggingSeries{}, nil, err
		}
		own, isAwaited := o.Series(e)
		gaps := o.Dropped(e)
		dropped, hasWholeHalf = append(dropped, gaps...), hasWholeHalf || o.IsWholeThroughTakeover(e, gaps)
		mark = min(mark, own)
		awaited = awaited || isAwaited
		stays = isAwaited && to-from == 1 && o.Stays(e, own)
		vouches = vouches || (!isAwaited && o.Vouches(e))
		failed := func(i int) bool { return failedAt != nil && failedAt(half-from, e.Times[i]) }
		if to-from == 1 && failedAt != nil {
			mark = min(mark, unseenHalf(o, e, failed))
			stays = stays && mark == own
		}
		if to-from > 1 {
			each = append(each, progress{halves.ID(half).Rank(), own, unbrokenUntil(*o, e, failed), isAwaited, len(e.Times) > 0})
			unbroken = max(unbroken, each[len(each)-1].unbroken)
		}
	}
	if hasWholeHalf {
		dropped = nil
	}
	return LaggingSeries{
		Watermark: max(mark, unbroken), Awaited: awaited && unbroken < o.Limit, Stays: stays, Vouches: vouches, Dropped: dropped,
	}, each, nil
}

func readEvidence(ctx context.Context, o *watermark.Outlook, set *shard.Set, i int, buffer *shard.Samples) (watermark.Evidence, error) {
	if err := readHistory(ctx, set, i, o, buffer); err != nil {
		return watermark.Evidence{}, err
	}
	// This comes second, so that it tells of every write whose points were read.
	write := set.LastWrite(i)
	e := watermark.Evidence{Times: buffer.T, At: write.At, Lag: write.Lag, Target: set.ID(i).TargetHash(), Sender: write.Sender, Recorded: write.Via == 0}
	if !write.Ended {
		e.Via, e.Roams, e.MayDrop = write.Via, write.Roams, write.Via&model.SourceMayDrop != 0
	}
	e.MayDrop = e.MayDrop || (len(o.Outages) > 0 && isUsageSeries(set, i))
	if o.NeedsLabels() {
		e.Labels = set.Labels(i, nil)
	}
	if set.ID(i).IsDelta() {
		e.Delta, e.Shared, e.HasTarget = true, write.Shared, watermark.HasTarget(set.Labels(i, nil))
	}
	if len(buffer.Histograms) > 0 {
		e.Times = slices.Clone(e.Times)
		for _, h := range buffer.Histograms {
			e.Times = append(e.Times, h.T)
		}
		slices.Sort(e.Times)
	}
	e.IsStale = func(i int) bool {
		if at, isFloat := slices.BinarySearch(buffer.T, e.Times[i]); isFloat {
			return value.IsStaleNaN(buffer.V[at])
		}
		at, _ := slices.BinarySearchFunc(buffer.Histograms, e.Times[i], func(h model.Histogram, t int64) int { return cmp.Compare(h.T, t) })
		return model.IsStaleHistogram(buffer.Histograms[at].Data)
	}
	return e, nil
}

// AppendLagging decodes one of the results that an outlook adds to a request. The labels are parts of it.
func AppendLagging(lagging []LaggingSeries, result []byte) ([]LaggingSeries, error) {
	r := codec.NewReader(result)
	for r.Err() == nil && r.Len() > 0 {
		mark, flags := r.Varint(), r.Byte()
		d := LaggingSeries{Watermark: mark, Awaited: flags&flagAwaited != 0, Vouches: flags&flagVouches != 0, Labels: r.Bytes()}
		d.Omitted, d.Stays = flags&flagOmitted != 0, flags&flagStays != 0
		if flags&flagDropped != 0 {
			d.Dropped = codec.ReadList(r, readSpan)
		}
		if flags&flagGaps != 0 {
			d.Gaps = codec.ReadList(r, readGap)
		}
		if !d.Labels.Valid() {
			r.Fail("labels are not in the canonical encoding")
		}
		lagging = append(lagging, d)
	}
	return lagging, r.Finish()
}
