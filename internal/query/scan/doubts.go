package scan

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A Doubt is a selected series whose watermark is before the limit of the request's outlook.
type Doubt struct {
	Labels    model.Labels
	Watermark int64
	// Awaited says that the series was running, and stopped during a trouble.
	Awaited bool
}

// runWithDoubts runs the tasks, and adds one more result: the doubts about the series that they select.
//
// Doubts are found first, on the replicas that the tasks then read, so a series that had no gap
// has none in the results. If series were created meanwhile, those have to be judged as well.
func (x *execution) runWithDoubts(ctx context.Context) ([]pieces, error) {
	doubts, judged, err := x.findDoubts(ctx)
	if err != nil {
		return nil, err
	}
	results, err := x.run(ctx)
	if err != nil {
		return nil, err
	}
	selected, err := x.countForDoubts(ctx)
	if err != nil {
		return nil, err
	}
	if selected != judged {
		more, _, err := x.findDoubts(ctx)
		if err != nil {
			return nil, err
		}
		doubts = append(doubts, more...)
	}
	return append(results, doubts), nil
}

// doubtTask widens a task to every series that it could come to select when more points arrive.
func (x *execution) doubtTask(t *Task) *Task {
	return &Task{Kind: Points, Matchers: t.Matchers, MinT: min(t.MinT, x.Outlook.Tenant-watermark.History), MaxT: math.MaxInt64}
}

// findDoubts also returns how many series it judged. They do not count against the request's limit a second time.
func (x *execution) findDoubts(ctx context.Context) (doubts pieces, judged int64, err error) {
	counted := x.series
	defer func() { x.series = counted }()
	x.series = 0
	for i := range x.Tasks {
		found, err := x.collect(ctx, x.doubtTask(&x.Tasks[i]), x.appendDoubt)
		if err != nil {
			return nil, 0, err
		}
		doubts = append(doubts, found...)
	}
	return doubts, x.series, nil
}

func (x *execution) countForDoubts(ctx context.Context) (selected int64, err error) {
	err = x.turn(ctx, func(ctx context.Context) error {
		for i := range x.Tasks {
			set, err := x.cfg.Store.Select(ctx, x.selection(x.doubtTask(&x.Tasks[i])))
			if err != nil {
				return err
			}
			selected += int64(set.Len())
			set.Close()
		}
		return nil
	})
	return selected, err
}

func (x *execution) appendDoubt(dst []byte, c *cursor) ([]byte, error) {
	err := c.set.ReadFrom(c.index, x.Outlook.Tenant-watermark.History, &c.samples)
	if err != nil {
		return dst, err
	}
	c.read += len(c.samples.T) + len(c.samples.Histograms)
	mark, awaited := seriesWatermark(x.Outlook, &c.samples)
	if mark >= x.Outlook.Limit {
		return dst, nil
	}
	dst = codec.AppendBool(binary.AppendVarint(dst, mark), awaited)
	return codec.AppendBytes(dst, c.labels()), nil
}

// seriesWatermark is watermark.Outlook.Series for the samples of a shard.
func seriesWatermark(o *watermark.Outlook, s *shard.Samples) (mark int64, awaited bool) {
	times := s.T
	if len(s.Histograms) > 0 {
		times = slices.Clone(times)
		for _, h := range s.Histograms {
			times = append(times, h.T)
		}
		slices.Sort(times)
	}
	return o.Series(times, func(i int) bool {
		at, isFloat := slices.BinarySearch(s.T, times[i])
		return isFloat && value.IsStaleNaN(s.V[at])
	})
}

// AppendDoubts decodes the last result of a request that had an outlook. The labels are parts of it.
func AppendDoubts(doubts []Doubt, result []byte) ([]Doubt, error) {
	r := codec.NewReader(result)
	for r.Err() == nil && r.Len() > 0 {
		d := Doubt{Watermark: r.Varint(), Awaited: r.Bool(), Labels: r.Bytes()}
		if !d.Labels.Valid() {
			r.Fail("labels are not in the canonical encoding")
		}
		doubts = append(doubts, d)
	}
	return doubts, r.Finish()
}
