package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Confirmation keeps late points from starting an alert, but a breach among them would never page: its window had no result,
// and so no reason to wait. Points may also come after their gap was believed, and a rule may fail for a while.
//
// So a lane *looks again* at each window that a late write has reached, or in which an alerting rule had no result. It sends the
// spells that have not paged (look_alerts.go), and marks the records that are short (look_records.go). That takes no guess about
// any sender, and costs nothing while none is late.
//
// Invariants:
//   - A window is looked at only once its gaps are confirmed and no late write has reached it for as long, since half of a
//     backlog could page falsely. A sender that keeps repeating an old point puts that off by longestPutOff at most.
//   - A window is judged only by the definition that the rule had in it.
//   - A look acts only on a difference that nothing but late points can explain. See look_view.go.
//   - A look may be repeated. ALERTS tells it which spells have paged, and where that may be incomplete it only reports them.

const (
	longestPutOff = 10 * time.Minute
	// usualPutOff is how long a look waits for the late writes that have reached some of its windows to cease, before it goes on
	// with the others. So a tenant that is always late costs one look in that time.
	usualPutOff = 2 * time.Minute
	// maxMadeUp bounds the failed windows of a rule that one look begins with. Such a rule may be close to a limit.
	maxMadeUp    = 10
	maxLookTries = 8
	// maxAlertsWaits bounds the tries in which the readers of ALERTS wait for other lanes' looks.
	maxAlertsWaits = 5
)

// A LookStore is a tenant's data and a lane's log, as a look sees them.
type LookStore interface {
	Store
	// CommitLook returns nil once the operation has taken effect.
	CommitLook(ctx context.Context, op rulestate.Look) error
	NoteShort(ctx context.Context, records tenant.ShortRecords) error
}

// A LookPlan is the late writes that one look deals with, and how far it has come. It may take several tries.
type LookPlan struct {
	// reached spans the times of the points that they may have brought.
	reached watermark.Span
	// settled is the latest time that no other late write is known to reach, and whose gaps are confirmed.
	settled int64
	// mayBeShort says that one was later than recorders wait.
	mayBeShort bool
	// isLast says that the revision is about to give way, so that no window has settled. Each alert's own gaps decide instead.
	isLast      bool
	alertsWaits int
	done        map[rulestate.RuleKey]bool
	tries       map[rulestate.RuleKey]int
}

// PlanLook returns the look that a lane is due, or nil. Points that are older than patience when they come are left alone.
func PlanLook(o *watermark.Outlook, c Confirmation, state *rulestate.Group, patience time.Duration, wasAwaited func(watermark.LateWrite) bool) *LookPlan {
	pending, through := o.LateWrites.After(max(state.LookedAt, state.First)), min(c.Through, o.Tenant)
	young := pending.After(through)
	ripe := pending[:len(pending)-len(young)]
	p := &LookPlan{reached: watermark.Span{From: math.MaxInt64}, settled: through}
	for _, w := range young {
		p.settled = min(p.settled, w.Oldest-1)
	}
	for _, w := range ripe {
		p.add(w, c, patience, wasAwaited(w))
	}
	hasWaited := func(d time.Duration) bool { return len(ripe) > 0 && ripe[0].At <= through-d.Milliseconds() }
	if hasWaited(longestPutOff) {
		p.settled = through
	}
	// The windows that are left out are reached by a later write, and so belong to its look.
	if isDue := p.settled >= p.reached.To || (hasWaited(usualPutOff) && p.settled >= p.reached.From); len(ripe) == 0 || !isDue {
		p.reached = watermark.Span{}
		if !slices.ContainsFunc(state.Rules, func(r rulestate.Rule) bool { return mayMakeUp(r, state, p.settled) }) {
			return nil
		}
	}
	return p
}

// LastWrite returns when the last of its late writes came, or 0.
func (p *LookPlan) LastWrite() int64 { return p.reached.To }

// add takes the late writes in order.
func (p *LookPlan) add(w watermark.LateWrite, c Confirmation, patience time.Duration, wasAwaited bool) {
	p.reached = watermark.Span{From: min(p.reached.From, max(w.Oldest, w.At-patience.Milliseconds())), To: w.At}
	p.mayBeShort = p.mayBeShort || (w.At-w.Oldest > c.Span+c.Lateness && !wasAwaited)
}

// mayMakeUp reports whether a rule has failed windows that are settled, and has had a result since.
func mayMakeUp(r rulestate.Rule, state *rulestate.Group, settled int64) bool {
	failed := r.Unjudged
	return failed.From != 0 && failed.To < state.Last && min(failed.To, failed.From+longestPutOff.Milliseconds()) <= settled
}

// A Look is one try of a LookPlan.
type Look struct {
	*LookPlan
	Group    *Group
	State    *rulestate.Group
	External External
	Holes    Holes
	Confirmation
	// AwaitsAlerts says that a lane whose ALERTS this one reads has yet to look at the same writes.
	AwaitsAlerts bool
	// Floor is the first time at which no point can have expired since.
	Floor int64
	// RevisedAt is when the group's revision was made, and EditedAt is as in an EarlyPass.
	RevisedAt, EditedAt int64

	store LookStore
}

