package verify

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/fault"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// wideHosts is how many hosts a tenant on 512 partitions needs for about half of them to get points, since each host
// writes to two.
const wideHosts = 170

// A Scenario is a fixed story, where a mixed run draws one.
type Scenario struct {
	Name, Story string
	// Trap says that an evaluator with a fixed delay is bound to page falsely.
	Trap bool

	world                              world.Spec
	nodes, partitions, replicas, zones int
	wide                               bool // the largest tenant is on every partition
	narrow                             bool // every tenant starts on one partition
	spread                             bool // even its small reshardings are spread over time
	aimed                              bool // its stall is Aimed, since no other tenant is likely to share the partition
	timed                              bool // it is one of PageScenarios
	noExternalURL                      bool // the nodes are not told the address of the real load balancer
	tracks                             [][]scenarioStep
}

// A scenarioStep is one fault, with its times in seconds at true speed.
type scenarioStep struct {
	kind         fault.Kind
	after, lasts time.Duration
	pick         uint64
}

// Scenarios lists them. In all, hosts really die and breach meanwhile, and rules read recording rules.
func Scenarios() []Scenario {
	pinned := world.Spec{PinnedEvery: 1}
	one := func(kind fault.Kind, lasts time.Duration) [][]scenarioStep {
		return [][]scenarioStep{{{kind, 45, lasts, 0}}}
	}
	return []Scenario{
		{Name: "healthy", Story: "nothing fails but Alertmanager, for 60 s", tracks: one(fault.ReceiverDown, 60)},
		{Name: "partition-down", Story: "one partition is down for 90 s", Trap: true, tracks: one(fault.StallPartition, 90)},
		{Name: "lagging-partition", Story: "one of 512 partitions falls 90 s behind as its leader dies", Trap: true,
			partitions: 512, aimed: true, tracks: one(fault.Failover, 90)},
		{Name: "slow-replay", Story: "one partition is down for 300 s, and agents replay at twice real time", Trap: true,
			world: world.Spec{SlowReplay: true}, tracks: one(fault.StallPartition, 300)},
		{Name: "tenant-refused", Story: "a tenant is over its limit for 180 s", Trap: true, tracks: one(fault.Refuse, 180)},
		{Name: "intake-paused", Story: "a node is paused for 120 s", tracks: one(fault.Pause, 120)},
		{Name: "pauses-in-a-row", Story: "each node in turn is paused for 30 s, 50 s apart",
			tracks: [][]scenarioStep{{{fault.Pause, 45, 30, 0}, {fault.Pause, 50, 30, 1}, {fault.Pause, 50, 30, 2}, {fault.Pause, 50, 30, 0}}}},
		{Name: "cluster-down", Story: "every node is killed, for 120 s", Trap: true, tracks: one(fault.KillAll, 120)},
		{Name: "cluster-shattered", Story: "no node reaches any other for 120 s", Trap: true, tracks: one(fault.Shatter, 120)},
		{Name: "pinned-down", Story: "with no load balancer, a node is down for 300 s", Trap: true, world: pinned, tracks: one(fault.Kill, 300)},
		{Name: "pinned-cut-off", Story: "with no load balancer, a node is cut off from its peers for 300 s", Trap: true,
			world: pinned, tracks: one(fault.Isolate, 300)},
		{Name: "pinned-clean-stop", Story: "with no load balancer, a node is stopped cleanly for 120 s", Trap: true,
			world: pinned, tracks: one(fault.Restart, 120)},
		{Name: "pinned-down-again", Story: "with no load balancer, a node is down for 120 s, and twice more before all its agents have tried again", Trap: true,
			world: pinned, tracks: [][]scenarioStep{{{fault.Kill, 45, 120, 0}, {fault.Kill, 15, 100, 0}, {fault.Kill, 5, 100, 0}}}},
		{Name: "partial-reach", Story: "with no load balancer, a node reaches some leaders but not others for 120 s",
			world: pinned, tracks: one(fault.CutLink, 120)},
		{Name: "late-intake", Story: "one node restarts and another joins while a partition is down for 120 s", Trap: true,
			tracks: [][]scenarioStep{{{fault.StallPartition, 45, 120, 0}}, {{fault.Restart, 60, 10, 0}, {fault.Join, 10, 0, 0}}}},
		{Name: "skewed-agents", Story: "some agents' clocks are 3 minutes fast or slow, and a partition is down for 90 s", Trap: true,
			world: world.Spec{Skewed: true}, tracks: one(fault.StallPartition, 90)},
		{Name: "stepped-clock", Story: "a node's clock is 10 minutes ahead for 10 s and for 60 s, and another's 15 minutes behind for 60 s",
			tracks: [][]scenarioStep{{{fault.ClockAhead, 45, 10, 0}, {fault.ClockAhead, 45, 60, 1}, {fault.ClockBehind, 45, 60, 2}}}},
		{Name: "evaluator-killed", Story: "each node in turn, and then all, are killed while alerts are pending",
			tracks: [][]scenarioStep{{{fault.Kill, 90, 10, 0}, {fault.Kill, 60, 10, 1}, {fault.Kill, 60, 10, 2}, {fault.KillAll, 60, 10, 0}}}},
		{Name: "recording-chain", Story: "a node dies as recording rules and their readers catch up on a partition's 150 s", Trap: true,
			tracks: [][]scenarioStep{{{fault.StallPartition, 45, 150, 0}, {fault.Kill, 90, 30, 0}}}},
		{Name: "burst", Story: "a tenant mints series for 60 s while a node is killed; an odd seed gives it limits",
			tracks: [][]scenarioStep{{{fault.Burst, 45, 60, 0}}, {{fault.Kill, 65, 30, 0}}}},
		{Name: "overload", Story: "a tenant floods for 120 s while one node is paused and another killed; an odd seed gives it limits",
			tracks: [][]scenarioStep{{{fault.Flood, 45, 120, 0}}, {{fault.Pause, 50, 20, 0}, {fault.Kill, 20, 30, 1}}}},
		{Name: "fan-out", Story: "a tenant is on all 512 partitions, and one node's disk stalls, another is deaf and a third mute, for 40 s each",
			partitions: 512, wide: true, world: world.Spec{Largest: wideHosts}, tracks: [][]scenarioStep{{{fault.StalledDisk, 45, 40, 0}, {fault.Deaf, 20, 40, 1}, {fault.Mute, 20, 40, 2}}}},
		{Name: "three-failures", Story: "with a tenant on all 512 partitions: another mints series, a node's disk stalls, and a partition falls 90 s behind in a failover",
			partitions: 512, wide: true, world: world.Spec{Largest: wideHosts},
			tracks: [][]scenarioStep{{{fault.Burst, 45, 60, 0}}, {{fault.StalledDisk, 135, 30, 1}, {fault.Failover, 105, 90, 0}}}},
		{Name: "widening", Story: "tenants start on one partition, and the largest is widened three times, as a node is killed, one is cut off, and all are killed",
			nodes: 4, narrow: true, tracks: [][]scenarioStep{
				{{fault.Reshard, 45, 0, 0}, {fault.Reshard, 70, 0, 1}, {fault.Reshard, 70, 0, 3}},
				{{fault.Kill, 47, 30, 0}, {fault.Isolate, 40, 30, 1}, {fault.KillAll, 55, 20, 0}},
			}},
		{Name: "spread-widening", Story: "tenants start on one partition, and the largest is widened twice, target by target, as a neighbour mints series, a node is paused and all are killed",
			nodes: 4, narrow: true, spread: true, tracks: [][]scenarioStep{
				{{fault.Reshard, 45, 0, 0}, {fault.Reshard, 110, 0, 1}},
				{{fault.Pause, 60, 20, 0}, {fault.KillAll, 95, 20, 0}},
				{{fault.Burst, 50, 60, 0}},
			}},
		{Name: "rolling-restart", Story: "behind a load balancer, every node is restarted as soon as the last is ready", tracks: one(fault.RollingRestart, 0)},
		{Name: "zone-down", Story: "two of six nodes, a whole zone, are dead for 240 s", nodes: 6, zones: 3, tracks: one(fault.ZoneDown, 240)},
		{Name: "catalog-down", Story: "three of five nodes, the catalog's majority, are dead for 240 s, and some partitions keep theirs",
			nodes: 5, partitions: 7, tracks: one(fault.CatalogDown, 240)},
		{Name: "rebuilt", Story: "one of four nodes is dead until it has been replaced, a second dies for 60 s, and both return",
			nodes: 4, tracks: one(fault.Outstay, 60)},
		{Name: "backup", Story: "a backup is taken while a node is dead and every rule group is edited, and restored onto a single node",
			tracks: [][]scenarioStep{{{fault.Kill, 90, 60, 0}}, {{fault.EditRules, 80, 0, 1}, {fault.Backup, 15, 0, 0}, {fault.EditRules, 15, 0, 2}}}},
		{Name: "single-node", Story: "the only node is killed, paused, out of disk and restarted, for 40 s each", nodes: 1, replicas: 1,
			tracks: [][]scenarioStep{{{fault.Kill, 45, 40, 0}, {fault.Pause, 40, 40, 0}, {fault.FullDisk, 40, 40, 0}, {fault.Restart, 40, 40, 0}}}},
	}
}

