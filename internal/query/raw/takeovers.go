package raw

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// takeoversMark begins a part that has takeovers. Any other part that begins so has no points, and ends there.
const takeoversMark = "\x00\x00"

func appendTakeovers(batch []byte, takeovers []model.Takeover) []byte {
	if len(takeovers) == 0 {
		return batch
	}
	var encoded []byte
	for _, o := range takeovers {
		encoded = codec.AppendVarints(encoded, o.T, o.Interval)
	}
	return codec.AppendBytes(append(batch, takeoversMark...), encoded)
}

func (p part) hasTakeovers() bool {
	return len(p.body) > len(takeoversMark) && string(p.body[:len(takeoversMark)]) == takeoversMark
}

// cut divides a part's body. If its takeovers are malformed it has no points, which no reader accepts.
func (p part) cut() (takeovers, points []byte) {
	if !p.hasTakeovers() {
		return nil, p.body
	}
	r := codec.NewReader(p.body[len(takeoversMark):])
	if takeovers = r.Bytes(); r.Err() != nil {
		return nil, nil
	}
	return takeovers, r.Rest()
}

func (p part) points() []byte {
	_, points := p.cut()
	return points
}

// readTakeovers fills an empty list with the takeovers of a series' parts, in order.
func readTakeovers(dst []model.Takeover, parts []part) []model.Takeover {
	for _, p := range parts {
		encoded, _ := p.cut()
		for r := codec.NewReader(encoded); r.Len() > 0 && r.Err() == nil; {
			dst = append(dst, model.Takeover{T: r.Varint(), Interval: r.Varint()})
		}
	}
	slices.SortFunc(dst, func(a, b model.Takeover) int { return cmp.Compare(a.T, b.T) })
	return dst
}

// takeoversByLabels has the series that have takeovers, by the hashes of their labels.
type takeoversByLabels map[uint64][]pairSeries

type pairSeries struct {
	labels    labels.Labels
	takeovers []model.Takeover
}

func (m takeoversByLabels) add(s *stored) {
	if m != nil && slices.ContainsFunc(s.parts, part.hasTakeovers) {
		hash := s.labels.Hash()
		m[hash] = append(m[hash], pairSeries{s.labels, readTakeovers(nil, s.parts)})
	}
}

// Takeovers returns those of the series with some labels, if Join has made the given ones.
func Takeovers(joined []storage.Series, l labels.Labels) []model.Takeover {
	if len(joined) == 0 {
		return nil
	}
	if s, ok := joined[0].(*stored); ok && s.takeovers != nil {
		for _, other := range s.takeovers[l.Hash()] {
			if labels.Equal(other.labels, l) {
				return other.takeovers
			}
		}
	}
	return nil
}
