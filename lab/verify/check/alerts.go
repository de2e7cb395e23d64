package check

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// Notifications are read as Alertmanager reads them: an alert fires until its
// endsAt, and one that fires after it was resolved pages again. Repeats of an
// alert that is still firing page nobody.

// silentWait is the longest that a window may wait without TidemarkAlertsDelayed:
// five minutes, and time to send it.
const silentWait = 6*time.Minute + 30*time.Second

// groupInterval is the longest that Alertmanager waits, by default, before it pages.
const groupInterval = 5 * time.Minute

// catchUpWithin is how soon after a fault and its last refusal windows must be on time again.
const catchUpWithin = 2 * time.Minute

// heartbeatAndDelivery is what a window waits beyond the lateness in good health.
const heartbeatAndDelivery = 2 * time.Second

// blink is a gap between two episodes of an alert that Alertmanager is unlikely to see.
const blink = 2 * time.Second

type alerts struct {
	racks      []rack
	pages      map[world.Episode]*page
	falsePages map[falsePage]bool
	open       map[world.Alert]world.Episode // the newest that is firing
	cut        map[world.Alert]*page         // the newest, if it was cut short

	healthy           []time.Duration // the delays of the windows that came before any fault
	calm, lastRefusal time.Duration
	slowToCatchUp     bool // has been reported
}

// rack is the progress of one group of rules.
type rack struct {
	first, last int64         // windows that the Metronome has announced
	settled     int64         // the first that was on time after the faults
	delivered   bool          // all pages before it have come
	outlived    int           // how many nodes had been removed when it was last on time in a lull
	control     []world.Alert // what the fixed-delay evaluator has firing
}

type page struct {
	startsAt, endsAt int64
	since            time.Duration // when it first came
	cutShort         time.Duration // when it was resolved, if that was too soon
	fired, resolved  bool
}

type falsePage struct {
	world.Alert
	startsAt int64
}

func (c *Checker) notice(n *record.Notice) {
	c.report.Notices++
	switch {
	case n.Garbled != "":
		c.broke(FalsePage, "an alert is garbled: %s", n.Garbled)
		return
	case n.Rule == record.SeriesLimit:
		limited := c.w.Tenants[n.Tenant].Noisy || (n.Tenant == 0 && c.w.Mishap.Kind == world.SeriesLimit)
		if !limited {
			c.broke(FalsePage, "tenant %s has no series limit, but was sent %s", c.w.Tenants[n.Tenant].Name, n.Rule)
		}
		return
	case n.Rule == record.SourceSilent && !c.mayHaveSilencedSenders():
		c.broke(FalsePage, "no fault has cut senders off, but tenant %s was sent %s", c.w.Tenants[n.Tenant].Name, n.Rule)
		return
	case n.Rule == record.Delayed, n.Rule == record.SourceSilent:
		if t := &c.tenants[n.Tenant]; !t.warned {
			t.warned = true
			c.report.TenantsWarned++
		}
		return
	}
	e, due := c.w.EpisodeAt(n.Alert, n.Window)
	if !due {
		if key := (falsePage{n.Alert, n.StartsAt}); !c.alerts.falsePages[key] {
			c.alerts.falsePages[key] = true
			c.alertBroke(FalsePage, n.Alert, n.Window, "is not true at window %s", c.stamp(n.Window))
		}
		return
	}
	p := c.alerts.pages[e]
	if p == nil {
		p = &page{since: c.now}
		c.alerts.pages[e] = p
		c.firstNotice(n, e)
	}
	if n.EndsAt > c.w.Clock(c.now) {
		c.firing(n, e, p)
	} else {
		c.resolved(n, e, p)
	}
}

func (c *Checker) firstNotice(n *record.Notice, e world.Episode) {
	if n.Rule == world.Metronome {
		c.window(n)
		return
	}
	c.report.Pages++
	if began := min(n.StartsAt, n.Window); began > e.Fires {
		c.alertBroke(LostState, n.Alert, began, "began at %s, not at %s", c.stamp(began), c.stamp(e.Fires))
	}
}

func (c *Checker) firing(n *record.Notice, e world.Episode, p *page) {
	switch {
	case p.resolved:
		c.alertBroke(DoublePage, n.Alert, n.Window, "of %s fired again after it was resolved", c.stamp(e.Fires))
	case p.fired && n.StartsAt != p.startsAt:
		c.alertBroke(DoublePage, n.Alert, n.Window, "of %s started at %s and again at %s", c.stamp(e.Fires), c.stamp(p.startsAt), c.stamp(n.StartsAt))
	default:
		c.lapsed(e, p)
	}
	p.startsAt = n.StartsAt
	p.endsAt = n.EndsAt
	p.fired = true
	p.resolved = false
	if cut := c.alerts.cut[n.Alert]; cut != nil && c.now-cut.cutShort < blink {
		cut.cutShort = 0 // to Alertmanager it goes on firing
	}
	delete(c.alerts.cut, n.Alert)
	if n.Rule != world.Metronome && e.Fires > c.alerts.open[n.Alert].Fires {
		c.alerts.open[n.Alert] = e
	}
}

