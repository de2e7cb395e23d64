package plan

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/alertmanager/notify"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

const (
	// A failed notification is tried again after firstRetry, and then after twice as long each time, up to lastRetry.
	firstRetry, lastRetry = time.Second, 30 * time.Second
	// longestPause bounds what a receiver may ask for instead, so that a wrong header cannot keep a page back for hours.
	longestPause = 10 * time.Minute
	// An alert that has ended is kept for an integration that fails. After surelyKeptFor it needs room that no newer one does.
	surelyKeptFor = time.Hour
	// keepEndedFor is how long an alert that has ended is kept in any case, so that a late request cannot make it fire again.
	// Only the latest maxEndedBytes are kept for that, and fewer in a pager with little room.
	keepEndedFor  = 15 * time.Minute
	maxEndedBytes = 256 << 10
	// The silences that expired last are listed for KeepExpiredFor, as long as Alertmanager lists them. About 75
	// usual ones fit in maxExpiredBytes.
	KeepExpiredFor  = 5 * 24 * time.Hour
	maxExpiredBytes = 48 << 10
	// clockTolerance is how far in the future a stored time may be before it is put down to a wrong date.
	clockTolerance = time.Minute
	// leadersApart is how far a leader's clock may be behind the last one's when neither is wrong.
	leadersApart = 5 * time.Second
)

// MaxAttemptsAtOnce bounds the first attempts under way to one integration, and MaxTenantAttempts those of a tenant. Retries have as many.
// So a receiver that hangs leaves room for the tenant's others.
const MaxAttemptsAtOnce, MaxTenantAttempts = 8, 64

// maxBacklog bounds Plan.Backlog, but for the first notification of each integration.
const maxBacklog = 512

// A Plan is what a tenant's pager is to do now.
type Plan struct {
	// Notifications are to be sent, in this order if not all at once. There are no more than could be under way together.
	// Backlog has the next that are due, so that a storm needs no new plan for each few. Any others are in a later plan.
	Notifications, Backlog []*Notification
	// Change records the flushes that notify nobody, and forgets what is no longer needed. It is nil if there is nothing of either.
	Change *pagerstate.Change
	// Next is when to plan again if the state has not changed by then.
	Next int64
	// Muted has the firing alerts that the plan's flushes left out, by the reason.
	Muted map[string][]model.Labels
	// questions are the spells that would page after a mute, unless their ends are only late.
	questions []*pagerstate.Spell
}

// A planning is the making of one Plan.
type planning struct {
	*View
	Plan
	change pagerstate.Change
	// unused has the records that no group has claimed yet.
	unused map[uint64]*pagerstate.Record
	// needed has the ended alerts that some integration has yet to deal with.
	needed map[*Alert]bool
	// unsettled has the ended alerts that will be owed a page if what inhibited them turns out to have ended sooner.
	unsettled map[*Alert]bool
	// crowdedOut has the alerts that ended long ago, and for which there is no room.
	crowdedOut map[*Alert]bool
	// crowded says that the alerts take over half of their room.
	crowded bool
	// muted has the alerts that are in Plan.Muted.
	muted []*Alert
	// busy reports whether the notification with a key is under way.
	busy func(key uint64) bool
	// spareRecords is how many more records the notification log has room for.
	spareRecords int64
}

