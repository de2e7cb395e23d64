package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler/plan"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// farAhead is how far in the future a rule must have been added for the date to have been wrong.
const farAhead = plan.FarAhead

const (
	// maxBatchWindows bounds the windows that a group reads at once when it is behind.
	maxBatchWindows = 20
	// longestStreak is how long the queries that did not fit in such a batch may take before the group lets another have its place.
	longestStreak = time.Second
)

// A streak is the windows that a group has read at once. Their steps follow each other without
// a return to the queue, so that only the groups that are under way hold results.
type streak struct {
	batch *rules.Batch
	// alone is the time that the other queries have taken.
	alone time.Duration
}

// work is what a job keeps from one step to the next. All of it could be made again.
type work struct {
	group    *rules.Group
	revision uint64
	// finishing is what rulesInForce last made, from the older revision finishes.
	finishing  *rules.Group
	finishes   uint64
	window     *rules.Window
	early      earlyWork
	costly     costlyQueries
	succession succession
	// withdrawn is the latest change of the group for which withdraw has run.
	withdrawn uint64
	// changed and members are the group's last change and the lane's members, as of the last step.
	changed, members uint64
	stall            stall
	look             lookWork
	confirm          confirmWait
	// leftBehind is what the rules wait for that the last window has put into a new lane.
	leftBehind confirmWait
	// recoveredAt is the latest recovery that the lane's answers have told of.
	recoveredAt int64
	awaiting    awaiting
	unstarted   rules.Unstarted
	dependences *rules.Dependences
	// selectors are those of the rules of the group selectorsOf.
	selectors   rules.Selectors
	selectorsOf *rules.Group
	// samplingsDue is the window in which to call noteSamplings for all rules.
	samplingsDue int64
	// heirWaitsUntil is the monotonic time until which the revision's first window waits for the old place of a rule, or zero.
	heirWaitsUntil time.Duration

	took time.Duration
}

// A step brings one lane's rule state one operation closer to the catalog and the watermark.
type step struct {
	*Scheduler
	// id is the group's, and lane the ID of the lane's state.
	id, lane uint64
	owner    *ownerPartition
	work     *work
	// listed are the job's revisions, and revisions those that it has not left behind. The step works by the first, its source.
	listed, revisions revisions
	source            *catalog.RuleGroup
	tenantID          string
	tenantGroups      *tenantGroups
	rulesVersion      uint64
	outlook           watermark.Outlook
	outages           knownOutages
	beliefs           beliefs
	clockResets       int
	// onTime says that the window has only just come due. See batchInterval.
	onTime bool
	// tier is that of the step's place. yieldsTo is set if the step has found work that needs a place in a later one.
	tier, yieldsTo         tier
	admitted, hasPassPlace bool
	// crowded says that the node has the groups of a crowdOfTenants.
	crowded bool
	// hasTurn says that whatever the step finds to do counts as current.
	hasTurn bool
	// streak is the one that the step belongs to. It is left empty if no step should follow at once.
	streak streak

	// name is the group's for the guard, once that has needed it.
	name   string
	tenant *tenant.Tenant
	view   *query.View
	// askedForGaps is the time that the queries for an SDK's gaps took. A transition needs them once, so they earn no rest.
	askedForGaps time.Duration
	// metOutOfReach says that the step has called noteOutOfReach.
	metOutOfReach bool
	// stalled says that the window, or one that it waits for, is owed or needs a block that no replica can read.
	stalled bool
	// leaving is what the step has put into its owner's.
	leaving []leavingRules
}

// run returns the time that the watermark must pass before the next step, or why this one must be tried again.
func (s *step) run(ctx context.Context) (due int64, err error) {
	if s.lane != s.id && len(s.listed) == 0 {
		return 0, nil // The main lane removes the whole group.
	}
	var ok bool
	s.tenant, ok = s.cfg.Catalog.Tenant(s.tenantID)
	if !ok && len(s.listed) == 0 && s.state() == nil {
		return 0, nil // The tenant has been deleted, and its rule state with it.
	}
	if !ok {
		return 0, waitf(WaitCatalog, "this node does not know the tenant yet")
	}
	if len(s.listed) == 0 {
		return 0, s.remove(ctx)
	}
	// A job can outlast its tenant on a node that was paused. It must not read a later tenant of the name, or record into it.
	if s.id < s.tenant.Generation {
		return 0, waitf(WaitCatalog, "the group's tenant has been deleted")
	}
	state := s.state()
	if state == nil && s.lane != s.id {
		return never, nil // The lane has joined another.
	}
	// A deleted group that has finished runs again only if a recovered catalog has it, under a new revision.
	if state != nil && state.Next == never && state.Revision > s.listed.newest().Revision {
		return never, nil
	}
	s.revisions = s.listed.from(state)
	if err := s.load(); err != nil {
		return 0, err
	}
	s.forgetOutdated(state)
	if s.source.Superseded() && s.work.withdrawn != s.listed.changed() && state != nil && state.Revision == s.source.Revision {
		return immediately, s.withdraw(ctx, state)
	}
	due, err = s.advance(ctx, state)
	if owed, ok := errors.AsType[*rules.OwedHandover](err); ok {
		due, err = immediately, s.oweHandover(ctx, state, owed)
	}
	return due, cmp.Or(err, s.logOutages(ctx), s.releaseHeld(ctx))
}

