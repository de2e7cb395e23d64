package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/lab/bench/account"
	"github.com/harborlight/tidemark/lab/panel"
)

// This file writes what a part saw in the form that `bench merge` adds up.

// A waitLog has what each answered query waited for.
type waitLog struct {
	mu    sync.Mutex
	waits []loggedWait
}

type loggedWait struct {
	at int64
	account.Wait
}

func (l *waitLog) note(e event, stats json.RawMessage) {
	if w, err := account.WaitOf(e.took, stats); err == nil { // Another system sends no statistics.
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waits = append(l.waits, loggedWait{e.at, w})
	}
}

// learnNodeIDs finds the place in --url of each node that is known to the cluster by that URL.
func (r *run) learnNodeIDs(ctx context.Context) error {
	if r.part.of == 0 || !r.system.tidemark {
		return nil
	}
	all, err := r.members(ctx)
	r.nodeIDs = map[string]int{}
	for _, m := range all {
		if place := slices.Index(r.urls, m.URL); place >= 0 {
			r.nodeIDs[m.ID] = place
		}
	}
	return err
}

func (r *run) detail(rep *report) *account.Part {
	part := &account.Part{
		Number: r.part.number, Of: r.part.of, Nodes: r.system.queryURLs, NodeIDs: r.nodeIDs, Problems: slices.Clone(rep.Problems), Stretches: r.stretches(),
		Totals: map[string]float64{
			"tenants": float64(rep.Load.Tenants), "series": float64(rep.Load.Series),
			account.OfferedPoints: float64(rep.Load.PointsPerSecond), account.Rules: float64(rep.Load.Rules),
			"points acknowledged": float64(rep.Points), "answers checked": float64(rep.Checked), "answers wrong": float64(rep.Wrong),
			"audits": float64(rep.Audits.Count), "audits wrong": float64(rep.Audits.Wrong), "audits unanswered": float64(rep.Audits.Refused + rep.Audits.Failed),
			"pages expected": float64(rep.Pages.Expected), "pages missed": float64(rep.Pages.Missed), "pages false": float64(rep.Pages.False),
			"rules failing":          float64(rep.FailingRules),
			"pages falsely resolved": float64(rep.Pages.FalseResolutions), "windows skipped": float64(rep.Pages.SkippedWindows),
		},
	}
	if err := rep.failure(); err != nil {
		part.Problems = append(part.Problems, err.Error())
	}
	for _, f := range rep.Findings[:min(len(rep.Findings), printedFindings)] {
		part.Problems = append(part.Problems, fmt.Sprintf("false page %s: %s", f.Page, f.blame()))
	}
	var returned []int
	for i, p := range r.phases {
		merged := account.Phase{Name: p.Name, Span: account.Span{From: p.from, To: p.to, Backlog: p.PeakBacklog}, Victims: p.victims, Returned: returned, Limit: p.BenchmarkLimit}
		if returned = p.victims; i == 0 {
			merged.Points = int64(float64(p.PointsPerSecond) * p.to.Sub(p.from).Seconds())
		} else {
			r.fillPhase(&merged, p.sharing)
		}
		part.Phases = append(part.Phases, merged)
	}
	return part
}

func (r *run) fillPhase(p *account.Phase, sharing []bool) {
	p.ByNode = make([]account.Span, len(r.system.queryURLs))
	r.fillSpan(&p.Span)
	for e := range r.writes.between(p.From, p.To) {
		if int(e.node) < len(p.ByNode) {
			p.ByNode[e.node].Add(account.Writes, e.took, e.outcome != good)
		}
		if sharing != nil && sharing[e.tenant] {
			p.Add(sharingWrites, e.took, e.outcome != good)
		}
	}
	for e := range r.queries.between(p.From, p.To) {
		p.Add(classRow(panel.Classes()[e.class]), e.took, e.outcome != good)
		if sharing != nil && sharing[e.tenant] {
			p.Add(sharingQueries, e.took, e.outcome != good)
		}
		if p.Victims != nil && time.Unix(0, e.at).Sub(p.From) >= 10*time.Second {
			p.Add("queries from 10 s on", e.took, e.outcome != good)
		}
	}
	for e := range r.probes.between(p.From, p.To) {
		p.Add(visibility, e.took, e.outcome != good)
	}
	for _, page := range r.pager.Verdict().Pages {
		if !page.Due.Before(p.From) && page.Due.Before(p.To) {
			p.Add(map[bool]string{false: breachPages, true: deathPages}[page.Death], page.Delay, false)
		}
	}
	for _, w := range r.waits.waits {
		if p.From.UnixNano() <= w.at && w.at < p.To.UnixNano() {
			p.Waits.Add(w.Wait)
			if node, ok := r.nodeIDs[w.LastNode]; ok {
				p.ByNode[node].Add(account.Queries, w.Took, false)
			}
		}
	}
}

func (r *run) fillSpan(s *account.Span) {
	for e := range r.writes.between(s.From, s.To) {
		s.Add(account.Writes, e.took, e.outcome != good)
		s.Points += int64(e.points)
	}
	for e := range r.noise.between(s.From, s.To) {
		s.Points += int64(e.points)
	}
	for e := range r.queries.between(s.From, s.To) {
		s.Add(account.Queries, e.took, e.outcome != good)
	}
	for _, delay := range delaysOf(r.pager.Windows(s.From.Add(-windowDue), s.To.Add(-windowDue))) {
		s.Add(account.Windows, delay, false)
	}
	s.Backlog = r.meter.during(s.From, s.To).PeakBacklog
}

// stretches follow the run from the end of the fill, so they also have the loading of the rules and the warm-up.
func (r *run) stretches() (all []account.Span) {
	end := r.phases[len(r.phases)-1].to
	for from := r.phases[0].to.Truncate(account.StretchLength); from.Before(end); from = from.Add(account.StretchLength) {
		s := account.Span{From: from, To: from.Add(account.StretchLength)}
		r.fillSpan(&s)
		all = append(all, s)
	}
	return all
}