// RuleDefinitions returns the rulestate.Rule.Definition of each rule.
func (g *Group) RuleDefinitions() (all []uint64) {
	for _, r := range g.Rules {
		all = append(all, xxh3.HashString(fmt.Sprint(r.plainExpr(), " ", r.For, r.KeepFiringFor, g.Interval, g.QueryOffset, g.Limit, g.WindowFrom(0, 0))))
	}
	return all
}

// Run returns nil once the plan is done. Otherwise it may be run again, with the lane's state by then.
func (l *Look) Run(ctx context.Context, store LookStore) (failure error) {
	if l.store = store; l.done == nil {
		l.done, l.tries = map[rulestate.RuleKey]bool{}, map[rulestate.RuleKey]int{}
	}
	rules := slices.DeleteFunc(slices.Clone(l.Group.Rules), func(r *Rule) bool { return l.done[r.Key] || !r.In(l.State.Members) })
	quiet := l.findQuiet(ctx, rules)
	for _, readsAlerts := range []bool{false, true} {
		if readsAlerts && (failure != nil || l.AwaitsAlerts) && l.alertsWaits < maxAlertsWaits && slices.ContainsFunc(rules, (*Rule).readsAlerts) {
			l.alertsWaits++
			return cmp.Or(failure, errLookUnfinished)
		}
		for _, r := range rules {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if r.readsAlerts() == readsAlerts {
				err := l.atRule(ctx, r, quiet[r])
				l.done[r.Key], failure = err == nil, cmp.Or(failure, err)
			}
		}
	}
	if failure != nil || l.reached.To == 0 {
		return failure
	}
	op := l.op(0)
	op.LookedAt = l.reached.To
	return store.CommitLook(ctx, op)
}

// PlanLastLook is PlanLook for a revision that is about to give way, and so cannot wait for the writes to cease.
func PlanLastLook(o *watermark.Outlook, c Confirmation, state *rulestate.Group, patience time.Duration) *LookPlan {
	p := &LookPlan{reached: watermark.Span{From: math.MaxInt64}, settled: math.MaxInt64, isLast: true}
	for _, w := range o.LateWrites.After(max(state.LookedAt, state.First)) {
		p.add(w, c, patience, false)
	}
	if state.Last == 0 || p.reached.From > state.Last {
		return nil
	}
	return p
}

