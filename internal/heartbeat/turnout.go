package heartbeat

import (
	"slices"

	"github.com/harborlight/tidemark/internal/watermark"
)

// This file finds that most tenants have stopped writing at once, which is a cut and not the death of each one's hosts.
//
// A node holds only some tenants, and of a few it may hold none. So leaders put their counts into their acks, and each
// intake's next heartbeat has the verdict on the sum. That comes in time for the same tick as a node's own count would.

// A turnout is the sum of some partitions'. Its names are all different.
type turnout watermark.Turnout

func turnoutOf(replicas []Replica) (sum turnout) {
	for _, replica := range replicas {
		sum.add(turnout(replica.Watermark().Turnout()))
	}
	return sum
}

func (t *turnout) add(other turnout) {
	t.Tenants, t.Overdue = t.Tenants+other.Tenants, t.Overdue+other.Overdue
	for _, name := range other.Named {
		if len(t.Named) < watermark.MostNamed && !slices.Contains(t.Named, name) {
			t.Named = append(t.Named, name)
		}
	}
}

// haveMostStopped reports whether over half of the tenants have just stopped writing, and at least three.
func (t turnout) haveMostStopped() bool {
	return 2*t.Overdue > t.Tenants && len(t.Named) >= watermark.MostNamed
}

// haveMostStopped goes by the word of any intake, or else by a node's own replicas.
func (r *round) haveMostStopped(replicas []Replica) bool {
	for _, a := range r.arrivals {
		if a.mostStopped {
			return true
		}
	}
	return turnoutOf(replicas).haveMostStopped()
}
