package decode

import (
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
	b.growLabels(len(message) + window)
	start := len(b.labels)
	read, written := b.plain.copy(b.labels[start:cap(b.labels)], message)
	message = message[read:]
	if written == 0 || len(message) < 2 || message[0] != 2<<3|wireBytes || int(message[1]) != len(message)-2 {
		return false
	}
	point, ok := plainSample(message[2:])
	if !ok || !b.rules.allows(point.T) {
		return false
	}
	b.keepPlain(b.labels[:start+written], point)
	b.Series[len(b.Series)-1].Origin = b.plain.number
	b.cut()
	return true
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
