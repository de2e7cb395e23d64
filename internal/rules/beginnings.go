package rules

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// Each group has its own phase, so a new rule may have a window before the new recording rule that it reads has had one.
// It would then take series for absent that have only not begun. Such a rule *precedes its input*, and is passed over:
// its alerts and series stay as they were. A recording rule that is passed over has not begun either, so the same goes
// for its readers. All other rules are evaluated, in the same group too.
//
// Passing a rule over also blinds it to the series that are there. So a running recorder that is given a new input is
// evaluated all the same, unless it reads nothing else and would record a default. So is a new rule whose every output
// depends on one series. Their readers still know that a part of their output has not begun. See also stand_ins.go.
//
// Nobody waits for a group that is slower than the lookback, whose series are absent most of the time, or for one in
// its own cycle, since one of them must begin.

// A Past is what was known of a group at some time, and when it began to record that.
type Past struct {
	Flow Flow
	// First is the group's first window or 0, and Added has those of the rules that were added to it later.
	First int64
	Added map[rulestate.RuleKey]int64
	// ChangedAt is when the group had last been made or edited.
	ChangedAt int64
	// Recipes may have to parse the group.
	Recipes func() Recipes
}

// Beginnings find the rules of one group that precede their input in one window.
type Beginnings struct {
	Graph *Graph
	// Lateness is the tenant's. A window knows of the changes that were made up to that long after it.
	Lateness int64
	// PastOf describes a group as of a window.
	PastOf func(ctx context.Context, group uint64, window int64) (Past, error)

	passedOver map[ruleWindow]bool
	absent     map[selectorWindow]bool
}

type ruleWindow struct {
	group  uint64
	key    rulestate.RuleKey
	window int64
	// isRecorder and keepsSeriesApart are set when the question is whether to evaluate the rule, and not whether all
	// of its output has begun.
	isRecorder, keepsSeriesApart bool
}

type selectorWindow struct {
	query  string
	window int64
}

// A reader is a rule in one of its windows.
type reader struct {
	ruleWindow
	reads []lookup
	// addedAt is when the rule was made, and changedAt the latest that it may have been edited.
	addedAt, changedAt int64
}

// An input is a recording rule that a selector may read.
type input struct {
	recipe
	group     uint64
	key       rulestate.RuleKey
	changedAt int64
	// hasRun says that it has had a window.
	hasRun bool
}

// inputs are sorted by how far they have got in a window.
type inputs struct{ pending, running, ceased []input }

// precedesInput reports whether a rule is to be passed over in a lane's next window. Without Beginnings none is.
func (b *Beginnings) precedesInput(ctx context.Context, store Querier, state *rulestate.Group, r *Rule) (bool, error) {
	if b == nil {
		return false, nil
	}
	reader, err := b.readerOf(ctx, state, r)
	if err != nil {
		return false, err
	}
	return b.passesOver(ctx, store, reader)
}

func (b *Beginnings) readerOf(ctx context.Context, state *rulestate.Group, r *Rule) (reader, error) {
	own, err := b.PastOf(ctx, state.GroupID(), state.Next)
	at := ruleWindow{state.GroupID(), r.Key, state.Next, r.Recording, r.analysis.keepsSeriesApart()}
	return reader{ruleWindow: at, reads: r.lookups(), addedAt: state.Rule(r.Key).Since, changedAt: own.ChangedAt}, err
}

// cameBy reports whether a reader's first window after some change already knew of an input.
func (b *Beginnings) cameBy(in input, r reader, change int64) bool {
	return in.changedAt <= change+b.Graph.flows[r.group].Interval.Milliseconds()+b.Lateness
}

