package raw

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// A Series is the points of one series: its halves if it is a pair, and otherwise Samples.
type Series struct {
	Pair *pair.Pair
	// For a pair, Samples is only a buffer.
	*shard.Samples
}

// A decoder reads one series at a time, and reuses its memory.
type decoder struct {
	floats  chunk.Points
	samples shard.Samples
	pair    pair.Pair
	// grow, if set, has been told of paid bytes for the largest pair so far.
	grow func(bytes int64) error
	paid int
	// takesLoneHalves makes a pair of one out of a half whose partner lacks the series.
	takesLoneHalves bool
}

// hasHalves reports whether the parts of a series are of several halves, or have a lead.
func hasHalves(parts []part) bool {
	return slices.ContainsFunc(parts, func(p part) bool { return p.isLead() || !bytes.Equal(p.rank(), parts[0].rank()) })
}

// decode joins the parts of a series, which it may reorder. The histograms point into them.
func (d *decoder) decode(parts []part) (Series, error) {
	if !hasHalves(parts) && (!d.takesLoneHalves || parts[0].sender() == 0) {
		return Series{Samples: &d.samples}, d.decodeHalf(parts)
	}
	slices.SortFunc(parts, func(a, b part) int { return cmp.Or(compareLeads(a, b), bytes.Compare(a.rank(), b.rank())) })
	if parts[0].isLead() {
		return Series{}, fmt.Errorf("%w: a lead without its pair", codec.ErrMalformed)
	}
	d.pair.Reset(parts[0].labels)
	for held := 0; len(parts) > 0; {
		n := 1
		for n < len(parts) && bytes.Equal(parts[n].rank(), parts[0].rank()) && parts[n].isLead() == parts[0].isLead() {
			n++
		}
		late, err := lateIn(parts[:n])
		err = cmp.Or(err, d.decodeHalf(parts[:n]))
		if held += d.samples.BytesAsHalf(); err == nil && d.grow != nil && held > d.paid {
			err, d.paid = d.grow(int64(held-d.paid)), held
		}
		if err != nil {
			return Series{}, err
		}
		var half *chunk.Points
		if parts[0].isLead() {
			half = d.pair.AddToLead(parts[0].sender())
		} else {
			half = d.pair.Add()
			d.pair.SetLate(late)
			d.pair.SetSender(parts[0].sender())
		}
		d.samples.AddTo(half)
		half.Normalize()
		parts = parts[n:]
	}
	return Series{Pair: &d.pair, Samples: &d.samples}, nil
}

// compareLeads sorts the parts of a lead last.
func compareLeads(a, b part) int {
	switch {
	case a.isLead() == b.isLead():
		return 0
	case a.isLead():
		return 1
	}
	return -1
}

// decodeHalf joins in d.samples the parts that one sender's series has in different partitions.
func (d *decoder) decodeHalf(parts []part) error {
	d.floats.Reset()
	d.samples.Histograms = d.samples.Histograms[:0]
	for _, p := range parts {
		r := codec.NewReader(p.body)
		var t int64
		for range r.Count(9) {
			t += int64(r.Uvarint())
			d.floats.AddFloat(t, r.Float())
		}
		for range r.Count(2) {
			d.samples.Histograms = append(d.samples.Histograms, model.Histogram{T: r.Varint(), Data: r.Bytes()})
		}
		if err := r.Finish(); err != nil {
			return err
		}
	}
	d.floats.Normalize()
	d.samples.T, d.samples.V = d.floats.T, d.floats.V
	slices.SortFunc(d.samples.Histograms, func(a, b model.Histogram) int { return cmp.Compare(a.T, b.T) })
	return nil
}
