package rules

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A lost node holds every tenant for a retry horizon, since any of them may have had a request there. Nearly all rules
// have no alert meanwhile, and nearly all tenants no late point. So a held group reads each window as it would have in
// good health. A rule whose results are all empty is *quiet*: it needs no early pass, and when the watermark has passed
// those windows, it needs no query.
//
// A late write makes those results *unsure*, and early passes take over. But those have a small part of the node, so on
// one that is crowded a rule stays quiet for as long as its newest window is empty.
//
// Invariant: no unsure result is handed to a window. So reading ahead changes no page, and only its cost and its time.
// journal/reading-ahead.md has the alternatives.

// maxWindowsAhead bounds one query. A longer hold is left to early passes, which keep a base.
const maxWindowsAhead = 240

// A ReadAhead is what one lane has read beyond its watermark. The zero value has read nothing.
type ReadAhead struct {
	group *Group
	rules map[*Rule]readSoFar
	// next is the lane's next window as of the last call. All readings begin no later.
	next int64
	// limit and lateness are those of the outlook at the first reading that is sure. None is, up to the window unsure.
	limit, lateness, unsure int64
	crowded                 bool
}

// A readSoFar says whether a rule's results were empty in all windows up to the last.
type readSoFar struct {
	last    int64
	isEmpty bool
}

// IsOutdated reports whether an early pass is due, because late writes may have changed what has been read.
func (a *ReadAhead) IsOutdated(o *watermark.Outlook) bool {
	return len(a.rules) > 0 && !a.crowded && !a.isSure(o)
}

func (a *ReadAhead) isSure(o *watermark.Outlook) bool {
	return o.Lateness == a.lateness && o.IsOnTimeSince(a.limit)
}

// moveTo drops the readings that no longer stand, or end before a lane's next window.
func (a *ReadAhead) moveTo(g *Group, next int64, o *watermark.Outlook) {
	if a.group != g || next < a.next || (next-a.next)%g.Interval.Milliseconds() != 0 || a.IsOutdated(o) {
		a.rules = nil
	}
	isSure := a.isSure(o)
	for r, read := range a.rules {
		if read.last < next {
			delete(a.rules, r)
		} else if !isSure {
			a.unsure = max(a.unsure, read.last)
		}
	}
	if a.group, a.next = g, next; len(a.rules) == 0 {
		a.rules, a.unsure = nil, 0
	}
	if len(a.rules) == 0 || !isSure {
		a.limit, a.lateness = o.Limit, o.Lateness
	}
}

// HandOver gives a new batch the quiet rules' results, from a lane's next window on.
func (a *ReadAhead) HandOver(b *Batch, g *Group, graph *Graph, state *rulestate.Group, o *watermark.Outlook) {
	if a.moveTo(g, state.Next, o); len(a.rules) == 0 || state.Next <= a.unsure {
		return
	}
	interval := g.Interval.Milliseconds()
	empty := make([]promql.Vector, (b.last-state.Next)/interval+1)
	b.results = make(map[*Rule]*result, len(a.rules))
	for r, read := range a.rules {
		if read.isEmpty && r.readsOnlySenders(graph) {
			b.results[r] = &result{first: state.Next, windows: empty[:(min(read.last, b.last)-state.Next)/interval+1]}
		}
	}
}

func (r *Rule) readsOnlySenders(graph *Graph) bool {
	return !slices.ContainsFunc(r.reads, func(s selector) bool { return s.seesAlerts() || graph.seesRecorded(s) })
}

func (e *EarlyPass) mayBeQuiet(r *Rule) bool {
	if r.Recording || r.analysis.opaque || !r.In(e.State.Members) || !r.readsOnlySenders(e.Graph) {
		return false
	}
	committed := e.State.Rule(r.Key)
	return len(committed.Alerts)+len(committed.Early) == 0 && committed.Error == ""
}

