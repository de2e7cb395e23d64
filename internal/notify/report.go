package notify

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A report lists the held pages of one set of rule labels, and has those, so that it reaches whoever they would have. It
// is itself a page, and is delivered as surely. See rulestate.Report.

const (
	// gathering is how long a report waits for more pages, and for those that are about to be sent after all.
	gathering = 5 * time.Second
	// A report waits for the groups that have yet to catch up, but not for longer than this, nor once the pages take so
	// much of their tenant's room.
	longestUnreported  = 5 * time.Minute
	maxUnreportedBytes = 1 << 20
	// resolvedBack is how long before a recovery a listed spell may have ended, and still have its resolution sent.
	resolvedBack = 24 * time.Hour
	// maxListBytes bounds each of a report's lists.
	maxListBytes = 8 << 10
)

// reportKinds have the name and the summary of a report.
var reportKinds = map[rulestate.Cause]struct{ name, summary string }{
	rulestate.Dropped: {"TidemarkOutageGap", "Some OpenTelemetry series have no points for a time in which Tidemark " +
		"did not take them. These alerts may be due to that, and have not paged"},
	rulestate.Lost: {"TidemarkRecovered", "Tidemark was recovered from a loss. These alerts may be new, have paged " +
		"already, or be due to lost points, and are not sent"},
	rulestate.Late: {"TidemarkEarlierBreach", "These alerts have paged, and late data shows that they also fired before"},
}

// hasPassedRecovery reports whether a lane has evaluated all its windows from before a page's recovery.
func (d *Dispatcher) hasPassedRecovery(lane *rulestate.Group, page *rulestate.Page) bool {
	return lane.Next > min(page.DoubtedUntil, d.latestTime())
}

// sortOut returns those of a tenant's pages that destinations may be told of, and the listed ones that none will be.
//
// A destination may have had a spell as firing since before a recovery, so the last such spell of each alert is
// sent as resolved. That notifies nobody otherwise. Which is the last is known once its lane has passed the recovery,
// or an early pass has ended it.
func (d *Dispatcher) sortOut(pages []*rulestate.Page) (sendable []*rulestate.Page, spent []uint64) {
	if !slices.ContainsFunc(pages, func(p *rulestate.Page) bool { return !p.IsToFire() }) {
		return pages, nil
	}
	newest := make(map[string]uint64, len(pages))
	for _, page := range pages {
		if page.IsToFire() || page.DoubtedUntil != 0 {
			newest[string(page.Labels)] = page.ID
		}
	}
	for _, page := range pages {
		longOver := page.EndsAt < page.DoubtedUntil-resolvedBack.Milliseconds()
		outdated := longOver || newest[string(page.Labels)] != page.ID
		mayFindAnother := func(lane *rulestate.Group) bool {
			rule := lane.Rule(page.Rule.Key)
			_, endedEarly := rule.Early[string(page.Labels)]
			return rule.Since != 0 && !endedEarly && !d.hasPassedRecovery(lane, page)
		}
		switch {
		case !page.IsToFire() && (!page.Listed || page.EndsAt == 0):
		case page.Listed && outdated:
			spent = append(spent, page.ID)
		case page.Listed && slices.ContainsFunc(d.State.Lanes(page.Rule.Group), mayFindAnother):
		default:
			sendable = append(sendable, page)
		}
	}
	return sendable, spent
}

// A reportTimer knows since when this leader has seen the oldest page that awaits a report.
type reportTimer struct {
	unreported      uint64
	unreportedSince time.Duration
	// routes is set once they have been asked for, and holds them once they have come.
	routes *atomic.Pointer[outsideRoutes]
}

// dueReports returns the reports of a tenant's held pages, if it is time for them.
func (d *Dispatcher) dueReports(ctx context.Context, tenant string, t *reportTimer, pages []*rulestate.Page) (reports []rulestate.Op) {
	var due []*rulestate.Page
	bytes, undecided := 0, false
	for _, page := range pages {
		if page.AwaitsReport() {
			due, bytes = append(due, page), bytes+page.Bytes()
		}
		undecided = undecided || (page.Held && page.EndsAt == 0)
	}
	if len(due) == 0 {
		return nil
	}
	if !slices.ContainsFunc(due, func(p *rulestate.Page) bool { return p.ID == t.unreported }) {
		*t = reportTimer{unreported: due[0].ID, unreportedSince: d.Clock.Mono()}
	}
	routes, routesKnown := d.routesForReport(ctx, tenant, t, due)
	catchingUp := func(g *rulestate.Group) bool { return g.Tenant == tenant && !d.hasPassedRecovery(g, due[0]) }
	waited := d.Clock.Mono() - t.unreportedSince
	wouldGrow := waited < gathering || undecided || slices.ContainsFunc(d.State.Groups(), catchingUp)
	if (wouldGrow || !routesKnown) && waited < longestUnreported && bytes < maxUnreportedBytes {
		return nil
	}
	for _, report := range d.reportsOf(ctx, tenant, routes, due, causeOf) {
		reports = append(reports, report)
	}
	return reports
}

