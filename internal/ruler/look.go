package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A lane looks again (see rules/look.go) in the time between two of its windows. That work must not delay a punctual page, so
// it comes out of the allowance of early passes, has a deadline, and is left for a later window if the node has enough of it.

const (
	maxLooks = 16
	// A look may take half an interval, within these bounds. Each try that fails doubles both that and the pause before the next.
	leastLookTime, usualLookTime, longestLookTime = time.Second, 5 * time.Second, 15 * time.Second
	firstLookPause, longestLookPause              = 5 * time.Second, 10 * time.Minute
)

// lookWork is what a job keeps of a look that is not done.
type lookWork struct {
	plan              *rules.LookPlan
	revision, members uint64
	failures          int
	retryAt           time.Duration
}

// looksAgain is false until the upgrade is finalized.
func (c *Config) looksAgain() bool { return c.ClusterVersion == nil || !c.ClusterVersion().WritesV11() }

// lookAgain does the look that a lane is due, if any. Its failure delays nothing else, so the step does not fail with it.
func (s *step) lookAgain(ctx context.Context, state *rulestate.Group) {
	work := &s.work.look
	hasFailed := func(r rulestate.Rule) bool { return r.Unjudged.From != 0 }
	if len(s.outlook.LateWrites.After(state.LookedAt)) == 0 && !slices.ContainsFunc(state.Rules, hasFailed) {
		*work = lookWork{}
		return
	}
	if s.cfg.Clock.Mono() < work.retryAt || state.Last == 0 || s.rulesInForce() != s.work.group || s.tenantGroups.entries[s.id] == nil {
		return
	}
	if work.plan == nil || work.revision != state.Revision || work.members != state.Members.Sum() {
		work.plan = rules.PlanLook(&s.outlook, s.confirmation(), state, s.tenant.Settings.Patience(), s.wasAwaited)
		work.revision, work.members = state.Revision, state.Members.Sum()
	}
	if work.plan == nil {
		return
	}
	defer s.looks.Add(-1)
	if s.looks.Add(1) > maxLooks {
		return
	}
	doubling := time.Duration(1) << min(work.failures, 10)
	looking, cancel := context.WithTimeout(ctx, min(doubling*min(max(s.work.group.Interval/2, leastLookTime), usualLookTime), longestLookTime))
	defer cancel()
	if err := s.runLook(looking, state); err != nil {
		work.failures, work.retryAt = work.failures+1, s.cfg.Clock.Mono()+min(doubling*firstLookPause, longestLookPause)
		s.cfg.Logger.Debug("a second look at some windows failed", "tenant", s.tenantID, "group", s.source.Name, "error", err)
		return
	}
	*work = lookWork{}
}

func (s *step) runLook(ctx context.Context, state *rulestate.Group) error {
	leave, err := s.cfg.Engine.AdmitRules(ctx, s.tenantID, scheduler.EarlyPass)
	if err != nil {
		return err
	}
	defer leave()
	awaitsAlerts := s.awaitsAlerts(ctx, state, s.work.look.plan.LastWrite())
	look := s.newLook(s.work.look.plan, state)
	look.AwaitsAlerts = awaitsAlerts
	return look.Run(ctx, lookStore{s})
}

func (s *step) newLook(plan *rules.LookPlan, state *rulestate.Group) *rules.Look {
	s.view = nil // It must be no older than the late writes.
	return &rules.Look{
		LookPlan: plan, Group: s.work.group, State: state, External: s.external(), Holes: s.holes(), Confirmation: s.confirmation(),
		Floor: s.wholeSince(), RevisedAt: s.source.UpdatedAt, EditedAt: s.tenantGroups.editedAt(s.id),
	}
}

// lookBeforeEdit is the last look of the rules that an edit changes or takes out, while they are still at hand. An edit must not
// hang on that, so it has one try.
func (s *step) lookBeforeEdit(ctx context.Context, state *rulestate.Group) {
	plan := rules.PlanLastLook(&s.outlook, s.confirmation(), state, s.tenant.Settings.Patience())
	if plan == nil || s.tenantGroups.entries[s.id] == nil {
		return
	}
	if err := s.newLook(plan, state).RunLast(ctx, lookStore{s}, s.work.succession.Lasting, usualLookTime); err != nil {
		s.cfg.Logger.Warn("a changed rule could not be evaluated again for late points", "tenant", s.tenantID, "group", s.source.Name, "error", err)
	}
}

