package decode

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
)

// sharedLabels are those that several series have in common, such as a resource's or a line's. They are checked and
// encoded once.
type sharedLabels struct {
	encoded model.Labels
	// starts says where each label begins. Its name is short, so the first byte is the name's length.
	starts []int
}

func (s *sharedLabels) reset() { s.encoded, s.starts = s.encoded[:0], s.starts[:0] }

// add appends a label that is ASCII, or reports false if that is not plain or not in order.
func (s *sharedLabels) add(p pair, rules *Rules) bool {
	if !p.hasPlainLengths(rules) || len(s.encoded)+len(p.value) > maxPlainSeriesBytes {
		return false
	}
	if last := len(s.starts) - 1; last >= 0 && compareNames(s.name(last), p.name) >= 0 {
		return false
	}
	s.starts = append(s.starts, len(s.encoded))
	s.encoded = model.AppendLabel(s.encoded, p.name, p.value)
	return true
}

func (s *sharedLabels) name(i int) []byte {
	label := s.encoded[s.starts[i]:]
	return label[1 : 1+int(label[0])]
}

// hasPlainLengths reports whether a label's lengths are valid, and its name is short.
func (p *pair) hasPlainLengths(rules *Rules) bool {
	return len(p.name) < 0x80 && rules.hasPlainLength(p.name) && rules.hasPlainLength(p.value)
}

func (p *pair) isASCII() bool { return ascii(p.name) && ascii(p.value) }

func (r *Rules) hasPlainLength(text []byte) bool {
	return len(text) > 0 && len(text) <= maxPlainSeriesBytes && (r.MaxLabelBytes == 0 || len(text) <= r.MaxLabelBytes)
}

func (r *Rules) allows(t int64) bool { return r.MinT <= t && t <= r.MaxT }

// compareNames is bytes.Compare for names that are not empty. Most differ in their first byte.
func compareNames(a, b []byte) int {
	if a[0] != b[0] {
		return int(a[0]) - int(b[0])
	}
	return bytes.Compare(a, b)
}

// plainSeries is a shortcut for a series of one point. own has the metric's name and the other labels that are not
// shared, and is sorted in place. If anything is unusual or invalid, it reports false and leaves b as it was. Otherwise
// b.cut must follow.
func (b *Builder) plainSeries(shared *sharedLabels, own []pair, point model.Point) bool {
	if len(own)+len(shared.starts) > min(cmp.Or(b.rules.MaxLabels, mostKeptPairs), mostKeptPairs) {
		return false
	}
	size := len(shared.encoded)
	for i := range own {
		if !own[i].hasPlainLengths(&b.rules) || !own[i].isASCII() {
			return false
		}
		const lengthsPerLabel = 3
		size += len(own[i].name) + len(own[i].value) + lengthsPerLabel
	}
	if !b.rules.allows(point.T) || sortPairs(own) >= 0 || !b.fits(size) {
		return false
	}
	b.growLabels(size)
	labels, next, copied := b.labels, 0, 0
	for i := range own {
		end := len(shared.encoded)
		for ; next < len(shared.starts); next++ {
			if order := compareNames(shared.name(next), own[i].name); order == 0 {
				return false
			} else if order > 0 {
				end = shared.starts[next]
				break
			}
		}
		labels, copied = model.AppendLabel(append(labels, shared.encoded[copied:end]...), own[i].name, own[i].value), end
	}
	b.keepPlain(append(labels, shared.encoded[copied:]...), point)
	variant.Attach(&b.Series[len(b.Series)-1], b.stream)
	return true
}

// keepPlain keeps a valid series of one point. labels is b.labels with the series' labels appended.
func (b *Builder) keepPlain(labels model.Labels, point model.Point) {
	start := len(b.labels)
	b.labels = labels
	b.points = append(codec.Double(b.points, 1), point)
	b.Series = append(codec.Double(b.Series, 1), model.Series{})
	s := &b.Series[len(b.Series)-1]
	s.Labels, s.Points = slices.Clip(labels[start:]), slices.Clip(b.points[len(b.points)-1:])
	b.Oldest, b.Newest = min(b.Oldest, point.T), max(b.Newest, point.T)
	b.Points, b.open.points = b.Points+1, len(b.points)
}
