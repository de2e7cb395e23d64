//go:build slow

package alerts

import (
	"errors"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

// These senders have no load balancer, and take the nodes in turn by themselves.

func playUnsteered(t *testing.T, source string, story func(*world, *team)) {
	playOutage(t, 3, 1, unwatched, true, likePrometheus, func(w *world) {
		for _, a := range w.teams[0].agents {
			a.roams, a.source = true, source
		}
		w.Pass(2 * time.Minute)
		story(w, w.teams[0])
	})
}

// One sender keeps to the node and gets its 503s, while the others go round it (P14).
func TestOneSenderThatKeepsToANodeWhichIsCutOffIsAwaited(t *testing.T) {
	type cut struct {
		rejection error
		source    string
	}
	eachOf(t, map[string]cut{
		"packets are dropped":    {},
		"a firewall rejects":     {rejection: errors.Join(rpc.ErrConnectionRefused, rpc.ErrMayBeRunning)},
		"the senders are a site": {source: "eu"},
	}, func(t *testing.T, c cut) {
		playUnsteered(t, c.source, func(w *world, fleet *team) {
			const lasts = 5 * time.Minute
			fault, stuck := w.Now, fleet.agents[1]
			stuck.roams, stuck.home = false, w.nodes[0]
			w.rejection, w.rejectedSince = c.rejection, w.Now
			for _, other := range w.nodes[1:] {
				w.cutLink(w.nodes[0], other, w.Now+lasts)
			}
			w.Pass(time.Minute)
			diesLater := fleet.agents[2]
			diesLater.ended = true
			w.Pass(lasts - time.Minute)
			requirePaged(w, inTime, alertOn{"Silent", diesLater.host})
			requireNoticeSince(w, fault)
			w.Pass(inTime)
			w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
		})
	})
}

// A node that has started since a firewall began to reject takes that for the end of a process, unless it knows better.
func TestOneSenderThatKeepsToANodeBehindAFirewallIsAwaitedByNodesThatRestart(t *testing.T) {
	eachOf(t, map[string]func(*world){
		"all restart in turn": func(w *world) {
			for _, other := range w.nodes[1:] {
				w.Pass(20 * sec)
				other.bounce(sec)
			}
		},
		"the only witness is late": startAllButAPausedWitness,
	}, func(t *testing.T, restart func(*world)) {
		playOutage(t, 5, 1, unwatched, true, likePrometheus, func(w *world) {
			for _, a := range w.teams[0].agents {
				a.roams = true
			}
			w.Pass(2 * time.Minute)
			ends, stuck := w.Now+10*time.Minute, w.teams[0].agents[1]
			stuck.roams, stuck.home = false, w.nodes[0]
			w.rejection, w.rejectedSince = errors.Join(rpc.ErrConnectionRefused, rpc.ErrMayBeRunning), w.Now
			for _, other := range w.nodes[1:] {
				w.cutLink(w.nodes[0], other, ends)
			}
			restart(w)
			w.Pass(ends + inTime - w.Now)
			w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
		})
	})
}

// Only a node that has ended can be told from one that is cut off.
func TestAnUnsteeredHostThatDiesWithANodePagesOnceThatIsKnownToHaveEnded(t *testing.T) {
	eachOf(t, map[string]bool{"killed": false, "dark, and declared dead": true}, func(t *testing.T, dark bool) {
		playUnsteered(t, "", func(w *world, fleet *team) {
			fault, host := w.Now, fleet.agents[1]
			host.ended = true
			w.nodes[0].kill(dark)
			w.Pass(inTime)
			if dark {
				requireNoticeSince(w, fault)
				declareDead(w, w.nodes[0])
				w.Pass(20 * sec)
			}
			requirePaged(w, w.Now-fault, alertOn{"Silent", host.host})
			w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
		})
	})
}