// reportsOf returns a report for each cause and each set of rule labels among some pages.
func (d *Dispatcher) reportsOf(
	ctx context.Context, tenant string, routes outsideRoutes, due []*rulestate.Page, causeOf func(*rulestate.Page) rulestate.Cause,
) (reports []rulestate.Report) {
	type kind struct {
		cause       rulestate.Cause
		route, name string
	}
	var kinds []kind
	listed := map[kind][]*rulestate.Page{}
	for _, page := range due {
		k := kind{causeOf(page), string(d.Route(page)), reportKinds[causeOf(page)].name}
		if k.cause == rulestate.Late && routes.wouldMissReport(ctx, page.Labels, d.Client.externalLabels(tenant)) {
			k.name = string(page.Labels.Get(labels.AlertName))
		}
		if listed[k] = append(listed[k], page); len(listed[k]) == 1 {
			kinds = append(kinds, k)
		}
	}
	for _, k := range kinds {
		reports = append(reports, d.reportOf(tenant, k.name, k.cause, listed[k]))
	}
	return reports
}

func causeOf(page *rulestate.Page) rulestate.Cause {
	if page.DoubtedUntil != 0 {
		return rulestate.Lost
	}
	return page.Hole.Cause
}

func (d *Dispatcher) reportOf(tenant, name string, cause rulestate.Cause, pages []*rulestate.Page) rulestate.Report {
	now := d.latestTime()
	report := rulestate.Report{Tenant: tenant, StartsAt: now - rulestate.LeastReported, EndsAt: now}
	date := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
	// It has the labels that all its pages share, so that the routes and silences of those apply.
	shared := pages[0].Labels.Prometheus().Map()
	counts := map[string]int{}
	var spells, names []string
	for _, page := range slices.Backward(pages) {
		report.Pages, report.StartsAt = append(report.Pages, page.ID), min(report.StartsAt, page.StartsAt)
		maps.DeleteFunc(shared, func(name, value string) bool { return string(page.Labels.Get(name)) != value })
		counts[string(page.Labels.Get(labels.AlertName))]++
		span := date(page.StartsAt) + " to " + date(page.EndsAt)
		if page.EndsAt == 0 {
			span = date(page.StartsAt) + ", held until " + date(page.Hole.Until)
		}
		spells = append(spells, fmt.Sprintf("%s %.1000s", span, page.Labels.Prometheus()))
	}
	var counted []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		names, counted = append(names, name), append(counted, fmt.Sprintf("%s (%d)", name, counts[name]))
	}
	ls := labels.NewBuilder(labels.FromMap(shared)).Set(labels.AlertName, name)
	ls.Set(model.StandsForLabel, shared[labels.AlertName])
	// Each report has labels of its own, or a destination would keep only the last list.
	ls.Set("report", fmt.Sprintf("%d-%d-%d", d.Partition, now, pages[0].ID))
	report.Labels = model.FromPrometheus(ls.Labels())
	report.Annotations = model.FromStrings(
		"summary", fmt.Sprintf("%s: %s.", reportKinds[cause].summary, shortList(counted, ", ")),
		"not_paged", shortList(names, ", "),
		"spells", shortList(spells, "\n"),
		"remedy", `Look for any that you did not know of. The series ALERTS{alertstate="firing"} has them all. `+
			"One that is held pages if it still fires afterwards.",
	)
	return report
}

func withRecoveryNote(annotations model.Labels) model.Labels {
	const note = "This began before Tidemark was recovered. It may have paged already, or be due to lost points."
	return model.FromPrometheus(labels.NewBuilder(annotations.Prometheus()).Set("tidemark_recovered", note).Labels())
}

// shortList joins as many items as fit into maxListBytes, and counts the rest.
func shortList(items []string, separator string) string {
	bytes := 0
	for i, item := range items {
		if bytes += len(item) + len(separator); bytes > maxListBytes {
			return fmt.Sprintf("%s%sand %d more", strings.Join(items[:i], separator), separator, len(items)-i)
		}
	}
	return strings.Join(items, separator)
}
