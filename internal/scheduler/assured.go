package scheduler

import "time"

// This file assures dashboards of a rate of starts.
//
// A window bounds how many are under way, and a small query spends nearly all its time waiting: for a processor at each of
// its steps, here and on other nodes. So at a delay of 100 ms a window of one passes two queries a second, which take a
// hundredth of a core, and the rest queue for seconds though refusing them saves nothing. See journal/spare-capacity.md.

// assuredQueries may start in a second for each core that the node is getting, however long the delay. If they are small,
// that is a tenth of the core. Large ones take turns, and are paced there.
const assuredQueries = 40

// An assurance is a token bucket from which all of a Queue's grants are taken.
type assurance struct {
	starts  float64
	updated time.Duration
}

// advance saves up only for as long as the Queue may have had to wait for a processor, and for its own timer.
func (a *assurance) advance(now time.Duration, m Machine) {
	const leastCores = 0.25
	rate := assuredQueries * max(leastCores, min(m.Had(), float64(m.Cores())))
	most := max(1, rate*(2*m.Delay()+reviewEvery).Seconds())
	a.starts, a.updated = min(a.starts+rate*(now-a.updated).Seconds(), most), now
}

// dashboardPlaces is the window of dashboards, of which a tenant holds no more than it leaves free, or else one more place
// if a start is due.
func (s *Scheduler) dashboardPlaces(q *Queue, f *flow) int64 {
	places := s.places(Dashboard) - f.held
	if q.assurance.advance(q.now, s.machine); q.assurance.starts >= 1 {
		return max(places, q.used.Load()+1)
	}
	return places
}
