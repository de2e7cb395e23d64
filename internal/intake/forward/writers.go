package forward

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/shard"
)

// The leader moves a second writer's points to a half of their series, within their batch. So they are stored by the same
// entry as the rest, and the intake hears of them only in the ack, which still counts series as the intake sent them.

// The judge may fill a hundredth of a node's memory, up to 128 MiB.
const memoryPerContest, mostContests = 100 * variant.BytesPerContest, 128 << 20 / variant.BytesPerContest

// A Rivalry describes the series of a batch that have several writers.
type Rivalry struct {
	// Since is when the writers of any of those series may have begun to mix.
	Since int64
	// Holder has the first series that the ack names, and Rival has written it too.
	Holder, Rival variant.Variant
}

// Rivalry returns that of an Apart, and the ack that the batch would have had otherwise.
func (a *Ack) Rivalry() (_ Rivalry, otherwise Ack) {
	r := codec.NewReader([]byte(a.Detail))
	rivalry := Rivalry{r.Varint(), variant.Variant(r.Varint()), variant.Variant(r.Varint())}
	if _, otherwise = readAck(r); r.Finish() != nil {
		otherwise = Ack{Outcome: Uncompared, Detail: "the answer of its leader cannot be read"}
	}
	return rivalry, otherwise
}

const onlyHalves = "halves"

// NeedsOnlyLabels reports whether an UnknownSeries names running series, whose labels the leader needs for their halves. No
// limit may refuse those, or a wrong verdict would cost samples after all. A series has only a few halves so freely.
func (a *Ack) NeedsOnlyLabels() bool { return a.Outcome == UnknownSeries && a.Detail == onlyHalves }

// A parting is what has been made of a batch for its second writers.
type parting struct {
	// origins has, for each series of the new batch, its position in the one that was sent.
	origins []int
	// rivalled are the positions there of the series that have several writers.
	rivalled []int
	rivalry  Rivalry
	// refused is what a v11Refusal counts.
	refused Loss
}

// amend returns the ack of the batch that was sent, given that of the new one.
func (p *parting) amend(ack Ack) Ack {
	if p == nil {
		return ack
	}
	positions := make([]int, len(ack.Series))
	for n, i := range ack.Series {
		positions[n] = p.origins[i]
	}
	ack.Series = slices.Compact(positions)
	switch {
	case len(p.rivalled) == 0 || (ack.Outcome != Stored && ack.Outcome != Repeated && ack.Outcome != Conflict):
		return ack
	case p.refused != Loss{}:
		return p.v11Refusal(ack)
	}
	detail := codec.AppendVarints(nil, p.rivalry.Since, int64(p.rivalry.Holder), int64(p.rivalry.Rival))
	return Ack{Outcome: Apart, Series: p.rivalled, Detail: string(appendAck(detail, 0, ack))}
}

// judgeWriters sets t.verdicts for the batch in s. A series whose variant is its last one costs a comparison.
func (h *AppendHandler) judgeWriters(replica *partition.Replica, variants []byte, s *scratch, t *admittedBatch) *Ack {
	if len(variants) == 0 {
		return nil
	}
	p := &s.batch
	if err := s.variants.Decode(variants, p.Series); err != nil {
		return &Ack{Outcome: Malformed, Detail: "its variants: " + err.Error()}
	}
	s.writers = slices.Grow(s.writers[:0], len(p.Series))[:len(p.Series)]
	for i, v := range s.variants.Series {
		s.writers[i] = v.Kept(&p.Series[i])
	}
	replica.Shard().SwapWriters(p.Tenant, s.serials, s.writers, func(c shard.WriterChange) uint32 {
		i := c.Position
		keep, verdict := h.judge.Decide(variant.Case{
			Key:  variant.Key{Partition: replica.ID(), Series: p.Series[i].ID},
			Sent: &p.Series[i], Stream: s.variants.Series[i], Mixed: s.variants.Mixed[i],
			IsNew: c.IsNew, Kept: c.Kept, Newest: c.Newest, NewestOf: c.NewestOf, Term: s.term, Now: h.cfg.Clock.Mono(),
			Refuses: h.cfg.Replicas.ClusterVersion().WritesV11(),
		})
		if verdict != nil {
			if t.verdicts == nil {
				t.verdicts = map[int]*variant.Verdict{}
			}
			t.verdicts[i], t.moved = verdict, s.moved
		}
		return keep
	})
	return nil
}