// RunLast runs such a plan once, for the rules that do not last. The records that it cannot compare within a time count as short.
func (l *Look) RunLast(ctx context.Context, store LookStore, lasting map[rulestate.RuleKey]bool, within time.Duration) (failure error) {
	l.store, l.tries = store, map[rulestate.RuleKey]int{}
	looking, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	rules := slices.DeleteFunc(slices.Clone(l.Group.Rules), func(r *Rule) bool { return lasting[r.Key] || !r.In(l.State.Members) })
	quiet := l.findQuiet(looking, rules)
	for _, r := range rules {
		l.tries[r.Key] = triesOfAFailure
		err := l.atRule(looking, r, quiet[r])
		if err != nil && r.Recording {
			err = l.atRecords(ctx, r, false)
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// atRule gives an alerting rule up that keeps running out of time or room, or it would keep its lane from ever looking again.
func (l *Look) atRule(ctx context.Context, r *Rule, isQuiet bool) error {
	isHopeless := l.tries[r.Key] >= maxLookTries
	if isHopeless && !r.Recording {
		return l.store.CommitLook(ctx, l.op(r.Key))
	}
	err := l.store.Guard(ctx, r, func(ctx context.Context) error {
		if r.Recording {
			return l.atRecords(ctx, r, !isHopeless)
		}
		return l.atAlerts(ctx, r, isQuiet)
	})
	if err != nil && (ctx.Err() != nil || errors.Is(err, errLookUnfinished)) {
		l.tries[r.Key]++
	} else if isFault(err) {
		return nil
	}
	return err
}

func (l *Look) op(rule rulestate.RuleKey) rulestate.Look {
	s := l.State
	return rulestate.Look{Group: s.ID, Revision: s.Revision, Expect: s.Next, Members: s.Members.Sum(), Rule: rule}
}

func (l *Look) interval() int64 { return l.Group.Interval.Milliseconds() }

// firstWindow returns the earliest from a time on that the lane has evaluated by the rule's present definition.
func (l *Look) firstWindow(r *Rule, from int64) int64 {
	known := l.State.Rule(r.Key)
	from = max(from, known.Since, known.DefinedAt, l.State.First, l.Floor)
	if known.Definition == 0 {
		from = max(from, l.RevisedAt)
	}
	isOfRules := func(d dependence) bool { return d.recorded }
	// The lane may have passed over the windows before its inputs began.
	if !r.Recording && !r.readsOnlySenders(l.Dependences.Graph) && slices.ContainsFunc(l.Dependences.of(r, present), isOfRules) {
		from = max(from, l.EditedAt)
	}
	return l.Group.WindowFrom(l.State.GroupID(), from)
}

// windowsOf returns those of a rule's past windows in a span that are settled. There are none if the last is before the first.
func (l *Look) windowsOf(r *Rule, times watermark.Span) span {
	if times.To == 0 {
		return span{r, 1, 0}
	}
	to := min(times.To, l.settled-l.Group.Ahead.Milliseconds(), l.State.Last)
	return span{r, l.firstWindow(r, times.From), l.Group.WindowFrom(l.State.GroupID(), to+1) - l.interval()}
}

// lateWindows returns the windows of a rule whose result the late writes may have changed.
func (l *Look) lateWindows(r *Rule) span {
	times := watermark.Span{From: l.reached.From - l.Group.Ahead.Milliseconds(), To: l.reached.To}
	// An alert must not compare whole points with short records that cannot be made again.
	isBeyondAudit := func(s selector) bool {
		return l.Dependences.Graph.seesRecorded(s) && (s.name == "" || s.fixed != 0 || s.reach+s.ahead > longestRecomputed)
	}
	switch {
	case len(r.reads) == 0, !r.Recording && l.mayBeShort && slices.ContainsFunc(r.reads, isBeyondAudit):
		times = watermark.Span{}
	case r.readsAlerts() && times.To != 0: // A spell that began among the late points may have fired after they came.
		times.To = l.State.Last
	}
	return l.windowsOf(r, times)
}

// findQuiet returns the alerting rules that have no result in their late windows but the alerts that they had throughout.
// That is nearly all, and takes one query.
func (l *Look) findQuiet(ctx context.Context, rules []*Rule) map[*Rule]bool {
	var asked []*Rule
	var requests []query.Request
	for _, r := range rules {
		if s := l.lateWindows(r); !r.Recording && !r.analysis.opaque && !r.readsAlerts() && s.first <= s.last && s.last-s.first < maxWindowsAhead*l.interval() {
			asked = append(asked, r)
			requests = append(requests, query.Request{Expr: l.viewOf(r).Expr, Start: time.UnixMilli(s.first), End: time.UnixMilli(s.last), Step: l.Group.Interval})
		}
	}
	quiet := map[*Rule]bool{}
	if len(asked) == 0 {
		return quiet
	}
	answers, _ := l.store.QueryBatch(ctx, requests, nil) // A rule without an answer is replayed, and meets the error then.
	for i, a := range answers {
		if a != nil {
			matrix, ok := a.Value.(promql.Matrix)
			quiet[asked[i]] = ok && l.hasOnlyStanding(ctx, asked[i], matrix, requests[i].Start.UnixMilli())
		}
	}
	return quiet
}

func (l *Look) hasOnlyStanding(ctx context.Context, r *Rule, result promql.Matrix, since int64) bool {
	var series promql.Vector
	for _, s := range result {
		series = append(series, promql.Sample{Metric: s.Metric})
	}
	known := l.State.Rule(r.Key).Alerts
	found, over, err := r.label(ctx, series, known, &expander{store: l.store, external: l.External, at: since})
	return err == nil && over.count == 0 && !slices.ContainsFunc(found, func(b breach) bool {
		return !b.exists || known[string(b.labels)].ActiveAt > since
	})
}

// resultsIn returns an expression's result in each window of a span, and false for those in which it fails.
func (l *Look) resultsIn(ctx context.Context, expr *query.Prepared, s span, isOpaque bool) ([]promql.Vector, []bool, error) {
	var matrix promql.Matrix
	var err error
	if s.first == s.last {
		vector, err := instant(ctx, l.store, expr, s.first)
		if isFault(err) || errors.Is(err, ErrLost) {
			return []promql.Vector{nil}, []bool{false}, nil
		}
		return []promql.Vector{vector}, []bool{true}, err
	}
	if !isOpaque {
		matrix, _, err = l.store.QueryRange(ctx, RangeQuery{Expr: expr, First: s.first, Last: s.last, Step: l.interval()})
	}
	if windows := byWindow(matrix, s.first, s.last, l.interval()); errors.Is(err, query.ErrTooCostly) { // Each window would crash a sandbox too.
		return windows, make([]bool, len(windows)), nil
	} else if !isOpaque && !isFault(err) {
		return windows, slices.Repeat([]bool{true}, len(windows)), err
	}
	var windows []promql.Vector
	var known []bool
	for at := s.first; at <= s.last; at += l.interval() {
		one, ok, err := l.resultsIn(ctx, expr, span{s.rule, at, at}, isOpaque)
		if err != nil {
			return nil, nil, err
		}
		windows, known = append(windows, one...), append(known, ok...)
	}
	return windows, known, nil
}
