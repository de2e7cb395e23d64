package fleet

import (
	"math"

	"github.com/prometheus/prometheus/model/value"
)

// Stale reports whether the scrape has a stale marker for a slot, in place of a measurement.
func (s Scrape) Stale(slot Slot) bool { return slot >= SeriesPerHost-s.stale }

// Value returns what the scrape measured for a slot.
func (s Scrape) Value(slot Slot) float64 {
	if s.Stale(slot) {
		return math.Float64frombits(value.StaleNaN)
	}
	v := s.own(slot)
	for cumulative(slot) {
		slot--
		v += s.own(slot)
	}
	return v
}

// Values returns every slot's Value, faster than asking for each.
func (s Scrape) Values(into *[SeriesPerHost]float64) {
	for slot := range Slot(SeriesPerHost) {
		if s.Stale(slot) {
			into[slot] = s.Value(slot)
			continue
		}
		into[slot] = s.own(slot)
		if cumulative(slot) {
			into[slot] += into[slot-1]
		}
	}
}

// cumulative reports whether a slot's value includes that of the slot before it.
func cumulative(slot Slot) bool {
	shape := catalogue[slot].shape
	return (shape == bucket || shape == count) && catalogue[slot-1].shape == bucket
}

// own is the slot's value without that of the buckets below it. The conversions to float64
// keep compilers from fusing operations, so that every machine gets the same bits.
func (s Scrape) own(slot Slot) float64 {
	m := &catalogue[slot]
	seed := mix(s.Host.seed + uint64(slot) + 1)
	u := float64(seed>>11) / (1 << 53)
	size := m.size * (0.25 + float64(2*u*u))

	switch m.shape {
	case one:
		return 1
	case constant:
		return m.precision.round(size)
	case bootTime:
		return float64((s.n - s.age) * s.Host.Interval / 1000)
	case gauge:
		// The less noise a gauge has, the less it wanders.
		level := 1 + float64(min(0.0005+4*m.noise, 0.6)*(wander(seed, s.n)-0.5))
		v := size * (level + float64(m.noise*(2*unit(seed+1, s.n)-1)*0.7))
		if s.Host.quirks.noisy {
			return v
		}
		return m.precision.round(v)
	case stepwise:
		return m.precision.round(size * (1 + float64(0.02*unit(seed, (s.n+int64(seed&15))>>4))))
	case diskUsage:
		if s.Host.suffers(false, s.T) {
			return 0.95 + float64(0.01*wander(seed, s.n))
		}
		return 0.1 + float64(0.6*u) + float64(0.01*wander(seed, s.n))
	case counter, bucket:
		// Progress is the age plus two disturbances that together never outrun it, so a
		// counter gains between a tenth and twice its usual amount, and never falls.
		progress := float64(s.age) + float64(0.5*unit(seed+1, s.n)) + float64(12*wander(seed, s.n))
		return m.precision.round(size * float64(s.Host.Interval) / 1000 * progress)
	}
	return 0
}

// wander moves through [0, 1) in straight lines, turning every 32 scrapes.
func wander(seed uint64, n int64) float64 {
	n += int64(seed & 31)
	from := unit(seed, n>>5)
	to := unit(seed, n>>5+1)
	return from + float64((to-from)*float64(n&31)/32)
}

// unit is the nth of a seed's random numbers in [0, 1).
func unit(seed uint64, n int64) float64 {
	return float64(int64(mix(seed+uint64(n)*0x9e3779b97f4a7c15)>>11)) / (1 << 53)
}

// mix is SplitMix64's finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
