package pager

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/harborlight/tidemark/lab/fleet"
)

// A Pager knows a fleet's rules and which of them should fire. It is the http.Handler
// of Alertmanager's POST /api/v2/alerts, and safe for concurrent use.
type Pager struct {
	Groups []Group

	gap   time.Duration
	rules map[string]*rule
	alarm chan struct{}

	mu       sync.Mutex
	rng      *rand.Rand
	stricken map[*fleet.Service]bool
	due      map[*rule]time.Time // since when the data would make it fire
	paged    map[*rule]time.Time
	// falseEnds has the latest word on the end of each false page, by its rule and its start.
	falseEnds map[*rule]map[int64]time.Time
	windows   map[*rule]map[int64]time.Time // of canaries: when each was heard of
	wrong     map[string]bool               // what is wrong, in words
	verdict   Verdict
}

// A Verdict judges the pages so far.
type Verdict struct {
	Expected         int      `json:"expected"`
	Missed           int      `json:"missed"`
	False            int      `json:"false"`
	FalseResolutions int      `json:"false_resolutions"`
	SkippedWindows   int      `json:"skipped_windows"` // among the canaries'
	DelayedNotices   int      `json:"delayed_notices"` // notifications of TidemarkAlertsDelayed
	Examples         []string `json:"examples,omitempty"`
	// Pages has each that was expected and has come.
	Pages []Page `json:"-"`
	// FalsePages has each that False counts.
	FalsePages []FalsePage `json:"-"`
	// MissedPages has each that Missed counts.
	MissedPages []MissedPage `json:"-"`
}

// A Page is an alert that an incident explains.
type Page struct {
	// Due is when the data showed the incident, and Delay how long the page took from then.
	Due   time.Time
	Delay time.Duration
	// Death says that it is about a host's silence, and not about its values.
	Death bool
}

// A FalsePage is an alert that no incident explains.
type FalsePage struct {
	Rule, Expr string
	Hosts      []*fleet.Host // that it watches
	From, To   time.Time     // the window in which each of them must have a point: (From, To]
	Heard      time.Time
}

// A MissedPage is an alert that an incident calls for, and that has not come so far.
type MissedPage struct {
	Rule, Expr string
	Hosts      []*fleet.Host // that it watches
	Due        time.Time     // when the data shows the incident, which may be in the future
}

// New writes n rules for the fleet.
func New(f *fleet.Fleet, n int, mix Mix) *Pager {
	p := &Pager{
		gap: max(3*f.Config.Interval, 45*time.Second), rng: rand.New(rand.NewPCG(f.Config.Seed, 2)),
		rules: map[string]*rule{}, stricken: map[*fleet.Service]bool{}, wrong: map[string]bool{},
		due: map[*rule]time.Time{}, paged: map[*rule]time.Time{}, windows: map[*rule]map[int64]time.Time{},
		falseEnds: map[*rule]map[int64]time.Time{}, alarm: make(chan struct{}, 1),
	}
	p.Groups = writeRules(f, n, mix, p.gap, p.rng)
	for _, g := range p.Groups {
		for _, r := range g.rules {
			if r.record == nil {
				p.rules[r.name] = r
			}
			if r.cause == always {
				p.windows[r] = map[int64]time.Time{}
			}
		}
	}
	return p
}

// Kill makes a host that some rule watches die for good at a time in the future.
func (p *Pager) Kill(at time.Time) {
	p.strike(death, func(h *fleet.Host) (shown int64) {
		for s := range h.Scrapes(at.UnixMilli()-2*h.Interval, at.UnixMilli()) {
			shown = s.T + p.gap.Milliseconds()
		}
		h.Silence(at.UnixMilli(), fleet.Forever)
		return shown
	})
}

// Breach makes a host that some rule watches fill its disk for good at a time in the future.
func (p *Pager) Breach(at time.Time) {
	p.strike(breach, func(h *fleet.Host) int64 {
		h.Breach(at.UnixMilli(), fleet.Forever)
		return h.Next(at.UnixMilli())
	})
}

// strike picks a victim whose service has had none and will survive it, if one can be found.
func (p *Pager) strike(c cause, cue func(*fleet.Host) (shown int64)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for range min(len(p.rules), 100) {
		g := p.Groups[p.rng.IntN(len(p.Groups))]
		r := g.rules[p.rng.IntN(len(g.rules))]
		if r.cause != c {
			continue
		}
		victim := r.hosts[p.rng.IntN(len(r.hosts))]
		if p.stricken[victim.Service] || len(victim.Service.Hosts) < 2 {
			continue
		}
		p.stricken[victim.Service] = true
		shown := time.UnixMilli(cue(victim))
		for _, other := range p.Groups {
			for _, r := range other.rules {
				if other.Tenant == g.Tenant && r.cause == c && slices.Contains(r.hosts, victim) {
					p.due[r] = shown
				}
			}
		}
		return
	}
}

type alert struct {
	Labels           map[string]string
	StartsAt, EndsAt time.Time
}

