package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// This file ends the series of a recording rule that is gone, if other groups record its metric too.
//
// The rule may have moved, perhaps with new labels. A marker at once would then leave a gap until its successor's first
// window, and none would have the old series counted beside the new for five minutes. But most other recorders of a metric
// are only neighbours. So each series is judged by itself, and the first of these applies:
//
//   - A rule gives the very series. It goes on, unless that rule has yet to begin, and lacks it in its first window. It then ends
//     just before that.
//   - A rule that has yet to begin gives series that nobody records now. It ends as the most alike of those rules begins.
//   - A rule that has yet to begin could give it, but fails. It goes on, as the series of a failing rule do.
//   - Such a rule could give it, but gives nothing, perhaps because its own input is new. It ends just before that begins.
//   - Otherwise it ends with its rule.

// A Handover says by which rules a group records a metric after another has lost it, and from which window on.
type Handover struct {
	Rules []*Rule
	At    int64
}

// An Ending says when a group stops recording some series.
type Ending struct {
	// Evaluated is its last window, and Written the last for which it may have written, which is later if it has recorded ahead.
	Evaluated, Written int64
	// At is when the series end if nobody takes them over.
	At int64
	// Lateness is the tenant's. Changes that are no further apart count as one.
	Lateness int64
	// Graph and Watermark are the tenant's.
	Graph     *Graph
	Watermark int64
	// AwaitEarlier fails while a group that changed its rules of a metric by the last window has yet to end their series.
	AwaitEarlier func(metric string) error
}

// EndMoved ends the series of the rules that a group no longer has, for the metrics that have handovers. The group ends
// the others as usual. If a successor would owe the group's last window, the error is an *OwedHandover.
func EndMoved(ctx context.Context, store Store, policy Policy, gone []rulestate.Rule, end Ending, handovers func(metric string) []Handover) error {
	estates := map[string]*estate{}
	for _, r := range gone {
		series := missing(r.Outputs, nil)
		if len(series) == 0 {
			continue
		}
		metric := string(series[0].Get(model.MetricName))
		if estates[metric] == nil {
			estates[metric] = &estate{Ending: end, store: store, policy: policy, metric: metric, handovers: handovers(metric)}
		}
		if err := estates[metric].end(ctx, series); err != nil {
			return err
		}
	}
	return nil
}

// An estate is one metric that a group leaves, with what has been found out about its other recorders.
type estate struct {
	Ending
	store     Store
	policy    Policy
	metric    string
	handovers []Handover

	// stored are the metric's series in the last window, and heirs the rules that have been tried on that window.
	stored map[string]bool
	heirs  map[*Rule]*heir
}

// An heir is a rule that may take over series.
type heir struct {
	first int64
	fixed fixedLabels
	rule  definition
	// gives are the series that it would have given in the last window, and novel the labels of those that were not stored.
	gives map[string]bool
	novel map[labels.Label]bool
	fails bool
	// drops are those that it gives, but not in its own first window.
	drops map[string]bool
}

func (e *estate) end(ctx context.Context, series []model.Labels) error {
	if len(e.handovers) == 0 {
		return nil
	}
	heirs, err := e.heirsOf(ctx, series)
	if err != nil {
		return err
	}
	markers := map[int64]*output{}
	for _, ls := range series {
		if at, ends := e.endOf(ls, heirs); ends {
			markers[at] = cmp.Or(markers[at], &output{at: at})
			markers[at].stale(ls)
		}
	}
	for _, out := range markers {
		if err := out.flush(ctx, e.store); err != nil {
			return err
		}
	}
	return nil
}

// endOf returns the time of a series' stale marker, if it gets one. The heirs are in the order in which they begin.
func (e *estate) endOf(ls model.Labels, heirs []*heir) (at int64, ends bool) {
	var droppedAt, replacedAt, mayGoOnAt int64
	var droppedBy []definition
	mostAlike, heirFails := 0, false
	for _, h := range heirs {
		switch alike := h.likeness(ls); {
		case slices.Contains(droppedBy, h.rule): // A later home of the same rule does not bring back what that has ended.
		case h.drops[string(ls)]:
			droppedAt, droppedBy = max(droppedAt, h.first-1), append(droppedBy, h.rule)
		case h.gives[string(ls)]:
			return 0, false
		case h.first <= e.Written:
		case alike > mostAlike:
			replacedAt, mostAlike = h.first, alike
		case len(h.gives) == 0 && h.fixed.conflicts([]model.Labels{ls}) == 0:
			// The first point for a time stays, so a marker in that window itself could take the place of a value.
			mayGoOnAt, heirFails = cmp.Or(mayGoOnAt, h.first-1), heirFails || h.fails
		}
	}
	return max(cmp.Or(droppedAt, replacedAt, mayGoOnAt, e.unclaimedAt()), e.Written+1), replacedAt != 0 || !heirFails
}

