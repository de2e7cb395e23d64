package alerts

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/tidemark/test/sim"
)

// A pager is the Alertmanager.
type pager struct {
	downUntil, slowUntil time.Duration
	// stragglersUntil is the time until which a request may come after ones that were sent later.
	stragglersUntil time.Duration

	noticed         time.Duration // when it first heard of a silent source
	truths          map[alertOn]*truth
	paged, resolved map[page]time.Duration // when first
	firing          map[alertOn]int64      // since when
}

type page struct {
	alertOn
	start int64
}

func newPager() pager {
	return pager{truths: map[alertOn]*truth{}, paged: map[page]time.Duration{}, resolved: map[page]time.Duration{}, firing: map[alertOn]int64{}}
}

type notice struct {
	Labels           map[string]string
	StartsAt, EndsAt time.Time
}

func (l *life) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil // It does not show its routes.
	}
	body, _ := io.ReadAll(r.Body)
	return await(r.Context(), l, "post "+string(body), func(answer func(*http.Response, error)) {
		w, delay := l.w, l.w.latency
		if w.Now < l.pagerLostUntil {
			return // Its packets are dropped.
		}
		if w.Now < w.pager.downUntil {
			answer(&http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil)
			return
		}
		if w.Now < w.pager.slowUntil {
			delay = sim.Pick(w, 5*sec, straggling)
		}
		w.After(w.UpTo(delay), func() {
			var notices []notice
			w.Require(json.Unmarshal(body, &notices) == nil, "notification: %s", body)
			for _, n := range notices {
				w.hear(n)
			}
			answer(&http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil)
		})
	})
}

// straggling is the longest that a request to the pager is on its way.
const straggling = 30 * sec

func (w *world) hear(n notice) {
	p, pager := page{alertOn{n.Labels["alertname"], cmp.Or(n.Labels["host"], n.Labels["box"], n.Labels["service"])}, n.StartsAt.UnixMilli()}, &w.pager
	if p.alert == "TidemarkSourceSilent" {
		w.count("noticed", pager.noticed == 0)
		pager.noticed = cmp.Or(pager.noticed, w.Now)
		return
	}
	// A report that is marked as resent lists only pages that have been sent too, and are judged as such.
	if p.alert == "TidemarkAlertsDelayed" || (p.alert == "TidemarkEarlierBreach" && n.Labels["tidemark_resent"] != "") {
		return
	}
	var due spell
	if a := pager.truths[p.alertOn]; a != nil {
		spells := a.spells(w.clock())
		if i := slices.IndexFunc(spells, func(s spell) bool { return s.start == p.start }); i >= 0 {
			due = spells[i]
		}
	}
	w.Tell("the pager hears of %v from %v to %v", p.alertOn, w.when(p.start), w.when(n.EndsAt.UnixMilli()))
	w.Require(due.start != 0, "false page: %v from %v", p.alertOn, w.when(p.start))
	inOrder := w.Now >= pager.stragglersUntil
	if end := n.EndsAt.UnixMilli(); end > w.clock()+time.Hour.Milliseconds() {
		w.Require(pager.resolved[p] == 0 || !inOrder, "double page: %v", p)
		w.count("paged", pager.paged[p] == 0)
		pager.paged[p] = cmp.Or(pager.paged[p], w.Now)
		pager.firing[p.alertOn] = p.start
	} else {
		w.Require(end == due.end && (pager.firing[p.alertOn] <= p.start || !inOrder), "false resolution: %v at %d, which ends at %d", p, end, due.end)
		w.Require(pager.paged[p] != 0, "missed page: %v is resolved first", p)
		w.count("resolved", pager.resolved[p] == 0)
		pager.resolved[p] = cmp.Or(pager.resolved[p], w.Now)
		delete(pager.firing, p.alertOn)
	}
}

func (w *world) count(path string, reached bool) {
	if reached {
		w.Reached[path]++
	}
}

// allHeard reports whether every page has come and been resolved, given when the groups caught up.
func (w *world) allHeard(caughtUp time.Duration) bool {
	all := true
	for _, t := range w.teams {
		for _, a := range t.truths {
			all = w.heard(a.alertOn, a.spells(w.clock()), caughtUp) && all
		}
	}
	return all
}

// heard gives each spell of an alert its time from when the one before was resolved, if that is later.
func (w *world) heard(on alertOn, spells []spell, since time.Duration) bool {
	for _, s := range spells {
		p, hold := page{on, s.start}, time.Duration(cmp.Or(s.end, s.start)-s.start)*ms
		switch {
		case w.pager.paged[p] == 0:
			w.Require(w.Now-since < pagingTime, "missed page: %v from %v", on, w.when(s.start))
			return false
		case w.pager.firing[on] == s.start:
			w.Require(w.Now-since < pagingTime+hold, "stuck alert: %v from %v", on, w.when(s.start))
			return false
		}
		since = max(since, w.pager.resolved[p])
	}
	return true
}