func (s *step) admit(ctx context.Context, class scheduler.Class) (leave func(), err error) {
	defer s.noteAdmitted()
	if s.hasTurn {
		class = scheduler.CurrentWindow
	}
	return s.cfg.Engine.AdmitRules(ctx, s.tenantID, class)
}

func (s *step) noteAdmitted() {
	if s.admitted {
		return
	}
	s.admitted = true
	if s.unadmitted[s.tier].Add(-1) == maxUnadmitted-1 && s.tier != current {
		select {
		case s.hasRoom <- struct{}{}:
		default:
		}
	}
}

func (s *step) state() *rulestate.Group { return s.owner.Rules().Group(s.lane) }

func (s *step) wait() int64 { return s.work.group.Wait(s.tenant.Settings.Lateness()) }

func (s *step) commit(ctx context.Context, ops ...rulestate.Op) error {
	s.noteLeaving(ops)
	if err := s.owner.commitFor(ctx, s.lane, ops); err != nil {
		return waitf(WaitLog, "partition %d: %v", s.owner.ID(), err)
	}
	return nil
}

func (s *step) remove(ctx context.Context) error {
	// A definition whose outcome was never learnt is settled once a later entry is.
	if err := s.commit(ctx); err != nil {
		return err
	}
	state := s.state()
	if state == nil {
		return nil
	}
	for _, lane := range s.owner.Rules().Lanes(s.id) {
		if lane.Next == never {
			continue
		}
		if err := s.endSeries(ctx, lane, s.time.now()); err != nil {
			return err
		}
	}
	op := rulestate.Remove{Group: s.id, Catalog: s.rulesVersion, Expect: state.Next, FormerGaps: true}
	if err := s.commit(ctx, op); err != nil {
		return err
	}
	if s.state() != nil {
		return waitf(WaitLog, "the group changed while it was being removed")
	}
	return nil
}

func (s *step) evaluate(ctx context.Context, state *rulestate.Group) error {
	if e := s.tenantGroups.entries[s.id]; e == nil || e.revisions.changed() != s.listed.changed() {
		return waitf(WaitCatalog, "the group has just been changed")
	}
	g := s.work.group
	if err := s.awaitDependencies(ctx, state); err != nil {
		return err
	}
	if err := s.restAfterStall(state); err != nil {
		return err
	}
	if s.isStillUnconfirmed(ctx, state) {
		return nil
	}
	if err := s.markRepeated(ctx, state); err != nil {
		return err
	}
	if err := s.prepareWindow(ctx, state); err != nil {
		return err
	}
	leave, err := s.admit(ctx, classOf(s.due(state), g, &s.outlook))
	if err != nil {
		return err
	}
	began := s.cfg.Clock.Mono()
	outcome, err := func() (rules.Outcome, error) {
		defer leave()
		return s.work.window.Run(ctx, s, s.streak.batch)
	}()
	if errors.Is(err, rules.ErrLost) || errors.Is(err, rules.ErrUnreadable) {
		return waitf(WaitQuery, "a rule cannot be evaluated: %v", err)
	}
	if err != nil {
		return err
	}
	if outcome.Stalled != nil {
		return s.stallOn(ctx, state, outcome)
	}
	took := s.cfg.Clock.Mono() - began
	s.noteSamplings(ctx, state, outcome)
	if s.onTime {
		time.Sleep(untilBatch(s.cfg.Clock.Now(), 0))
	}
	if err := s.commit(ctx, s.withRecovery(outcome.Ops...)...); err != nil {
		return err
	}
	s.work.leftBehind = confirmWait{window: state.Next, cause: outcome.Unconfirmed}
	s.noteEvaluated(state, took)
	return nil
}

