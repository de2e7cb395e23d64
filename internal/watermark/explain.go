package watermark

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The reasons for which a watermark is behind.
const (
	ReasonRefused      = "refused"
	ReasonInFlight     = "in_flight"
	ReasonBacklog      = "backlog"
	ReasonIntakeLost   = "intake_lost"
	ReasonRollCall     = "roll_call"
	ReasonIntakeBehind = "intake_behind"
	ReasonNoIntake     = "no_intake"
	ReasonLoadBalancer = "load_balancer"
	// ReasonPartition is for those who can see that a partition's log is not
	// moving. The partition itself cannot.
	ReasonPartition = "partition_unavailable"
)

const (
	// noticeable is the least delay by a passing request that is worth a mention.
	noticeable = second
	// overdue is how old a heartbeat is before the intake is named for it.
	overdue = 2500
)

// A Cause is one thing that keeps a watermark behind.
type Cause struct {
	Reason string
	Since  int64
	Detail string
	// Sender and Intake are those concerned, if any.
	Sender string
	Intake rpc.NodeID
	// Refusal is the reason that the sender was given, if it was refused. For a limit, that is the setting's name.
	Refusal string
	// Ceiling is how far this cause alone lets the watermark go.
	Ceiling int64
	// Limit and NewSeries are set if a limit of the tenant's refused the sender's new series, and its others were stored.
	Limit     string
	NewSeries Patterns
}

// Remedy says what an operator can do to end the wait.
func (c Cause) Remedy() string {
	const release = " If the data is not coming, an administrator can run `tidemark tenant release`."
	switch c.Reason {
	case ReasonRefused:
		return "Raise the limit that refuses the named sender, or mend or stop that sender. For overload, add nodes."
	case ReasonInFlight, ReasonBacklog:
		return "Wait if the named sender is gaining. If it is not, give it more bandwidth, set its clock right, or stop it."
	case ReasonIntakeLost, ReasonRollCall:
		return "Bring the node back, or point its senders at another. Removing the node starts a last ten minutes." + release
	case ReasonLoadBalancer:
		return "Bring the load balancer back, restore the senders' way to it, or correct --external-url." + release
	case ReasonPartition:
		return "Bring back the nodes that hold the partition. A release does not help."
	}
	return "Check the named node's clock, load and network, or start a node that takes writes."
}

// RefusedBy returns, by tenant, the latest refusal of new series by a limit whose retry is still awaited.
func (s *State) RefusedBy(limit string) map[string]Cause {
	s.mu.RLock()
	defer s.mu.RUnlock()
	causes := map[string]Cause{}
	for tenant, troubles := range s.troubles {
		if p, ok := latestRefusedBy(troubles, limit); ok {
			causes[tenant] = s.explainTrouble(p, 0)
		}
	}
	return causes
}

func latestRefusedBy(troubles []*trouble, limit string) (latest *trouble, ok bool) {
	for _, p := range troubles {
		if p.limit() == limit && (!ok || p.until >= latest.until) {
			latest, ok = p, true
		}
	}
	return latest, ok
}

// limit returns the setting that refused a request's new series, if that is all that befell it.
func (t *trouble) limit() string {
	if len(t.newSeries) == 0 {
		return ""
	}
	return t.origin.reason
}

// Explain returns what keeps the tenant's watermark behind, the strictest cause first.
func (s *State) Explain(t *tenant.Tenant) []Cause { return s.ExplainFor(TermsOf(t)) }

// ExplainFor is Explain for a tenant known only by its terms.
func (s *State) ExplainFor(t Terms) []Cause {
	s.mu.RLock()
	defer s.mu.RUnlock()
	free := s.Clock() - t.Lateness
	var causes []Cause
	for _, p := range strictestOfEachKind(s.troubles[t.Tenant], t) {
		if mark := p.from.watermark(t); p.kind.isFailure() || mark < free-noticeable {
			if p.limit() != "" {
				// The oldest refusal says how far back the watermark is held, but the latest says who is still trying.
				p, _ = latestRefusedBy(s.troubles[t.Tenant], p.limit())
			}
			causes = append(causes, s.explainTrouble(p, mark))
		}
	}
	causes = append(causes, s.explainLosses(t)...)
	for _, in := range s.intakes {
		if !in.Away && s.now-in.At > overdue {
			detail := fmt.Sprintf("the last heartbeat of %s is %s old: it is slow, cut off, or its clock is behind", describe(in.ID, in.Name), span(s.now-in.At))
			causes = append(causes, Cause{Reason: ReasonIntakeBehind, Since: in.At, Detail: detail, Intake: in.ID, Ceiling: in.At - t.Lateness})
		}
	}
	if !s.anyInService() {
		causes = append(causes, Cause{Reason: ReasonNoIntake, Since: s.Clock(), Detail: "every intake is silent, starting or stopping", Ceiling: max(free, 0)})
	}
	slices.SortStableFunc(causes, func(a, b Cause) int { return cmp.Compare(a.Ceiling, b.Ceiling) })
	return causes
}

