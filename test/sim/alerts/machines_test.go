//go:build slow

package alerts

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/model"
)

// playSite tells a story of a source of so many hosts, whose tenant has another source that stays well.
// It names itself, unless label gives it an address of its own.
func playSite(t *testing.T, hosts int, label func(*agent), story func(*world, []*agent)) {
	playOutage(t, 3, 0, byProbe, false, likePrometheus, func(w *world) {
		team := w.newTenant("a", onAllPartitions())
		w.announceTenant(team)
		w.teams = append(w.teams, team)
		for i := range hosts + 2 {
			a := settleAt(team.newAgent(fmt.Sprint("a", i)), nil)
			a.slow, team.agents = false, append(team.agents, a)
		}
		site := team.agents[:hosts]
		for _, a := range site {
			a.source = "eu"
			label(a)
		}
		w.Pass(2 * time.Minute)
		story(w, site)
	})
}

func TestASiteWhoseHostsShareAnInstanceIsAwaited(t *testing.T) {
	t.Parallel()
	shareInstance := func(a *agent) {
		a.cores = []model.Labels{model.FromStrings("__name__", "load", "core", "0", "instance", "localhost:9100", "box", a.host)}
	}
	playSite(t, 5, shareInstance, func(w *world, site []*agent) {
		const lasts = 3 * time.Minute
		requireDeathPaged(t, site[0], "alone", 20*sec)
		fault := w.Now
		for _, a := range site[1:] {
			a.restUntil = w.Now + lasts
			w.After(lasts, a.send)
		}
		w.Pass(lasts + inTime)
		requireNoticeSince(w, fault)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}

func addPod(a *agent) {
	a.others = []model.Labels{model.FromStrings("__name__", "memory", "host", a.host, "pod", "web")}
}

func TestAHostThatReportsItsPodsPagesAsInHealth(t *testing.T) {
	t.Parallel()
	aloneAtANode := func(a *agent) {
		addPod(a)
		a.source, a.direct, a.home = "", true, a.w.nodes[0]
	}
	playSite(t, 1, aloneAtANode, func(w *world, site []*agent) {
		requireDeathPaged(t, site[0], "with its pods", 20*sec)
		requireNoNotice(w)
	})
}

func TestOneHostThatNamesItselfIsAwaited(t *testing.T) {
	t.Parallel()
	playSite(t, 1, addPod, requireCutAwaited)
}
