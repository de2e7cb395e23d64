// Package gaps judges silences from the points that are missing, where package watermark follows every sender all the
// time. So far it decides nothing: it runs beside the watermark, and counts where the two disagree.
//
// Each partition's leader sweeps its shard for series that are overdue (shard.Sweep). A gap is believed once a witness
// has come: a later write of the same sender. If the overdue series are one host's, the senders at the same address stand
// in, and then the whole tenant. If they are several hosts' and there is no witness, their sender is silent.
//
// Invariant: a sender is called silent only on the word of all its tenant's partitions.
//
// journal/the-sweep-for-gaps.md explains the disagreements.
package gaps

import (
	"math"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

// A report is one partition's word on one sender.
type report struct {
	shard.Sender
	// Hosts are those of its quiet series, unless they are Unread as yet.
	Hosts  hosts `json:"hosts,omitzero"`
	Unread bool  `json:"unread,omitempty"`
}

// A circle is the sum of some reports.
type circle struct {
	heard                 shard.Witness
	running, quiet, moved int
	movedTo               uint32
	hosts                 hosts
	unread                bool
}

func circleOf(reports []report, includes func(via uint32) bool) (c circle) {
	for i := range reports {
		if r := &reports[i]; includes(r.Via) {
			c.heard, c.movedTo = c.heard.With(r.Heard), max(c.movedTo, r.MovedTo)
			c.running, c.quiet, c.moved = c.running+r.Running, c.quiet+r.Quiet, c.moved+r.Moved
			c.hosts.merge(r.Hosts)
			c.unread = c.unread || r.Unread
		}
	}
	return c
}

// A verdict is on a sender's oldest gap. If it has neither a witness nor silence, it is too early to say.
type verdict struct {
	witness shard.Witness
	silent  bool
}

// judge takes the reports of all of a tenant's partitions. horizon is the tenant's.
func judge(via uint32, gap shard.Gap, reports []report, now, horizon int64) verdict {
	for _, includes := range []func(uint32) bool{
		func(other uint32) bool { return other == via },
		func(other uint32) bool { return model.WithSites(other) == model.WithSites(via) },
		func(uint32) bool { return true },
	} {
		c := circleOf(reports, includes)
		if c.moved > 0 && c.moved >= 3*c.running { // It has a new name, under which it may be its own witness.
			c.heard = c.heard.With(circleOf(reports, func(other uint32) bool { return other == c.movedTo }).heard)
		}
		switch {
		case c.heard.Vouches(gap):
			return verdict{witness: c.heard}
		case c.hosts.areSeveral():
			return verdict{silent: true}
		case c.unread, c.running > c.quiet && now < gap.Overdue+horizon: // Its other series will tell, by their points or their gaps.
			return verdict{}
		}
	}
	return verdict{witness: shard.Witness{At: now, Newest: math.MaxInt64}} // The silence of a lone host is its own page.
}