func (b *Beginnings) passesOver(ctx context.Context, store Querier, r reader) (bool, error) {
	if passed, known := b.passedOver[r.ruleWindow]; known {
		return passed, nil
	}
	if b.passedOver == nil {
		b.passedOver, b.absent = map[ruleWindow]bool{}, map[selectorWindow]bool{}
	}
	b.passedOver[r.ruleWindow] = false // A rule that reads itself finds this.
	for _, s := range r.reads {
		lacks, err := b.lacks(ctx, store, r, s)
		if err != nil {
			delete(b.passedOver, r.ruleWindow)
			return false, err
		}
		if lacks {
			b.passedOver[r.ruleWindow] = true
			return true, nil
		}
	}
	return false, nil
}

// lacks reports whether a selector would miss series only because their rule has not begun.
func (b *Beginnings) lacks(ctx context.Context, store Querier, r reader, s lookup) (bool, error) {
	in, err := b.inputsOf(ctx, store, r, s)
	if err != nil {
		return false, err
	}
	for _, p := range in.pending {
		isSame := func(other input) bool { return other.hasRun && other.key == p.key && other.expr == p.expr }
		lacks := false
		switch {
		case slices.ContainsFunc(in.running, isSame):
		case slices.ContainsFunc(in.ceased, isSame):
			// The input is between two groups. What it lacked before it moved is really absent.
			lacks, err = b.hasLapsed(ctx, store, s, p.fixed, p.changedAt, r.window)
		case b.cameBy(p, r, r.addedAt):
			// Both are new. The reader awaits each such input, unless a sender or an older rule has been writing its series.
			if !r.keepsSeriesApart {
				lacks, err = b.isAbsent(ctx, store, s, p.fixed, min(p.changedAt-1, r.window), r.window)
			}
		case len(in.running) > 0:
		case b.cameBy(p, r, r.changedAt) && (!r.isRecorder || s.leavesOnlyDefault):
			// The reader may have been turned to a new input.
			lacks, err = b.isAbsent(ctx, store, s, nil, r.window)
		default:
			// The input may be replacing another rule.
			lacks, err = b.hasLapsed(ctx, store, s, nil, p.changedAt, r.window)
		}
		if lacks || err != nil {
			return lacks, err
		}
	}
	return false, nil
}

func (b *Beginnings) inputsOf(ctx context.Context, store Querier, r reader, s lookup) (inputs, error) {
	return b.inputsAmong(ctx, store, r, s, b.Graph.suppliers(r.group, s.name))
}

func (b *Beginnings) inputsAmong(ctx context.Context, store Querier, r reader, s lookup, groups []uint64) (all inputs, _ error) {
	for _, id := range groups {
		if id != r.group && !b.Graph.awaitsBeginning(r.group, id) {
			all.running = append(all.running, input{})
			continue
		}
		past, err := b.PastOf(ctx, id, r.window)
		if err != nil {
			return inputs{}, err
		}
		f := past.Flow
		for i, key := range f.keys[:len(f.records)] {
			if f.records[i] != s.name || !past.Recipes()[key].fixed.mayMatch(s) {
				continue
			}
			in := input{recipe: past.Recipes()[key], group: id, key: key, changedAt: past.ChangedAt}
			in.hasRun = past.First != 0 && max(past.First, past.Added[key]) <= r.window
			if until, ends := f.until[key]; ends && r.window > until-f.Interval.Milliseconds() {
				all.ceased = append(all.ceased, in)
				continue
			}
			pending := id != r.group && !in.hasRun
			if !pending {
				last := f.windowFrom(id, r.window+1) - f.Interval.Milliseconds()
				itself := reader{ruleWindow: ruleWindow{group: id, key: key, window: last}, reads: in.reads, addedAt: past.addedAt(key), changedAt: past.ChangedAt}
				if pending, err = b.passesOver(ctx, store, itself); err != nil {
					return inputs{}, err
				}
			}
			if pending {
				all.pending = append(all.pending, in)
			} else {
				all.running = append(all.running, in)
			}
		}
	}
	return all, nil
}

// addedAt returns the latest time at which a recording rule may have been made.
func (p Past) addedAt(key rulestate.RuleKey) int64 {
	if p.First == 0 {
		return p.ChangedAt
	}
	return min(max(p.First, p.Added[key]), p.ChangedAt)
}