// strictestOfEachKind takes the one that lasts longest among those that are equally strict. Each limit counts as a kind.
func strictestOfEachKind(troubles []*trouble, t Terms) []*trouble {
	troubles = slices.Clone(troubles)
	slices.SortStableFunc(troubles, func(a, b *trouble) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.limit(), b.limit()), cmp.Compare(a.from.watermark(t), b.from.watermark(t)), cmp.Compare(b.until, a.until))
	})
	return slices.CompactFunc(troubles, func(a, b *trouble) bool { return a.kind == b.kind && a.limit() == b.limit() })
}

func (s *State) explainTrouble(p *trouble, mark int64) Cause {
	o := &p.origin
	intake := describe(o.intake, "")
	if i, ok := s.find(o.intake); ok {
		intake = describe(o.intake, s.intakes[i].Name)
	}
	c := Cause{Since: o.since, Sender: o.sender, Intake: o.intake, Ceiling: mark, Limit: p.limit(), NewSeries: p.newSeries}
	if o.reason == ReasonLoadBalancer {
		c.Reason = ReasonLoadBalancer
		c.Detail = "the tenant's writes stopped together with some health checks, so the load balancer may be down; " +
			"or they come from more addresses that also check /-/ready than a node can follow"
		return c
	}
	switch p.kind {
	case Refused, Failed:
		why := o.reason
		if o.detail != "" {
			why += ": " + o.detail
		}
		c.Reason = ReasonRefused
		c.Refusal = o.reason
		c.Detail = fmt.Sprintf("%s refused sender %s (%s); its retry is awaited for %s more", intake, o.sender, why, span(p.until-s.Clock()))
	case InFlight:
		c.Reason = ReasonInFlight
		c.Detail = fmt.Sprintf("%s has not yet acknowledged a request of sender %s", intake, o.sender)
	case Backlog:
		c.Reason = ReasonBacklog
		c.Detail = fmt.Sprintf("sender %s is sending points about %s old to %s: it has a backlog, or a slow clock", o.sender, span(s.Clock()-mark), intake)
	}
	return c
}

// explainLosses gives a loss that holds only because a later one extends it the reason of the latest.
func (s *State) explainLosses(t Terms) (causes []Cause) {
	var previous *loss
	for l := range s.lossesHolding(t) {
		c := l.explain(t, s.Clock())
		accompanies := previous != nil && l.accompanies(previous)
		previous = l
		if accompanies {
			ordinary := &causes[len(causes)-1]
			ordinary.Ceiling = min(ordinary.Ceiling, c.Ceiling)
			if l.hasOpenRoll(t.Tenant) {
				ordinary.Detail = c.Detail
			}
			continue
		}
		if !l.holds(t, s.Clock()) {
			c.Reason = causes[0].Reason
			c.Detail = c.Detail + " until the outage that followed holds no more"
		}
		causes = append(causes, c)
	}
	return causes
}

func (l *loss) explain(t Terms, clock int64) Cause {
	c := Cause{Reason: ReasonIntakeLost, Since: l.clock, Intake: l.intake, Ceiling: l.ceiling(t.Tenant).watermark(t)}
	intake := describe(l.intake, l.name)
	what := [...]string{
		silent:       intake + " fell silent",
		restarted:    intake + " restarted or was out of service",
		saidGoodbye:  intake + " was stopped",
		nobodyServed: "no intake was in service",
		unreachable:  "the load balancer seemed to be down",
		stranded:     intake + " went away",
	}[l.kind]
	if l.kind == unreachable {
		c.Reason = ReasonLoadBalancer
	}
	if l.kind == silent && l.freezeFrom > l.at && l.returned == 0 {
		what += " with others, and may be serving beyond a split"
	}
	end := l.freezeEnd(t)
	if r := l.rolls[t.Tenant]; r != nil && r.holds(t, clock) {
		if !l.freezes(t, clock) && l.kind != unreachable {
			c.Reason = ReasonRollCall
		}
		if l.kind == unreachable && r.missing > 0 && l.ongoing(clock) {
			c.Detail = fmt.Sprintf("%s, and %d series that stopped then are still silent; they are awaited until it is back, or the tenant is released", what, r.missing)
			return c
		}
		if r.horizonFrom == never && l.deadline == never {
			c.Detail = fmt.Sprintf("%s, and %d series that may know no other have not turned up; they are awaited until it is back or removed, or the tenant is released", what, r.missing)
			return c
		}
		if r.horizonFrom == never {
			c.Detail = fmt.Sprintf("%s, and %d of the %d series last sent through it have not turned up; they are awaited for %s more at most",
				what, r.missing, r.series, span(l.deadline+t.Horizon-clock))
			return c
		}
		end = min(r.horizonFrom+t.Horizon, r.cleanStopEnd)
		if l.freezes(t, clock) {
			end = max(end, l.freezeEnd(t))
		}
	}
	c.Detail = what + "; senders that it may have turned away are awaited"
	if end > clock {
		c.Detail += " for " + span(end-clock) + " more"
	}
	return c
}

func describe(id rpc.NodeID, name string) string {
	if name == "" {
		return "intake " + id.String()
	}
	return fmt.Sprintf("intake %s (%s)", id, name)
}

func span(ms int64) string { return (time.Duration(ms) * time.Millisecond).Round(time.Second).String() }
