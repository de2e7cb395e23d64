package ruler

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/ruler/announce"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	delayedAlert = "TidemarkAlertsDelayed"
	// tooLong is the wait, beyond the tenant's lateness, that raises the alert.
	tooLong = 5 * time.Minute
	// A suspect's replicas are asked once in checkEvery, and those of maxChecks suspects in a round.
	checkEvery = 30 * time.Second
	maxChecks  = 64
	// If manyOverdue of a replica's groups are, one is asked about first.
	manyOverdue = 4
)

// The watchdog raises TidemarkAlertsDelayed for the groups of every replica that this node holds. It must
// be sent when no log works, so every node that sees the delay sends it.
//
// A node that reaches no majority cannot tell whether the others are down, or evaluate on time without it.
// Either is the operator's to mend, so it alerts the operator, and no tenant.
type watchdog struct {
	*Scheduler
	verdicts map[string]*verdict
	// stranded and askAt are for the partitions that this node does not hold. See stranded.go.
	stranded map[model.Partition]time.Duration
	askAt    time.Duration
	// crowded says that so many tenants are suspects that none is logged.
	crowded bool
	// reason is that for which most of so many delayed tenants wait, or empty. See watchdog_crowd.go.
	reason  string
	delayed int
}

// A verdict is what the latest check of a tenant found.
type verdict struct {
	at time.Duration
	// fresh says that it is from this round.
	fresh bool
	// notice is nil unless a group was late.
	notice *announce.Notice
	// unknown says that none was, but no replica answered for one that may be.
	unknown bool
	// cutOff says that it is unknown because a group looks late, but this node reaches no majority.
	cutOff bool
	// graceEnds is until when late groups are put down to a silent source, of which the tenant has had its own notice.
	graceEnds time.Duration
	// raised says that the announcer still has the alert. The checks go on until it is resolved, since another delay may begin first.
	raised bool
	// checked says that there has been a check, and reason is that of its notice. sweptAt is the time of the last sweep.
	checked bool
	reason  string
	sweptAt time.Duration
}

func (w *watchdog) run(ctx context.Context) {
	announcer := announce.New(w.cfg.Notifier, w.cfg.Clock, func(n announce.Notice) announce.Role {
		v := w.verdicts[n.Tenant]
		if v == nil {
			// The alert is from a log. The next round checks whether it still holds.
			v = &verdict{at: w.cfg.Clock.Mono() - checkEvery}
			w.verdicts[n.Tenant] = v
		}
		v.raised = true
		if v.unknown || !v.fresh {
			return announce.Blind // Since an old check, another node may have raised or resolved it.
		}
		return announce.Speaker
	})
	announce.KeepInLogs(announcer, delayedAlert, w.cfg.Replicas)
	speaksForItself := func(announce.Notice) announce.Role { return announce.Speaker }
	toOperator := announce.New(w.cfg.Notifier, w.cfg.Clock, speaksForItself)
	ofCrowd := announce.New(w.cfg.Notifier, w.cfg.Clock, func(n announce.Notice) announce.Role {
		if string(n.Alert.Labels.Get("reason")) == w.reason {
			return announce.Speaker
		}
		return announce.Blind
	})
	for clock.Sleep(ctx, announce.Every) {
		if notices := w.watch(ctx); ctx.Err() == nil {
			toOperator.Announce(ctx, w.present(), w.forOperator())
			ofCrowd.Announce(ctx, w.present(), w.forOperatorOfCrowd())
			announcer.Announce(ctx, w.present(), notices)
		}
	}
}

// watch checks each suspect now and then, and a tenant that no longer looks delayed at once, as far as a round allows.
func (w *watchdog) watch(ctx context.Context) (notices []announce.Notice) {
	suspects := w.suspects(ctx)
	w.followStranded(ctx)
	w.addStranded(suspects)
	mono := w.cfg.Clock.Mono()
	for id, suspect := range suspects {
		if suspect && w.verdicts[id] == nil {
			w.verdicts[id] = w.newVerdict(id, mono)
		}
	}
	hasMajority := sync.OnceValue(func() bool { return w.reachesMajority(ctx) })
	w.noteCrowd()
	for _, v := range w.verdicts {
		v.fresh = false
	}
	var checks sync.WaitGroup
	for _, id := range w.dueChecks(suspects, mono) {
		v := w.verdicts[id]
		v.fresh, v.at = true, mono
		checks.Go(func() { w.check(ctx, id, v, hasMajority) })
	}
	checks.Wait()
	w.reason, w.delayed = w.commonReason(suspects)
	w.sweep(ctx, suspects)
	for id, v := range w.verdicts {
		switch {
		case v.notice != nil:
			notices = append(notices, *v.notice)
			w.metrics.delayed.WithLabelValues(id).Set(1)
		case v.cutOff:
			w.metrics.delayed.WithLabelValues(id).Set(1)
		case !v.unknown:
			w.metrics.delayed.DeleteLabelValues(id)
			if !suspects[id] && !v.raised {
				delete(w.verdicts, id)
			}
		}
		v.raised = false
	}
	return notices
}

