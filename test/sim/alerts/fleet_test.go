package alerts

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// A fleet is a tenant with many agents of several kinds, whose pods are replaced, and which has these rules as well.
//
// Overdue and Hole are there to catch a window that is judged with even one point missing. Each agent has a series
// "next" that holds the time of its next scrape, and a series "ticks" that counts its scrapes. So Overdue fires
// if the newest point of a window is missing, and Hole, which is never true, if an earlier one is.
const fleetRules = `
name: fleet
interval: 10s
rules:
- {alert: Hot, expr: 'max_over_time(load{core="0"}[10s]) > 0'}
- {alert: StillHot, expr: 'max by (host) (max_over_time(load[10s])) > 0', for: 10s}
- {alert: Overdue, expr: 'max_over_time(next[1m]) < time() * 1000 - 0.5'}
- {alert: Hole, expr: 'count_over_time(ticks[30s]) <= max_over_time(ticks[30s]) - min_over_time(ticks[30s])'}
- {alert: Absent, expr: 'absent_over_time(load{host="%[1]s0"}[15s])'}
- {alert: HotService, expr: 'sum by (service) (max_over_time(load{core="0"}[10s])) > 0'}
- {alert: ThinService, expr: 'count by (service) (present_over_time(load{core="0"}[15s])) < %[2]d'}
- {alert: ThinFleet, expr: 'count(present_over_time(load{core="0"}[15s])) < %[3]d', labels: {service: %[1]s}}`

const hostsPerService = 5

// testMixedFaults is TestSimulation with a fleet as one of the tenants.
func testMixedFaults(t *testing.T) {
	paths := []string{"pod_replaced", "stale_marker_sent", "delivered_out_of_order", "upload_abandoned", "paged", "resolved"}
	sim.RunFewer(t, 10, paths, playing(func(w *world) {
		w.Pass(w.UpTo(time.Minute))
		w.found(1, 3, 3, 4, 5)
		w.Pass(8 * sec)
		settings := tenant.Defaults()
		settings.Partitions = sim.Pick(w, 1, 2)
		fleet := w.newFleet("a", settings, sim.Pick(w, 2, 4, 8))
		w.teams = append(w.teams, fleet, w.newTeam("b"))
		w.forwardedFor = fleet.seed%3 == 0
		w.Pass(20*sec + w.UpTo(time.Minute))

		w.bodiesLost = fleet.seed%2 == 0
		w.bodiesOpaque = fleet.seed%4 == 1
		length := 30*sec + w.UpTo(90*sec)
		w.until(w.Now+length, 3*sec, func() { incident(w) })
		if !w.pinned { // A new sender that knows only a node that is down is outside the promise.
			w.until(w.Now+length, 10*sec, fleet.replacePod)
		}
		w.until(w.Now+length, sim.Pick(w, 10*sec, 2*time.Minute), func() { fleet.abandonNext = true })
		w.storm(length)
		w.calm(20 * time.Minute)
	}))
}

// until repeats an event at random gaps of the given mean.
func (w *world) until(end, mean time.Duration, run func()) {
	if gap := w.UpTo(2 * mean); w.Now+gap < end {
		w.After(gap, func() {
			run()
			w.until(end, mean, run)
		})
	}
}

func (w *world) newFleet(id string, settings tenant.Settings, services int) *team {
	t := w.newTenant(id, settings)
	hosts := services * hostsPerService
	t.fleet = t.newGroup(fmt.Sprintf(fleetRules, id, hostsPerService, hosts-1))
	w.announceTenant(t)
	for i := range hosts {
		t.addPod(fmt.Sprint(id, "-", i/hostsPerService))
	}

	first := t.agents[0]
	t.expect(&truth{alertOn: alertOn{"Absent", first.host}, group: t.fleet, reads: first.alone, aboutMissingData: true, holds: func(window int64) bool {
		return !first.measured(0, 15_000, window)
	}})
	thin := func(name, service string, least int, reads func() []*agent) {
		t.expect(&truth{alertOn: alertOn{name, service}, group: t.fleet, reads: reads, aboutMissingData: true, holds: func(window int64) bool {
			present := countMeasured(reads(), 0, 15_000, window)
			return 0 < present && present < least
		}})
	}
	thin("ThinFleet", id, hosts-1, func() []*agent { return t.agents })
	for i := range services {
		service := fmt.Sprint(id, "-", i)
		members := func() []*agent { return t.services[service] }
		thin("ThinService", service, hostsPerService, members)
		t.expect(&truth{alertOn: alertOn{"HotService", service}, group: t.fleet, reads: members, isSum: true, holds: func(window int64) bool {
			return countMeasured(members(), 1, interval, window) > 0
		}})
	}
	return t
}