// unclaimedAt is when a series ends that no rule is going to take over. A rule that has just begun may have replaced it
// already, so then it must not last any longer than its last point.
func (e *estate) unclaimedAt() int64 {
	justBegan := func(h Handover) bool { return h.At <= e.Written && h.At > e.Written-e.Lateness }
	if slices.ContainsFunc(e.handovers, justBegan) {
		return e.Written + 1
	}
	return e.At
}

// likeness counts the labels of a series, with its name, that the heir's new series have too.
func (h *heir) likeness(ls model.Labels) (n int) {
	for name, value := range ls.All() {
		if h.novel[labels.Label{Name: string(name), Value: string(value)}] {
			n++
		}
	}
	return n
}

// heirsOf tries the rules that could give some of the series. Of the rules that have yet to begin, it also tries those that
// differ from the series in the fewest labels. There may be thousands of others, and a failing one must hold up nothing.
func (e *estate) heirsOf(ctx context.Context, series []model.Labels) (heirs []*heir, _ error) {
	conflicts, fewest := map[*Rule]int{}, math.MaxInt
	for _, h := range e.handovers {
		for _, r := range h.Rules {
			if conflicts[r] = r.fixedLabels().conflicts(series); conflicts[r] > 0 && h.At > e.Written {
				fewest = min(fewest, conflicts[r])
			}
		}
	}
	for _, h := range e.handovers {
		for _, r := range h.Rules {
			if mayBeRelabelled := h.At > e.Written && conflicts[r] == fewest; conflicts[r] > 0 && !mayBeRelabelled {
				continue
			}
			tried, err := e.try(ctx, r, h.At)
			if err == nil {
				err = e.findDrops(ctx, r, tried)
			}
			if err != nil {
				return nil, err
			}
			heirs = append(heirs, tried)
		}
	}
	slices.SortFunc(heirs, func(a, b *heir) int { return cmp.Compare(a.first, b.first) })
	return heirs, nil
}

// try evaluates a rule in the last window. One that fails by its own fault gives nothing.
func (e *estate) try(ctx context.Context, r *Rule, first int64) (*heir, error) {
	if e.heirs[r] != nil {
		return e.heirs[r], nil
	}
	vector, err := instant(ctx, e.store, r.Expr, e.Evaluated)
	if err == nil && len(vector) > 0 && first > e.Written {
		// A series that an earlier handover has yet to end would pass for a neighbour's.
		if cause := e.AwaitEarlier(e.metric); cause != nil {
			return nil, &OwedHandover{metric: e.metric, cause: cause}
		}
		err = e.findStored(ctx)
	}
	if e.policy.owes(err, true) {
		return nil, &OwedHandover{metric: e.metric, cause: owedBy(e.metric, err)}
	}
	if err = e.policy.giveUp(err); err != nil && !isFault(err) {
		return nil, err
	}
	h := &heir{first: first, rule: r.definition(), fails: err != nil, fixed: r.fixedLabels()}
	h.gives, h.novel = map[string]bool{}, map[labels.Label]bool{}
	change, _ := r.record(vector, rulestate.Rule{}, &output{at: e.Evaluated})
	for _, ls := range change.Appeared {
		if h.gives[string(ls)] = true; first > e.Written && !e.stored[string(ls)] {
			ls.Prometheus().Range(func(l labels.Label) { h.novel[l] = true })
		}
	}
	if e.heirs == nil {
		e.heirs = map[*Rule]*heir{}
	}
	e.heirs[r] = h
	return h, nil
}

// findDrops evaluates an heir in its own first window, to find the series that end before it.
// That needs complete input. If another rule has yet to write that, the heir marks them itself: see seams.go.
func (e *estate) findDrops(ctx context.Context, r *Rule, h *heir) error {
	isComplete := !slices.ContainsFunc(r.reads, func(s selector) bool { return h.first+s.ahead.Milliseconds() >= e.Watermark })
	if h.first <= e.Written || len(h.gives) == 0 || h.drops != nil || !isComplete || e.Graph.readsRules(r.reads) {
		return nil
	}
	kept, ok, err := r.seriesAt(ctx, e.store, h.first)
	if ok {
		h.drops = maps.Clone(h.gives)
		for _, ls := range kept {
			delete(h.drops, string(ls))
		}
	}
	return err
}

// findStored sets stored, which stays empty if the metric has too many series for a query.
func (e *estate) findStored(ctx context.Context) error {
	if e.stored != nil {
		return nil
	}
	expr, err := query.Prepare(fmt.Sprintf("{__name__=%q}", e.metric))
	if err != nil {
		return fault{err}
	}
	vector, err := instant(ctx, e.store, expr, e.Evaluated)
	if err != nil && !isFault(err) {
		return err
	}
	e.stored = make(map[string]bool, len(vector))
	for _, s := range vector {
		e.stored[string(model.FromPrometheus(s.Metric))] = true
	}
	return nil
}
