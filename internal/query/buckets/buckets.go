// Package buckets lets the kernels, which know only floats, add up the rates of native histograms.
//
// A node turns a series' rate into one row for each bucket and for the count, the sum and the zero bucket. Two more labels
// tell those rows apart. They are then summed like any others, and so exactly, and the coordinator assembles the sums
// into histograms again.
//
// The usual series keeps its layout. It is decoded into a column for each of those parts, of which a kernel makes the
// row. For any other, Prometheus's own function works out each step. Both ways give the same bits.
//
// Buckets can be added only if they have the same bounds, so one of the two labels names the histogram's layout. A group
// whose series have several layouts gets a sum for each, and Prometheus's code adds those few together.
//
// Whatever would make Prometheus warn is kernel.ErrNeedsEngine.
package buckets

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/harborlight/tidemark/internal/codec"
)

// The two labels are not UTF-8, so no series has them, and they sort after all that a series has.
const (
	// LayoutLabel is a hash of a histogram's schema, zero threshold and custom bounds.
	LayoutLabel = "\xff1"
	// PartLabel is one of the bytes below, and then for a count the layout itself, and for a bucket its index.
	PartLabel = "\xff2"
)

// The parts of a histogram, in the order in which their rows sort.
const (
	countPart = iota + 1
	sumPart
	zeroPart
	negativePart
	positivePart
)

func appendLayout(dst []byte, h *histogram.FloatHistogram) []byte {
	dst = codec.AppendFloat(binary.AppendVarint(dst, int64(h.Schema)), h.ZeroThreshold)
	return codec.AppendList(dst, h.CustomValues, codec.AppendFloat)
}

// readLayout returns an empty histogram. A rate is a gauge, whatever it is the rate of.
func readLayout(r *codec.Reader) histogram.FloatHistogram {
	return histogram.FloatHistogram{
		CounterResetHint: histogram.GaugeType,
		Schema:           int32(r.Varint()), ZeroThreshold: r.Float(), CustomValues: codec.ReadList(r, (*codec.Reader).Float),
	}
}

// appendIndex writes a bucket's index so that the bytes sort as the numbers do.
func appendIndex(dst []byte, index int32) []byte {
	return binary.BigEndian.AppendUint32(dst, uint32(index^math.MinInt32))
}

func indexOf(b []byte) int32 { return int32(binary.BigEndian.Uint32(b)) ^ math.MinInt32 }