func (c *Checker) resolved(n *record.Notice, e world.Episode, p *page) {
	if !p.resolved && n.EndsAt < e.Resolves {
		c.alertBroke(FalseResolution, n.Alert, n.EndsAt, "was resolved as of %s, but holds until %s", c.stamp(n.EndsAt), c.stamp(e.Resolves))
	}
	lasted := min(time.Duration(e.Resolves-e.Fires)*time.Millisecond, groupInterval)
	if p.fired && !p.resolved && n.EndsAt >= e.Resolves && c.now-p.since < (lasted-c.w.Interval)/2 {
		p.cutShort = c.now
		c.alerts.cut[n.Alert] = p
	}
	switch open := c.alerts.open[n.Alert]; {
	case open == e:
		delete(c.alerts.open, n.Alert)
	case open.Fires > e.Fires:
		c.broke(FalseResolution, "%s of %s was overwritten by the end of that of %s", c.name(n.Alert), c.stamp(open.Fires), c.stamp(e.Fires))
	}
	c.lapsed(e, p)
	p.resolved = true
}

func (c *Checker) lapsed(e world.Episode, p *page) {
	if p.fired && !p.resolved && p.endsAt < min(c.w.Clock(c.now), e.Resolves) {
		c.broke(FalseResolution, "%s ran out at its endsAt, %s, but holds until %s", c.name(e.Alert), c.stamp(p.endsAt), c.stamp(e.Resolves))
	}
}

// window takes note that a group has evaluated a window.
func (c *Checker) window(n *record.Notice) {
	r := &c.alerts.racks[n.Rack]
	delay := c.now - c.w.Offset(n.Window)
	if r.first == 0 {
		r.first = c.w.Armed + (n.Window-c.w.Armed)%c.w.Interval.Milliseconds()
	}
	if (n.Window-r.first)%c.w.Interval.Milliseconds() != 0 {
		c.broke(WrongWindow, "%s evaluated %s, which is out of step with %s", c.name(n.Alert), c.stamp(n.Window), c.stamp(r.first))
	}
	if want := c.w.WindowPoints(n.Rack, n.Window); n.Points != want {
		c.alertBroke(WrongWindow, n.Alert, n.Window, "saw %d of the %d points in the window ending at %s", n.Points, want, c.stamp(n.Window))
	}
	r.last = max(r.last, n.Window)
	c.report.Windows++
	c.report.LongestDelay = max(c.report.LongestDelay, delay)
	c.tenants[n.Tenant].longest = max(c.tenants[n.Tenant].longest, delay)
	if c.faults.changed == 0 {
		c.alerts.healthy = append(c.alerts.healthy, delay)
	}
	if !c.faults.allTouched && !c.faults.touched[n.Tenant] {
		c.report.UntouchedDelay = max(c.report.UntouchedDelay, delay)
	}
	late := delay > c.w.Lateness+c.w.Interval
	lull := len(c.faults.active) == 0
	if !late && c.faults.outFor(2*c.w.Horizon, c.now) {
		c.report.OnTimeInOutage++
	}
	if c.unnoticed() && c.now > c.owedInRestarts(n.Tenant, n.Window) {
		c.broke(Disturbed, "%s was %s late for the window ending at %s", c.name(n.Alert), seconds(delay), c.stamp(n.Window))
	}
	if !late && lull && c.w.Offset(n.Window) > c.faults.changed+c.w.Interval {
		r.outlived = len(c.faults.retired)
	}
	switch {
	case late && lull:
		took := c.now - max(c.faults.changed, c.alerts.lastRefusal)
		if !c.alerts.slowToCatchUp && took > catchUpWithin && c.catchUpIsOwed(r) {
			c.alerts.slowToCatchUp = true
			c.broke(AlertsStalled, "%s was still %s behind, %s after the last fault and refusal", c.name(n.Alert), seconds(delay), seconds(took))
		}
		c.report.CatchUp = max(c.report.CatchUp, took)
	case !late && r.settled == 0 && c.phase == record.Calm && c.w.Offset(n.Window) > c.alerts.calm+c.w.Interval:
		r.settled = n.Window
	}
}

// catchUpIsOwed leaves out a replay that is slow on purpose, a roll call for a node that has gone
// for good, and a run faster than life, in which Tidemark's own waits do not shrink with the rest.
func (c *Checker) catchUpIsOwed(r *rack) bool {
	return c.w.Speed == 1 && !c.w.SlowReplay && r.outlived == len(c.faults.retired)
}

// countPending counts the alerts that are in the middle of their `for`.
func (c *Checker) countPending() {
	for i, r := range c.alerts.racks {
		for host := c.w.Racks[i].From; host < c.w.Racks[i].To && r.last != 0; host++ {
			a := world.Alert{Rule: world.Sustained, Rack: i, Host: host}
			if _, firing := c.w.EpisodeAt(a, r.last); !firing && c.w.Holds(a, r.last) {
				c.report.PendingAtFault++
			}
		}
	}
}

