package scheduler

import (
	"math"
	"time"
)

// This file measures what each tenant uses, and paces one that suddenly uses far more.

const (
	// Recent and usual usage are averages over these times.
	recentPeriod, usualPeriod = 2 * time.Second, 20 * time.Second
	// While a tenant's work is being delayed, what it uses becomes usual at most this fast, relative to usualPeriod, and
	// not at all from a pressure of saturated on.
	delayedLearning, saturated = 1.0 / 8, 0.9
	// A tenant is paced only once it is burstPerCore, for each core, beyond its allowed rate.
	burstPerCore = 100 * time.Millisecond
	// A class that is paced as a whole has as much of the spare processor time as classShares tenants.
	classShares = 4
	// seldom is the usage of a tenant that works too seldom to have a usual rate.
	seldom = 0.001
	// dashboardShare is the part of a node that is divided between the tenants' dashboards by their series.
	dashboardShare = 1.0 / 3
	// The usual rate of a tenant that has fallen silent is remembered for this long, which is beyond any usual retry horizon.
	usualRememberedFor = time.Hour
	// No bound is divided by a pressure lower than minPressure.
	minPressure = 1.0 / 256
)

// usage is how many processors some work has kept busy, on average, recently and usually.
type usage struct{ recent, usual float64 }

// isUsual reports whether the usage is within twice the usual, or is too little to have a usual rate.
func (u usage) isUsual() bool { return u.recent <= 2*u.usual+seldom }

func (u usage) minus(other usage) usage {
	return usage{recent: max(0, u.recent-other.recent), usual: max(0, u.usual-other.usual)}
}

// An account follows the usage of one tenant, or of all tenants together, and is the token bucket that paces it.
type account struct {
	usage
	updated time.Duration
	// delayedUntil is a little after the account's work last had to wait.
	delayedUntil time.Duration
	// learning is how fast usual follows what is used, relative to usualPeriod.
	learning float64
	// debt is the processor time, in seconds, that has been used beyond the account's allowed rate.
	debt, rate float64
	// shareOfSeries is that of a flow's latest claim, or the largest that one of a class's flows has had lately.
	shareOfSeries float64
}

// advance brings the account up to date. A flood becomes usual only slowly, and never while it saturates the node.
func (a *account) advance(now time.Duration, pressure float64) {
	elapsed := (now - a.updated).Seconds()
	a.updated = now
	a.learning = 1
	if now < a.delayedUntil {
		a.learning = delayedLearning * max(0, 1-pressure/saturated)
	}
	if elapsed <= 0 {
		return
	}
	if a.usage != (usage{}) {
		a.recent *= math.Exp(-elapsed / recentPeriod.Seconds())
		a.usual *= math.Exp(-elapsed * a.learning / usualPeriod.Seconds())
	}
	a.debt = max(0, a.debt-elapsed*a.rate)
}

// charge adds processor time, or takes it back if cost is negative. Only time that is paced adds to the debt.
func (a *account) charge(cost time.Duration, paced bool) {
	seconds := cost.Seconds()
	a.recent = max(0, a.recent+seconds/recentPeriod.Seconds())
	a.usual = max(0, a.usual+seconds*a.learning/usualPeriod.Seconds())
	if paced {
		a.debt = max(0, a.debt+seconds)
	}
}

// pause returns how long the account's work must wait for its debt to fall to the burst.
func (a *account) pause(cores int) time.Duration {
	over := a.debt - (time.Duration(cores) * burstPerCore).Seconds()
	if over <= 0 {
		return 0
	}
	return time.Duration(math.Ceil(over / a.rate * float64(time.Second)))
}

// A pacing says how a Queue slows down floods.
type pacing struct {
	// applies reports whether there is anybody to protect, given the usage of the other tenants' foreground work.
	applies func(others usage) bool
	// share is the part of a saturated node that a flood gets. It is divided by the pressure, and since the flood's own
	// work raises that, the flood ends up with about what nobody else wants.
	share float64
	// together paces all foreground work as a whole too, since many modest tenants can
	// make a flood between them.
	together bool
	// shareOfSeries, unless nil, gives a tenant that returns from a silence time to show what is usual for it. See noteClaim.
	shareOfSeries func(tenant string) float64
}

