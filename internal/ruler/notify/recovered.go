package notify

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// After a recovery, the spells that began before it and have ended are not sent. One report lists them, and is itself a
// page, so it is delivered as surely as they would have been. See rulestate.Recover.

const (
	recoveredAlert = "TidemarkRecovered"
	// A report waits for the groups that have yet to catch up, but not for longer than this, nor once the pages take so
	// much of their tenant's room.
	longestUnreported  = 5 * time.Minute
	maxUnreportedBytes = 1 << 20
	// resolvedBack is how long before a recovery a listed spell may have ended, and still have its resolution sent.
	resolvedBack = 24 * time.Hour
	// maxListBytes bounds each of a report's lists.
	maxListBytes = 8 << 10
)

// hasPassedRecovery reports whether a lane has evaluated all its windows from before a page's recovery.
func (d *Dispatcher) hasPassedRecovery(lane *rulestate.Group, page *rulestate.Page) bool {
	return lane.Next > min(page.DoubtedUntil, d.latestTime())
}

// sortOut returns those of a tenant's pages that destinations may be told of, and the listed ones that none will be.
//
// A destination may have had a listed spell as firing since before the recovery, so the last spell of each alert is
// sent as resolved. That notifies nobody otherwise. Which is the last is known once its lane has passed the recovery,
// or an early pass has ended it.
func (d *Dispatcher) sortOut(pages []*rulestate.Page) (sendable []*rulestate.Page, spent []uint64) {
	if !slices.ContainsFunc(pages, func(p *rulestate.Page) bool { return p.Held || p.Listed }) {
		return pages, nil
	}
	newest := make(map[string]uint64, len(pages))
	for _, page := range pages {
		newest[string(page.Labels)] = page.ID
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
		case page.Held:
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
}

// dueReport returns the report of a tenant's held pages that have ended, if it is time for one.
func (d *Dispatcher) dueReport(tenant string, t *reportTimer, pages []*rulestate.Page) (_ rulestate.Report, due bool) {
	var ended []*rulestate.Page
	bytes, stillFiring := 0, false
	for _, page := range pages {
		if page.Held && page.EndsAt != 0 {
			ended, bytes = append(ended, page), bytes+page.Bytes()
		}
		stillFiring = stillFiring || (page.Held && page.EndsAt == 0)
	}
	if len(ended) == 0 {
		return rulestate.Report{}, false
	}
	if !slices.ContainsFunc(ended, func(p *rulestate.Page) bool { return p.ID == t.unreported }) {
		t.unreported, t.unreportedSince = ended[0].ID, d.Clock.Mono()
	}
	catchingUp := func(g *rulestate.Group) bool { return g.Tenant == tenant && !d.hasPassedRecovery(g, ended[0]) }
	mayWait := d.Clock.Mono()-t.unreportedSince < longestUnreported && bytes < maxUnreportedBytes
	if mayWait && (stillFiring || slices.ContainsFunc(d.State.Groups(), catchingUp)) {
		return rulestate.Report{}, false
	}
	return d.reportOf(tenant, ended), true
}

func (d *Dispatcher) reportOf(tenant string, ended []*rulestate.Page) rulestate.Report {
	now := d.latestTime()
	// It is a late page that fired for a long time, so each destination has it for a whole turn.
	report := rulestate.Report{Tenant: tenant, StartsAt: now - time.Hour.Milliseconds(), EndsAt: now}
	date := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
	counts := map[string]int{}
	var spells, names []string
	for _, page := range slices.Backward(ended) {
		report.Pages, report.StartsAt = append(report.Pages, page.ID), min(report.StartsAt, page.StartsAt)
		counts[string(page.Labels.Get("alertname"))]++
		span := date(page.StartsAt) + " to " + date(page.EndsAt)
		spells = append(spells, fmt.Sprintf("%s %.1000s", span, page.Labels.Prometheus()))
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		names = append(names, fmt.Sprintf("%s (%d)", name, counts[name]))
	}
	// Each report has labels of its own, or a destination would keep only the last list.
	id := fmt.Sprintf("%d-%d", d.Partition, now)
	report.Labels = model.FromStrings("alertname", recoveredAlert, "severity", "critical", "report", id)
	report.Annotations = model.FromStrings(
		"summary", fmt.Sprintf("Tidemark was recovered from a loss. These alerts began by %s and are over, "+
			"so they are not sent. Each may be new, have paged already, or be due to lost points: %s.",
			date(ended[len(ended)-1].DoubtedUntil), shortList(names, ", ")),
		"spells", shortList(spells, "\n"),
		"remedy", `Look for any that you did not know of. The series ALERTS{alertstate="firing"} has them all.`,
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
