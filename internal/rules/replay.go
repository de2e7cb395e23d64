package rules

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// maxEarlyWindows bounds the steps of one range query.
	maxEarlyWindows = 10_000
	// maxEarlyItems is the number of transitions or points after which a replay takes no further window.
	maxEarlyItems = 100_000
	// maxKeptWork bounds the alerts that a replay keeps firing without a breach, added up over its windows. No limit of a result covers those.
	maxKeptWork = 500_000
	// maxQueriesAround is the number of queries after which a replay stops looking for the windows that fail, until its next turn.
	maxQueriesAround = 100
	// settleAfter is the age, in milliseconds, at which windows are no longer replayed each time. Most troubles are over by then.
	settleAfter = 3 * 60_000
)

var (
	errOldBase        = errors.New("late points may have brought an earlier spell than the base knows of")
	errUnfinished     = errors.New("there is more to page or record early than there is room for at once")
	errDoubtfulWindow = errors.New("the rule fails in a window that still lacks data, so it records no more until that has arrived")
)

// A replay is one rule's part of an EarlyPass.
type replay struct {
	*EarlyPass
	store    EarlyStore
	batch    *Batch
	rule     *Rule
	progress *ruleProgress
	outlook  *watermark.Outlook
	// base is where the replay starts, and last is the latest window that it should evaluate.
	base *base
	last int64
	// fallback, if it is set, is a later base, for when the replay is over a query limit.
	fallback *base
	// resumed says that the replay has not tried to start from the committed state.
	resumed bool
	// batched says that the rule has had its chance of a place in the batch.
	batched bool
	// maySleep says that the passing of time alone would change nothing in the series that the replay found awaited.
	maySleep bool

	// fed is nil unless the rule goes by feeds.
	fed *fedInputs

	marks outputWatermarks
	// failed has the windows in which the rule fails.
	failed map[int64]bool
	// doubtful is as in a base, as far as the replay has got.
	doubtful int64
	// lingering has the window of each alert's first transition that is not certain.
	lingering map[string]int64
	// unconfirmed has the first window in which a young gap can reach each output, as far as the confirmer has been asked.
	unconfirmed map[string]int64
	confirmer   *confirmer
	// inevitableAt is the firesAt of the replay's inevitability.
	inevitableAt map[string]int64
	// reached has the alerts and the lingering ones after the last window.
	reached *base
}

// span returns the windows to evaluate. There are none if the last is before the first.
func (e *replay) span() span {
	return span{rule: e.rule, first: e.base.next, last: min(e.last, e.base.next+maxEarlyWindows*e.Group.Interval.Milliseconds())}
}

// sinceBase returns the outlook for the query. The base knows which series are
// incomplete before its next window, so they need not be read that far back.
func (e *replay) sinceBase() *watermark.Outlook {
	o := *e.outlook
	if e.base.next > e.State.Next {
		o.Tenant = max(o.Tenant, e.base.next-e.Group.Interval.Milliseconds()+e.Wait+1)
		o.Unseen = max(o.Unseen, o.Tenant)
	}
	return &o
}

// fillBatch queries together those of the replays that have the same outlook as this one, which is usually all.
func (e *replay) fillBatch(ctx context.Context, replays []*replay) error {
	if e.batched {
		return nil
	}
	own := e.sinceBase()
	var spans []span
	var askers []*confirmer
	for _, r := range replays {
		s := r.span()
		o := r.sinceBase()
		same := o.Tenant == own.Tenant && o.Unseen == own.Unseen && o.Recorded == own.Recorded && o.Irreplaceable == own.Irreplaceable &&
			o.Pace == own.Pace && slices.Equal(o.Troubles, own.Troubles)
		if !r.batched && s.first <= s.last && same {
			r.batched = true
			spans = append(spans, s)
			if r.isSureToAsk() {
				askers = append(askers, r.newConfirmer(s.last))
			}
		}
	}
	askTogether(ctx, askers)
	return e.batch.fill(ctx, e.store, e.Group, spans, own)
}

func (e *replay) query(ctx context.Context, s span) (*result, error) {
	if found := e.batch.take(e.rule); found != nil {
		return found, nil
	}
	interval := e.Group.Interval.Milliseconds()
	matrix, lagging, err := e.store.QueryRange(ctx, RangeQuery{
		Expr: e.rule.Expr, First: s.first, Last: s.last, Step: interval, Outlook: e.sinceBase(),
	})
	if err != nil {
		return nil, err
	}
	return &result{first: s.first, windows: byWindow(matrix, s.first, s.last, interval), lagging: lagging}, nil
}