// prepareWindow begins the lane's next window unless an earlier step has, and tells it what is known by now.
func (s *step) prepareWindow(ctx context.Context, state *rulestate.Group) error {
	if policy := s.policy(state); !s.work.window.Follows(state, policy) {
		inForce := s.rulesInForce()
		if err := s.endMoved(ctx, inForce, inForce.Lacking(state), state, state.Next); err != nil {
			return err
		}
		s.work.window = rules.NewWindow(inForce, state, s.tenantGroups.graph(), s.external(), policy)
	}
	s.work.window.Inputs = rules.Inputs{
		Succession: s.work.succession.Succession, Corrector: s, Seams: s.seams(), Expiry: s.expiry(), GivenUp: s.outlook.GivenUp,
		Holes: s.holes(), Confirmation: s.confirmation(), Lags: s.lags(state, state.Next), Beginnings: s.beginnings(state, false),
		Unstarted: &s.work.unstarted, LooksAgain: s.cfg.looksAgain(), OldPlace: s.oldPlace,
	}
	if s.streak.batch == nil {
		s.streak.batch = rules.NewBatch(s.lastReady(state))
		s.work.early.ahead.HandOver(s.streak.batch, s.rulesInForce(), s.tenantGroups.graph(), state, &s.outlook)
	}
	s.view = nil // It must be no older than what the window has just been told.
	return nil
}

// noteEvaluated counts a window that has been committed, given the state before it.
func (s *step) noteEvaluated(state *rulestate.Group, took time.Duration) {
	now := s.cfg.Clock.Now().UnixMilli()
	s.work.window = nil
	s.work.early.progress.Wake()
	s.work.took = took
	s.metrics.duration.Observe(took.Seconds())
	s.metrics.delay.Observe(float64(now-state.Next-state.Delay) / 1000)
	s.metrics.evaluations.Add(float64(min(len(s.work.group.Rules), len(state.Rules))))
	if after := s.state(); after != nil {
		s.noteOverLimit(after)
		for _, r := range after.Rules {
			if r.Error != "" {
				s.metrics.failures.Inc()
			}
		}
	}
}

func (s *step) expiry() rules.Expiry {
	x := rules.Expiry{RestoredUntil: s.source.RestoredUntil}
	if retention := s.tenant.Settings.Retention(); retention > 0 {
		now := s.outlook.Limit + s.tenant.Settings.Lateness().Milliseconds()
		x.Before, x.OnTime = now-retention.Milliseconds(), s.outlook.Limit-s.wait()-slack.Milliseconds()
	}
	return x
}

// options returns those for one of the step's queries. A group's rules share one probe, until one of them writes.
// The purpose tells the query from the group's others, so that a node which one has crashed refuses only that.
func (s *step) options(ctx context.Context, purpose string, o *watermark.Outlook) (_ query.Options, err error) {
	if s.view == nil && s.work.group != nil && len(s.work.group.Rules) > 1 {
		s.view, err = s.cfg.Engine.View(ctx, s.tenantID)
		if err != nil {
			return query.Options{}, waitf(WaitQuery, "%v", err)
		}
	}
	return query.Options{Background: true, View: s.view, Outlook: o, Group: s.id, Asker: s.guarded("query", ", "+purpose).Name}, nil
}

// QueryBatch implements rules.Store. It leaves out the queries that have lately been too costly.
func (s *step) QueryBatch(ctx context.Context, requests []query.Request, o *watermark.Outlook) ([]*query.Answer, error) {
	if !o.AsksForOverdue() {
		return s.queryBatch(ctx, "batch", requests, o)
	}
	defer func(began time.Duration) {
		s.askedForGaps += s.cfg.Clock.Mono() - began
		s.view = nil // The next query must see each point that this one has.
	}(s.cfg.Clock.Mono())
	s.metrics.gapChecks.Add(float64(len(requests)))
	return s.queryBatch(ctx, "confirmation of a batch", requests, o)
}

func (s *step) queryBatch(ctx context.Context, purpose string, requests []query.Request, o *watermark.Outlook) ([]*query.Answer, error) {
	var cheap []query.Request
	var places []int
	for i, r := range requests {
		isEarly := o.AsksForLagging() || purpose == PurposeAhead
		if s.work.costly[r.Expr.String()] == nil && !s.stillAwaits(r.Expr) && !(isEarly && s.isOutOfReach(r.Expr)) {
			cheap = append(cheap, r)
			places = append(places, i)
		}
	}
	answers := make([]*query.Answer, len(requests))
	if len(cheap) == 0 {
		return answers, nil
	}
	options, err := s.options(ctx, purpose, o)
	if err != nil {
		return nil, err
	}
	for i, a := range s.evaluateBatchGuarded(ctx, cheap, options) {
		if !awaitsRestore(cheap[i].Expr, a) {
			answers[places[i]] = a
		}
		s.noteRecovery(a)
		if a != nil && o.AsksForLagging() {
			s.metrics.earlyEvaluations.Inc()
		}
	}
	return answers, nil
}

