package verify

import (
	"time"

	"github.com/harborlight/tidemark/lab/verify/fault"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// PageScenarios lists the scenarios that measure how late pages are. Package delay has their targets.
// They run at true speed unless told otherwise, with varied hosts behind a real HAProxy.
func PageScenarios() []Scenario {
	one := func(kind fault.Kind, lasts time.Duration) [][]scenarioStep {
		return [][]scenarioStep{{{kind, 45, lasts, 0}}}
	}
	all := []Scenario{
		{Name: "churn", Story: "nothing fails, and 5% of the pods are replaced every ten minutes, as in all that follow"},
		{Name: "abandoned-uploads", Story: "a tenant of 20,000 agents abandons and retries one upload in 10,000, for 10 minutes",
			world: world.Spec{Largest: 20_000}, tracks: one(fault.AbandonSome, 600)},
		{Name: "abandoning-sender", Story: "one agent abandons every upload for 20 minutes", tracks: one(fault.AbandonAll, 1200)},
		{Name: "lagging-sender", Story: "one agent sends at half speed for 20 minutes", tracks: one(fault.Lag, 1200)},
		{Name: "series-limit", Story: "a tenant's new agents are over max_series for 20 minutes", tracks: one(fault.SeriesLimit, 1200)},
		{Name: "quick-restart", Story: "a node is killed, and started 5 s later", tracks: one(fault.Kill, 5)},
		{Name: "short-pause", Story: "a node is paused for 6 s", tracks: one(fault.Pause, 6)},
		{Name: "crash-loop", Story: "a node is killed every minute, ten times", tracks: crashLoop()},
		{Name: "node-and-hosts-lost", Story: "a node and a third of the hosts are dead for 12 minutes", tracks: one(fault.LoseHosts, 720)},
		{Name: "link-cut", Story: "two nodes can't reach each other for 10 minutes", tracks: one(fault.CutLink, 600)},
		{Name: "alertmanager-unreachable", Story: "one node can't reach Alertmanager for 10 minutes", tracks: one(fault.ReceiverUnreachable, 600)},
		{Name: "fault-storm", Story: "a node or a partition fails every 30 s for 20 minutes", tracks: faultStorm()},
		{Name: "balancer-down", Story: "the load balancer is down for 60 s", Trap: true, tracks: one(fault.BalancerDown, 60)},
		{Name: "balancer-down-long", Story: "the load balancer is down for 5 minutes", Trap: true, tracks: one(fault.BalancerDown, 300)},
		{Name: "balancer-down-no-url", Story: "the load balancer is down for 60 s, and the nodes have no --external-url", Trap: true,
			noExternalURL: true, tracks: one(fault.BalancerDown, 60)},
		{Name: "balancer-down-long-no-url", Story: "the same for 5 minutes", Trap: true, noExternalURL: true, tracks: one(fault.BalancerDown, 300)},
	}
	for i := range all {
		s := &all[i]
		s.timed = true
		s.world.Varied = true
		s.partitions = 64
	}
	return all
}

// pageLoad has few enough series for a small machine, and rules on so many hosts that a fault of seconds meets a hundred real pages.
func pageLoad() Load {
	return Load{Tenants: 12, Hosts: 4000, SeriesPerHost: 10, Groups: 400, QueriesPerSecond: 20}
}

func crashLoop() [][]scenarioStep {
	var track []scenarioStep
	for range 10 {
		track = append(track, scenarioStep{kind: fault.Kill, after: 55, lasts: 5})
	}
	return [][]scenarioStep{track}
}

func faultStorm() [][]scenarioStep {
	kinds := []fault.Kind{fault.Kill, fault.Pause, fault.Isolate, fault.Restart, fault.CutLink, fault.StallPartition, fault.Lossy, fault.StalledDisk}
	var track []scenarioStep
	for i := range 40 {
		lasts := time.Duration(5 + i*7%15)
		track = append(track, scenarioStep{kind: kinds[i%len(kinds)], after: 30 - lasts, lasts: lasts, pick: uint64(i)})
	}
	return [][]scenarioStep{track}
}
