package forward

import (
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/partition/batch"
)

// A node of cluster version 11 would read a second writer's half without marking its answer, and knows no Apart. So until
// the upgrade is finalized, such points are refused, as that node refuses them.

// refuseInV11 takes the rivals' halves out of a parted batch.
func (p *parting) refuseInV11(b *batch.Batch) {
	kept := 0
	p.rivalled = nil
	for i, s := range b.Series {
		if s.ID.IsRival() {
			if n := len(p.rivalled); n == 0 || p.rivalled[n-1] != p.origins[i] {
				p.rivalled = append(p.rivalled, p.origins[i])
			}
			p.refused.Points, p.refused.Histograms = p.refused.Points+len(s.Points), p.refused.Histograms+len(s.Histograms)
			continue
		}
		b.Series[kept], p.origins[kept] = s, p.origins[i]
		kept++
	}
	b.Series = b.Series[:kept]
}

func (p *parting) v11Refusal(otherwise Ack) Ack {
	lost := p.refused
	if more, ok := otherwise.Loss(); ok && otherwise.Outcome == Conflict {
		lost.Points, lost.Histograms = lost.Points+more.Points, lost.Histograms+more.Histograms
	}
	detail := codec.AppendVarints(nil, p.rivalry.Since, int64(lost.Points), int64(lost.Histograms), int64(p.rivalry.Holder), int64(p.rivalry.Rival))
	return Ack{Outcome: SecondWriter, Series: p.rivalled, Detail: string(detail)}
}

// V11Rivalry returns that of a SecondWriter, and counts all that the batch has lost.
func (a *Ack) V11Rivalry() (Rivalry, Loss) {
	r := codec.NewReader([]byte(a.Detail))
	since, lost := r.Varint(), Loss{Points: int(r.Varint()), Histograms: int(r.Varint())}
	return Rivalry{since, variant.Variant(r.Varint()), variant.Variant(r.Varint())}, lost
}
