package notify

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A destination's turn is how long it may take to pass on an alert. A late page is shown for its real length or for
// that turn, whichever is shorter. The turn is the tenant's setting, or else the last that the destination's status
// showed to any leader. That status is read in the background: when a late page is sent, and again just before its
// turn is over, since a restart makes an Alertmanager forget it. No page and no resolution waits for the answer.

const (
	// askAgainSoon is the least time between two questions of a route. A node spends no more than retriesPerSecond on
	// destinations that have not answered, beyond one question a minute for each route.
	askAgainSoon     = 4 * time.Second
	retriesPerSecond = 5
	// unknownTurnGrace is how much longer a page is shown, for lack of any answer, if it was over before it was sent.
	unknownTurnGrace = time.Minute
)

// A statusPoll is what this leader has asked one destination about itself, and what it has learnt.
type statusPoll struct {
	// askedAt is when the last question was, if asked. The result of an open one comes on pending.
	asked   bool
	askedAt time.Duration
	pending <-chan statusAnswer
	failed  bool
	// answered says that one has been answered, if only by hiding the status.
	answered bool
	// shownTurn is by the last routes that it has shown, or 0. Those were asked for at shownAt.
	shownTurn, shownAt time.Duration
	// started is when the destination last started, if knowsStart.
	started    time.Duration
	knowsStart bool
}

type statusAnswer struct {
	statusReply
	arrived time.Duration
	err     error
}

// takeAnswer takes in the result of the open question, if that has come.
func (p *statusPoll) takeAnswer() {
	select {
	case answer := <-p.pending:
		p.pending, p.failed = nil, answer.err != nil
		if p.failed {
			return
		}
		p.answered = true
		if answer.Hidden {
			return
		}
		p.shownTurn, p.shownAt = answer.LongestWait+turnSlack, p.askedAt
		if answer.Uptime > 0 {
			p.started, p.knowsStart = answer.arrived-answer.Uptime, true
		}
	default:
	}
}

// followTurn sets the turn by which a route plans. It returns the operation that commits a newly shown one, if any.
func (d *Dispatcher) followTurn(r route, state *routeState) (_ rulestate.Turn, uncommitted bool) {
	if IsPager(r.destination) {
		return rulestate.Turn{}, false
	}
	state.takeAnswer()
	op := rulestate.Turn{Tenant: r.tenant, To: d.Client.destinationID(r.destination)}
	committed := d.State.Turn(op.Tenant, op.To)
	if state.shownTurn == 0 {
		op.Length = committed
	} else if state.shownTurn > maxShown {
		op.Length = state.shownTurn.Milliseconds()
	}
	state.longestTurn = time.Duration(op.Length) * time.Millisecond
	if set := d.Client.setWait(r.tenant); set > 0 {
		state.longestTurn = set + turnSlack
	}
	state.turnUnknown = !state.answered && state.longestTurn == 0
	return op, op.Length != committed
}

func (c *Client) setWait(tenant string) time.Duration {
	if c.cfg.LongestWait == nil {
		return 0
	}
	return c.cfg.LongestWait(tenant)
}

// isLate reports whether a page's resolution may depend on the turn, because it has been shown for less than it fired.
func (d *Dispatcher) isLate(page *rulestate.Page, to uint64) bool {
	delivery, _ := page.Delivery(to)
	shown := d.Now() - delivery.At + turnSlack.Milliseconds()
	if page.EndsAt != 0 {
		return page.EndsAt-page.StartsAt > max(shown, maxShown.Milliseconds())
	}
	g := d.State.Group(page.Rule.Group)
	if g == nil {
		return false
	}
	// With a long interval, no window may come to show it before the one that ends the page.
	slow := g.Next-g.Last > repeatEvery.Milliseconds()
	return g.Last-page.StartsAt > shown || (slow && delivery.At-page.StartsAt-g.Delay > turnSlack.Milliseconds())
}

// poll asks for a destination's status if that is due. It returns when to look again.
func (d *Dispatcher) poll(ctx context.Context, r route, state *routeState, p plan) time.Duration {
	if IsPager(r.destination) || state.pending != nil {
		return maxBackoff
	}
	to, sinceAsked := d.Client.destinationID(r.destination), d.Clock.Mono()-state.askedAt
	dueIn := anyTurn
	for _, t := range p.unverified {
		switch {
		case !d.isLate(t.page, to):
		case !state.asked, state.shownTurn == 0 && sinceAsked >= repeatEvery:
			dueIn = 0
		case state.failed:
			dueIn = askAgainSoon - sinceAsked
		case t.page.EndsAt != 0:
			dueIn = min(dueIn, max(t.left-checkTimeout, askAgainSoon-sinceAsked))
		default:
			dueIn = min(dueIn, max(t.left-checkTimeout, repeatEvery-sinceAsked))
		}
	}
	if dueIn > 0 {
		return dueIn
	}
	if !state.failed || sinceAsked >= repeatEvery || d.Client.retries.Allow() {
		state.asked, state.askedAt, state.pending = true, d.Clock.Mono(), d.ask(ctx, r)
	}
	return maxBackoff
}

// ask asks in the background, and wakes the dispatcher when the result can be received.
func (d *Dispatcher) ask(ctx context.Context, r route) <-chan statusAnswer {
	result := make(chan statusAnswer, 1)
	d.tasks.Go(func() {
		answer := statusAnswer{err: errUnanswered}
		// The Guard reports a crash, and the question is asked again.
		work := crashguard.Work{Kind: "delivery", Tenant: r.tenant, Name: "routes"}
		_ = d.Guard.Run(ctx, work, func(context.Context) error {
			answer.statusReply, answer.err = d.Client.statusByAnyNode(ctx, r.destination, statusRequest{Tenant: r.tenant})
			return nil
		})
		answer.arrived = d.Clock.Mono()
		result <- answer
		d.Wake()
	})
	return result
}