// Query implements rules.Store.
func (s *step) Query(ctx context.Context, expr *query.Prepared, at int64) (parser.Value, error) {
	if s.stillAwaits(expr) {
		return nil, s.await(expr)
	}
	began := s.cfg.Clock.Mono()
	answer, err := s.evaluateUnlessSetAside(ctx, expr, at)
	s.streak.alone += s.cfg.Clock.Mono() - began
	if err != nil {
		return nil, err
	}
	s.noteRecovery(answer)
	s.stalled = s.stalled || len(answer.Unreadable) > 0
	if answer.Lost {
		return nil, rules.ErrLost
	}
	if len(answer.Unreadable) > 0 {
		return nil, fmt.Errorf("%w, in partitions %v", rules.ErrUnreadable, answer.Unreadable)
	}
	if answer.Uncopied != "" {
		return nil, waitf(WaitQuery, "%s", answer.Uncopied)
	} else if !answer.Complete {
		return nil, waitf(WaitQuery, "the answer lacks partitions %v", answer.Missing)
	}
	if awaitsRestore(expr, answer) {
		return nil, s.await(expr)
	}
	return answer.Value, nil
}

// Write implements rules.Store.
func (s *step) Write(ctx context.Context, batch []model.Series, priority func(model.Labels) rules.Priority) ([]model.Labels, error) {
	s.view = nil
	headrooms := rules.Headrooms(batch, priority, s.tenant.Settings.MaxSeries)
	leftOut, err := s.cfg.Writer.Write(ctx, s.tenant, batch, headrooms)
	// Beside series that were left out, an error says only that it was memory which was short.
	if err != nil && len(leftOut) == 0 {
		return nil, waitf(WaitWrite, "%v", err)
	}
	if slices.ContainsFunc(leftOut, rules.IsAlertSeries) {
		s.cfg.History.NoteUnstoredAlerts(s.tenantID, windowOf(batch))
	}
	return leftOut, nil
}

// windowOf returns the time of a window's output, which must have a series of ALERTS.
func windowOf(batch []model.Series) int64 {
	i := slices.IndexFunc(batch, func(s model.Series) bool { return rules.IsAlertSeries(s.Labels) })
	return batch[i].Points[0].T
}

// The reasons for which a group waits.
const (
	WaitWatermark    = "watermark"    // more data may be on its way
	WaitDependency   = "dependency"   // for another group's recording rules or ALERTS
	WaitOwed         = "owed"         // a rule lacks room, is set aside or needs a lost block
	WaitConfirmation = "confirmation" // a rule lacks points that may yet come
	WaitQuery        = "query"        // a query was refused or incomplete
	WaitWrite        = "write"        // the group's output was not acknowledged
	WaitLog          = "log"          // the owner partition takes no entries
	WaitCatalog      = "catalog"      // for the group's definition
	WaitTurn         = "turn"         // behind other windows
	WaitBug          = "bug"          // the group has crashed outside its rules, or a rule may have crashed the node
)

// A Wait says what a group's next window is waiting for.
type Wait struct {
	Reason string `json:"reason"`
	Detail string `json:"detail"`
	// Remedy says what would end the wait, if that is known.
	Remedy string `json:"-"`
}

func (w *Wait) Error() string { return w.Reason + ": " + w.Detail }

func waitf(reason, format string, args ...any) *Wait {
	return &Wait{Reason: reason, Detail: rpc.Anonymize(fmt.Sprintf(format, args...))}
}

func catalogBehind() *Wait { return waitf(WaitCatalog, "this node's copy of the catalog is behind") }

// A leaderStatus is what only a group's leader knows of it.
type leaderStatus struct {
	Took  time.Duration                           `json:"took,omitempty"`
	Wait  *Wait                                   `json:"wait,omitempty"`
	Early map[rulestate.RuleKey]rules.EarlyStatus `json:"early,omitempty"`
	// Stalled is as in a step.
	Stalled bool `json:"unreadable,omitempty"`
	// feeds travel in a LaneStatus.
	feeds map[string]rules.Feed
}

func (s *Scheduler) leaderStatusOf(id uint64) leaderStatus {
	if n, ok := s.leaderStatuses.Load(id); ok {
		return *n.(*leaderStatus)
	}
	return leaderStatus{}
}

func (s *step) noteWait(err error) {
	n := s.leaderStatusOf(s.lane)
	n.Stalled = s.stalled
	if s.stalled {
		n.Early, n.feeds = s.work.early.progress.Statuses(), s.feeds()
	}
	if !errors.As(err, &n.Wait) {
		n.Wait = waitf(WaitQuery, "%v", err)
	}
	s.metrics.waits.WithLabelValues(n.Wait.Reason).Inc()
	s.leaderStatuses.Store(s.lane, &n)
}
