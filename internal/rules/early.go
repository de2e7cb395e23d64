package rules

import (
	"cmp"
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A RangeQuery asks for a rule's result in some windows.
type RangeQuery struct {
	Expr              *query.Prepared
	First, Last, Step int64
	// Outlook and CompleteBeyond are as in query.Options.
	Outlook        *watermark.Outlook
	CompleteBeyond int64
	// Confirms names the rule for whose confirmation it is asked, if any.
	Confirms string
}

// An EarlyStore is a tenant's data and a group's log, as an early evaluation sees them.
type EarlyStore interface {
	Store
	// Commit returns nil once the transitions are in the log.
	Commit(ctx context.Context, op rulestate.Early) error
	// RecordAhead returns nil once the log says that the group's present rules may have written up to a window.
	RecordAhead(ctx context.Context, through int64) error
}

// An EarlyPass evaluates a group's rules beyond its tenant's watermark, for the outputs whose own series are complete.
//
// Each run replays the windows that the group has yet to evaluate, with a range query for each rule, in one Batch. So it needs no
// memory of what it could not decide before, and a new leader simply runs it. See replay.go.
type EarlyPass struct {
	Group    *Group
	State    *rulestate.Group
	Graph    *Graph
	External External
	Outlook  watermark.Outlook
	Expiry   Expiry
	// Beginnings are those of the group's next window, if it needs any.
	Beginnings *Beginnings
	// Wait is how far a watermark must be beyond a window.
	Wait int64
	// Retry says that the rules which found awaited series are due another look.
	Retry bool
	// ForNotice says that the tenant is to be told what would fire, so alerts are evaluated even if none can be decided.
	ForNotice bool
	// OnlyAlerts keeps recording rules from writing ahead.
	OnlyAlerts bool
	// EditedAt is a time by which the latest edits of this group, and of those that it may read, have shown in their series.
	EditedAt int64
	// EndedAt is when the group was superseded, or 0. Only its Lasting rules are evaluated from then on.
	EndedAt int64
	Lasting map[rulestate.RuleKey]bool
	// Successor is the revision from then on, if that is the newest. See successor.go.
	Successor *Group
	Holes     Holes
	Seams     Seams
	Paces     Paces

	Confirmation Confirmation
	// InputsWritten, unless it is 0, is a later window than the group's last for which the rules that it reads have written all.
	InputsWritten int64
	// Waits says that the lane is behind the watermark for a gap or for another lane. Suppliers are then set: see confirm_feeds.go.
	Waits     bool
	Suppliers []Supplier

	// Crowded says that the node has too many tenants to give them all early passes in time.
	Crowded bool
	// quiet is what ReadAhead has found.
	quiet map[*Rule]bool
	// only, unless it is nil, has the rules to evaluate. See KeepToUrgent.
	only map[*Rule]bool
}

// EarlyProgress is what the early passes of one revision of a group have done. It only saves work.
type EarlyProgress struct {
	rules map[rulestate.RuleKey]*ruleProgress
}

type ruleProgress struct {
	// last and lastUnseen are the latest windows that were behind the rule's reach, and behind Outlook.Unseen.
	last, lastUnseen int64
	// waiting says that some series were awaited, or that the evaluation could not be finished.
	waiting bool
	// asleepAt, unless it is nil, is the outlook of a replay after which only a write or a laxer outlook could bring news.
	asleepAt *watermark.Outlook
	// faulted is the last window of an evaluation that failed by the rule's own fault. A longer
	// one would only fail again, at greater cost, so the rule rests until its group has got that far.
	faulted int64
	base    *base
	// hurryUntil is the outlook's limit until which the base is refreshed often.
	hurryUntil int64
	// recorded is the latest window that has been written for each output of a recording rule.
	recorded map[string]int64
	// leftOut has the outputs for which there was no room, and the latest window that was not written for that reason.
	// None is written ahead until the group has passed that, since readers take a series for whole up to its last
	// point.
	leftOut  map[string]int64
	status   EarlyStatus
	withheld []Unpaged
	// unconfirmed is the earliest Unconfirmed.Due among the rule's alerts, or 0.
	unconfirmed int64
	// waitsAtNext says that one of those alerts waits in the group's next window.
	waitsAtNext bool
	// hasAsked says that the last replay needed the rule's gaps, as the next is then likely to.
	hasAsked bool
	// feed is a recording rule's. awaitsFeed says that the last replay has left out what a feed had kept back.
	feed       Feed
	awaitsFeed bool
}

// Unconfirmed returns the earliest Unconfirmed.Due that the last passes have met, or 0.
func (p *EarlyProgress) Unconfirmed() (due int64) {
	for _, r := range p.rules {
		if r.unconfirmed != 0 {
			due = min(cmp.Or(due, r.unconfirmed), r.unconfirmed)
		}
	}
	return due
}

// Waiting reports whether another pass could decide more, even if the outlook stays the same.
func (p *EarlyProgress) Waiting() bool {
	for _, r := range p.rules {
		if r.waiting {
			return true
		}
	}
	return false
}

// HasNews reports whether a pass with an outlook could find more than the last did of the awaited series.
func (p *EarlyProgress) HasNews(o *watermark.Outlook) bool {
	var compared *watermark.Outlook // Most rules fell asleep in the same pass.
	for _, r := range p.rules {
		if !r.waiting || (r.asleepAt != nil && r.asleepAt == compared) {
			continue
		}
		if r.hasNews(o) {
			return true
		}
		compared = r.asleepAt
	}
	return false
}

// Wake has every rule that is waiting look again, whatever the outlook.
func (p *EarlyProgress) Wake() {
	for _, r := range p.rules {
		r.asleepAt = nil
	}
}

func (r *ruleProgress) hasNews(o *watermark.Outlook) bool {
	return r.waiting && (r.asleepAt == nil || !o.NoLaxerThan(r.asleepAt))
}

// NextDue returns the time that a watermark must pass for one more window to be behind it.
func (e *EarlyPass) NextDue(mark int64) int64 {
	next := e.lastBehind(mark) + e.Group.Interval.Milliseconds()
	if e.Successor != nil {
		next = min(next, e.successorWindow(mark))
	}
	return next + e.Wait
}

// lastBehind returns the latest window that a watermark has passed. It is before the group's next if there is none.
func (e *EarlyPass) lastBehind(mark int64) int64 {
	interval := e.Group.Interval.Milliseconds()
	windows := max(mark-e.Wait-e.State.Next+interval-1, 0) / interval
	return e.State.Next + (windows-1)*interval
}

// Run evaluates the rules for which something has changed since the last run. A rule that fails is
// left to the group's own windows, which will report the error. Run returns the last of those errors.
func (e *EarlyPass) Run(ctx context.Context, store EarlyStore, progress *EarlyProgress) (failure error) {
	if e.Group.Pinned >= e.Outlook.Tenant {
		return nil
	}
	// Late series can take a result over a limit, or bring it back under. That fails the rule or not, for all its outputs alike.
	// A wait for confirmation is part of good health, though. In that, the limit goes by the series that the watermark has waited for.
	if e.Group.Limit > 0 && (e.InputsWritten == 0 || e.EndedAt != 0) {
		return nil
	}
	if progress.rules == nil {
		progress.rules = map[rulestate.RuleKey]*ruleProgress{}
	}
	replays, outlook := e.plan(ctx, store, progress), new(e.Outlook)
	for i, r := range replays {
		if !r.takeOwnFeeds(progress) {
			r.progress.waiting, r.progress.asleepAt = true, nil
			continue
		}
		err := r.fillBatch(ctx, replays[i:])
		if err == nil {
			err = r.run(ctx)
		}
		if err == nil {
			err = r.goOnBySuccessor(ctx)
		}
		r.progress.asleepAt = nil
		switch {
		case isFault(err):
			*r.progress = ruleProgress{faulted: r.progress.last}
		case err != nil:
			r.progress.waiting = true
		case r.maySleep:
			r.progress.asleepAt = outlook
		}
		failure = cmp.Or(err, failure)
	}
	return failure
}

// plan returns a replay for each rule that is due one, in the group's order.
func (e *EarlyPass) plan(ctx context.Context, store EarlyStore, progress *EarlyProgress) (replays []*replay) {
	batch := &Batch{}
	readFirst := map[string]bool{}
	recorders := e.Group.recorders()
	twins := map[string]int{}
	for _, r := range e.Group.Rules {
		if r.Recording {
			twins[r.Name+r.Labels.String()]++
		}
	}
	for _, r := range e.Group.Rules {
		for _, s := range r.reads {
			readFirst[s.name] = true
		}
		if e.quiet[r] {
			e.passOverQuiet(r, progress)
			continue
		}
		if e.only != nil && !e.only[r] {
			continue
		}
		outlook, fed, ok := e.fedOutlookFor(r, progress)
		if ok {
			// A replay would judge the windows that the group is going to pass over.
			precedes, err := e.Beginnings.precedesInput(ctx, store, e.State, r)
			ok = !precedes && err == nil
		}
		// Rules that share a name and labels may hand a series on to each other, which one's stale marker would hide.
		mayWrite := func() bool {
			return twins[r.Name+r.Labels.String()] == 1 && e.recordsEarly(r, readFirst) && (fed != nil || e.Graph.outlastEdits(recorders[r.Name]))
		}
		if !ok || (r.Recording && !mayWrite()) {
			delete(progress.rules, r.Key)
			continue
		}
		p := progress.rules[r.Key]
		if p == nil {
			p = &ruleProgress{}
			progress.rules[r.Key] = p
		}
		if last, due := e.moveOn(r, &outlook, fed, p); due {
			run := &replay{EarlyPass: e, store: store, batch: batch, rule: r, progress: p, outlook: &outlook, last: last, fed: fed}
			run.chooseBase()
			replays = append(replays, run)
		}
	}
	return replays
}

// outlookFor returns the outlook against which to check the series of a rule, unless the rule cannot be evaluated early.
func (e *EarlyPass) outlookFor(r *Rule) (watermark.Outlook, bool) {
	if !r.In(e.State.Members) || r.analysis.opaque || slices.ContainsFunc(r.reads, selector.seesAlerts) {
		return watermark.Outlook{}, false
	}
	o := e.Outlook
	if r.analysis.aggregatesSources() {
		o = o.WithSiblings()
	}
	if !slices.ContainsFunc(r.reads, e.Graph.seesRecorded) {
		return o, true
	}
	// The new group may write a series before the old one has finished it, and the points between would seem to be absent for good.
	if slices.ContainsFunc(r.reads, func(s selector) bool { return e.Graph.changesHands(s, e.State.Last) }) {
		return watermark.Outlook{}, false
	}
	// Recorded series are complete up to the group's last window, or it would not have been evaluated.
	o.Recorded, o.Pace = e.State.Last, e.Paces.readBy(r, e.State.Last)
	// The graph knows the labels only of the newest rules. Until the group is past an edit, a series of older ones may be replaced.
	o.Irreplaceable = e.EditedAt < e.State.Last && r.analysis.keepsLabels && !e.Graph.mayOverwriteRecorded(r)
	// InputsWritten is of other lanes. A recorder of this one waits with its reader.
	isOwn := func(s selector) bool { return len(e.ownRecorders(s)) > 0 }
	if e.InputsWritten != 0 && !slices.ContainsFunc(r.reads, isOwn) {
		o.Recorded = e.InputsWritten + e.Wait + 1
		return o, true
	}
	return o, o.Recorded != 0 && !r.analysis.withoutHarmless().isExposed()
}

// fedOutlookFor is outlookFor, but has a rule go by feeds if it needs to know of all the records that it reads.
func (e *EarlyPass) fedOutlookFor(r *Rule, progress *EarlyProgress) (_ watermark.Outlook, _ *fedInputs, ok bool) {
	o, ok := e.outlookFor(r)
	if o.Recorded == 0 || (!r.Recording && !r.analysis.withoutHarmless().isExposed()) {
		return o, nil, ok
	}
	fed := e.inputsOf(r, progress)
	if fed == nil || (ok && !r.Recording && fed.through <= e.InputsWritten) {
		return o, nil, ok
	}
	o.Recorded = fed.through + e.Wait + 1
	return o, fed, true
}

// recordsEarly reports whether a rule should write ahead of its group. That is of use only if another rule reads
// it. It would be wrong if that rule comes first in a window, and so must see the previous value. readFirst has
// the metrics that the group's rules up to this one read, and the empty name if one may read any.
func (e *EarlyPass) recordsEarly(r *Rule, readFirst map[string]bool) bool {
	if e.OnlyAlerts || !e.Graph.isRead(r) || readFirst[r.Name] || readFirst[""] {
		return false
	}
	id := e.State.GroupID()
	inCycle := func(f Dependency) bool { return e.Graph.InSameCycle(id, f.ID) }
	return !slices.ContainsFunc(e.Graph.Dependencies(id), inCycle)
}

// moveOn brings a rule's progress up to the outlook, if a replay could decide more than the one before. It returns the last window of that replay.
func (e *EarlyPass) moveOn(r *Rule, o *watermark.Outlook, fed *fedInputs, p *ruleProgress) (last int64, due bool) {
	if p.faulted >= e.State.Next {
		return 0, false
	}
	last = e.lastBehind(r.analysis.reach(o))
	if e.ForNotice && !r.Recording {
		last = e.lastBehind(o.Limit)
	}
	if fed != nil && r.Recording {
		last = min(last, fed.through)
	}
	if e.Group.Limit > 0 {
		last = min(last, e.InputsWritten)
	}
	if e.EndedAt != 0 && !e.Lasting[r.Key] {
		last = min(last, e.lastBehind(e.EndedAt+e.Wait))
	}
	lastUnseen := min(e.lastBehind(o.Unseen), last)
	if last < e.State.Next {
		*p = ruleProgress{}
		return 0, false
	}
	isConfirmed := p.unconfirmed != 0 && (p.unconfirmed <= e.Confirmation.Through || e.Confirmation.Span == 0)
	goesOn := e.successorOf(r) != nil
	mayFeed := p.awaitsFeed || (r.Recording && e.InputsWritten != 0 && e.isReadInLane(r))
	if !goesOn && !mayFeed && last <= p.last && lastUnseen <= max(p.lastUnseen, e.State.Next-1) && !(e.Retry && p.hasNews(&e.Outlook)) && !isConfirmed {
		return 0, false
	}
	p.unconfirmed, p.awaitsFeed = 0, false
	p.last = last
	p.lastUnseen = lastUnseen
	return last, true
}

// seesRecorded reports whether a selector could read what some rule records. One that names no metric is taken to.
func (g *Graph) seesRecorded(s selector) bool {
	return len(g.records[s.name]) > 0 || (s.name == "" && len(g.records) > 0)
}

// mayOverwriteRecorded reports whether a rule sets or drops a label that a recorded series which it reads by name may have.
// Two such series would give the same output if they differed only in that.
func (g *Graph) mayOverwriteRecorded(r *Rule) bool {
	overwritten := append(r.replacedLabels(), anyLabel)
	return slices.ContainsFunc(r.reads, func(s selector) bool {
		return slices.ContainsFunc(overwritten, func(label string) bool { return g.recordedLabels[metricLabel{s.name, label}] })
	})
}
