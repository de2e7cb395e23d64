package limits

import (
	"math"
	"time"
)

// burstSeconds is how many seconds' worth of a rate limit may be used at once.
const burstSeconds = 10

// A bucket holds the tokens of one rate limit. It starts full, and may be overdrawn.
type bucket struct {
	rate  float64
	level float64
	at    time.Duration
	// granted is the largest burst that the bucket has had since it last had no limit.
	granted float64
	// setAside is the part of a debt that a lowered rate would take longer to repay. The unused part of the highest
	// rate repays it, and a raise brings back what is left.
	setAside float64
	// owed is what backfill has taken in advance. Only the upper half of the burst pays it, so live data never waits for it.
	owed float64
}

func (b *bucket) burst() float64 { return max(1, b.rate*burstSeconds) }

// fill brings the level up to now.
func (b *bucket) fill(rate float64, now time.Duration) {
	elapsed := max(0, now-b.at).Seconds()
	if b.setAside > 0 {
		b.setAside = max(0, b.setAside-max(0, b.granted/burstSeconds-rate)*elapsed)
	}
	if rate != b.rate {
		b.changeRate(rate)
	}
	b.level += rate * elapsed
	b.borrow(0)
	b.level, b.at = min(b.burst(), b.level), max(b.at, now)
}

// borrow takes tokens for backfill.
func (b *bucket) borrow(tokens float64) {
	paid := min(b.owed+tokens, max(0, b.level-b.burst()/2))
	b.level, b.owed = b.level-paid, b.owed+tokens-paid
}

// changeRate never gives more than the highest rate so far would have, since a team may change its own rate at will.
func (b *bucket) changeRate(rate float64) {
	switch {
	case b.rate == 0:
		*b = bucket{at: b.at}
	case rate > b.rate:
		b.level, b.setAside = b.level-b.setAside, 0
	case b.level < 0:
		kept := b.level * rate / b.rate
		b.level, b.setAside = kept, b.setAside+kept-b.level
	}
	b.rate = rate
	if more := b.burst() - b.granted; more > 0 {
		b.level, b.granted = b.level+more, b.burst()
	}
}

// until says how long the level will take to reach want.
func (b *bucket) until(want float64) time.Duration {
	return time.Duration(min((want-b.level)/b.rate, 3600) * float64(time.Second))
}

// A meter estimates a rate over the last few seconds.
type meter struct {
	sum float64
	at  time.Duration
}

const meterSeconds = 5

func (m *meter) add(n float64, now time.Duration) {
	m.sum = m.sum*math.Exp(-max(0, now-m.at).Seconds()/meterSeconds) + n
	m.at = max(m.at, now)
}

func (m *meter) perSecond() float64 { return math.Round(m.sum / meterSeconds) }

// A topMetrics table finds the most frequent of many metric names in a few
// slots. A name that is not there takes over the weakest slot, count and all.
type topMetrics struct {
	slots [8]struct {
		name  []byte
		count float64
	}
	at time.Duration
}

// age makes what was seen before now count for less.
func (s *topMetrics) age(now time.Duration) {
	const memorySeconds = 20
	keep := math.Exp(-max(0, now-s.at).Seconds() / memorySeconds)
	for i := range s.slots {
		s.slots[i].count *= keep
	}
	s.at = max(s.at, now)
}

func (s *topMetrics) add(name []byte, weight float64) {
	weakest := &s.slots[0]
	for i := range s.slots {
		slot := &s.slots[i]
		if string(slot.name) == string(name) {
			slot.count += weight
			return
		}
		if slot.count < weakest.count {
			weakest = slot
		}
	}
	weakest.name = append(weakest.name[:0], name...)
	weakest.count = weakest.count + weight
}

func (s *topMetrics) worst() string {
	worst := &s.slots[0]
	for i := range s.slots {
		if s.slots[i].count > worst.count {
			worst = &s.slots[i]
		}
	}
	return string(worst.name)
}
