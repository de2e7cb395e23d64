package watermark

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// This file takes back the doubts about addresses that turn out to be no sources.
//
// Senders that take the nodes in turn leave each node with uneven pauses. Once their series are known to roam, no such
// pause begins a doubt, and the tenant as a whole stands for them. But a series needs a few writes to show that, and
// until then it looks like one whose site has been cut off.

// isAboutANode reports whether a doubt has only the silence of a source that writes straight to a node to go by.
// One that sends only shares has named itself, and its series seem to roam because they are shared.
func (d *doubt) isAboutANode() bool {
	c := d.source
	return c != nil && c.name != "" && c.token == "" && !c.isRelayed() && d.quietFrom != 0 && !areShares(c.target)
}

// acquitRoamers ends such doubts at once, open or closed, if all the tenant's series show signs of roaming.
// One that keeps to a source, or has left it after a long time, leaves them in place: its sender may have a backlog.
func (s *State) acquitRoamers(shard Shard, recount bool) {
	isDue := func(d *doubt) bool { return d.isAboutANode() && (recount || d.began == s.now) }
	var selections []Selection
	for _, t := range s.awake {
		if !slices.ContainsFunc(t.doubts, isDue) {
			continue
		}
		all := Selection{Tenant: t.Tenant, From: never, To: never}
		for _, d := range t.doubts {
			all.From = min(all.From, d.quietFrom)
		}
		roaming := all
		roaming.Via = model.AnySource
		selections = append(selections, all, roaming)
	}
	if len(selections) == 0 {
		return
	}
	counts := shard.CountRunning(selections)
	for i := 0; i < len(counts); i += 2 {
		if all, roaming := counts[i], counts[i+1]; all > 0 && roaming == all {
			s.teams[selections[i].Tenant].dropDoubts((*doubt).isAboutANode)
		}
	}
}