// upgradeScenarios stand apart from the others, because they need a second program.
func upgradeScenarios() []Scenario {
	return []Scenario{{
		Name: "upgrade", Story: "from --old-binary, the nodes are upgraded in turn, rolled back and upgraded again; once that is finalized, one is refused the way back",
		tracks: [][]scenarioStep{{
			{fault.Upgrade, 45, 45, 0},
			{fault.RollBack, 0, 30, 0},
			{fault.Upgrade, 0, 15, 1},
			{fault.Finalize, 0, 0, 0},
			{fault.LateRollBack, 45, 0, 2},
			{fault.RollingRestart, 0, 0, 0},
		}},
	}, {
		Name: "full-stop", Story: "all nodes of --old-binary are stopped, and started with the new release; then they restart in turn",
		tracks: [][]scenarioStep{{{fault.FullStop, 90, 60, 0}, {fault.RollingRestart, 120, 0, 0}}},
	}}
}

func isUpgrade(scenario string) bool {
	return slices.ContainsFunc(upgradeScenarios(), func(s Scenario) bool { return s.Name == scenario })
}

// findScenario takes no name to mean a mixed run, in which a quarter of the tenants have no load balancer.
func findScenario(name string) (Scenario, error) {
	if name == "" {
		return Scenario{world: world.Spec{PinnedEvery: 4}}, nil
	}
	all := slices.Concat(Scenarios(), PageScenarios(), upgradeScenarios())
	i := slices.IndexFunc(all, func(s Scenario) bool { return s.Name == name })
	if i < 0 {
		return Scenario{}, fmt.Errorf("there is no scenario called %q; `tidemark-lab verify list` shows them", name)
	}
	return all[i], nil
}

// shape fills in what the configuration leaves open about the cluster.
func (s Scenario) shape(c Config) Config {
	c.Nodes, c.Partitions = cmp.Or(c.Nodes, s.nodes), cmp.Or(c.Partitions, s.partitions)
	c.Replicas, c.Zones = cmp.Or(c.Replicas, s.replicas), cmp.Or(c.Zones, s.zones)
	if s.timed {
		c.Speed, c.Load = cmp.Or(c.Speed, 1), cmp.Or(c.Load, pageLoad())
	}
	return c
}

func (s Scenario) plan(speed int) fault.Plan {
	second := time.Second / time.Duration(speed)
	plan := make(fault.Plan, len(s.tracks))
	for i, track := range s.tracks {
		for _, b := range track {
			plan[i] = append(plan[i], fault.Step{Kind: b.kind, After: b.after * second, For: b.lasts * second, Pick: b.pick, Aimed: s.aimed})
		}
	}
	return plan
}
