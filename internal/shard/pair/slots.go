package pair

import "slices"

// moveToSlots gives the points that stand in for a short outage the times of the scrapes that the preferred half has
// missed. The outage then adds no point, and leaves no gap.
func (m *Merger) moveToSlots(preferred []Point) {
	for i := 2; i < len(preferred); i++ {
		from, to, interval := preferred[i-1].T, preferred[i].T, preferred[i-1].T-preferred[i-2].T
		first, end := countUntil(m.points, from), countUntil(m.points, to-1)
		missed := int((to-from+interval/2)/interval) - 1
		if missed < 1 || end-first != missed+1 || to-from > Near {
			continue
		}
		surplus := first
		if m.points[first].T-from > interval/2 {
			surplus = end - 1
		}
		m.points = slices.Delete(m.points, surplus, surplus+1)
		for n := range missed {
			m.points[first+n].T = from + int64(n+1)*interval
		}
	}
}