// Plan decides what to do at a time. It leaves alone the records for which busy is true, whose notifications are under way.
// It starts no group for which the notification log would need more than logBytes in all.
func (p *Planner) Plan(ctx context.Context, state *pagerstate.Tenant, now, logBytes int64, busy func(key uint64) bool) (Plan, error) {
	w := &planning{Plan: Plan{Next: math.MaxInt64}, unused: map[uint64]*pagerstate.Record{}, needed: map[*Alert]bool{}, busy: busy}
	w.spareRecords = logBytes/amconfig.RecordBytes - int64(len(state.Records))
	maps.DeleteFunc(p.postponed, func(_ uint64, until int64) bool {
		return until <= now || until > now+longestPause.Milliseconds() // The date may have been set back.
	})
	for _, r := range state.Records {
		w.unused[r.Key] = r
	}
	var err error
	w.View, err = p.view(ctx, state, now, w.admit)
	if err != nil {
		return Plan{}, err
	}
	var alertBytes int64
	for _, a := range state.Alerts {
		alertBytes += pagerstate.Memory(a)
	}
	w.unsettled, w.crowded = map[*Alert]bool{}, p.AlertBytes != 0 && alertBytes > p.AlertBytes/2
	w.crowdedOut = w.findCrowdedOut()
	moving := w.moveDebts(ctx)
	w.busy = func(key uint64) bool { return moving[key] || busy(key) }
	for _, g := range w.Groups {
		for in, key := range g.recordKeys {
			w.consider(ctx, g, in, key)
			if err := ctx.Err(); err != nil {
				return Plan{}, err
			}
		}
	}
	w.forgetRecords()
	w.forgetAlerts(min(maxEndedBytes, logBytes/16, cmp.Or(p.AlertBytes, math.MaxInt64)/4))
	w.forgetSilences()
	if proto.Size(&w.change) > 0 {
		w.change.Tenant = state.Id
		w.change.Epoch = state.Epoch
		w.Change = &w.change
	}
	w.limitNotifications()
	return w.Plan, nil
}

// findCrowdedOut lets the alerts that ended long ago have a quarter of the room, and less once the others take over half.
// Otherwise one receiver that is down for good would keep new alerts from all the others. The oldest go first.
func (w *planning) findCrowdedOut() map[*Alert]bool {
	out, all := map[*Alert]bool{}, cmp.Or(w.planner.AlertBytes, math.MaxInt64)
	var old []*Alert
	room := all / 4 * 3
	for _, a := range w.Alerts {
		if w.now-a.until > surelyKeptFor.Milliseconds() {
			old = append(old, a)
		} else {
			room -= pagerstate.Memory(a.Alert)
		}
	}
	room = min(room, all/4)
	for _, a := range slices.Backward(old) {
		room -= pagerstate.Memory(a.Alert)
		out[a] = room < 0
	}
	return out
}

// Postpone leaves a notification out of the plans for as long as its receiver has asked. Only this Planner knows of
// that, so a new leader or configuration tries once, and is told again.
func (p *Planner) Postpone(key uint64, now int64, pause time.Duration) {
	p.postponed[key] = now + min(pause, longestPause).Milliseconds()
}

// admit sets room aside for the records that a group lacks. A group that has begun to notify is admitted whatever the room,
// because its receivers must hear of its end.
func (w *planning) admit(g *Group) bool {
	var lacking int64
	begun := false
	for _, key := range g.recordKeys {
		begun = begun || w.unused[key] != nil || w.busy(key)
		if w.unused[key] == nil {
			lacking++
		}
	}
	if !begun && lacking > max(0, w.spareRecords) {
		return false
	}
	w.spareRecords -= lacking
	return true
}

// limitNotifications keeps as many notifications as the tenant and each integration may send at once, and the backlog. It prefers the
// fewest attempts, so that a failing notification cannot starve the others, and then pages to resolutions and repeats.
func (w *planning) limitNotifications() {
	all := slices.Concat(w.Notifications, w.Backlog)
	slices.SortStableFunc(all, func(a, b *Notification) int {
		return cmp.Or(a.Attempts()-b.Attempts(), min(len(b.untold), 1)-min(len(a.untold), 1), cmp.Compare(a.dueAt, b.dueAt))
	})
	w.Notifications, w.Backlog = nil, nil
	counts := map[*amconfig.Integration]int{}
	for _, n := range all {
		switch counts[n.Integration]++; {
		case len(w.Notifications) < MaxTenantAttempts && counts[n.Integration] <= MaxAttemptsAtOnce:
			w.Notifications = append(w.Notifications, n)
		case len(w.Backlog) < maxBacklog, counts[n.Integration] == 1 && len(w.Backlog) < 2*maxBacklog: // No integration is crowded out.
			w.Backlog = append(w.Backlog, n)
		}
	}
}

