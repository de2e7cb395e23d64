package watermark

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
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
	// ReasonLeap says that some of the tenant's senders have yet to confirm a leap of the date.
	ReasonLeap = "date_leapt"
	// ReasonOverload says that an intake has refused most tenants, and so holds all.
	ReasonOverload = "overload"
	// ReasonSourceBack says that a silence is over, but for the retries of its senders. A Wait has it only for a source
	// that keeps falling silent.
	ReasonSourceBack = "source_back"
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
	// Source and Token are as in a Wait.
	Source, Token string `json:",omitempty"`
	// Lasted, for a silence or its end, is the length of the tenant's longest that is still awaited.
	Lasted int64 `json:",omitempty"`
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
		if c.Refusal == HoldUncompared {
			return "Bring the bucket back, or give up the lost block. Only the named sender's series wait."
		}
		if strings.HasPrefix(c.Refusal, "max_") {
			return "Raise the limit that refuses the named sender, or mend or stop that sender."
		}
		return "Wait for the named sender to retry. If it keeps failing, mend the nodes that are down, slow or overloaded, or that sender."
	case ReasonInFlight, ReasonBacklog:
		if c.Sender == "" {
			return "Check the nodes' disks and processors, and add nodes if they are short. Give gateways and the load balancer more connections."
		}
		return "Wait if the named sender is gaining. If it is not, give it more bandwidth, set its clock right, or stop it."
	case ReasonLeap:
		return "After a stop of the cluster, wait for the senders' backlogs. Otherwise set the nodes' clocks right, or the senders'." + release
	case ReasonOverload:
		return "Check the nodes' disks and processors, bring back those that are down, and add nodes if they are short."
	case ReasonIntakeLost, ReasonRollCall:
		return "Bring the node back, or point its senders at another. Removing the node starts a last ten minutes." + release
	case ReasonLoadBalancer:
		return "Check that every node behind the load balancer answers, then the load balancer, the way to it and --external-url." + release
	case ReasonSourceSilent:
		return "Bring the source's senders back, or restore their way to Tidemark. If they are gone, release the source."
	case ReasonRestored:
		return "Point the senders at this cluster." + release
	case ReasonTokenExpired:
		return "Give the sender a new token. If its data is not wanted, delete the expired token."
	case ReasonLostWithNodes:
		return "Bring the nodes back. If the hosts have died with them, declare the nodes dead, or release the wait."
	case ReasonSourceBack:
		return "Nothing need be done."
	case ReasonPartition:
		return "Bring back the nodes that hold the partition. A release does not help."
	}
	return "Check that node's clock, load and network, or start a node that takes writes. An administrator finds it on the Cluster page."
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
	causes = slices.Concat(causes, s.explainLosses(t), s.explainRough(t), s.explainDoubts(t), s.explainCrowds(t), s.explainTrial(t))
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
		verb := "refused"
		if p.kind == Failed && o.reason == "unavailable" {
			verb = "could not finish a request of" // Its sender broke off.
		}
		c.Detail = fmt.Sprintf("%s %s sender %s (%s); its retry is awaited for %s more",
			intake, verb, o.sender, why, span(p.until-s.Clock()))
	case InFlight:
		c.Reason = ReasonInFlight
		c.Detail = fmt.Sprintf("%s has not yet acknowledged a request of sender %s", intake, o.sender)
	case Backlog:
		c.Reason = ReasonBacklog
		if p.outageEnd != 0 {
			mark = p.own.mark
		}
		c.Detail = fmt.Sprintf("sender %s is sending points about %s old to %s: it has a backlog, or a slow clock", o.sender, span(s.Clock()-mark), intake)
		if o.reason == HoldQueue {
			c.Detail = fmt.Sprintf("writes may be waiting in a gateway or a load balancer in front of %s: %s", intake, o.detail)
		}
	}
	return c
}

// explainRough gives the earliest span of each intake, and of the way as a whole.
func (s *State) explainRough(t Terms) (causes []Cause) {
	split := false
	for r, from := range s.roughHolding(t) {
		cause := r.cause
		if split = split || cause == maybeSplit; split && cause == intakeSilent {
			cause = maybeSplit // That is why the wait goes on.
		}
		intake := "more than one intake"
		if r.intake != 0 {
			intake = describe(r.intake, r.name)
		}
		c := Cause{Reason: ReasonIntakeLost, Since: r.clock, Intake: r.intake, Ceiling: from.watermark(t)}
		if r.cause == probesFailed || r.cause == probesHang {
			c.Reason = ReasonLoadBalancer
		}
		if r.cause == mostRefused {
			c.Reason = ReasonOverload
		}
		c.Detail = [...]string{
			intakeSilent:    intake + " fell silent",
			intakeRestarted: intake + " restarted or was out of service",
			intakeStopped:   intake + " was stopped",
			noIntakeServed:  "no intake was in service",
			probesFailed:    "probes of --external-url failed",
			probesHang:      "probes of --external-url hang",
			maybeSplit:      "lost intakes may be serving beyond a split",
			mostRefused:     "an intake refused the writes of most tenants",
		}[cause] + "; senders that may have been turned away are awaited " + s.timeLeft(r.lastFailure(t.Horizon), t.Horizon)
		if i := slices.IndexFunc(causes, func(o Cause) bool { return o.Reason == c.Reason && o.Intake == c.Intake }); i < 0 {
			causes = append(causes, c)
		} else if c.Ceiling <= causes[i].Ceiling {
			causes[i] = c
		}
	}
	return causes
}

func (s *State) explainDoubts(t Terms) (causes []Cause) {
	lasted := s.longestSilence(s.doubtsOf(t.Tenant))
	for _, d := range s.doubtsOf(t.Tenant) {
		mark := d.from.watermark(t)
		if d.closed { // It does not end while the same senders are silent again.
			d = cmp.Or(s.teams[t.Tenant].openDoubt(d.source), d)
		}
		w := s.waitOf(d, t).ForTenant()
		c := Cause{Reason: w.Reason, Since: d.began, Source: w.Source, Token: w.Token, Lasted: lasted, Ceiling: mark}
		switch {
		case d.closed:
			c.Reason = ReasonSourceBack
			c.Detail = "senders that could not get through are awaited " + s.timeLeft(d.lastFailure, d.horizon)
		case w.patientSince == 0:
			c.Detail = w.String() + "; the wait has no timer while the way to Tidemark is known to be broken"
		default:
			c.Detail = w.String() + "; it has used " + span(d.waited) + " of the tenant's patience_seconds"
		}
		causes = append(causes, c)
	}
	return causes
}

// timeLeft says for how long a failure's retries are still awaited, if nothing else fails.
func (s *State) timeLeft(failure moment, horizon int64) string {
	last := failure
	if n := len(s.rough); n > 0 {
		last = latest(last, s.rough[n-1].lastFailure(horizon))
	}
	return "for " + span(min(last.at+horizon-s.Clock(), failure.open+MostHorizons*horizon-s.open+s.openLag)) + " more"
}

func describe(id rpc.NodeID, name string) string {
	if name == "" {
		return "intake " + id.String()
	}
	return fmt.Sprintf("intake %s (%s)", id, name)
}

func span(ms int64) string { return (time.Duration(ms) * time.Millisecond).Round(time.Second).String() }