// mayReadAhead leaves out the holds of which the tenant is told, since only a replay finds the series that are awaited.
func (e *EarlyPass) mayReadAhead() bool {
	o := &e.Outlook
	isAboutASender := func(w watermark.Wait) bool { return w.Reason != watermark.ReasonLostWithNodes }
	if e.ForNotice || o.Date != watermark.DateStands || slices.ContainsFunc(o.Waits, isAboutASender) {
		return false
	}
	isPlain := e.Group.Pinned < o.Tenant && e.Group.Limit == 0 && e.EndedAt == 0 && !e.OnlyAlerts
	return isPlain && o.Held() && (e.Crowded || (o.Refusal == "" && o.IsOnTimeSince(o.Limit)))
}

// ReadAhead reads the windows that have come due since the last call, and has Run pass over the rules that are quiet.
// It reports whether that leaves Run nothing to evaluate.
func (e *EarlyPass) ReadAhead(ctx context.Context, store Store, a *ReadAhead) (allQuiet bool) {
	interval, last := e.Group.Interval.Milliseconds(), e.lastBehind(e.Outlook.Limit)
	a.crowded = e.Crowded
	if a.moveTo(e.Group, e.State.Next, &e.Outlook); !e.mayReadAhead() || last < e.State.Next || last-e.State.Next > maxWindowsAhead*interval {
		return false
	}
	e.quiet = make(map[*Rule]bool, len(e.Group.Rules))
	var spans []span
	for _, r := range e.Group.Rules {
		switch read, known := a.rules[r]; {
		case !e.mayBeQuiet(r) || (known && !read.isEmpty):
		case !known:
			spans = append(spans, span{r, e.State.Next, last})
		case read.last < last:
			spans = append(spans, span{r, read.last + interval, last})
		default:
			e.quiet[r] = true
		}
	}
	if a.read(ctx, store, spans); !a.isSure(&e.Outlook) {
		a.unsure = last
	}
	for _, s := range spans {
		e.quiet[s.rule] = a.rules[s.rule].isEmpty
	}
	return !slices.ContainsFunc(e.Group.Rules, func(r *Rule) bool { return !e.quiet[r] && e.mayReplay(r) })
}

// mayReplay reports whether an early pass could have work for a rule.
func (e *EarlyPass) mayReplay(r *Rule) bool {
	return r.In(e.State.Members) && (!r.Recording || e.Graph.isRead(r))
}

func (a *ReadAhead) read(ctx context.Context, store Store, spans []span) {
	if len(spans) == 0 {
		return
	}
	requests := make([]query.Request, len(spans))
	for i, s := range spans {
		requests[i] = query.Request{Expr: s.rule.Expr, Start: time.UnixMilli(s.first), End: time.UnixMilli(s.last)}
		if s.first < s.last {
			requests[i].Step = a.group.Interval
		}
	}
	answers, _ := store.QueryBatch(ctx, requests, nil) // A rule without an answer is not quiet, and its replay meets the error.
	if a.rules == nil {
		a.rules = make(map[*Rule]readSoFar, len(spans))
	}
	for i, s := range spans {
		if answers == nil || answers[i] == nil {
			delete(a.rules, s.rule)
		} else {
			a.rules[s.rule] = readSoFar{last: s.last, isEmpty: isEmpty(answers[i])}
		}
	}
}

func isEmpty(a *query.Answer) bool {
	vector, isVector := a.Value.(promql.Vector)
	matrix, isMatrix := a.Value.(promql.Matrix)
	return (isVector || isMatrix) && len(vector)+len(matrix) == 0
}

// passOverQuiet notes that a rule has nothing to page up to the outlook's limit.
func (e *EarlyPass) passOverQuiet(r *Rule, progress *EarlyProgress) {
	progress.rules[r.Key] = &ruleProgress{status: EarlyStatus{Through: e.lastBehind(e.Outlook.Limit)}}
}
