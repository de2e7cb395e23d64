package account

import (
	"maps"
	"math"
	"slices"
	"time"
)

// growth is the ratio between two buckets' bounds, and so the most by which a percentile is too high.
const growth = 1.02

// A Histogram counts durations. Unlike percentiles, those of several benchmarks can be added.
type Histogram struct {
	// Buckets[i] counts the durations up to growth^i microseconds that are in no lower bucket.
	Buckets map[int]int64 `json:"buckets,omitempty"`
	// Bad counts those of them that were refused, marked incomplete, unanswered or wrong.
	Bad int64 `json:"bad,omitempty"`
}

func bucketOf(d time.Duration) int {
	return int(math.Ceil(math.Log(max(1, float64(d)/float64(time.Microsecond))) / math.Log(growth)))
}

func boundOf(bucket int) time.Duration {
	return time.Duration(math.Pow(growth, float64(bucket)) * float64(time.Microsecond))
}

// Add counts one request.
func (h *Histogram) Add(d time.Duration, bad bool) {
	h.addTo(bucketOf(d), 1)
	if bad {
		h.Bad++
	}
}

func (h *Histogram) addTo(bucket int, n int64) {
	if h.Buckets == nil {
		h.Buckets = map[int]int64{}
	}
	h.Buckets[bucket] += n
}

func (h *Histogram) merge(other Histogram) {
	for bucket, n := range other.Buckets {
		h.addTo(bucket, n)
	}
	h.Bad += other.Bad
}

func (h Histogram) count() (all int64) {
	for _, n := range h.Buckets {
		all += n
	}
	return all
}

// percentile goes by nearest rank. It is 0 if there are no durations.
func (h Histogram) percentile(percent int64) time.Duration {
	rank := (h.count()*percent + 99) / 100
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		if rank -= h.Buckets[bucket]; rank <= 0 {
			return boundOf(bucket)
		}
	}
	return 0
}

func (h Histogram) ms(percent int64) float64 { return h.percentile(percent).Seconds() * 1000 }
