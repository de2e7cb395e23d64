package decode

import (
	"math"

	"github.com/prometheus/prometheus/model/value"
)

// A few of OTLP's series have other labels from cluster version 10 on. Left alone, the old series would stay current for
// five minutes beside the new, and double a sum. So for a while after an upgrade is finalized, a request is read a second
// time with the old labels, and each series that has lost them gets a stale marker.

// A Naming says which cluster version's labels OTLP's series get.
type Naming byte

// The kinds of Naming.
const (
	CurrentNames Naming = iota
	V9Names
	// EndingV9Names gives the current labels, and ends the series that version 9 would have written instead.
	EndingV9Names
)

// otlpEndingV9Names is OTLP for EndingV9Names.
func otlpEndingV9Names(body []byte, b *Builder) error {
	written := map[uint64]bool{}
	for _, asV9 := range []bool{false, true} {
		d := newOTLPDecoder(b, asV9)
		d.written = written
		if err := each(body, 1, d.resourceMetricsOnce); err != nil {
			return err
		}
	}
	return nil
}

// endsV9Names reports whether this is the second reading of a request.
func (d *otlpDecoder) endsV9Names() bool { return d.asV9 && d.written != nil }

// takenAsV9 must precede the end of each series. In the first reading it notes the series. In the second it closes it,
// with a stale marker in place of its points if the first reading has not written it. Deltas need no end.
func (d *otlpDecoder) takenAsV9(at int64, isDelta bool) bool {
	if d.written == nil {
		return false
	}
	b := d.b
	hash := sumOfPairs(b.open.pairs)
	if !d.asV9 {
		d.written[hash] = true
		b.scratch += bytesPerSpelling
		return false
	}
	b.points, b.histograms, b.Exemplars = b.points[:b.open.points], b.histograms[:b.open.histograms], b.Exemplars[:b.open.exemplars]
	if d.written[hash] || isDelta || b.open.invalid {
		b.open.invalid = false // The first reading has reported that.
		b.close()
		return true
	}
	d.written[hash] = true
	b.Point(at, math.Float64frombits(value.StaleNaN))
	b.End()
	return true
}
