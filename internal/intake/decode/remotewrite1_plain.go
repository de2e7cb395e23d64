package decode

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/harborlight/tidemark/internal/model"
)

// maxPlainSeriesBytes bounds the work that is wasted when plainSeries1 gives up on a series. So few bytes cannot hold
// maxPairs labels.
const maxPlainSeriesBytes = 4096

// plainSeries1 is a shortcut for the TimeSeries that agents send nearly always: ASCII labels in order, and then one
// sample, all of it valid. It copies the labels in one pass, where timeSeries1 collects them, sorts them and checks
// them first. For anything else it reports false and leaves b as it was, so it never decides that a series is bad.
func plainSeries1(message []byte, b *Builder) bool {
	if len(message) > maxPlainSeriesBytes || !b.fits(len(message)) {
		return false
	}
	b.growLabels(len(message))
	start := len(b.labels)
	read, written := b.pattern.read(b.labels[start:cap(b.labels)], message, &b.rules)
	message = message[read:]
	if written == 0 || len(message) < 2 || message[0] != 2<<3|wireBytes || int(message[1]) != len(message)-2 {
		return false
	}
	point, ok := plainSample(message[2:])
	if !ok || !b.rules.allows(point.T) {
		return false
	}
	b.keepPlain(b.labels[:start+written], point)
	b.cut()
	return true
}

// A pattern is the labels of an earlier series of the request, which were plain and valid. Most labels of a series are
// its target's, and lie in a few runs between its own. A run that has the same bytes as in the pattern need not be
// parsed or checked again, and is copied in one piece.
type pattern struct {
	// in is as the labels were sent, and out as in model.Labels.
	in, out []byte
	// labels has one more element than there are labels, which marks their end.
	labels []patternLabel
	metric int // the position of the metric's name
	// parsed counts the labels that were in no run, since the pattern was chosen.
	parsed int
}

type patternLabel struct {
	// key is the first eight bytes that were sent, which have its lengths and the beginning of its name.
	key     uint64
	name    []byte
	in, out int // where it begins
	// runEnd is the label before which a run from this one ends. It falls whenever a series differs sooner.
	runEnd int
}

const (
	// The shortest label is its tag and length, and a tag, a length and one byte for its name and for its value.
	minLabelBytes = 8
	// A label is looked for among the next lookAhead labels of the pattern.
	lookAhead = 4
	// A series becomes the pattern once patternLasts times its labels have been parsed. That happens soon after the
	// target has changed, and costs little if it never helps.
	patternLasts = 5
)

// read copies the labels with which a TimeSeries begins to out, as model.Labels. It writes none unless all are plain and valid.
func (p *pattern) read(out, in []byte, rules *Rules) (read, written int) {
	var previous []byte
	count, next, named := 0, 0, false
	for read+minLabelBytes <= len(in) && in[read] == 1<<3|wireBytes {
		var first, last []byte
		if from := p.findRun(in[read:], next); from >= 0 {
			begin := &p.labels[from]
			next = begin.runEnd
			end := &p.labels[next]
			first, last = begin.name, p.labels[next-1].name
			read += end.in - begin.in
			written += copy(out[written:], p.out[begin.out:end.out])
			count, named = count+next-from, named || (from <= p.metric && p.metric < next)
		} else {
			name, size, n := plainLabel(out[written:], in[read:])
			if n == 0 || (rules.MaxLabelBytes > 0 && size > rules.MaxLabelBytes) {
				return 0, 0
			}
			first, last = name, name
			read, written = read+size, written+n
			count, named = count+1, named || string(name) == model.MetricName
			p.parsed++
		}
		if previous != nil && compareNames(previous, first) >= 0 {
			return 0, 0
		}
		previous = last
	}
	if !named || (rules.MaxLabels > 0 && count > rules.MaxLabels) {
		return 0, 0
	}
	if len(p.labels) == 0 || p.parsed > patternLasts*count {
		p.choose(in[:read], out[:written], count)
	}
	return read, written
}

// findRun returns the label, from next on, with whose run in begins, or -1.
func (p *pattern) findRun(in []byte, next int) int {
	key := binary.LittleEndian.Uint64(in)
	for i := next; i < min(next+lookAhead, len(p.labels)); i++ {
		for l := &p.labels[i]; l.key == key && l.runEnd > i; l.runEnd-- {
			if bytes.HasPrefix(in, p.in[l.in:p.labels[l.runEnd].in]) {
				return i
			}
		}
	}
	return -1
}

// choose makes the pattern from labels that have just been read.
func (p *pattern) choose(in []byte, out model.Labels, count int) {
	p.in, p.out, p.labels, p.parsed = in, append(p.out[:0], out...), p.labels[:0], 0
	rest, read := model.Labels(p.out), 0
	for i := range count {
		l := patternLabel{key: binary.LittleEndian.Uint64(in[read:]), in: read, out: len(out) - len(rest), runEnd: count}
		if l.name, _, rest, _ = rest.Next(); string(l.name) == model.MetricName {
			p.metric = i
		}
		size, at := shortLength(in, read+1)
		p.labels, read = append(p.labels, l), at+size
	}
	p.labels = append(p.labels, patternLabel{in: len(in), out: len(out)})
}

// plainLabel copies the label with which in begins to out. It writes nothing unless that is plain.
func plainLabel(out, in []byte) (name []byte, read, written int) {
	size, at := shortLength(in, 1)
	end, valueAt := at+size, at+2+int(in[at+1])
	if end > len(in) || valueAt+2 >= end {
		return nil, 0, 0
	}
	valueSize, text := shortLength(in, valueAt+1)
	framed := in[at] == 1<<3|wireBytes && in[valueAt] == 2<<3|wireBytes && text+valueSize == end
	if name = in[at+2 : valueAt]; !framed || len(name) == 0 {
		return nil, 0, 0
	}
	if !ascii(in[at+1:valueAt]) || !ascii(in[text:end]) {
		return nil, 0, 0
	}
	// Each of the two parts has its length in front, just as model.Labels wants it.
	written = copy(out, in[at+1:valueAt])
	return name, end, written + copy(out[written:], in[valueAt+1:end])
}

// shortLength reads a varint of one or two bytes, and returns where it ends. Any other counts as too long to be true.
func shortLength(in []byte, at int) (n, end int) {
	if in[at] < 0x80 {
		return int(in[at]), at + 1
	}
	if in[at+1] == 0 {
		return maxPlainSeriesBytes, at
	}
	return int(in[at]&0x7f) | int(in[at+1])<<7, at + 2
}

// plainSample reads a Sample that is a value and then a timestamp, as nearly all are. A value of zero may be left out.
func plainSample(message []byte) (point model.Point, ok bool) {
	if len(message) > 9 && message[0] == 1<<3|wireFixed64 {
		point.V = math.Float64frombits(binary.LittleEndian.Uint64(message[1:]))
		message = message[9:]
	}
	if len(message) < 2 || message[0] != 2<<3|wireVarint {
		return point, false
	}
	t, n := binary.Uvarint(message[1:])
	point.T = int64(t)
	return point, n == len(message)-1
}