func countMeasured(agents []*agent, least float64, length, window int64) (n int) {
	for _, a := range agents {
		if a.measured(least, length, window) {
			n++
		}
	}
	return n
}

// addPod starts an agent that sends as Prometheus, vmagent with eight workers, the OpenTelemetry Collector or Telegraf does.
// Most scrape every 5 s, give or take a few milliseconds, some every 2 s, and one in ten at irregular intervals.
func (t *team) addPod(service string) *agent {
	w := t.w
	a := &agent{team: t, host: fmt.Sprint(t.id, len(t.agents)), service: service, home: sim.Pick(w, w.nodes...), every: scrapeEvery}
	a.style = sim.Pick(w,
		style{batchSize: 10, parallel: 1, minBackoff: 30 * ms, maxBackoff: 5 * sec},
		style{batchSize: 1, parallel: 8, minBackoff: sec, maxBackoff: time.Minute},
		style{batchSize: 1, parallel: 10, minBackoff: 5 * sec, maxBackoff: 45 * sec},
		style{batchSize: 10, parallel: 1, minBackoff: 10 * sec, maxBackoff: time.Minute})
	switch kind := w.Rand.IntN(10); {
	case kind == 0:
		a.every, a.jitter = sec, 5500*ms
	case kind == 1:
		a.every = 2 * sec
	case kind < 5:
		a.jitter = 20 * ms
	}
	for core := range 1 + w.Rand.IntN(2) {
		a.cores = append(a.cores, model.FromStrings("__name__", "load", "core", fmt.Sprint(core), "host", a.host, "service", service))
	}
	a.refused = w.Now < t.fullUntil
	t.agents = append(t.agents, a)
	t.services[service] = append(t.services[service], a)
	a.expectBasicAlerts()
	a.expectFleetAlerts()
	w.After(w.UpTo(scrapeEvery), a.scrape)
	return a
}

func (a *agent) expectFleetAlerts() {
	hot := func(window int64) bool { return a.measured(1, interval, window) }
	a.expect(&truth{alertOn: alertOn{"Hot", a.host}, group: a.fleet, reads: a.alone, single: true, holds: hot})
	a.expect(&truth{alertOn: alertOn{"StillHot", a.host}, group: a.fleet, reads: a.alone, single: true, holds: func(window int64) bool {
		return hot(window) && hot(window-interval) && window > a.fleet.state.First
	}})
	a.expect(&truth{alertOn: alertOn{"Overdue", a.host}, group: a.fleet, reads: a.alone, aboutMissingData: true, holds: func(window int64) bool {
		last := a.upTo(window) - 1
		if last >= 0 && value.IsStaleNaN(a.scraped[last].V) {
			last--
		}
		return last >= 0 && a.scraped[last].T > window-60_000 && a.planned[last] < window
	}})
}

// probes returns a batch's part of the series "next" and "ticks".
func (b *batch) probes() []model.Series {
	next := model.Series{Labels: model.FromStrings("__name__", "next", "host", b.host), Points: slices.Clone(b.points)}
	ticks := model.Series{Labels: model.FromStrings("__name__", "ticks", "host", b.host), Points: slices.Clone(b.points)}
	for i, p := range b.points {
		if !value.IsStaleNaN(p.V) {
			next.Points[i].V = float64(b.planned[b.first+i])
			ticks.Points[i].V = float64(b.first + i)
		}
	}
	return []model.Series{next, ticks}
}

// replacePod ends a pod, with stale markers or without, and starts another in its service. Some are hot from the start.
func (t *team) replacePod() {
	w := t.w
	old := sim.Pick(w, t.agents[1:]...)
	if old.ended || old.faulty() {
		return
	}
	w.Reached["pod_replaced"]++
	old.ended, old.marksStale = true, w.OneIn(2)
	if len(w.nodes) == 1 || (w.aloneUntil != 0 && w.Now < w.aloneUntil+time.Minute) {
		t.endedWithOneAddress = w.Now
	}
	pod := t.addPod(old.service)
	if w.OneIn(4) {
		pod.busyUntil = w.Now + 25*sec
	}
	w.Tell("pod %s is replaced by %s (stale markers: %v)", old.host, pod.host, old.marksStale)
}

func staleMarker(t int64) model.Point {
	return model.Point{T: t, V: math.Float64frombits(value.StaleNaN)}
}

// outlastAlerts lets the alerts of a fleet's last incidents and ended pods run their course.
func (w *world) outlastAlerts() {
	for _, t := range w.teams {
		for t.fleet != nil && slices.ContainsFunc(t.truths, func(a *truth) bool { return len(a.spells(w.clock())) > 0 && a.firing() }) {
			w.Pass(10 * sec)
		}
	}
}