// queryAround is query, but passes over the windows in which the rule fails, as the group's own windows will.
// It finds them by halving the span, with as many queries as are left.
func (e *replay) queryAround(ctx context.Context, s span, queriesLeft *int) (*result, error) {
	found, err := e.query(ctx, s)
	if *queriesLeft--; !errors.Is(err, query.ErrExecution) || errors.Is(err, query.ErrTooCostly) || errors.Is(err, query.ErrBug) {
		return found, err
	}
	if s.first == s.last {
		e.failed[s.first] = true
		return &result{first: s.first, windows: []promql.Vector{nil}}, nil
	}
	interval := e.Group.Interval.Milliseconds()
	middle := s.first + (s.last-s.first)/interval/2*interval
	found, err = e.queryAround(ctx, span{s.rule, s.first, middle}, queriesLeft)
	if err != nil || *queriesLeft <= 0 {
		return found, err
	}
	rest, err := e.queryAround(ctx, span{s.rule, middle + interval, s.last}, queriesLeft)
	if err != nil {
		return nil, err
	}
	return &result{first: s.first, windows: slices.Concat(found.windows, rest.windows), lagging: slices.Concat(found.lagging, rest.lagging)}, nil
}

func (e *replay) run(ctx context.Context) error {
	err := e.inPieces(ctx)
	if errors.Is(err, errOldBase) {
		e.refresh(e.base)
		err = e.inPieces(ctx)
	}
	if isFault(err) && e.fallback != nil {
		e.base = e.fallback
		return e.inPieces(ctx)
	}
	return err
}

// inPieces replays from the base to the last window. One query has only so many windows, so each piece starts from the base that the one before left.
func (e *replay) inPieces(ctx context.Context) error {
	for {
		cut := e.span().last < e.last
		if err := e.fromBase(ctx); err != nil || !cut {
			return err
		}
		if e.progress.base == nil || e.progress.base.next <= e.base.next {
			return nil
		}
		e.base = e.progress.base
	}
}

// fromBase evaluates the windows from the base on, and leaves a later base if all went well.
func (e *replay) fromBase(ctx context.Context) error {
	s := e.span()
	if s.last < s.first {
		return nil
	}
	found, err := e.queryConfirmed(ctx, s)
	if err != nil {
		return err
	}
	if limit := e.Group.Limit; limit > 0 && slices.ContainsFunc(found.windows, func(v promql.Vector) bool { return len(v) > limit }) {
		return faultf("the result is over the group's limit")
	}
	evaluated := e.window(len(found.windows) - 1)
	b := e.base
	e.doubtful = b.doubtful
	lagging := found.lagging
	settled := e.outlook.Limit - settleAfter
	e.progress.waiting = slices.ContainsFunc(lagging, func(d query.LaggingSeries) bool {
		return d.Awaited && settled < d.Watermark && d.Watermark <= s.last+e.Wait
	})
	e.maySleep = len(b.lagging) == 0 && !slices.ContainsFunc(lagging, func(d query.LaggingSeries) bool {
		return d.Awaited && !d.Stays && d.Watermark <= s.last+e.Wait
	})

	// A series with a gap may have moved to a silent sender, under labels that have never been seen.
	successors := e.outlook.Strangers()
	for i, d := range lagging {
		if successors < d.Watermark && e.rule.analysis.maySucceed(d.Labels) {
			lagging[i].Watermark = successors
		}
	}
	outlook := e.outlook.WithRefused(b.refused)
	for labels, d := range b.lagging {
		d.Labels = model.Labels(labels)
		lagging = append(lagging, d)
	}
	for labels := range b.vouching {
		lagging = append(lagging, query.LaggingSeries{Labels: model.Labels(labels), Watermark: math.MaxInt64, Vouches: true})
	}
	outlook.Unseen = min(outlook.Unseen, b.unseen)
	e.marks = e.rule.analysis.watermarks(&outlook, lagging)
	e.marks.strangers = e.marks.strangers.and(b.strangers)
	// A base stays behind Unseen while that is only a horizon late, so that it need not remember any lack.
	upTo := max(min(e.Outlook.Unseen, settled), settled-e.Outlook.Horizon)
	next := e.baseAt(min(e.lastBehind(upTo), evaluated)+e.Group.Interval.Milliseconds(), b, lagging)

	if e.rule.Recording {
		err = e.record(ctx, found.windows, b, next)
	} else {
		err = e.alert(ctx, &result{first: b.next, windows: found.windows, lagging: lagging}, b, next)
	}
	if err == nil {
		e.progress.status = earlyStatusOf(evaluated, e.Wait, lagging)
		e.progress.status.inevitableAt, e.progress.status.uncertain = e.inevitableAt, e.uncertain()
		e.progress.status.marks, e.progress.status.wait, e.progress.status.interval = new(e.marks), e.Wait, e.Group.Interval.Milliseconds()
	}
	if err == nil && len(next.lagging)+len(next.vouching) <= maxEarlyItems {
		e.progress.base = next
	}
	if err == nil && evaluated < s.last {
		return errUnfinished
	}
	return err
}

