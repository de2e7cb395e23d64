package alerts

import (
	"context"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A sign is what the intakes can tell an outage of the load balancer by.
type sign int

const (
	// unwatched is for runs with two tenants and no --external-url.
	unwatched sign = iota
	// byProbe has --external-url.
	byProbe
	// bySilence has six tenants instead.
	bySilence
	// byChecks has neither, but the nodes see the load balancer's health checks.
	byChecks
)

func balancerScenarios() []scenario {
	down := func(w *world, _ *team, end time.Duration) { w.balancerDownUntil = end }
	// The observer that restarts has forgotten who used to write, so the others must keep the watermarks held.
	downWithRestart := func(w *world, t *team, end time.Duration) {
		down(w, t, end)
		w.After(20*sec, func() { w.nodes[0].bounce(5 * sec) })
	}
	die := func(teams []*team, end time.Duration) {
		for _, t := range teams {
			for _, a := range t.agents {
				a.deadUntil = end
			}
			t.inDoubtUntil = end + t.widest.Settings.RetryHorizon()
		}
	}
	return []scenario{
		{name: "balancer-down", sign: byProbe, lasts: time.Minute, begin: down},
		{name: "balancer-down-long", sign: byProbe, lasts: 5 * time.Minute, begin: downWithRestart},
		{name: "balancer-down-no-url", sign: bySilence, lasts: time.Minute, begin: down},
		{name: "balancer-down-long-no-url", sign: bySilence, lasts: 5 * time.Minute, begin: downWithRestart},
		{name: "balancer-down-two-tenants", sign: byChecks, lasts: 5 * time.Minute, begin: downWithRestart},
		{name: "both-tenants-die", sign: byChecks, lasts: time.Minute, begin: func(w *world, _ *team, end time.Duration) { die(w.teams, end) }},
		{name: "half-of-the-tenants-die", sign: bySilence, lasts: time.Minute, begin: func(w *world, _ *team, end time.Duration) { die(w.teams[3:], end) }},
		{name: "all-tenants-die", sign: byProbe, lasts: time.Minute, begin: func(w *world, _ *team, end time.Duration) { die(w.teams, end) }},
	}
}

// addSmallTenants brings the number of tenants to six, if the outage is to be told by their silence.
func (w *world) addSmallTenants(settings tenant.Settings) {
	for w.sign == bySilence && len(w.teams) < 6 {
		w.teams = append(w.teams, w.newFleet(fmt.Sprintf("%c", 'a'+len(w.teams)), settings, 1))
	}
}

const balancerAddress = "balancer"

// externalURL is known in the stories that had only health checks to go by, since version 9 asks for it.
func (w *world) externalURL() string {
	if w.sign == unwatched || w.sign == bySilence {
		return ""
	}
	return "http://" + balancerAddress
}

// newProbe returns one that fares as an agent's request does.
func (l *life) newProbe() heartbeat.Probe {
	w := l.w
	if w.externalURL() == "" {
		return nil
	}
	return func(ctx context.Context, kept bool) rpc.NodeID {
		id, _ := await(ctx, l, fmt.Sprint("probe ", kept), func(answer func(rpc.NodeID, error)) {
			switch to := w.balance(); {
			case to == nil || to.closed || l.blind:
				answer(0, nil)
			case w.Now >= to.unreachedUntil || to.probedApart:
				to.after(max(to.starvedUntil-w.Now, 0), func() { answer(to.admitsAs(), nil) })
			}
		})
		return id
	}
}

func (l *life) admitsAs() rpc.NodeID {
	if l.sender.Ready() {
		return l.id
	}
	return 0
}