func (p *Pager) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var alerts []alert
	if err := json.NewDecoder(r.Body).Decode(&alerts); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range alerts {
		p.receive(a, now)
	}
}

func (p *Pager) receive(a alert, now time.Time) {
	name := a.Labels["alertname"]
	r, known := p.rules[name]
	if !known {
		if name == "TidemarkAlertsDelayed" {
			p.verdict.DelayedNotices++
		}
		return
	}
	if r.cause == always {
		seconds, _ := strconv.ParseFloat(a.Labels["window"], 64)
		if end := int64(seconds * 1000); p.windows[r][end].IsZero() {
			p.windows[r][end] = now
		}
		return
	}
	due, expected := p.due[r]
	switch {
	case !expected || a.StartsAt.Before(due.Add(-time.Second)):
		if p.fault(&p.verdict.False, fmt.Sprintf("false page at %s: %s: %s", a.StartsAt.Format(time.TimeOnly), name, r.expr)) {
			page := FalsePage{Rule: name, Expr: r.expr, Hosts: r.hosts, From: a.StartsAt.Add(-p.gap), To: a.StartsAt, Heard: now}
			p.verdict.FalsePages = append(p.verdict.FalsePages, page)
			select {
			case p.alarm <- struct{}{}:
			default:
			}
		}
		if p.falseEnds[r] == nil {
			p.falseEnds[r] = map[int64]time.Time{}
		}
		p.falseEnds[r][a.StartsAt.UnixMilli()] = a.EndsAt
		return
	case !a.EndsAt.IsZero() && !a.EndsAt.After(now) && !r.fleeting:
		p.fault(&p.verdict.FalseResolutions, fmt.Sprintf("false resolution at %s: %s: %s", a.EndsAt.Format(time.TimeOnly), name, r.expr))
	}
	if p.paged[r].IsZero() {
		p.paged[r] = now
		p.verdict.Pages = append(p.verdict.Pages, Page{Due: due, Delay: now.Sub(due), Death: r.cause == death})
	}
}

// fault counts a wrong notification once, however often it is sent.
func (p *Pager) fault(count *int, what string) (first bool) {
	if p.wrong[what] {
		return false
	}
	p.wrong[what] = true
	*count++
	if *count <= 3 {
		p.verdict.Examples = append(p.verdict.Examples, what)
	}
	return true
}

// PagedFalsely wakes one receiver when the Verdict has gained a false page.
func (p *Pager) PagedFalsely() <-chan struct{} { return p.alarm }

// Verdict counts every page that has not come yet as missed.
func (p *Pager) Verdict() Verdict {
	p.mu.Lock()
	defer p.mu.Unlock()
	v := p.verdict
	v.Examples = slices.Clone(v.Examples)
	v.Pages = slices.Clone(v.Pages)
	v.Expected = len(p.due)
	v.FalsePages = slices.Clone(v.FalsePages)
	for r, due := range p.due {
		if !p.paged[r].IsZero() || p.firedFalselyAt(r, due) {
			continue
		}
		v.Missed++
		v.MissedPages = append(v.MissedPages, MissedPage{Rule: r.name, Expr: r.expr, Hosts: r.hosts, Due: due})
		if v.Missed <= 3 {
			v.Examples = append(v.Examples, fmt.Sprintf("missed page, due at %s: %s: %s", due.Format(time.TimeOnly), r.name, r.expr))
		}
	}
	for _, heard := range p.windows {
		if first, last := bounds(heard); len(heard) > 0 {
			v.SkippedWindows += max(0, int((last-first+1000)/Interval.Milliseconds())+1-len(heard))
		}
	}
	return v
}

// firedFalselyAt reports whether a false page was still firing at a time. The true one then had no need to begin.
func (p *Pager) firedFalselyAt(r *rule, at time.Time) bool {
	for _, end := range p.falseEnds[r] {
		if end.IsZero() || end.After(at) {
			return true
		}
	}
	return false
}

func bounds(heard map[int64]time.Time) (first, last int64) {
	first = fleet.Forever
	for end := range heard {
		first = min(first, end)
		last = max(last, end)
	}
	return first, last
}

// A Window is one evaluation of a canary.
type Window struct{ End, Heard time.Time }

// Windows returns the canaries' windows that ended in [from, to). One that is overdue counts
// as heard of now, so that an evaluator that has stopped does not look fast.
func (p *Pager) Windows(from, to time.Time) (windows []Window) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	add := func(end, heard time.Time) {
		if !end.Before(from) && end.Before(to) {
			windows = append(windows, Window{end, heard})
		}
	}
	for _, heard := range p.windows {
		for end, at := range heard {
			add(time.UnixMilli(end), at)
		}
		next := from
		if _, last := bounds(heard); len(heard) > 0 {
			next = time.UnixMilli(last).Add(Interval)
		}
		for ; now.Sub(next) > Interval; next = next.Add(Interval) {
			add(next, now)
		}
	}
	return windows
}
