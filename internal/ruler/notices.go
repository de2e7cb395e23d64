package ruler

import (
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
	"github.com/harborlight/tidemark/internal/ruler/announce"
	"github.com/harborlight/tidemark/internal/ruler/notify"
	"github.com/harborlight/tidemark/internal/ruler/rules"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A tenant is told of every page that Tidemark keeps back on a doubt. Its groups have several leaders, so
// each of those asks the others what they have kept back, and the first of them speaks for all.

const (
	silentAlert = "TidemarkSourceSilent"
	gapAlert    = "TidemarkOutageGap"
	// noticeEvery is how often the notices are made anew. It meets no other timer, so that a simulation replays.
	noticeEvery = 2*announce.Every - time.Microsecond
	// latestUrgentNotice bounds the wait before a notice for an alert that would fire, which is otherwise the retry
	// horizon.
	latestUrgentNotice = 2 * time.Minute
	// outlooksAtOnce keeps the messages small, since they share a connection with heartbeats.
	outlooksAtOnce = 500
	maxNamesListed = 100
)

// A herald sends one kind of notice.
type herald struct {
	// compose returns a tenant's notices. Unless they are final, those that were sent before go on firing too.
	compose   func(r unpagedReport, o *watermark.Outlook, now int64) (alerts []notify.Alert, final bool)
	announcer *announce.Announcer
	// These are what the present round has found.
	notices []announce.Notice
	roles   map[noticeKey]announce.Role
	final   map[string]bool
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
	// open has the tenants of the notices that have yet to be resolved.
	open := map[string]bool{}
	heralds := []*herald{{compose: silenceNotices}, {compose: gapNotices}}
	for i, name := range []string{silentAlert, gapAlert} {
		heralds[i].announcer = announce.New(s.cfg.Notifier, s.cfg.Clock, func(n announce.Notice) announce.Role {
			open[n.Tenant] = true
			return heralds[i].role(n)
		})
		announce.KeepInLogs(heralds[i].announcer, name, s.cfg.Replicas)
	}
	for clock.Sleep(ctx, noticeEvery) {
		s.composeNotices(ctx, heralds, open)
		clear(open)
		for _, h := range heralds {
			if ctx.Err() == nil {
				h.announcer.Announce(ctx, s.present(), h.notices)
			}
		}
	}
}

// composeNotices does so for the tenants that have a notice open, or from which this node has kept a page.
func (s *Scheduler) composeNotices(ctx context.Context, heralds []*herald, open map[string]bool) {
	own := s.unpaged.byTenant(s.cfg.Clock.Mono())
	for id := range own {
		open[id] = true
	}
	var tenants []*tenant.Tenant
	deleted := map[string]bool{}
	for _, id := range slices.Sorted(maps.Keys(open)) {
		if t, exists := s.cfg.Catalog.Tenant(id); exists {
			tenants = append(tenants, t)
		} else {
			deleted[id] = true
		}
	}
	for _, h := range heralds {
		h.notices, h.roles, h.final = nil, map[noticeKey]announce.Role{}, maps.Clone(deleted)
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
			for _, h := range heralds {
				var alerts []notify.Alert
				alerts, h.final[t.ID] = h.compose(reports[t.ID], &outlooks[i], s.present())
				for _, a := range alerts {
					h.roles[noticeKey{t.ID, string(a.Labels)}] = role
					h.notices = append(h.notices, announce.Notice{Tenant: t.ID, Partition: own[t.ID].owner, Alert: a})
				}
			}
		}
	}
}

// silenceNotices returns one alert for each set of the withheld rules' labels. None is resolved while any sender is
// awaited.
func silenceNotices(r unpagedReport, o *watermark.Outlook, now int64) (alerts []notify.Alert, final bool) {
	if len(o.Waits) == 0 {
		return nil, true
	}
	since := slices.MinFunc(o.Waits, func(a, b watermark.Wait) int { return cmp.Compare(a.Since, b.Since) }).Since
	byRoute := map[string][]rules.Unpaged{}
	for _, u := range r.Withheld {
		if u.Alert != "" {
			byRoute[string(u.Labels)] = append(byRoute[string(u.Labels)], u)
		}
	}
	if len(byRoute) == 0 {
		byRoute[""] = nil // No alert reads the source, but its team should still hear that it is silent.
	}
	for _, route := range slices.Sorted(maps.Keys(byRoute)) {
		var due, all []string
		startsAt := since + tooLong.Milliseconds()
		for _, u := range byRoute[route] {
			all = append(all, u.Alert)
			if u.Due {
				due, startsAt = append(due, u.Alert), since+min(o.Horizon, latestUrgentNotice.Milliseconds())
			}
		}
		if startsAt <= now {
			alerts = append(alerts, notify.Alert{
				Labels: noticeLabels(silentAlert, route), StartsAt: startsAt,
				Annotations: describeSilence(o.Waits, due, all),
			})
		}
	}
	return alerts, false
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

// gapNotices returns one alert for each set of the excused rules' labels. A sender may really have been down just then,
// so it must reach whoever their pages would have.
func gapNotices(r unpagedReport, _ *watermark.Outlook, now int64) (alerts []notify.Alert, final bool) {
	byRoute := map[string][]string{}
	for _, u := range r.Excused {
		byRoute[string(u.Labels)] = append(byRoute[string(u.Labels)], u.Alert)
	}
	for _, route := range slices.Sorted(maps.Keys(byRoute)) {
		names := listNames(byRoute[route], ", ")
		alerts = append(alerts, notify.Alert{
			Labels: noticeLabels(gapAlert, route), StartsAt: now,
			Annotations: model.FromStrings("not_paged", names, "summary",
				"Some OpenTelemetry series have no points for a time in which Tidemark was out of reach. "+
					"They are back, and these alerts did not page for that gap: "+names+"."),
		})
	}
	return alerts, true
}

func noticeLabels(name, route string) model.Labels {
	return model.FromPrometheus(labels.NewBuilder(model.Labels(route).Prometheus()).Set("alertname", name).Labels())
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