func (e *replay) window(i int) int64 { return e.base.next + int64(i)*e.Group.Interval.Milliseconds() }

// decided reports whether an output is what it would be with all the data, in this window and in all before it.
func (e *replay) decided(output model.Labels, window int64) bool {
	since := e.unconfirmed[string(output)]
	return (since == 0 || window < since) && window+e.Wait < e.marks.of(output)
}

// uncertain returns the first window of each alert that the group may yet judge otherwise, for another reason than its watermark.
func (e *replay) uncertain() map[string]int64 {
	if e.rule.Recording {
		return nil
	}
	first := maps.Clone(e.lingering)
	for key, window := range e.unconfirmed {
		first[key] = min(cmp.Or(first[key], window), window)
	}
	return first
}

// certain is decided for a transition. Call it in the order of the windows.
//
// An alert that is kept firing may have outlived its series, which then count as unseen. If its end must wait for
// those, so must all that follows it. After an edit, an alert's recorded series may be unseen too: it has yet to be written.
// An alert that was pending across a doubtful window waits as well, since that window might have reset it.
// So does all that follows an undecided transition, for a series that vouches later must not let a replay skip it.
func (e *replay) certain(t rulestate.Transition) bool {
	unseen := min(e.marks.outlook.Unseen, e.marks.strangers.ofAny)
	kept := e.rule.KeepFiringFor > 0 && (t.Window+e.Wait >= unseen || e.outlook.Recorded != 0)
	edited := e.outlook.Recorded != 0 && e.EditedAt >= e.State.Last
	waits := kept || edited
	if t.Firing() {
		waits = t.ActiveAt < e.doubtful
	}
	if (waits || !e.decided(t.Labels, t.Window)) && e.lingering[string(t.Labels)] == 0 {
		e.lingering[string(t.Labels)] = t.Window
	}
	return e.lingering[string(t.Labels)] == 0
}

// passesOver reports whether the rule fails in a window, and notes if late data may be the reason. Call it in the order of the windows.
func (e *replay) passesOver(window int64, next *base) bool {
	if e.failed[window] && window+e.Wait >= e.marks.least() {
		e.doubtful = window
		if window < next.next {
			next.doubtful = window
		}
	}
	return e.failed[window]
}