// suspects returns the tenants that look delayed from this node's replicas, and sets the gauges.
func (w *watchdog) suspects(ctx context.Context) (suspects map[string]bool) {
	suspects = map[string]bool{}
	now := w.present()
	oldest := time.Duration(0)
	waiting := 0
	overdue := map[model.Partition][]overdueGroup{}
	for owner, r := range *w.replicas.Load() {
		leading := r.Status().Leading
		for _, source := range w.cfg.Catalog.RuleRevisionsAt(owner) {
			lanes := r.Rules().Lanes(source.Created)
			if source.Superseded() && len(lanes) < 2 {
				continue
			}
			var p progress
			if g := rulestate.Whole(lanes); g != nil {
				p.Next, p.Delay = g.Next, g.Delay
			}
			if !leading && p.Next > now-tooLong.Milliseconds() {
				continue
			}
			age := behind(source, p, now)
			if age > tooLong {
				overdue[owner] = append(overdue[owner], overdueGroup{source, age})
			}
			if leading {
				oldest = max(oldest, age)
			}
		}
		if leading {
			waiting += w.cfg.Notifier.Waiting(r.Rules())
		}
	}
	w.metrics.behind.Set(oldest.Seconds())
	w.metrics.pages.Set(float64(waiting))
	w.dropReplaying(ctx, overdue, now)
	for _, groups := range overdue {
		for _, g := range groups {
			t, ok := w.cfg.Catalog.Tenant(g.Tenant)
			suspects[g.Tenant] = suspects[g.Tenant] || (ok && g.age > tooLong+t.Settings.Lateness())
		}
	}
	return suspects
}

type overdueGroup struct {
	*catalog.RuleGroup
	age time.Duration
}

// dropReplaying leaves out the partitions in which many groups look overdue only because this node's replica is behind
// another, whose node watches them. After a restart, checking each of their tenants took a quarter of the node.
func (w *watchdog) dropReplaying(ctx context.Context, overdue map[model.Partition][]overdueGroup, now int64) {
	var samples []*catalog.RuleGroup
	for _, groups := range overdue {
		if len(groups) >= manyOverdue {
			samples = append(samples, groups[0].RuleGroup)
		}
	}
	if len(samples) == 0 {
		return
	}
	answers := w.gather(ctx, samples, false)
	for _, source := range samples {
		if p, ok := answers[source.Created]; ok && behind(source, p, now) <= tooLong {
			delete(overdue, source.Owner)
		}
	}
}

// check judges by all of a tenant's groups and all their replicas, so that a
// replica that merely lags raises nothing, and none resolves what another still sees.
func (w *watchdog) check(ctx context.Context, id string, v *verdict, hasMajority func() bool) {
	wasLate := v.notice != nil || v.unknown
	v.notice, v.checked, v.reason = nil, true, ""
	v.unknown, v.cutOff = false, false
	t, ok := w.cfg.Catalog.Tenant(id)
	if !ok {
		return
	}
	now := w.present()
	late, unknown := w.lateGroups(ctx, t, now)
	if len(late) > 0 && !slices.ContainsFunc(late, func(g GroupStatus) bool { return g.Confirmed }) {
		if !hasMajority() {
			v.unknown, v.cutOff = true, true
			return
		}
		late, unknown = w.lateGroups(ctx, t, now) // This node may have been cut off until just now.
	}
	if len(late) > 0 && w.isLateForSilence(t, late[0], v) {
		late = slices.DeleteFunc(late, func(g GroupStatus) bool {
			return slices.Contains([]string{WaitWatermark, WaitTurn, WaitDependency}, g.Wait.Reason)
		})
	}
	if len(late) == 0 {
		v.unknown = v.raised && unknown
		return
	}

	worst := slices.MaxFunc(late, byDelay)
	if !wasLate && !w.crowded {
		w.cfg.Logger.Warn("a tenant's alerts are delayed", "tenant", id, "behind", worst.Behind.Round(time.Second), "cause", worst.Wait)
	}
	v.notice, v.reason = delayedNotice(t, late, now), worst.Wait.Reason
	if v.reason == WaitWatermark {
		if _, causes := worst.explain(); len(causes) > 0 {
			v.reason = string(causes[0].Reason)
		}
	}
}