// awaitsAlerts reports whether another lane whose ALERTS this one reads has yet to look at the late writes up to a time.
func (s *step) awaitsAlerts(ctx context.Context, state *rulestate.Group, through int64) bool {
	graph, own := s.tenantGroups.graph(), s.work.group.Lane(state.Members)
	var writers []*catalog.RuleGroup
	for _, f := range graph.Dependencies(s.id) {
		if source := s.tenantGroups.entries[f.ID].source; !source.Superseded() && own.ReadsAlertsOf(s.allOutputsOf(f.ID)) && !graph.InSameCycle(s.id, f.ID) {
			writers = append(writers, source)
		}
	}
	if len(writers) > 0 {
		progress := s.gather(ctx, writers, false)
		if slices.ContainsFunc(writers, func(w *catalog.RuleGroup) bool {
			return max(progress[w.Created].LookedAt, progress[w.Created].First) < through
		}) {
			return true
		}
	}
	return slices.ContainsFunc(s.owner.Rules().Lanes(s.id), func(lane *rulestate.Group) bool {
		return lane.ID != state.ID && lane.LookedAt < through && own.ReadsAlertsOf(graph.OutputsOf(s.id, []rulestate.Members{lane.Members}))
	})
}

// wholeSince returns a time from which a window still has the points that it had, as far as retention and restores go.
// Half of a retention is left for the rule's range.
func (s *step) wholeSince() int64 {
	since := s.source.RestoredUntil
	retentions := []time.Duration{s.tenant.Settings.Retention()}
	for _, rule := range s.tenant.Settings.RetentionRules {
		retentions = append(retentions, rule.Retention())
	}
	for _, retention := range retentions {
		if retention > 0 {
			since = max(since, s.outlook.Limit-retention.Milliseconds()/2)
		}
	}
	return since
}

// suspects is rules.Confirmation's Suspects. The outlook has a late write at once, and the catalog has its short records for good.
func (s *step) suspects() (all tenant.ShortRecords) {
	if len(s.outlook.LateWrites)+len(s.tenant.ShortRecords) == 0 {
		return nil
	}
	all = slices.Clone(s.tenant.ShortRecords)
	for _, w := range s.outlook.LateWrites {
		all = append(all, tenant.ShortRecord{From: w.Oldest, To: w.At})
	}
	since := s.wholeSince()
	for i := range all {
		all[i].From = max(all[i].From, since)
	}
	return slices.DeleteFunc(all, func(r tenant.ShortRecord) bool { return r.To < r.From })
}

// lookStore implements rules.LookStore.
type lookStore struct{ *step }

// Query keeps an old window that is too costly from setting its rule aside, or stalling its lane.
func (s lookStore) Query(ctx context.Context, expr *query.Prepared, at int64) (parser.Value, error) {
	costly, stalled := s.work.costly, s.stalled
	defer func() { s.work.costly, s.stalled = costly, stalled }()
	s.work.costly = nil
	return s.step.Query(ctx, expr, at)
}

// CommitLook and Write ignore the look's deadline, since a spell that is sent and not written to ALERTS is sent again.
func (s lookStore) CommitLook(_ context.Context, op rulestate.Look) error {
	if err := s.commit(s.owner.ctx, s.withRecovery(op)...); err != nil {
		return err
	}
	if state := s.state(); state == nil || state.Next != op.Expect || state.Revision != op.Revision || state.Members.Sum() != op.Members {
		return waitf(WaitLog, "the lane has changed, and may have refused what was found")
	}
	return nil
}

func (s lookStore) Write(_ context.Context, batch []model.Series, priority func(model.Labels) rules.Priority) ([]model.Labels, error) {
	ctx, cancel := context.WithTimeout(s.owner.ctx, longestLookTime)
	defer cancel()
	return s.step.Write(ctx, batch, priority)
}

func (s lookStore) NoteShort(ctx context.Context, records tenant.ShortRecords) error {
	if records = slices.DeleteFunc(records, s.tenant.ShortRecords.Cover); len(records) == 0 || s.cfg.NoteShortRecords == nil {
		return nil
	}
	return s.cfg.NoteShortRecords(ctx, s.tenant, records)
}
