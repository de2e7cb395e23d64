package ruler

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/ruler/announce"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A tenant is told of every page that Tidemark keeps back on a doubt. Its groups have several leaders, so
// each of those asks the others what they have kept back, and the first of them speaks for all.

const (
	silentAlert = "TidemarkSourceSilent"
	// sinceLabel sets a notice apart from an earlier one that still fires.
	sinceLabel = "silent_since"
	// noticeEvery is how often the notices are made anew. It meets no other timer, so that a simulation replays.
	noticeEvery = 2*announce.Every - time.Microsecond
	// latestUrgentNotice bounds the wait before a notice for an alert that would fire, which is otherwise the retry
	// horizon.
	latestUrgentNotice = 2 * time.Minute
	// outlooksAtOnce keeps the messages small, since they share a connection with heartbeats.
	outlooksAtOnce = 500
	// maxNoticed bounds the tenants whose notices are made in one round. More take turns.
	maxNoticed     = 2000
	maxNamesListed = 100
	// maxRuleNotices bounds the rules of a tenant that get a notice of their own. The rest share those of their labels.
	maxRuleNotices = 100
)

func urgentNoticeAfter(horizon int64) int64 { return min(horizon, latestUrgentNotice.Milliseconds()) }

// isNoticeNear reports whether a group's early pass may be its last before a notice is due. Finding what would fire
// takes all its rules, where paging early takes few, and most waits are over long before anybody is told.
func isNoticeNear(o *watermark.Outlook, interval time.Duration) bool {
	const slack = 15 * time.Second
	since := o.Tenant + o.Lateness // A new silence may yet turn out to continue an earlier one.
	for _, w := range o.Waits {
		since = min(since, w.Since)
	}
	nextPass := o.Limit + o.Lateness + (interval + slack).Milliseconds()
	return len(o.Waits) > 0 && nextPass >= since+urgentNoticeAfter(o.Horizon)
}

// A herald sends the notices.
type herald struct {
	// These are what the present round has found.
	notices []announce.Notice
	roles   map[noticeKey]announce.Role
	// final has the tenants for which no sender is awaited. The others' notices go on firing once they have been sent.
	final map[string]bool
	// open has the notices that have yet to be resolved, by tenant.
	open map[string][]notify.Alert
	// last is the tenant whose turn came last.
	last string
}

// takeTurns returns those of some sorted tenants whose turn it is. The notices of the others stay as they are.
func (h *herald) takeTurns(ids []string) []string {
	if len(ids) > maxNoticed {
		next, _ := slices.BinarySearch(ids, h.last+"\x00")
		ids = slices.Concat(ids[next:], ids[:next])[:maxNoticed]
		h.last = ids[maxNoticed-1]
	}
	return ids
}

type noticeKey struct{ tenant, labels string }

func (h *herald) role(n announce.Notice) announce.Role {
	if role, fires := h.roles[noticeKey{n.Tenant, string(n.Alert.Labels)}]; fires {
		return role
	}
	if h.final[n.Tenant] {
		return announce.Speaker
	}
	return announce.Blind
}

// sendNotices runs until ctx ends.
func (s *Scheduler) sendNotices(ctx context.Context) {
	h := &herald{open: map[string][]notify.Alert{}}
	announcer := announce.New(s.cfg.Notifier, s.cfg.Clock, func(n announce.Notice) announce.Role {
		h.open[n.Tenant] = append(h.open[n.Tenant], n.Alert)
		return h.role(n)
	})
	announce.KeepInLogs(announcer, silentAlert, s.cfg.Replicas)
	for clock.Sleep(ctx, noticeEvery) {
		s.composeNotices(ctx, h)
		clear(h.open)
		if ctx.Err() == nil {
			announcer.Announce(ctx, s.present(), h.notices)
		}
	}
}

// composeNotices does so for the tenants that have a notice open, or from which this node has kept a page.
func (s *Scheduler) composeNotices(ctx context.Context, h *herald) {
	own := s.unpaged.owners()
	ids := slices.AppendSeq(slices.Collect(maps.Keys(own)), maps.Keys(h.open))
	slices.Sort(ids)
	h.notices, h.roles, h.final = nil, map[noticeKey]announce.Role{}, map[string]bool{}
	var tenants []*tenant.Tenant
	for _, id := range h.takeTurns(slices.Compact(ids)) {
		if t, exists := s.cfg.Catalog.Tenant(id); exists {
			tenants = append(tenants, t)
		} else {
			h.final[id] = true
		}
	}
	reports := s.gatherUnpaged(ctx, tenants)
	for some := range slices.Chunk(tenants, outlooksAtOnce) {
		asking, cancel := context.WithTimeout(ctx, markTimeout)
		outlooks := s.cfg.Marks.Outlooks(asking, some)
		cancel()
		for i, t := range some {
			if outlooks[i].Tenant == 0 {
				continue // This node may be cut off.
			}
			role := announce.RoleOfReplica(reports[t.ID].speaker == s.cfg.Network.Self())
			h.final[t.ID] = len(outlooks[i].Waits) == 0
			for _, a := range silenceNotices(reports[t.ID], &outlooks[i], h.open[t.ID], s.present()) {
				h.roles[noticeKey{t.ID, string(a.Labels)}] = role
				h.notices = append(h.notices, announce.Notice{Tenant: t.ID, FoundFor: t, Partition: own[t.ID], Alert: a})
			}
		}
	}
}