// consider flushes a group for one integration, if that is due.
func (w *planning) consider(ctx context.Context, g *Group, in *amconfig.Integration, key uint64) {
	r := w.unused[key]
	delete(w.unused, key)
	if r == nil {
		r = w.newRecord(place{g, in, key})
	}
	told := toldOf(r)
	failedForLong := r.Failure != nil && w.now-r.Failure.Since > surelyKeptFor.Milliseconds()
	review := w.review(g, r)
	var members []*Alert
	for _, a := range g.Alerts {
		givenUp := failedForLong && w.crowdedOut[a]
		if a.FiresAt(w.now) || (!givenUp && (told[a.id] || a.FiresAt(r.FlushedAt) || review.recalls(ctx, a))) {
			members = append(members, a)
			w.needed[a] = true
		}
	}
	if w.busy(key) || (len(members) == 0 && !r.Open && r.BegunAt == 0 && r.Failure == nil) {
		return
	}
	due := w.now
	switch {
	case r.Open:
		due = w.after(r.FlushedAt, g.Route.GroupInterval)
	case r.BegunAt != 0:
		due = w.after(r.BegunAt, g.Route.GroupWait)
	case len(members) > 0:
		due = w.after(members[0].ReceivedAt, g.Route.GroupWait)
		r = w.begin(r, members[0].ReceivedAt, due)
	}
	if !w.reached(max(due, w.retryAt(r.Failure), w.planner.postponed[key])) {
		return
	}
	if in.SendResolved {
		w.doubtRefired(r, due, members, told)
	}
	n := &Notification{Key: key, Group: g, Integration: in, Thread: r.Thread, before: r, dueAt: due, listedAt: w.now, writesV11: w.planner.WritesV11}
	review.sort(ctx, n, members, told, due)
	if !review.putOff(n, told, due) {
		w.flush(n, review, members, told)
	}
}

// begin returns a record that says when its group began to wait, and stores it unless the flush is due already. The alert that
// began the wait cannot say that, since its next spell of firing replaces it.
func (w *planning) begin(r *pagerstate.Record, at, due int64) *pagerstate.Record {
	r = proto.CloneOf(r)
	r.BegunAt = at
	if due > w.now {
		r.Revision++
		w.change.Records = append(w.change.Records, r)
	}
	return r
}

// toldOf returns the alerts that a record's receiver believes to be firing.
func toldOf(r *pagerstate.Record) map[uint64]bool { return setOf(r.Firing) }