// CaughtUp reports whether every group has been on time since the faults ended,
// and all that was due before then has come. Resolutions come last, since a
// page that was late is left firing for as long as it really lasted.
func (c *Checker) CaughtUp() bool {
	for i := range c.alerts.racks {
		r := &c.alerts.racks[i]
		if r.delivered || !c.w.Racks[i].Ruled {
			continue
		}
		if r.settled == 0 {
			return false
		}
		for e := range c.episodes(i, r.settled) {
			if p := c.alerts.pages[e]; p == nil || (!p.resolved && e.Resolves <= r.settled) {
				return false
			}
		}
		r.delivered = true
	}
	return c.pagersCaughtUp()
}

// episodes yields the pages that a rack's rules owe for the windows before the given one.
func (c *Checker) episodes(rack int, before int64) iter.Seq[world.Episode] {
	return func(yield func(world.Episode) bool) {
		for _, a := range append(c.w.Alerts(rack), metronome(rack)) {
			for window := c.alerts.racks[rack].first; window < before; window += c.w.Interval.Milliseconds() {
				if e, due := c.w.EpisodeAt(a, window); due && e.Fires == window && !yield(e) {
					return
				}
			}
		}
	}
}

func metronome(rack int) world.Alert {
	return world.Alert{Rule: world.Metronome, Rack: rack, Host: world.Any}
}

// judgeAlerts looks for what should have come and didn't.
func (c *Checker) judgeAlerts() {
	for i, r := range c.alerts.racks {
		if !c.w.Racks[i].Ruled {
			continue
		}
		if r.settled == 0 {
			c.broke(AlertsStalled, "%s has not caught up %s after the faults; its last window was %s",
				c.name(metronome(i)), seconds(c.now-c.alerts.calm), c.stamp(max(r.last, c.w.Start)))
		}
		until := cmp.Or(r.settled, r.last-c.w.Interval.Milliseconds())
		for e := range c.episodes(i, until) {
			c.judgeEpisode(e, until)
		}
	}
	for i, t := range c.tenants {
		if t.longest > silentWait && !t.warned {
			c.broke(SilentDelay, "a window of tenant %s waited %s, and no %s came", c.w.Tenants[i].Name, seconds(t.longest), record.Delayed)
		}
	}
}

func (c *Checker) judgeEpisode(e world.Episode, until int64) {
	switch p := c.alerts.pages[e]; {
	case p == nil && e.Rule == world.Metronome:
		c.broke(MissedPage, "%s skipped the window ending at %s", c.name(e.Alert), c.stamp(e.Fires))
	case p == nil:
		c.alertBroke(MissedPage, e.Alert, e.Fires, "was due at %s and never came", c.stamp(e.Fires))
	case !p.fired:
		c.broke(MissedPage, "%s, due at %s, only ever came as resolved, which pages nobody", c.name(e.Alert), c.stamp(e.Fires))
	case p.cutShort != 0:
		c.broke(MissedPage, "%s, true from %s to %s, came at %s and was taken back after %s, too soon for Alertmanager to page",
			c.name(e.Alert), c.stamp(e.Fires), c.stamp(e.Resolves), seconds(p.since), seconds(p.cutShort-p.since))
	case !p.resolved && e.Resolves <= until:
		c.alertBroke(StuckAlert, e.Alert, e.Resolves, "was never resolved; it ended at %s", c.stamp(e.Resolves))
	default:
		c.lapsed(e, p)
	}
}

// alertBroke reports a wrong verdict on a window, unless the test's own agents
// were later than their tenant's lateness allows for data that it depends on.
func (c *Checker) alertBroke(check Check, a world.Alert, window int64, format string, args ...any) {
	if slices.ContainsFunc(c.tenants[c.w.Racks[a.Rack].Tenant].tardy, func(t int64) bool { return t <= window && window <= t+c.w.Reach() }) {
		c.report.Excused++
		return
	}
	c.broke(check, "%s %s", c.name(a), fmt.Sprintf(format, args...))
}

func (c *Checker) name(a world.Alert) string {
	name := fmt.Sprintf("tenant %s, %s on rack %d", c.w.Tenants[c.w.Racks[a.Rack].Tenant].Name, a.Rule, a.Rack)
	if a.Host != world.Any {
		name += fmt.Sprintf(" host %d", a.Host)
	}
	return name
}

// control counts the pages that a fixed delay would have raised for nothing.
func (c *Checker) control(v *record.Control) {
	r := &c.alerts.racks[v.Rack]
	for _, a := range v.Firing {
		if !slices.Contains(r.control, a) && !c.w.Holds(a, v.Window) {
			c.report.ControlFalsePages++
			if v.Complete {
				c.report.ControlFalsePagesComplete++
			}
		}
	}
	r.control = v.Firing
}