// silenceNotices returns one alert for each rule that would fire, and one for each set of labels of the other withheld
// rules. None is resolved while any sender is awaited.
func silenceNotices(r unpagedReport, o *watermark.Outlook, open []notify.Alert, now int64) (alerts []notify.Alert) {
	if len(o.Waits) == 0 {
		return nil
	}
	bySince := func(a, b watermark.Wait) int { return cmp.Compare(a.Since, b.Since) }
	since, latest := slices.MinFunc(o.Waits, bySince).Since, slices.MaxFunc(o.Waits, bySince).Since
	add := func(route string, due, all []string) {
		startsAt := since + tooLong.Milliseconds()
		if len(due) > 0 {
			startsAt = since + urgentNoticeAfter(o.Horizon)
		}
		if startsAt <= now {
			// A notice that begins now tells of all who are silent, and laterNotices knows that by its start.
			notice := notify.Alert{Labels: noticeLabels(route, ""), StartsAt: max(startsAt, latest), Annotations: describeSilence(o.Waits, due, all)}
			alerts = append(append(alerts, notice), laterNotices(notice, route, o.Waits, startsAt-since, open, now)...)
		}
	}
	byRoute := map[string][]rules.Unpaged{}
	for _, u := range r.Withheld {
		if u.Alert != "" {
			byRoute[string(u.Labels)] = append(byRoute[string(u.Labels)], u)
		}
	}
	if len(byRoute) == 0 {
		byRoute[""] = nil // No alert reads the source, but its team should still hear that it is silent.
	}
	room := maxRuleNotices
	for _, route := range slices.Sorted(maps.Keys(byRoute)) {
		firing, due, all := sortWithheld(byRoute[route], room)
		room -= len(firing)
		for _, name := range firing {
			add(string(model.FromPrometheus(labels.NewBuilder(model.Labels(route).Prometheus()).Set(model.StandsForLabel, name).Labels())), []string{name}, all)
		}
		if len(due) > 0 || len(firing) == 0 {
			add(route, due, all)
		}
	}
	return alerts
}

// sortWithheld returns the names of up to so many rules that would fire, of the others that may, and of all.
func sortWithheld(withheld []rules.Unpaged, most int) (firing, due, all []string) {
	for _, u := range withheld {
		if all = append(all, u.Alert); u.Fires {
			firing = append(firing, u.Alert)
		}
	}
	slices.Sort(firing)
	firing = slices.Compact(firing)
	firing = firing[:min(len(firing), most)]
	for _, u := range withheld {
		if u.Due && !slices.Contains(firing, u.Alert) {
			due = append(due, u.Alert)
		}
	}
	return firing, due, all
}

func describeSilence(waits []watermark.Wait, due, all []string) model.Labels {
	var causes, sources, remedies []string
	for _, w := range waits {
		causes, remedies = append(causes, w.ForTenant().String()), append(remedies, w.Remedy())
		sources = append(sources, w.Source)
	}
	b := labels.NewBuilder(labels.EmptyLabels()) // It leaves out those that are empty.
	b.Set("summary", fmt.Sprintf("Data is late or its senders are dead: %s. Alerts that wait for it: %s.",
		listNames(causes, "; "), cmp.Or(listNames(all, ", "), "none")))
	b.Set("source", listNames(sources, ", "))
	b.Set("withheld", listNames(all, ", "))
	b.Set("may_fire", listNames(due, ", "))
	b.Set("remedy", listNames(remedies, " "))
	return model.FromPrometheus(b.Labels())
}

// laterNotices returns the notices of a route that follow its first. A sender that falls silent after the last has begun
// pages anew, as long after that as the first did. Senders that fall silent together page once.
func laterNotices(
	first notify.Alert, route string, waits []watermark.Wait, delay int64, open []notify.Alert, now int64,
) (alerts []notify.Alert) {
	told := int64(0)
	for _, a := range open {
		if since := string(a.Labels.Get(sinceLabel)); bytes.Equal(a.Labels, noticeLabels(route, since)) {
			if told = max(told, a.StartsAt); since != "" {
				alerts = append(alerts, notify.Alert{Labels: a.Labels, StartsAt: a.StartsAt, Annotations: first.Annotations})
			}
		}
	}
	untold := int64(never)
	for _, w := range waits {
		if told != 0 && w.Since > told {
			untold = min(untold, w.Since)
		}
	}
	if untold <= now-delay {
		first.Labels = noticeLabels(route, time.UnixMilli(untold).UTC().Format(time.RFC3339))
		first.StartsAt = untold + delay
		alerts = append(alerts, first)
	}
	return alerts
}

func noticeLabels(route, since string) model.Labels {
	b := labels.NewBuilder(model.Labels(route).Prometheus())
	return model.FromPrometheus(b.Set(labels.AlertName, silentAlert).Set(sinceLabel, since).Labels())
}

// listNames joins the different ones among some names, in order.
func listNames(names []string, separator string) string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	names = slices.DeleteFunc(names, func(s string) bool { return s == "" })
	if len(names) > maxNamesListed {
		names = append(names[:maxNamesListed], fmt.Sprintf("and %d more", len(names)-maxNamesListed))
	}
	return strings.Join(names, separator)
}