// partWriters carries out a batch's verdicts, and admits the result in its place, since the halves may be new series.
// If that fails it returns the ack, and t then holds nothing more than before.
func (h *AppendHandler) partWriters(ctx context.Context, replica *partition.Replica, t *admittedBatch) *Ack {
	var p batch.Batch
	if err := p.Decode(t.data); err != nil {
		return &Ack{Outcome: Malformed, Detail: err.Error()}
	}
	if failure := h.settle(ctx, replica, t, &p); failure != nil {
		return failure
	}
	parted := part(&p, t.verdicts)
	if h.cfg.Replicas.ClusterVersion().WritesV11() {
		parted.refuseInV11(&p)
	}
	h.releaseMemory(*t)
	t.bytes, t.reserved = 0, 0
	s := h.scratch.Get().(*scratch)
	defer h.scratch.Put(s)
	s.moved = t.moved
	again, refusal := h.admit(replica, t.class, encodeAgain(&p), nil, s)
	if refusal != nil {
		ack := parted.amend(*refusal)
		isCrowded := func(i int) bool { return t.verdicts[i] == nil || t.verdicts[i].IsCrowded }
		if ack.Outcome == UnknownSeries && !slices.ContainsFunc(ack.Series, isCrowded) {
			ack.Detail = onlyHalves
		}
		return &ack
	}
	again.position, again.class, again.age, again.reachedAfter, again.parted = t.position, t.class, t.age, t.reachedAfter, parted
	*t = again
	return nil
}

// settle completes the verdicts that need the shard.
func (h *AppendHandler) settle(ctx context.Context, replica *partition.Replica, t *admittedBatch, p *batch.Batch) *Ack {
	var wanted []model.Series
	var positions []int
	firsts := map[int]int{}
	for i, v := range t.verdicts {
		halves, minT, maxT := v.Needs()
		firsts[i] = len(wanted)
		for _, half := range halves {
			positions = append(positions, len(wanted))
			wanted = append(wanted, model.Series{ID: p.Series[i].ID.OfRival(half), Points: []model.Point{{T: minT}, {T: maxT}}})
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	queue := h.readingBack
	if h.mayStayUncompared(replica, *t) {
		late, cancel := boundLateRead(ctx)
		defer cancel()
		ctx, queue = late, h.readingBackLate
	}
	var spans map[int][]model.Point
	failure := h.readShard(ctx, replica, t, queue, func(ctx context.Context) (err error) {
		spans, err = replica.Shard().ReadSpans(ctx, p.Tenant, wanted, positions)
		return err
	})
	// Nothing can be mixed with the points of a lost block.
	if failure != nil && !failure.NeedsLostBlock() {
		return failure
	}
	for i, v := range t.verdicts {
		halves, _, _ := v.Needs()
		stored := map[model.Rival][]model.Point{}
		for n, half := range halves {
			stored[half] = spans[firsts[i]+n]
		}
		v.Settle(stored)
	}
	return nil
}

// part replaces each series that has a verdict by those of its halves that get points.
func part(p *batch.Batch, verdicts map[int]*variant.Verdict) *parting {
	parted := &parting{rivalry: Rivalry{Since: math.MaxInt64}}
	series := make([]model.Series, 0, len(p.Series)+len(verdicts))
	for i, s := range p.Series {
		v := verdicts[i]
		if v == nil {
			series, parted.origins = append(series, s), append(parted.origins, i)
			continue
		}
		halves := byHalf(s, v.Halves)
		for _, half := range slices.Sorted(maps.Keys(halves)) {
			series, parted.origins = append(series, *halves[half]), append(parted.origins, i)
		}
		if v.Rival == 0 {
			continue
		}
		if parted.rivalled = append(parted.rivalled, i); len(parted.rivalled) == 1 {
			parted.rivalry.Holder, parted.rivalry.Rival = v.Holder, v.Rival
		}
		parted.rivalry.Since = min(parted.rivalry.Since, v.Since)
	}
	p.Series = series
	parted.mergeTwins(p)
	return parted
}

// mergeTwins leaves each ID once in a batch. Rivals of two replicas of a pair may have got one number, and so one half.
func (p *parting) mergeTwins(b *batch.Batch) {
	first, kept := map[model.SeriesID]int{}, 0
	for i, s := range b.Series {
		if at, seen := first[s.ID]; seen {
			into := &b.Series[at]
			into.Points, into.Histograms = slices.Concat(into.Points, s.Points), slices.Concat(into.Histograms, s.Histograms)
			continue
		}
		if s.ID.IsRival() {
			first[s.ID] = kept
		}
		b.Series[kept], p.origins[kept] = s, p.origins[i]
		kept++
	}
	b.Series = b.Series[:kept]
}

func byHalf(s model.Series, of []model.Rival) map[model.Rival]*model.Series {
	halves := map[model.Rival]*model.Series{}
	for n, r := range of {
		if halves[r] == nil {
			halves[r] = &model.Series{ID: s.ID.OfRival(r), Labels: s.Labels.OfRival(r)}
		}
		if half := halves[r]; n < len(s.Points) {
			half.Points = append(half.Points, s.Points[n])
		} else {
			half.Histograms = append(half.Histograms, s.Histograms[n-len(s.Points)])
		}
	}
	return halves
}
