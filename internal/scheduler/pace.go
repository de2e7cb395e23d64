package scheduler

import (
	"math"
	"time"
)

const (
	// Recent and usual usage are averages over these times.
	recentPeriod, usualPeriod = 2 * time.Second, 20 * time.Second
	// While a tenant's work is being delayed, what it uses becomes usual at most this fast, relative to usualPeriod.
	delayedLearning = 1.0 / 8
	// A tenant is paced only once it is burstPerCore, for each core, beyond its allowed rate.
	burstPerCore = 100 * time.Millisecond
	// A class that is paced as a whole has as much of the spare processor time as classShares tenants.
	classShares = 4
	// seldom is the usage of a tenant that works too seldom to have a usual rate.
	seldom = 0.001
	// No bound is divided by a pressure lower than minPressure.
	minPressure = 1.0 / 256
)

// usage is how many processors some work has kept busy, on average, recently and usually.
type usage struct{ recent, usual float64 }

// excess is the usage beyond twice the usual.
func (u usage) excess() float64 { return u.recent - 2*u.usual }

// isUsual allows a little more for a tenant that works too seldom to have a usual rate.
func (u usage) isUsual() bool { return u.excess() <= seldom }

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
}

// advance brings the account up to date. A flood becomes usual only slowly, and never while it saturates the node.
func (a *account) advance(now time.Duration, pressure float64) {
	elapsed := (now - a.updated).Seconds()
	a.updated = now
	a.learning = 1
	if now < a.delayedUntil {
		a.learning = delayedLearning * (1 - pressure)
	}
	if elapsed <= 0 {
		return
	}
	a.recent *= math.Exp(-elapsed / recentPeriod.Seconds())
	a.usual *= math.Exp(-elapsed * a.learning / usualPeriod.Seconds())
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

// spare is how many processors a tenant may use beyond its entitlement: a share of them on a saturated node, and all
// on an idle one. Since the tenant's own work raises the pressure, it ends up with about what nobody else wants.
func spare(cores int, share, pressure float64) float64 {
	return float64(cores) * share / max(pressure, minPressure)
}
