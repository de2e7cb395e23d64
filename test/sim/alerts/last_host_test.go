//go:build slow

package alerts

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

func onAllPartitions() tenant.Settings {
	s := tenant.Defaults()
	s.Partitions = partitions
	return s
}

// Four hosts write to the first node, and two to the second. Each calls its exporter by the same name, and only a label
// of its own tells it apart. A loopback address makes `host` such a label, which names no machine.
func TestHostsOfOneNameAreAwaitedWhenTheirWayToOneOfTwoNodesIsCut(t *testing.T) {
	eachOf(t, map[string]bool{"with up": true, "without": false}, func(t *testing.T, hasUp bool) {
		playOutage(t, 3, 0, unwatched, true, likePrometheus, func(w *world) {
			team := w.newTenant("a", onAllPartitions())
			w.announceTenant(team)
			w.teams = append(w.teams, team)
			for i := range 6 {
				a := settleAt(team.newAgent(fmt.Sprint("127.0.1.", i)), w.nodes[i/4])
				a.cores = []model.Labels{model.FromStrings("__name__", "load", "core", "0", "host", a.host, "instance", "exporter:9100")}
				if hasUp {
					a.others = []model.Labels{model.FromStrings("__name__", "up", "host", a.host, "instance", "exporter:9100")}
				}
				a.slow, team.agents = false, append(team.agents, a)
			}
			w.Pass(3 * time.Minute)
			requireCutAwaited(w, team.agents[:4])
		})
	})
}

// Every tenant has one host, but the first has a second, which writes to another node and is not cut off.
func loneHostsOfSixTenants(w *world) (hosts []*agent) {
	for i := range 6 {
		settings := tenant.Defaults()
		settings.Partitions = 1
		team := w.newTenant(fmt.Sprintf("%c", 'a'+i), settings)
		w.announceTenant(team)
		w.teams = append(w.teams, team)
		team.agents = []*agent{settleAt(team.newAgent(team.id+"0"), w.nodes[0])}
		team.agents[0].slow, hosts = false, append(hosts, team.agents[0])
	}
	other := settleAt(w.teams[0].newAgent("a1"), w.nodes[1])
	other.slow, w.teams[0].agents = false, append(w.teams[0].agents, other)
	w.Pass(3 * time.Minute)
	return hosts
}

func TestTheOneHostAtANodeIsAwaitedWhenMostTenantsStopWithIt(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 0, unwatched, true, likePrometheus, func(w *world) { requireCutAwaited(w, loneHostsOfSixTenants(w)) })
}

// cutInTurn has one host miss its turn well before the others, as hosts that write seldom do in one cut. Its watermark has
// moved on by the time that most tenants are overdue, so only the wait for confirmation keeps it from paging.
func cutInTurn(t *testing.T, first int) {
	playOutage(t, 3, 0, unwatched, true, likePrometheus, func(w *world) {
		hosts, lead := loneHostsOfSixTenants(w), 20*sec+w.UpTo(25*sec)
		hosts[first].restUntil = w.Now + lead
		for _, a := range hosts {
			a.failsUnseen = true
		}
		w.Pass(lead - ms)
		requireCutAwaited(w, hosts)
	})
}

func TestTheFirstHostToMissItsTurnPagesNobodyWhenMostTenantsFollow(t *testing.T) {
	t.Parallel()
	cutInTurn(t, 1)
}

func TestTheFirstHostToMissItsTurnPagesNobodyThoughItsTenantIsHeard(t *testing.T) {
	t.Parallel()
	cutInTurn(t, 0)
}

// The cut lasts for ten minutes. Just before it a host dies whose source is heard, so its gap is as young as those of the cut.
func TestAHostThatIsCutOffKeepsNoOtherSourcesGapYoung(t *testing.T) {
	t.Parallel()
	story := outageStory(3, 0, unwatched, true, likePrometheus, func(w *world) {
		const lasts = 10 * time.Minute
		hosts, team := loneHostsOfSixTenants(w), w.teams[0]
		dying := settleAt(team.newAgent("a2"), w.nodes[1])
		dying.slow, team.agents = false, append(team.agents, dying)
		w.Pass(3 * time.Minute)
		lead := 20*sec + w.UpTo(25*sec)
		hosts[0].restUntil, dying.deadUntil = w.Now+lead, w.Now+time.Hour
		for _, a := range hosts {
			a.failsUnseen = true
		}
		w.Pass(lead - ms)
		for _, a := range hosts {
			a.restUntil = w.Now + lasts
			w.After(lasts, a.send)
		}
		w.Pass(4 * time.Minute)
		w.Require(len(unpagedOf(w, map[string]alertOn{"down": {"Silent", dying.host}})) == 0, "no page: the host is down")
		w.Pass(lasts - 4*time.Minute + inTime)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
	// Without confirmation the first host would page, since its record is still that of a death.
	sim.RunFewer(t, 3, nil, func(t *testing.T, seeded *sim.World) { play(t, seeded, story) })
}

// A narrow tenant is on three nodes, so no node need know all of three.
func TestThreeTenantsThatStopTogetherAreAwaitedThoughTheyShareNoNode(t *testing.T) {
	t.Parallel()
	playOutage(t, 7, 0, unwatched, true, likePrometheus, func(w *world) {
		var hosts []*agent
		for i := range 3 {
			team := w.newTenant(fmt.Sprintf("%c", 'a'+i), tenant.Defaults())
			w.announceTenant(team)
			a := settleAt(team.newAgent(team.id+"0"), w.nodes[0])
			a.slow, a.failsUnseen = false, true
			w.teams, team.agents, hosts = append(w.teams, team), []*agent{a}, append(hosts, a)
		}
		w.Pass(3 * time.Minute)
		requireCutAwaited(w, hosts)
	})
}