// alert takes a copy of the rule's alerts through the windows, and commits the new transitions of those that are
// decided or inevitable.
func (e *replay) alert(ctx context.Context, arrived *result, from, next *base) error {
	committed := e.State.Rule(e.rule.Key)
	e.lingering = map[string]int64{}
	maps.Copy(e.lingering, from.lingering)
	alerts := map[string]rulestate.Alert{}
	maps.Copy(alerts, from.alerts)
	op := rulestate.Early{Group: e.State.ID, Revision: e.State.Revision, Expect: e.State.Next, Rule: e.rule.Key}
	inevitable := e.newInevitability(arrived, from)
	holes := holeJudge{Holes: e.Holes, store: e.store, rule: e.rule, at: e.Outlook.Tenant, early: committed.Early}
	kept := 0
	for i, vector := range arrived.windows {
		if kept += max(len(alerts)-len(vector), 0); kept > maxKeptWork {
			return tooLarge()
		}
		if e.window(i) == next.next {
			next.alerts, next.breachedSince = maps.Clone(alerts), inevitable.since
		}
		if e.window(i) < committed.Since || e.passesOver(e.window(i), next) {
			inevitable.since = nil
			continue
		}
		if e.Expiry.covers(e.rule, e.window(i)) {
			alerts, inevitable.since = stillFiring(alerts), nil
			continue
		}
		breaches, err := e.breaches(ctx, vector, e.window(i))
		if err == nil {
			breaches, err = e.confirm(ctx, e.window(i), breaches, alerts)
		}
		if err == nil {
			breaches, err = holes.judge(ctx, e.window(i), breaches, alerts)
		}
		if err != nil {
			return err
		}
		found := e.advance(alerts, breaches, e.window(i))
		found = slices.DeleteFunc(found, func(t rulestate.Transition) bool { return !committed.IsNews(t) || !e.certain(t) })
		if err := e.annotate(ctx, found, vector, e.window(i)); err != nil {
			return err
		}
		more, err := inevitable.advance(ctx, e.window(i), breaches, found)
		if err != nil {
			return err
		}
		op.Transitions = append(append(op.Transitions, found...), more...)
		if len(op.Transitions) > maxEarlyItems {
			break
		}
	}
	if next.next == e.window(len(arrived.windows)) {
		next.alerts, next.breachedSince = alerts, inevitable.since
	}
	e.reached = &base{next: e.window(len(arrived.windows)), alerts: alerts, lingering: e.lingering}
	next.lingering = e.uncertain()
	maps.DeleteFunc(next.lingering, func(_ string, window int64) bool { return window >= next.next })
	e.inevitableAt = inevitable.firesAt
	e.progress.withheld = e.withheld(op.Transitions)
	return e.commit(ctx, op)
}

// commit logs as many of the transitions as there is room for.
func (e *replay) commit(ctx context.Context, op rulestate.Early) error {
	for i, t := range op.Transitions {
		op.Transitions[i].Annotations = withGivenUpNote(withHeldNote(t.Alert), givenUpNote(e.Outlook.GivenUp, t.Alert))
	}
	found := len(op.Transitions)
	op.Transitions = e.fit(op.Transitions, e.State.Rule(e.rule.Key))
	if len(op.Transitions) > 0 {
		if err := e.store.Commit(ctx, op); err != nil {
			return err
		}
	}
	if found > maxEarlyItems || len(op.Transitions) < found {
		return errUnfinished
	}
	return nil
}

// fit returns the first transitions, as many as one entry and the rule's share of its tenant's memory have room for.
func (e *replay) fit(found []rulestate.Transition, committed rulestate.Rule) []rulestate.Transition {
	if len(found) == 0 {
		return nil
	}
	// A reservation replaces the rule's last one for the same window, so it includes what that was used for.
	var held, wanted int
	for _, t := range committed.Early {
		held += t.Bytes()
	}
	for _, t := range found {
		wanted += t.Bytes()
	}
	room := e.store.Reserve(e.State, e.rule, held+min(wanted, maxResultBytes)) - held
	for i, t := range found {
		room -= t.Bytes()
		if room < 0 {
			return found[:i]
		}
	}
	return found
}

// breaches returns the alerts of a window's result, without annotations.
func (e *replay) breaches(ctx context.Context, vector promql.Vector, window int64) (map[string]rulestate.Alert, error) {
	unannotated := *e.rule
	unannotated.annotations = nil
	return unannotated.breaches(ctx, vector, &expander{store: e.store, external: e.External, at: window})
}

// advance moves the alerts on by one window, and returns those that start or stop firing, or being held.
func (e *replay) advance(alerts, breaches map[string]rulestate.Alert, window int64) []rulestate.Transition {
	change := e.rule.changeOf(breaches, rulestate.Rule{Alerts: alerts}, window)
	var found []rulestate.Transition
	for _, ls := range change.Drop {
		if alerts[string(ls)].Firing() {
			found = append(found, rulestate.Transition{Alert: rulestate.Alert{Labels: ls}, Window: window})
		}
		delete(alerts, string(ls))
	}
	for _, a := range change.Put {
		if old := alerts[string(a.Labels)]; a.Firing() && (!old.Firing() || old.Hole != a.Hole) {
			found = append(found, rulestate.Transition{Alert: a, Window: window})
		}
		alerts[string(a.Labels)] = a
	}
	return found
}