// noteClaim notices a tenant that returns from a silence, or first comes after a start. Its usual rate has faded or was never
// known, so its ordinary work would pass for a flood. For settleTime it is entitled to twice what was usual before the
// silence, or to its part by the series that it has now. A flood that makes series as it goes gains nothing by that.
func (q *Queue) noteClaim(f *flow) {
	if q.cfg.pacing == nil || q.cfg.pacing.shareOfSeries == nil || f.Background {
		return
	}
	if q.now >= f.silentFrom && q.now >= f.surgingUntil {
		part := float64(q.scheduler.Cores()) * dashboardShare * q.cfg.pacing.shareOfSeries(f.Tenant)
		f.rateOnReturn = max(2*f.lastUsual, part)
		f.returningUntil = q.now + settleTime
	}
	f.silentFrom = q.now + usualPeriod/2
	f.lastUsual = f.usual
	if q.now >= f.surgingUntil && f.recent <= 2*f.usual {
		f.beforeSurge = f.usual
		if q.now < f.returningUntil {
			f.beforeSurge = max(f.usual, f.rateOnReturn/2)
		}
	}
}

// pause returns how long a flow must wait because it is paced.
func (q *Queue) pause(f *flow) time.Duration {
	if f.debt+f.class.debt == 0 || !q.isPaced(f) {
		return 0
	}
	cores := q.scheduler.Cores()
	forAll := f.class.pause(cores)
	if q.withinPart(f) {
		forAll = 0
	}
	if forAll > 0 {
		f.class.delayedUntil = q.now + recentPeriod
	}
	return max(f.pause(cores), forAll)
}

// withinPart reports whether a tenant's dashboards use less than their part by series. They are then not paced with the others'.
func (q *Queue) withinPart(f *flow) bool {
	return f.recent < float64(q.scheduler.Cores())*dashboardShare*f.shareOfSeries
}

// isPaced reports whether a flow is paced just now, and if so sets the rates that it and its class are allowed.
//
// A tenant is entitled to twice its usual usage, and to a quarter of what all the others use together, so that none is
// paced for being large. A node that has just started knows neither, so dashboards are also entitled to cores in
// proportion to their tenant's series.
func (q *Queue) isPaced(f *flow) bool {
	others := q.foreground.usage
	if !f.Background {
		others = others.minus(f.usage)
	}
	if q.cfg.pacing == nil || !q.cfg.pacing.applies(others) {
		return false
	}
	cores := float64(q.scheduler.Cores())
	spare := overPressure(cores*q.cfg.pacing.share, q.pressure)
	f.rate = max(2*f.usual, f.class.minus(f.usage).recent/4, cores*dashboardShare*f.shareOfSeries) + spare
	if q.now < f.returningUntil {
		f.rate = max(f.rate, f.rateOnReturn+spare)
	}
	f.class.rate = 2*f.class.usual + cores*dashboardShare*f.class.shareOfSeries + classShares*spare
	return true
}

// isSurging reports whether a flow is beyond its usual usage, or was when it lately had to wait. Waiting lowers its
// recent usage, and must not get it the place of a tenant that asks for little.
func (q *Queue) isSurging(f *flow) bool { return !f.isUsual() || q.now < f.surgingUntil }

// noteDelay keeps what a flow uses from becoming usual at the ordinary rate, for so long.
func (q *Queue) noteDelay(f *flow, d time.Duration) {
	if !f.isUsual() || q.isInExcess(f) {
		f.surgingUntil = q.now + usualPeriod
	}
	f.delayedUntil = max(f.delayedUntil, q.now+d)
	// A tenant that is kept waiting learns little of its usual rate, so the time for settling after a start has yet to begin.
	if q.now-q.idleAt <= usualPeriod {
		q.idleAt = q.now
	}
	if q.cfg.pacing == nil || !q.cfg.pacing.together {
		f.class.delayedUntil = q.now + recentPeriod
	}
}

// overPressure widens a bound for a saturated node, so that it all but vanishes on an idle one.
func overPressure(bound, pressure float64) float64 { return bound / max(pressure, minPressure) }
