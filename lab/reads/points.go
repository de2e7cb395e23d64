package reads

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
)

// A target is something that is scraped. Its series share their timestamps.
type target struct {
	seed   uint64
	labels labels.Labels
	// It has points from one time until before the other. Its counters began at born, and again at restart.
	from, until   int64
	born, restart int64
	// Its scrapes are counted from the epoch, which moves with the cluster's end, so a seed gives the same values on any day.
	epoch, interval int64
	// ownStamps is set if it stamps its own points, as cAdvisor does. Those are uneven, and get no stale marker.
	ownStamps bool
	// slow is set if one scrape in twenty begins a few milliseconds late.
	slow bool
}

// A series has a value, or else a histogram, at any time.
type series struct {
	labels    labels.Labels
	target    *target
	value     func(t int64) float64
	histogram func(t int64) *histogram.Histogram
}

type point struct {
	t int64
	f float64
	h *histogram.Histogram
}

// A view says whose points are meant: those of the only server, or of one half of a pair.
type view struct {
	half int
	// lossy leaves out the points with their own stamps that only the other half has seen.
	lossy bool
}

// mix is the finalizer of SplitMix64.
func mix(seed uint64, n int64) uint64 {
	z := seed + uint64(n)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// noise is from 0 to just under 1.
func noise(seed uint64, n int64) float64 { return float64(mix(seed, n)>>11) / (1 << 53) }

// wave rises from 0 to 1 and falls again in each period.
func wave(seed uint64, n, period int64) float64 {
	return math.Abs(float64((n+int64(seed>>48))%period)/float64(period)*2 - 1)
}

// stamp is the time of a target's nth scrape, which lies within two intervals after n of them.
func (tg *target) stamp(n int64, half int) int64 {
	phase := tg.seed
	if !tg.ownStamps {
		phase = mix(tg.seed, int64(half))
	}
	t := tg.epoch + n*tg.interval + int64(phase%uint64(tg.interval))
	switch random := mix(tg.seed, n); {
	case tg.ownStamps:
		t += int64(random % uint64(tg.interval*2/3))
	case tg.slow && random%20 == 0:
		t += 3 + int64(random>>32%20)
	}
	return t
}

// appendPoints adds the points from one time until before the other, with the stale marker if it lies there.
func (s *series) appendPoints(points []point, v view, from, until int64) []point {
	tg := s.target
	from = max(from, tg.from)
	for n := (from-tg.epoch)/tg.interval - 2; ; n++ {
		t := tg.stamp(n, v.half)
		switch {
		case t >= until:
			return points
		case t >= tg.until:
			if t >= from && !tg.ownStamps && tg.stamp(n-1, v.half) < tg.until {
				points = append(points, s.staleMarker(t))
			}
			return points
		case t < from, v.lossy && tg.ownStamps && mix(^tg.seed, n)%8 == uint64(v.half):
		case s.histogram != nil:
			points = append(points, point{t: t, h: s.histogram(t)})
		default:
			points = append(points, point{t: t, f: s.value(t)})
		}
	}
}

func (s *series) staleMarker(t int64) point {
	stale := math.Float64frombits(value.StaleNaN)
	if s.histogram != nil {
		return point{t: t, h: &histogram.Histogram{Sum: stale}}
	}
	return point{t: t, f: stale}
}

// progress grows by about one in each interval, unevenly, and falls only at the target's restart.
func (tg *target) progress(seed uint64, t int64) float64 {
	origin := tg.born
	if t >= tg.restart {
		origin = tg.restart
	}
	n, rest := (t-origin)/tg.interval, (t-origin)%tg.interval
	return float64(n) + noise(seed, n)/2 + 8*wave(seed, n, 64) + 0.2*float64(rest)/float64(tg.interval)
}

// A shape makes the values of one series.
type shape func(tg *target, seed uint64) func(t int64) float64

// spread is a factor from 1/4 to 4, by which one series differs from the others of its metric.
func spread(seed uint64) float64 { return math.Exp2(4*noise(seed, -1) - 2) }

func constant(v float64) shape {
	value := func(int64) float64 { return v }
	return func(*target, uint64) func(int64) float64 { return value }
}

// counter rises by about so much a second, in whole parts of one.
func counter(perSecond, parts float64) shape {
	return func(tg *target, seed uint64) func(int64) float64 {
		step := perSecond * spread(seed) * float64(tg.interval) / 1000 * parts
		return func(t int64) float64 { return math.Floor(step*tg.progress(seed, t)) / parts }
	}
}

// gauge wanders about a level, in whole parts of one.
func gauge(level, parts float64) shape {
	return func(tg *target, seed uint64) func(int64) float64 {
		size := level * spread(seed) * parts
		return func(t int64) float64 {
			n := (t - tg.epoch) / tg.interval
			return math.Floor(size*(0.8+0.35*wave(seed, n, 400)+0.05*noise(seed, n))) / parts
		}
	}
}

// state is one of several series, of which one is 1 at any time. That is nearly always the first.
func state(which, of uint64, owner uint64) shape {
	return func(tg *target, _ uint64) func(int64) float64 {
		return func(t int64) float64 {
			now := mix(owner, (t-tg.epoch+int64(owner>>44))/(20*minute)) % (12 * of)
			if now == which || which == 0 && now >= of {
				return 1
			}
			return 0
		}
	}
}

// observed counts the requests that fell into one of so many buckets of a histogram. The middle ones get most.
func (tg *target) observed(seed uint64, bucket, buckets int, t int64) float64 {
	edge := float64(min(bucket+1, buckets-bucket)) / float64(buckets)
	return math.Floor(float64(8+seed%120) * edge * edge * tg.progress(mix(seed, int64(bucket)), t))
}

// cumulative is a bucket of the classic histogram that the owner stands for.
func cumulative(last, buckets int, owner uint64) shape {
	return func(tg *target, _ uint64) func(int64) float64 {
		return func(t int64) (total float64) {
			for bucket := range last + 1 {
				total += tg.observed(owner, bucket, buckets, t)
			}
			return total
		}
	}
}

// native is a histogram of 40 buckets, which lie between about 10 ms and a second.
func native(tg *target, seed uint64) func(int64) *histogram.Histogram {
	const buckets = 40
	spans := []histogram.Span{{Offset: -52 + int32(seed>>8%12), Length: buckets}}
	return func(t int64) *histogram.Histogram {
		h := &histogram.Histogram{Schema: 3, ZeroThreshold: 0x1p-128, PositiveSpans: spans, PositiveBuckets: make([]int64, buckets)}
		var before int64
		for bucket := range buckets {
			count := int64(tg.observed(seed, bucket, buckets, t))
			h.PositiveBuckets[bucket], before = count-before, count
			h.Count += uint64(count)
			h.Sum += float64(count) * 0.0047 * float64(bucket+1)
		}
		return h
	}
}
