// Package check judges a record against Tidemark's promises, as
// docs/guarantees.md states them. It knows nothing of how they are kept.
//
// A Checker is pure: the same events give the same report, whether they come
// live or from a file. It keeps eight bytes for each scrape and a few dozen for
// each page, and nothing for a query once that has been judged.
package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// Checker consumes the events of one record, in order.
type Checker struct {
	w        *world.World
	scenario string
	report   Report
	phase    record.Phase
	now      time.Duration

	faults  faults
	hosts   [][]state // by host and scrape
	marks   []int64   // by host: the highest watermark of any answer that selected it
	tenants []tenant
	alerts  alerts

	deletions  map[int][]deletion // by host
	deliveries map[hostScrape]delivery

	items map[record.Store]map[int]*item
	usage usage

	tardy  map[record.Batch]bool // of one scrape each
	backup time.Duration         // when the last began
}

type tenant struct {
	watermark int64   // the highest that /api/v1/watermark showed
	tardy     []int64 // timestamps of scrapes that the test itself took late
	warned    bool    // it got TidemarkAlertsDelayed
	longest   time.Duration
}

// New returns a checker for the record that b opens.
func New(b record.Begin) *Checker {
	w := world.New(b.World)
	return &Checker{
		w:        w,
		scenario: b.Scenario,
		marks:    make([]int64, len(w.Hosts)),
		report:   Report{Broken: map[Check]int{}, Faults: map[string]int{}},
		faults:   faults{tolerated: (b.Replicas - 1) / 2, active: map[int]fault{}, touched: map[int]bool{}, tenantChanged: map[int]time.Duration{}},
		hosts:    make([][]state, len(w.Hosts)),
		tenants:  make([]tenant, len(w.Tenants)),
		alerts: alerts{
			racks: make([]rack, len(w.Racks)), pages: map[world.Episode]*page{},
			falsePages: map[falsePage]bool{}, open: map[world.Alert]world.Episode{}, cut: map[world.Alert]*page{},
		},
		deletions:  map[int][]deletion{},
		deliveries: map[hostScrape]delivery{},
		items:      map[record.Store]map[int]*item{},
		tardy:      map[record.Batch]bool{},
	}
}

// Observe takes the next event, and returns those of its violations that the report will list.
func (c *Checker) Observe(e record.Event) []Violation {
	c.now = e.At
	before := len(c.report.Violations)
	c.confirm()
	switch {
	case e.Sent != nil:
		c.sent(*e.Sent)
	case e.Tardy != nil:
		c.tookLate(*e.Tardy)
	case e.Write != nil:
		c.write(e.Write)
	case e.Read != nil:
		c.read(e.Read)
	case e.Delete != nil:
		c.delete(e.Delete)
	case e.Change != nil:
		c.change(e.Change)
	case e.Listing != nil:
		c.listing(e.Listing)
	case e.Usage != nil:
		c.readUsage(e.Usage)
	case e.Page != nil:
		c.page(e.Page)
	case e.Notice != nil && c.judgingAlerts():
		c.notice(e.Notice)
	case e.Control != nil && c.judgingAlerts():
		c.control(e.Control)
	case e.Fault != nil:
		c.fault(*e.Fault)
	case e.NoQuorum != nil:
		c.faults.noQuorumSince = c.now
		c.faults.noQuorumUntil = e.NoQuorum.Until
	case e.Backup != nil:
		c.backup = e.Backup.Began
		c.report.Faults["backup"]++
	case e.Failure != nil:
		c.broke(NoRecovery, "%s", e.Failure.What)
	case e.Phase != "":
		c.enter(e.Phase)
	}
	return c.report.Violations[before:]
}

func (c *Checker) judgingAlerts() bool { return c.phase == "" || c.phase == record.Calm }

func (c *Checker) enter(p record.Phase) {
	c.phase = p
	switch p {
	case record.Calm:
		c.alerts.calm = c.now
	case record.Drain:
		c.judgeAlerts()
		c.judgePagers()
		c.judgeDelays()
	case record.Audit:
		c.judgeBacklog()
		c.judgeRecovery()
	case record.Done:
		c.confirm()
		c.report.Finished = true
	}
}

// Report says what has been found so far.
func (c *Checker) Report() Report {
	r := c.report.clone()
	r.Elapsed = c.now
	if delays := slices.Sorted(slices.Values(c.alerts.healthy)); len(delays) > 0 {
		r.HealthyDelay = delays[len(delays)*99/100]
	}
	return r
}

func (c *Checker) broke(check Check, format string, args ...any) {
	c.report.add(c.violation(check, format, args...))
}

func (c *Checker) violation(check Check, format string, args ...any) Violation {
	return Violation{Check: check, At: c.now, Detail: fmt.Sprintf(format, args...), During: c.faults.describe(c.now)}
}

func (c *Checker) tookLate(b record.Batch) {
	t := &c.tenants[c.w.Hosts[b.Host].Tenant]
	for s := b.From; s < b.To; s++ {
		c.tardy[record.Batch{Host: b.Host, From: s, To: s + 1}] = true
		t.tardy = append(t.tardy, c.w.Timestamp(b.Host, s))
		c.report.Tardy++
	}
}

// point names a point for people.
func (c *Checker) point(host, slot, scrape int) string {
	l := c.w.Labels(host, slot)
	return fmt.Sprintf(`tenant %s, %s{host="%d",slot="%d"} at %s`,
		c.w.Tenants[c.w.Hosts[host].Tenant].Name, l[0].Value, host, slot, c.stamp(c.w.Timestamp(host, scrape)))
}

// stamp gives a timestamp both as it is and on the record's clock.
func (c *Checker) stamp(t int64) string { return fmt.Sprintf("%d (%s)", t, seconds(c.w.Offset(t))) }

func seconds(d time.Duration) string { return fmt.Sprintf("%.3fs", d.Seconds()) }
