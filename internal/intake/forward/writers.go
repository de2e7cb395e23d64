package forward

import (
	"cmp"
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

// The judge may fill a hundredth of a node's memory, up to 128 MiB.
const memoryPerContest, mostContests = 100 * variant.BytesPerContest, 128 << 10

// A Rivalry describes the points of a batch that were refused because their series have another writer.
type Rivalry struct {
	// Since is when the writers of any of those series may have begun to mix.
	Since int64
	// Points and Histograms count all that the batch has lost, for any reason.
	Points, Histograms int
	// Holder has the first series that the ack names, and Rival was refused it.
	Holder, Rival variant.Variant
}

func (r Rivalry) encode() string {
	return string(codec.AppendVarints(nil, r.Since, int64(r.Points), int64(r.Histograms), int64(r.Holder), int64(r.Rival)))
}

// Rivalry returns that of a SecondWriter.
func (a *Ack) Rivalry() Rivalry {
	r := codec.NewReader([]byte(a.Detail))
	return Rivalry{r.Varint(), int(r.Varint()), int(r.Varint()), variant.Variant(r.Varint()), variant.Variant(r.Varint())}
}

// A refusal has its points in rising order.
type refusal struct{ *variant.Refusal }

func (r refusal) refuses(n int) bool {
	_, found := slices.BinarySearch(r.Points, n)
	return found
}

// judgeWriters sets t.refusals for the batch in s. A series whose variant is its last one costs a comparison.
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
		s.writers[i] = v.ID()
	}
	replica.Shard().SwapWriters(p.Tenant, s.serials, s.writers, func(c shard.WriterChange) uint32 {
		i := c.Position
		keep, refused := h.judge.Decide(variant.Case{
			Key:  variant.Key{Partition: replica.ID(), Series: p.Series[i].ID},
			Sent: &p.Series[i], Stream: s.variants.Series[i], Mixed: s.variants.Mixed[i],
			IsNew: c.IsNew, Kept: c.Kept, Newest: c.Newest, Term: s.term, Now: h.cfg.Clock.Mono(),
		})
		if refused != nil {
			if t.refusals == nil {
				t.refusals = map[int]refusal{}
			}
			t.refusals[i] = refusal{refused}
		}
		return keep
	})
	return nil
}

// dropRivals takes the refused points out of a batch, but for those that the shard has already. Such a point is a retry, or,
// if its variant has not stored it, shows that the two writers mirror each other. After an error the batch is unchanged.
func (h *AppendHandler) dropRivals(ctx context.Context, replica *partition.Replica, p *batch.Batch, refusals map[int]refusal, d *dropped) error {
	positions := slices.Sorted(maps.Keys(refusals))
	refused := make([]model.Series, len(p.Series))
	for i, r := range refusals {
		refused[i] = p.Series[i]
		dropPoints(&refused[i], func(n int, _ int64) bool { return !r.refuses(n) })
	}
	repeats, err := replica.Shard().FindRepeats(ctx, p.Tenant, refused, positions)
	if err != nil {
		return err
	}
	cleared, err := clearDoubts(ctx, replica, p.Tenant, refused, refusals)
	if err != nil {
		return err
	}
	d.rivalry.Since = math.MaxInt64
	for _, i := range positions {
		if cleared[i] {
			continue
		}
		r, repeated := refusals[i], slices.Sorted(slices.Values(repeats[i]))
		if len(repeated) > 0 && repeated[len(repeated)-1] > r.StoredUntil {
			h.judge.NoteMirror(variant.Key{Partition: replica.ID(), Series: p.Series[i].ID})
			continue
		}
		loss := dropPoints(&p.Series[i], func(n int, at int64) bool {
			_, isRepeat := slices.BinarySearch(repeated, at)
			return r.refuses(n) && !isRepeat
		})
		if loss == (Loss{}) {
			continue
		}
		if d.rivalled = append(d.rivalled, i); len(d.rivalled) == 1 {
			d.rivalry.Holder, d.rivalry.Rival = r.Holder, r.Rival
		}
		d.rivalry.Since = min(d.rivalry.Since, r.Since)
		d.rivalry.Points, d.rivalry.Histograms = d.rivalry.Points+loss.Points, d.rivalry.Histograms+loss.Histograms
	}
	return nil
}

// clearDoubts returns the positions of the doubted series whose points do not interleave with the shard's. It changes those series.
func clearDoubts(ctx context.Context, replica *partition.Replica, tenant string, refused []model.Series, refusals map[int]refusal) (map[int]bool, error) {
	var doubted []int
	for i, r := range refusals {
		if !r.IsDoubt {
			continue
		}
		s := &refused[i]
		s.Points = append(s.Points, r.Earlier...)
		for _, h := range s.Histograms {
			s.Points = append(s.Points, model.Point{T: h.T, V: model.HistogramCount(h.Data)})
		}
		slices.SortFunc(s.Points, func(a, b model.Point) int { return cmp.Compare(a.T, b.T) })
		s.Histograms, doubted = nil, append(doubted, i)
	}
	stored, err := replica.Shard().ReadSpans(ctx, tenant, refused, doubted)
	cleared := map[int]bool{}
	for _, i := range doubted {
		cleared[i] = !refusals[i].Interleaves(refused[i].Points, stored[i])
	}
	return cleared, err
}
