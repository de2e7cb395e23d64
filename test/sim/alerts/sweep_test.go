package alerts

import (
	"flag"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/heartbeat/gaps"
)

// The sweep's calls draw on a run's random numbers, so it would change the story of every seed.
var sweep = flag.Bool("sweep", false, "run the sweep for gaps too, and print where it disagrees with the watermark")

func (l *life) startSweeper() {
	if !*sweep {
		return
	}
	sweeper := gaps.New(gaps.Config{
		Leaders: func() (leaders []gaps.Leader) {
			for _, r := range l.set.All() {
				if r.Status().Leading {
					leaders = append(leaders, gaps.Leader{Partition: r.ID(), Shard: r.Shard(), Watermark: r.Watermark()})
				}
			}
			return leaders
		},
		Tenant: l.Tenant, Replicas: l.Replicas, Network: l,
		Observe: func(d gaps.Disagreement) { l.post("disagreement", func() { l.w.tellOf(d) }) },
	})
	l.launch(l.ctx, sweeper.Run)
}

// tellOf prints a disagreement, with what has really befallen the tenant's senders since it began.
func (w *world) tellOf(d gaps.Disagreement) {
	t := w.teams[slices.IndexFunc(w.teams, func(t *team) bool { return t.id == d.Tenant })]
	since := w.when(d.Since)
	var truth []string
	for fact, holds := range map[string]bool{
		"balancer down": w.balancerDownUntil > since, "uplink cut": t.cutUntil > since, "site cut": t.firstZoneCutUntil > since,
		"pinned": w.pinned, "sites named": t.namesSites,
		"some dead": slices.ContainsFunc(t.agents, func(a *agent) bool { return a.deadUntil > since }),
		"refused":   t.limitedUntil > since,
		"node away": slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.running() || n.unreachedUntil > since }),
		"all dead":  !slices.ContainsFunc(t.agents, func(a *agent) bool { return a.deadUntil <= since }),
		"backlog":   slices.ContainsFunc(t.agents, func(a *agent) bool { return len(a.unsent()) > 0 && w.when(a.unsent()[0].T) < since }),
	} {
		if holds {
			truth = append(truth, fact)
		}
	}
	slices.Sort(truth)
	held := false
	if r := w.logs[d.Partition].furthest(); r != nil {
		held = w.when(r.machine.Mark(t.widest)) < since-15*sec
	}
	line := fmt.Sprintf("disagreement: only for %s; held: %t; truth: %q; %d quiet series; %d hosts of %s in partition %d since %v",
		d.AwaitedFor, held, truth, d.Quiet, len(t.agents), t.id, d.Partition, since)
	w.Tell("%s", line)
	fmt.Println(line)
}