func byDelay(a, b GroupStatus) int { return cmp.Compare(a.Behind, b.Behind) }

func delayedNotice(t *tenant.Tenant, late []GroupStatus, now int64) *announce.Notice {
	worst := slices.MaxFunc(late, byDelay)
	return &announce.Notice{Tenant: t.ID, FoundFor: t, Partition: worst.Source.Owner, Alert: notify.Alert{
		Labels: model.FromStrings("alertname", delayedAlert, "severity", "critical"),
		Annotations: model.FromStrings(
			"summary", fmt.Sprintf("%d rule groups are waiting, %s/%s for %v. Their alerts will be late.",
				len(late), worst.Source.Namespace, worst.Source.Name, worst.Behind.Round(time.Second)),
			"cause", worst.Wait.Error(),
			"remedy", remedy(worst, late),
		),
		StartsAt: now - (worst.Behind - tooLong - t.Settings.Lateness()).Milliseconds(), AboutOutage: true,
	}}
}

// newestRevisions returns one for each of a tenant's groups, also the deleted ones.
func (w *watchdog) newestRevisions(tenant string) []*catalog.RuleGroup {
	listed := w.cfg.Catalog.RuleRevisions(tenant)
	groups := byGroup(listed)
	return slices.DeleteFunc(slices.Clone(listed), func(g *catalog.RuleGroup) bool { return g != groups[g.Created].newest() })
}

// remedy says what would end the worst delay. A group that waits for another needs what that one does.
func remedy(worst GroupStatus, late []GroupStatus) string {
	owes := func(g GroupStatus) bool { return g.Wait.Reason == WaitOwed }
	if i := slices.IndexFunc(late, owes); i >= 0 && worst.Wait.Reason == WaitDependency {
		worst = late[i]
	}
	if owes(worst) {
		return skipRemedy(worst.Source)
	}
	return cmp.Or(worst.Wait.Remedy, "Run `tidemark status --tenant "+worst.Source.Tenant+
		"`, and look up the cause on the page \"On call\" of the manual.")
}

// lateGroups returns a tenant's groups that have waited too long, and whether no replica has answered for some group.
func (w *watchdog) lateGroups(ctx context.Context, t *tenant.Tenant, now int64) (late []GroupStatus, unknown bool) {
	return w.lateAmong(t, w.status(ctx, w.newestRevisions(t.ID), now))
}

// lateAmong is lateGroups for their statuses. A deleted group counts while some of its rules are still behind.
func (w *watchdog) lateAmong(t *tenant.Tenant, statuses []GroupStatus) (late []GroupStatus, unknown bool) {
	limit := tooLong + t.Settings.Lateness()
	statuses = slices.DeleteFunc(statuses, func(g GroupStatus) bool { return g.Source.Superseded() && len(g.Lanes) == 0 })
	for i, g := range statuses {
		if !g.Known {
			// Its next window was the tenant's lateness behind already.
			statuses[i].Behind = w.strandedFor(g.Source.Owner) + t.Settings.Lateness()
		}
	}
	unknown = slices.ContainsFunc(statuses, func(g GroupStatus) bool { return !g.Known })
	late = slices.DeleteFunc(statuses, func(g GroupStatus) bool { return g.Behind <= limit })
	return late, unknown
}

// isLateForSilence reports whether a tenant has long been held only by senders that may be dead. That lasts
// for tooLong after their wait, since they have a backlog to deliver and the groups have to catch up.
func (w *watchdog) isLateForSilence(t *tenant.Tenant, late GroupStatus, v *verdict) bool {
	_, causes := late.explain()
	for _, c := range causes {
		isBack := c.Reason == watermark.ReasonSourceBack
		switch {
		case (isBack || c.IsSilence()) && c.Lasted < urgentNoticeAfter(t.Settings.RetryHorizon().Milliseconds()):
			// It has brought no notice that could stand for this one.
		case c.IsSilence(), isBack && v.graceEnds == 0:
			v.graceEnds = w.cfg.Clock.Mono() + tooLong
		case !isBack && w.present()-c.Since > tooLong.Milliseconds():
			return false
		}
	}
	return w.cfg.Clock.Mono() < v.graceEnds
}
