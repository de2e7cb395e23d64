package ingress

import (
	"maps"
	"slices"
	"time"
)

// A desertion notices that the load balancer cannot reach this one intake. The others go on being served, so no observer sees
// anything. But the requests that were sent here hang until they time out. The sign is that this intake's own health checks stop
// together with all its writes, or with those of most tenants, since a few may write straight to it. It is pure.
type desertion struct {
	// One intake may see too little of each tenant, so in together they all count as one. In apart each counts for itself.
	together, apart *evidence
	// wrote says when each tenant last wrote, even one that is outside the sample.
	wrote      map[uint64]time.Duration
	allStopped bool
	// noticed is when a sign last appeared.
	noticed time.Duration
}

func newDesertion() *desertion {
	return &desertion{together: newEvidence(Memory{}), apart: newEvidence(Memory{}), wrote: map[uint64]time.Duration{}}
}

// begins takes the intake's report of one interval, and reports whether the sign has just appeared. Once is
// enough, since the load balancer soon sends its requests elsewhere.
func (d *desertion) begins(r report) bool {
	now := d.apart.now
	asOne := report{Checkers: r.Checkers}
	for _, tenant := range slices.Concat(r.Served, r.Refused) {
		asOne.Served, d.wrote[tenant] = []uint64{0}, now
	}
	maps.DeleteFunc(d.wrote, func(_ uint64, last time.Duration) bool { return now-last > longestBackoff })
	d.together.add(asOne)
	d.apart.add(r)
	was := d.allStopped
	d.allStopped = d.together.checksStopped()
	begins := (d.allStopped && !was) || d.mostStopped()
	if begins {
		d.noticed = now
	}
	d.together.advance()
	d.apart.advance()
	return begins
}

// mostStopped reports whether most tenants have fallen silent together with a checker that has been here since the last sign.
// Checks need no token, and among many tenants a few are always overdue at one intake. So a few are not enough.
func (d *desertion) mostStopped() bool {
	if !d.apart.silentOutnumber(d.writingAfter) {
		return false
	}
	for _, checker := range d.apart.checkers {
		if checker.last > d.noticed && len(d.apart.tenantsStoppedWith(checker)) >= severalTenants {
			return true
		}
	}
	return false
}

func (d *desertion) writingAfter(moment time.Duration) (writing int) {
	for _, last := range d.wrote {
		if last > moment {
			writing++
		}
	}
	return writing
}