func setOf(ids []uint64) map[uint64]bool {
	set := make(map[uint64]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}

// doubtRefired takes the alerts that have ended and fired again out of told, if an attempt at the flush that was due at a
// time may have resolved them. One that has failed may have arrived all the same, and so may one of the last leader's.
func (w *planning) doubtRefired(r *pagerstate.Record, due int64, members []*Alert, told map[uint64]bool) {
	if r.Failure == nil && (r.FlushedAt > w.planner.TookOverAt || due > w.planner.TookOverAt+leadersApart.Milliseconds()) {
		return
	}
	for _, a := range members {
		if a.ReceivedAt > r.FlushedAt && a.FiresAt(w.now) {
			delete(told, a.id)
		}
	}
}

// sort picks the alerts that a flush which was due at a time has to report as firing and as resolved.
func (v review) sort(ctx context.Context, n *Notification, members []*Alert, told map[uint64]bool, due int64) {
	for _, a := range members {
		muted := v.isMutedByData(ctx, n, a, told[a.id])
		if muted {
			v.noteMuted(ctx, n.Group, a)
		}
		switch {
		case !told[a.id]:
			v.sortUntold(ctx, n, a, muted, due)
		case muted && !v.endedUnmuted(ctx, a):
		case a.FiresAt(v.now):
			n.Firing = append(n.Firing, a)
		case n.Integration.SendResolved:
			n.Resolved = append(n.Resolved, a)
		default:
			n.untoldEnd = true
		}
	}
}

// sortUntold decides whether an alert pages. If it has ended, the next flush resolves it.
func (v review) sortUntold(ctx context.Context, n *Notification, a *Alert, muted bool, due int64) {
	d := v.judge(ctx, a)
	if muted && !d.owed && !d.void && !d.awaited && v.missedByFailure(ctx, a, due) {
		d.owed, d.leftOut = true, &pagerstate.LeftOut{Alert: a.id, From: v.now, Owed: true}
	}
	var pages bool
	switch {
	case d.owed:
		pages = v.mayPay(ctx, a)
	case muted || d.void || d.awaited || v.wasMutedThroughout(ctx, n.Group, a):
	default:
		pages = a.FiresAt(v.now) || (a.wouldFireAt(due) && v.wasUnmuted(ctx, n.Group, a, due))
	}
	if pages || d.owed {
		v.questions = append(v.questions, d.assumed...)
	}
	if pages {
		n.Firing = append(n.Firing, a)
	} else if d.leftOut != nil {
		n.leftOut = append(n.leftOut, d.leftOut)
	}
}

// remember adds to a record what later flushes need to know of the group's spells.
func (v review) remember(r *pagerstate.Record, members []*Alert) {
	for _, a := range v.group.Alerts {
		for _, s := range a.Spells {
			r.SeenThrough = max(r.SeenThrough, s.ReceivedAt)
		}
		if len(members) > 0 && members[0] == a {
			members = members[1:]
		} else if l := v.leftOut[a.id]; l != nil && (l.Owed || v.unsettled[a]) {
			r.LeftOut = append(r.LeftOut, l)
		}
	}
}

// flush adds the notification to the plan if there is a reason to send it, and otherwise only its record.
func (w *planning) flush(n *Notification, review review, members []*Alert, told map[uint64]bool) {
	r := proto.CloneOf(n.before)
	r.Revision++
	r.FlushedAt = w.now
	r.Failure = nil
	r.Firing = nil
	r.BegunAt = 0
	r.Guests = n.Group.guests
	r.Open = len(n.Firing) > 0 || slices.ContainsFunc(members, func(a *Alert) bool { return a.FiresAt(w.now) })
	r.SeenThrough, r.LeftOut = 0, n.leftOut
	review.remember(r, members)
	n.after = r
	n.Reason = w.reason(n, told)
	if n.Reason == notify.ReasonDoNotNotify {
		// Once all that is not muted has ended, the incident is over, and a muted alert pages anew when it comes back.
		over := n.untoldEnd && len(n.Firing) == 0
		for _, a := range members {
			if told[a.id] && a.FiresAt(w.now) && !over {
				r.Firing = append(r.Firing, a.id)
			}
		}
		w.change.Records = append(w.change.Records, r)
		return
	}
	if n.Reason == notify.ReasonFirstNotification {
		n.Thread = nil
	}
	if len(n.before.Firing) == 0 && n.before.Failure == nil { // An incident that may be open keeps its key.
		r.TenantInKey = !w.planner.WritesV11
	}
	r.NotifiedAt = w.now
	r.UnconfirmedRevision = 0
	for _, a := range n.Firing {
		r.Firing = append(r.Firing, a.id)
	}
	n.untold = slices.DeleteFunc(append(debtsOf(r), r.Firing...), func(id uint64) bool { return told[id] })
	w.Notifications = append(w.Notifications, n)
	if len(w.Notifications) == maxBacklog {
		w.limitNotifications()
	}
}

func (w *planning) reason(n *Notification, told map[uint64]bool) notify.NotifyReason {
	switch {
	case len(n.Firing) > 0 && (len(told) == 0 || w.wasMisdirected(n.before)):
		return notify.ReasonFirstNotification
	case slices.ContainsFunc(n.Firing, func(a *Alert) bool { return !told[a.id] }):
		return notify.ReasonNewAlertsInGroup
	case len(n.Resolved) > 0 && len(n.Firing) == 0:
		return notify.ReasonAllAlertsResolved
	case len(n.Resolved) > 0:
		return notify.ReasonNewResolvedAlerts
	case len(n.Firing) > 0 && w.after(n.before.NotifiedAt, n.Group.Route.RepeatInterval) <= w.now:
		return notify.ReasonRepeatIntervalElapsed
	}
	return notify.ReasonDoNotNotify
}

// wasMisdirected reports whether the last notification went by a configuration that may have been replaced by then,
// and has been since. It may have gone to another address.
func (w *planning) wasMisdirected(r *pagerstate.Record) bool {
	return r.UnconfirmedRevision != 0 && r.UnconfirmedRevision < w.planner.Revision
}

// retryAt is when to try again after a failure. A new configuration may have cured it, and is tried at once.
func (w *planning) retryAt(f *pagerstate.Failure) int64 {
	if f == nil || (f.AttemptedAt < w.planner.configuredAt && w.planner.configuredAt <= w.now) {
		return 0
	}
	return w.after(f.AttemptedAt, min(firstRetry<<min(f.Attempts-1, 10), lastRetry))
}

// after returns a while after a stored time. Nothing waits for a time that was stored under a wrong date.
func (w *planning) after(t int64, d time.Duration) int64 {
	if t > w.now+clockTolerance.Milliseconds() {
		return w.now
	}
	return t + d.Milliseconds()
}

// reached reports whether a time has come. If not, the next plan is made by then.
func (w *planning) reached(t int64) bool {
	if t > w.now {
		w.Next = min(w.Next, t)
	}
	return t <= w.now
}

func (w *planning) forgetRecords() {
	for key := range w.unused {
		if !w.busy(key) {
			w.change.ForgetRecords = append(w.change.ForgetRecords, key)
		}
	}
	slices.Sort(w.change.ForgetRecords)
}

// forgetAlerts keeps for longer, and in room of their own, the ended alerts by which late news is judged.
func (w *planning) forgetAlerts(room int64) {
	var plainBytes, sourceBytes, unsettledBytes int64
	for _, a := range slices.Backward(w.Alerts) {
		if !w.reached(pagerstate.Until(a.Alert)) || w.needed[a] {
			continue
		}
		kept, limit, keepFor := &plainBytes, room, keepEndedFor
		switch {
		case w.crowded:
		case w.unsettled[a]:
			kept, limit, keepFor = &unsettledBytes, max(room, w.planner.AlertBytes/4), pagerstate.KeepSpellsFor
		case len(a.Spells) > 0 && a.sourceOf != ruleSet{}:
			kept, keepFor = &sourceBytes, pagerstate.KeepSpellsFor
		}
		*kept += pagerstate.Memory(a.Alert)
		if *kept > limit || w.reached(a.until+keepFor.Milliseconds()) {
			w.change.ForgetAlerts = append(w.change.ForgetAlerts, a.id)
		}
	}
}

func (w *planning) forgetSilences() {
	unproven := w.planner.Unproven
	expired := slices.DeleteFunc(slices.Clone(w.state.Silences), func(s *pagerstate.Silence) bool { return !w.reached(s.EndsAt + unproven) })
	slices.SortFunc(expired, func(a, b *pagerstate.Silence) int {
		return cmp.Or(cmp.Compare(b.EndsAt, a.EndsAt), cmp.Compare(a.Id, b.Id))
	})
	var keptBytes int64
	for _, s := range expired {
		keptBytes += pagerstate.Memory(s)
		if keptBytes > maxExpiredBytes || w.reached(s.EndsAt+unproven+KeepExpiredFor.Milliseconds()) {
			w.change.ForgetSilences = append(w.change.ForgetSilences, s.Id)
		}
	}
}
