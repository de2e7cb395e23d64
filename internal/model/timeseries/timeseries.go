// Package timeseries encodes series as Prometheus's TimeSeries messages, for remote write 1.0 and for remote read.
//
// It does so by hand because the generated code turns -0 into 0, and needs a struct for every point.
package timeseries

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborlight/tidemark/internal/model"
)

// The numbers of the fields.
const (
	listSeries                                    = 1
	seriesLabels, seriesSamples, seriesHistograms = 1, 2, 4
	labelName, labelValue                         = 1, 2
	sampleValue, sampleTime                       = 1, 2
)

// A List is the encoding of a WriteRequest or of a QueryResult, which is the same. The zero value is empty.
type List struct {
	encoded []byte
	// labels and points are those of the current series.
	labels, points []byte
	message        []byte
	count          int64
	ended          int
}

// Begin starts another series. One that gets no point is left out.
func (l *List) Begin(labels model.Labels) {
	l.endSeries()
	l.labels = l.labels[:0]
	for name, value := range labels.All() {
		l.message = appendField(appendField(l.message[:0], labelName, name), labelValue, value)
		l.labels = appendField(l.labels, seriesLabels, l.message)
	}
}

// AddFloat adds a point to the current series.
func (l *List) AddFloat(t int64, v float64) {
	l.count++
	l.message = protowire.AppendFixed64(protowire.AppendTag(l.message[:0], sampleValue, protowire.Fixed64Type), math.Float64bits(v))
	l.message = protowire.AppendVarint(protowire.AppendTag(l.message, sampleTime, protowire.VarintType), uint64(t))
	l.points = appendField(l.points, seriesSamples, l.message)
}

// AddTally adds a tally of deltas, for a restore. It is a sample whose value is bytes, so that a reader which knows no
// tallies fails, where it would pass over a field of another number.
func (l *List) AddTally(t int64, tally []byte) {
	l.count++
	l.message = appendField(l.message[:0], sampleValue, tally)
	l.message = protowire.AppendVarint(protowire.AppendTag(l.message, sampleTime, protowire.VarintType), uint64(t))
	l.points = appendField(l.points, seriesSamples, l.message)
}

// AddHistogram adds a native histogram to the current series.
func (l *List) AddHistogram(t int64, h *histogram.FloatHistogram) {
	l.count++
	message := prompb.FromFloatHistogram(t, h)
	encoded, _ := message.Marshal() // Numbers always can be.
	l.points = appendField(l.points, seriesHistograms, encoded)
}

// Points counts those that Take would return.
func (l *List) Points() int64 { return l.count }

// Series counts those that Take would return, but for the current one.
func (l *List) Series() int { return l.ended }

// Size is about the length of what Take would return.
func (l *List) Size() int { return len(l.encoded) + len(l.points) }

// Take returns the encoding, which is valid until l is next used, and empties l. The current series may go on, and is
// then listed again.
func (l *List) Take() []byte {
	l.endSeries()
	encoded := l.encoded
	l.encoded, l.count, l.ended = l.encoded[:0], 0, 0
	return encoded
}

func (l *List) endSeries() {
	if len(l.points) > 0 {
		l.encoded = protowire.AppendTag(l.encoded, listSeries, protowire.BytesType)
		l.encoded = protowire.AppendVarint(l.encoded, uint64(len(l.labels)+len(l.points)))
		l.encoded = append(append(l.encoded, l.labels...), l.points...)
		l.points = l.points[:0]
		l.ended++
	}
}

func appendField(dst []byte, field protowire.Number, message []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, field, protowire.BytesType), message)
}