// hasLapsed reports whether a selector found series with some labels before a change, and finds none in a window.
func (b *Beginnings) hasLapsed(ctx context.Context, store Querier, s lookup, fixed fixedLabels, changedAt, window int64) (bool, error) {
	if absent, err := b.isAbsent(ctx, store, s, fixed, window); !absent {
		return false, err
	}
	before := min(changedAt-1, window)
	if wasAbsent, err := b.isAbsent(ctx, store, s, fixed, before); !wasAbsent {
		return err == nil, err
	}
	return b.isBetweenRecorders(ctx, store, s.name, before, window)
}

// isBetweenRecorders reports whether a metric has no series at all in a window, but had some shortly before a change.
// An earlier change has then perhaps moved its rule to a group that was edited again before its first window.
func (b *Beginnings) isBetweenRecorders(ctx context.Context, store Querier, metric string, before, window int64) (bool, error) {
	if absent, err := b.findsNothing(ctx, store, fmt.Sprintf("count({__name__=%q})", metric), window); !absent {
		return false, err
	}
	recent := fmt.Sprintf("count(last_over_time({__name__=%q}[%dms]))", metric, lookback.Milliseconds())
	wasAbsent, err := b.findsNothing(ctx, store, recent, before)
	return !wasAbsent, err
}

// isAbsent reports whether, at any of the given times, a selector finds no series that has some labels.
func (b *Beginnings) isAbsent(ctx context.Context, store Querier, s lookup, fixed fixedLabels, times ...int64) (bool, error) {
	narrowed := parser.VectorSelector{LabelMatchers: slices.Clone(s.equal)}
	for _, l := range fixed {
		narrowed.LabelMatchers = append(narrowed.LabelMatchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	}
	text := fmt.Sprintf("count(%s)", &narrowed)
	if s.back > 0 && s.back < lookback {
		text = fmt.Sprintf("count(last_over_time(%s[%dms]))", &narrowed, max(s.back.Milliseconds(), 1))
	}
	return b.findsNothing(ctx, store, text, times...)
}

// findsNothing reports whether a query's result is empty at any of the given times.
func (b *Beginnings) findsNothing(ctx context.Context, store Querier, text string, times ...int64) (bool, error) {
	for _, at := range times {
		key := selectorWindow{text, at}
		if _, known := b.absent[key]; !known {
			expr, err := query.Prepare(text)
			if err != nil {
				return false, fault{err}
			}
			found, err := instant(ctx, store, expr, at)
			if err != nil {
				return false, err
			}
			b.absent[key] = len(found) == 0
		}
		if b.absent[key] {
			return true, nil
		}
	}
	return false, nil
}

// awaitsBeginning reports whether a group's rules are passed over for the sake of another's.
func (g *Graph) awaitsBeginning(reader, recorder uint64) bool {
	return g.flows[recorder].Interval <= lookback && !g.InSameCycle(reader, recorder)
}

// InputsBegin returns, for each group, a time by which all that it reads has begun to be recorded. From then on it needs
// no Beginnings. changedAt says when a group was last made, edited or deleted.
func (g *Graph) InputsBegin(changedAt func(group uint64) int64) func(reader uint64) int64 {
	var mu sync.Mutex
	known := map[uint64]int64{}
	var find func(uint64) int64
	find = func(reader uint64) int64 {
		latest, ok := known[reader]
		if ok {
			return latest
		}
		for _, d := range g.Dependencies(reader) {
			if d.Named && g.awaitsBeginning(reader, d.ID) {
				latest = max(latest, max(changedAt(d.ID), find(d.ID))+g.flows[d.ID].Interval.Milliseconds())
			}
		}
		known[reader] = latest
		return latest
	}
	return func(reader uint64) int64 {
		mu.Lock()
		defer mu.Unlock()
		return find(reader)
	}
}
