package budget

import (
	"math/bits"
	"time"
)

const (
	// company is for how long after two tenants have used a node it counts as shared.
	company = time.Minute
	// A tenant is modest until it has lately had modestPerCore for each core, and leastModest in all.
	// Its usage then is one, and rises by one at each doubling.
	modestPerCore, leastModest = 50 * time.Millisecond, 400 * time.Millisecond
	maxGreed                   = 3
	// restFactor is how many times as long as others wanted a core it then rests, at a usage of one. Each more doubles that.
	restFactor = 16
	// maxRest bounds a rest. The last core's is so short that large jobs still
	// get on where other programs leave nothing to spare.
	maxRest, maxLastRest = 50 * time.Millisecond, 12 * turnLength
)

// throttle keeps floods out of the way of writes, the log and other programs, which
// take no turns. If any of those wanted a core during a greedy tenant's large turn, the core
// then rests: for longer the more they wanted it, and the greedier the tenant. A flood thus
// has all of an idle machine, and of a busy one what nobody else wants.
type throttle struct {
	count      int               // of the cores
	resting    [maxGreed + 1]int // cores, by the usage of the turn before
	modestly   time.Duration     // what the large turns of modest tenants have had lately
	lastTenant string
	sharedFor  time.Duration
}

func (r *throttle) meet(tenant string) {
	if r.lastTenant != "" && tenant != r.lastTenant {
		r.sharedFor = company
	}
	r.lastTenant = tenant
}

func (r *throttle) age(halvings time.Duration) {
	r.modestly >>= halvings
	r.sharedFor = max(0, r.sharedFor-halvings*halfLife)
}

func (r *throttle) modest() time.Duration {
	return max(leastModest, time.Duration(r.count)*modestPerCore)
}

// usage includes work that is yet to come, so that a flood is one from its start.
// An overload by many modest tenants counts against them all. Nobody is greedy who is alone.
func (r *throttle) usage(a *account) int {
	if r.sharedFor == 0 {
		return 0
	}
	return min(bits.Len64(uint64(max(a.lately+a.coming, r.modestly/2)/r.modest())), maxGreed)
}

// rest follows a large turn. Unless the time that it returns is 0, the core is now
// among the resting of the usage that it returns.
func (r *throttle) rest(a *account, served, wanted time.Duration) (d time.Duration, usage int) {
	if a.lately+a.coming < r.modest() {
		r.modestly += served
	}
	usage = r.usage(a)
	if usage == 0 || wanted == 0 {
		return 0, 0
	}
	d = wanted * restFactor << (usage - 1)
	r.resting[usage]++
	if r.restingFor(a) >= r.count {
		return min(d, maxLastRest), usage
	}
	return min(d, maxRest), usage
}

// restingFor counts the cores that a tenant can't have. It need not wait out the rests of greedier ones.
func (r *throttle) restingFor(a *account) (n int) {
	for _, cores := range r.resting[:r.usage(a)+1] {
		n += cores
	}
	return n
}
