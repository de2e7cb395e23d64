//go:build slow

package alerts

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// playFailover has eight hosts of one partition write to the first node, and so many of another.
// The rest write to the second node.
func playFailover(t *testing.T, others int, story func(w *world, others []*agent, elsewhere *agent)) {
	playOutage(t, 3, 0, unwatched, true, likePrometheus, func(w *world) {
		settings := tenant.Defaults()
		settings.Partitions = 2
		team := w.newTenant("a", settings)
		w.announceTenant(team)
		w.teams = append(w.teams, team)
		var byPartition [2][]*agent
		for len(byPartition[0]) < 10 || len(byPartition[1]) < others {
			a := settleAt(team.newAgent(fmt.Sprint("a", len(team.agents))), w.nodes[1])
			a.slow, a.cores, a.failsOver, team.agents = false, a.cores[:1], true, append(team.agents, a)
			layout := team.widest.Layout
			i := slices.Index(layout.Partitions(), layout.Route(model.NewHasher(0, team.id).ID(a.cores[0]), w.clock()))
			byPartition[i] = append(byPartition[i], a)
		}
		for _, a := range slices.Concat(byPartition[0][:8], byPartition[1][:others]) {
			a.home = w.nodes[0]
		}
		w.Pass(150 * sec)
		story(w, byPartition[1][:others], byPartition[0][9])
	})
}

func TestAPodThatEndsAsItsSourceMovesHoldsNoPartition(t *testing.T) {
	t.Parallel()
	playFailover(t, 1, func(w *world, pods []*agent, elsewhere *agent) {
		w.After(5*sec, func() { w.nodes[0].bounce(8 * sec) })
		requireDeathPaged(t, pods[0], "before the restart", inTime)
		w.Pass(20 * sec)
		requireDeathPaged(t, elsewhere, "afterwards", asInHealth)
		requireNoNotice(w)
	})
}

func TestAThirdOfASourceThatStaysSilentAsTheRestMovesIsAwaited(t *testing.T) {
	t.Parallel()
	playFailover(t, 4, func(w *world, stuck []*agent, _ *agent) {
		const lasts = 6 * time.Minute
		fault := w.Now
		for _, a := range stuck {
			a.restUntil = w.Now + lasts
			w.After(lasts, a.send)
		}
		w.nodes[0].bounce(8 * sec)
		w.Pass(lasts + inTime)
		requireNoticeSince(w, fault)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}

// Some hosts know only the first node, and the others go on to the next when that fails, and stay there.
func TestAHostThatDiesWhileItsOnlyNodeIsAwayPagesOnceThatIsBack(t *testing.T) {
	stories := map[string]func(*world){"killed": deathWhileTheNodeIsAway(1, false), "dark": deathWhileTheNodeIsAway(2, true)}
	eachOf(t, stories, func(t *testing.T, story func(*world)) { playOutage(t, 3, 1, unwatched, true, likePrometheus, story) })
}

// With this seed the node's clock is ahead of the leader's.
func TestTheLastHostOfANodeWhoseClockIsAheadPagesInTime(t *testing.T) {
	t.Parallel()
	sim.RunSeed(t, 11, playing(outageStory(3, 1, unwatched, true, likePrometheus, deathWhileTheNodeIsAway(1, false))))
}

func deathWhileTheNodeIsAway(movers int, dark bool) func(*world) {
	return func(w *world) {
		const away = time.Minute
		hosts := w.teams[0].agents
		for _, a := range hosts[movers+1:] {
			a.home = w.nodes[2]
		}
		w.Pass(4 * time.Minute)
		for _, a := range hosts[:movers] {
			a.failsOver = true
		}
		dead := hosts[movers]
		w.nodes[0].kill(dark)
		w.After(away, w.nodes[0].start)
		w.Pass(20 * sec)
		dead.ended = true
		w.Pass(away + inTime)
		requirePaged(w, away+inTime, alertOn{"Silent", dead.host})
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	}
}

func TestALiveHostIsAwaitedWhileItsOnlyNodeIsWipedAndNotYetBack(t *testing.T) {
	eachOf(t, map[string]time.Duration{"briefly": 45 * sec, "for long": 5 * time.Minute}, playWipeOfOneHostsNode)
}

func playWipeOfOneHostsNode(t *testing.T, away time.Duration) {
	playOutage(t, 5, 1, unwatched, true, likePrometheus, func(w *world) {
		for _, a := range w.teams[0].agents {
			a.home = w.nodes[2]
		}
		w.teams[0].agents[0].home = w.nodes[0]
		w.Pass(4 * time.Minute)
		wiped := w.nodes[0].life
		wiped.kill(true)
		wiped.format()
		for _, g := range w.logs {
			g.announce()
		}
		w.After(away, wiped.start)
		w.Pass(away + 3*time.Minute)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}