// annotate is apart from advance because templates can be slow, and most windows have been replayed before.
func (e *replay) annotate(ctx context.Context, found []rulestate.Transition, vector promql.Vector, window int64) error {
	if len(e.rule.annotations) == 0 || !slices.ContainsFunc(found, rulestate.Transition.Firing) {
		return nil
	}
	breaches, err := e.rule.breaches(ctx, vector, &expander{store: e.store, external: e.External, at: window})
	if err != nil {
		return err
	}
	for i := range found {
		found[i].Annotations = breaches[string(found[i].Labels)].Annotations
	}
	return nil
}

// record writes the decided points and stale markers that it has not written before.
// The group's own windows write them again, which changes nothing.
func (e *replay) record(ctx context.Context, windows []promql.Vector, from, next *base) error {
	outputs := map[string]struct{}{}
	maps.Copy(outputs, from.outputs)
	maps.DeleteFunc(e.progress.leftOut, func(_ string, window int64) bool { return window < e.State.Next })
	recorded := map[string]int64{}
	var batch []model.Series
	var unfinished error
	partial := e.window(len(windows)) // It is the first window that lacks more than young gaps can reach.
	for i, vector := range windows {
		out := output{at: e.window(i)}
		if out.at == next.next {
			next.outputs = maps.Clone(outputs)
		}
		if e.Expiry.covers(e.rule, out.at) || e.failed[out.at] {
			partial = min(partial, out.at)
		}
		if e.Expiry.covers(e.rule, out.at) {
			continue
		}
		if e.passesOver(out.at, next) {
			if e.doubtful != 0 {
				return fault{errDoubtfulWindow} // Readers would take the hole for final.
			}
			continue
		}
		vector, err := e.Seams.at(e.Group, e.State, e.rule, out.at).countOnce(ctx, e.store, vector)
		if err != nil {
			return err
		}
		change, err := e.rule.record(vector, rulestate.Rule{Outputs: outputs}, &out)
		if err != nil {
			partial = min(partial, out.at)
			continue // The group's own window will record nothing either.
		}
		for _, ls := range change.Appeared {
			outputs[string(ls)] = struct{}{}
		}
		for _, ls := range change.Vanished {
			delete(outputs, string(ls))
		}
		for _, point := range out.batch() {
			// Readers take a series for whole up to its last point, so a gap in any earlier window keeps it back too.
			if _, err := e.awaits(ctx, watermark.Span{From: e.State.Next, To: out.at}, point.Labels); err != nil {
				return err
			}
			if since := e.progress.leftOut[string(point.Labels)]; since != 0 {
				e.progress.leftOut[string(point.Labels)] = max(since, out.at)
			} else if e.decided(point.Labels, out.at) {
				recorded[string(point.Labels)] = max(out.at, e.progress.recorded[string(point.Labels)])
				if out.at > e.progress.recorded[string(point.Labels)] {
					batch = append(batch, point)
				}
			} else if e.unconfirmed[string(point.Labels)] == 0 {
				partial = min(partial, out.at)
			}
		}
		if len(batch) > maxEarlyItems {
			unfinished = errUnfinished
			break
		}
	}
	if next.next == e.window(len(windows)) {
		next.outputs = outputs
	}
	if err := e.writeAhead(ctx, batch, recorded); err != nil {
		return err
	}
	e.progress.recorded = recorded
	if unfinished == nil && len(e.progress.leftOut) == 0 {
		e.progress.feed, unfinished = e.makeFeed(ctx, partial)
	}
	return unfinished
}

// writeAhead stores a recording rule's points. It takes the series that find no room out of recorded.
func (e *replay) writeAhead(ctx context.Context, batch []model.Series, recorded map[string]int64) error {
	if len(batch) == 0 {
		return nil
	}
	if err := e.store.RecordAhead(ctx, e.last); err != nil {
		return err
	}
	e.batch.forget(metricNames{e.rule.Name: {}}.visibleTo)
	priority := e.rule.priority(e.Graph)
	leftOut, err := e.store.Write(ctx, batch, func(model.Labels) Priority { return priority })
	if e.progress.leftOut == nil {
		e.progress.leftOut = map[string]int64{}
	}
	for _, ls := range leftOut {
		e.progress.leftOut[string(ls)] = e.last
		delete(recorded, string(ls))
	}
	return err
}
