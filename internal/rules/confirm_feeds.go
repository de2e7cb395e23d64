package rules

import (
	"context"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// An aggregate of recorded series cannot tell from those which are still to be written, so it would have to wait for the whole of
// its recorders. One pod that ends would then delay the pages of every service.
//
// So a recorder that waits for confirmation writes ahead all that its young gaps cannot reach, and says in a *feed* what it has
// kept back. A reader in any lane or group awaits only that. If the reader is a recorder too, it passes that on in its own feed.
//
// The invariant: a feed stays true, since records are never replaced. It covers only windows that the watermark has passed.

// maxKeptBack bounds what a feed says to other lanes.
const maxKeptBack = 100

// A Feed says that a metric's recorders have written all their series in the windows before a time, but for some.
type Feed struct {
	Before   int64      `json:"before"`
	KeptBack []KeptBack `json:"kept_back,omitempty"`
	// since is the lane's next window at the time.
	since int64
}

// KeptBack stands for the series that have at least some labels, from a window on.
type KeptBack struct {
	Labels model.Labels `json:"labels,omitempty"`
	From   int64        `json:"from"`
}

// A Supplier is another lane that has yet to write what a lane may read.
type Supplier struct {
	Outputs Outputs
	// Next is the time before which it has written all. Feeds are by metric.
	Next  int64
	Feeds map[string]Feed
}

// Feeds returns those of the metrics that a lane records.
func (p *EarlyProgress) Feeds(g *Group, next int64) (feeds map[string]Feed) {
	if len(p.rules) == 0 {
		return nil
	}
	for metric, recorders := range g.recorders() {
		if f := p.feedOf(recorders, next); f.Before > next {
			if feeds == nil {
				feeds = map[string]Feed{}
			}
			feeds[metric] = f.bounded()
		}
	}
	return feeds
}

// feedOf joins the feeds of some rules. It is zero unless each has one.
func (p *EarlyProgress) feedOf(recorders []*Rule, next int64) (all Feed) {
	for i, r := range recorders {
		own := p.rules[r.Key]
		if own == nil || own.feed.Before == 0 || own.feed.since > next { // The lane has been rewound.
			return Feed{}
		}
		if i == 0 || own.feed.Before < all.Before {
			all.Before = own.feed.Before
		}
		all.KeptBack = append(all.KeptBack, own.feed.KeptBack...)
	}
	return all
}

// bounded keeps back more if the list is too long, by leaving out the label with the most values.
func (f Feed) bounded() Feed {
	for len(f.KeptBack) > maxKeptBack {
		values := map[string]map[string]bool{}
		for _, k := range f.KeptBack {
			for name, value := range k.Labels.All() {
				if values[string(name)] == nil {
					values[string(name)] = map[string]bool{}
				}
				values[string(name)][string(value)] = true
			}
		}
		var others labelFilter
		if len(values) > 0 {
			byValues := func(a, b string) int { return len(values[a]) - len(values[b]) }
			others.names = []string{slices.MaxFunc(slices.Sorted(maps.Keys(values)), byValues)}
		}
		var coarser keptBackSet
		for _, k := range f.KeptBack {
			coarser.add(others, k)
		}
		f.KeptBack = coarser.list()
	}
	return f
}

// A keptBackSet finds the first window from which an output is kept back. The zero value is empty.
type keptBackSet struct {
	from map[string]int64
	// filters has each set of names that some of them have.
	filters map[string]labelFilter
}

// add keeps only some of the labels.
func (s *keptBackSet) add(kept labelFilter, k KeptBack) {
	if s.from == nil {
		s.from, s.filters = map[string]int64{}, map[string]labelFilter{}
	}
	key, filter := kept.project(k.Labels), labelFilter{only: true}
	for name := range model.Labels(key).All() {
		filter.names = append(filter.names, string(name))
	}
	if from, known := s.from[key]; !known || k.From < from {
		s.from[key], s.filters[strings.Join(filter.names, "\x00")] = k.From, filter
	}
}

func (s *keptBackSet) has(output model.Labels, window int64) bool {
	for _, filter := range s.filters {
		if from, ok := s.from[filter.project(output)]; ok && from <= window {
			return true
		}
	}
	return false
}

func (s *keptBackSet) list() (all []KeptBack) {
	for _, key := range slices.Sorted(maps.Keys(s.from)) {
		all = append(all, KeptBack{model.Labels(key), s.from[key]})
	}
	return all
}

// mayHave reports whether a selector may read some of the series that are kept back.
func (k KeptBack) mayHave(read Read) bool {
	return !slices.ContainsFunc(read.Matchers, func(m *labels.Matcher) bool {
		value := string(k.Labels.Get(m.Name))
		return value != "" && !strings.Contains(value, ",") && !m.Matches(value) // A matcher may accept one of a tag's several values.
	})
}

// fedInputs says how far the records that a rule reads have been written.
type fedInputs struct {
	// through is the last window for which only keptBack is lacking.
	through  int64
	keptBack keptBackSet
	// own are the selectors that read the rule's own lane, whose feeds come only in the course of the pass.
	own []Read
}

func (in *fedInputs) add(r *Rule, read Read, f Feed) {
	kept, _ := r.influenceOf(read)
	for _, k := range f.KeptBack {
		if k.mayHave(read) {
			in.keptBack.add(kept, k)
		}
	}
}

// ownRecorders returns the rules of the lane whose series a selector can read.
func (e *EarlyPass) ownRecorders(s selector) []*Rule {
	return slices.DeleteFunc(slices.Clone(e.Group.Rules), func(r *Rule) bool {
		return !r.Recording || !r.In(e.State.Members) || !s.sees(r.Name, true)
	})
}

// isReadInLane reports whether a rule of the lane can read a recorder's series.
func (e *EarlyPass) isReadInLane(recorder *Rule) bool {
	return slices.ContainsFunc(e.Group.Rules, func(r *Rule) bool {
		return r.In(e.State.Members) && slices.ContainsFunc(r.reads, func(s selector) bool { return s.sees(recorder.Name, true) })
	})
}

// mayFeed reports whether the lane's rules make and take feeds. Around an edit, a series may yet be replaced by one with other labels.
func (e *EarlyPass) mayFeed() bool {
	return e.Waits && e.Group.Ahead == 0 && e.EndedAt == 0 && e.EditedAt < e.State.Last
}

// inputsOf returns nil unless a rule can go by feeds in the lane's next window. The earlier rules must have been planned.
func (e *EarlyPass) inputsOf(r *Rule, progress *EarlyProgress) *fedInputs {
	if !e.mayFeed() {
		return nil
	}
	in := &fedInputs{through: e.lastBehind(e.Outlook.Tenant)}
	for _, read := range r.Reads() {
		s := read.selector()
		for _, lane := range e.Suppliers {
			if lane.Outputs.seenBy(s) {
				in.through = min(in.through, e.lastBehind(max(lane.Next, lane.Feeds[s.name].Before)+e.Wait))
				in.add(r, read, lane.Feeds[s.name])
			}
		}
		own := e.ownRecorders(s)
		for _, recorder := range own {
			if progress.rules[recorder.Key] == nil { // It writes nothing ahead.
				return nil
			}
			in.through = min(in.through, progress.rules[recorder.Key].last)
		}
		if len(own) > 0 {
			in.own = append(in.own, read)
		}
	}
	if in.through < e.State.Next {
		return nil
	}
	return in
}

// takeOwnFeeds reports whether the recorders of the replay's own lane have come as far as was planned.
func (e *replay) takeOwnFeeds(progress *EarlyProgress) bool {
	if e.fed == nil {
		return true
	}
	for _, read := range e.fed.own {
		f := progress.feedOf(e.ownRecorders(read.selector()), e.State.Next)
		if f.Before <= e.fed.through {
			return false
		}
		e.fed.add(e.rule, read, f)
	}
	return true
}

// makeFeed follows a recorder's replay that has written all it could in the windows before a time.
func (e *replay) makeFeed(ctx context.Context, before int64) (Feed, error) {
	interval := e.Group.Interval.Milliseconds()
	before = min(before, e.lastBehind(e.Outlook.Tenant)+interval)
	if !e.mayFeed() || e.base.next > e.State.Next || before <= e.State.Next {
		return Feed{}, nil
	}
	var all keptBackSet
	if e.fed != nil {
		for _, k := range e.fed.keptBack.list() {
			all.add(labelFilter{}, k)
		}
	}
	var failure error
	windows := int((before - e.State.Next + interval - 1) / interval)
	add := func(kept labelFilter, ls model.Labels, among func(*gapIndex) []query.LaggingSeries) {
		first := sort.Search(windows, func(i int) bool {
			wait, err := e.confirmer.youngest(ctx, watermark.Span{From: e.State.Next, To: e.window(i)}, among)
			if err != nil {
				failure = err
			}
			return wait != nil
		})
		if first < windows {
			all.add(kept, KeptBack{ls, e.window(first)})
		}
	}
	add(labelFilter{}, nil, func(*gapIndex) []query.LaggingSeries { return nil }) // The gaps may be unknown.
	for _, found := range e.confirmer.found {
		for i, s := range found.series {
			add(found.kept, s.Labels, func(x *gapIndex) []query.LaggingSeries {
				if x != found {
					return nil
				}
				return x.series[i : i+1]
			})
		}
	}
	if failure != nil {
		return Feed{}, failure
	}
	return Feed{Before: before, KeptBack: all.list(), since: e.State.Next}, nil
}

// ChangesAChain reports whether an edit changes a recorder that reads other rules, given the rules that it leaves as they are.
// What such a recorder has written ahead only its own revision can finish: see outlastEdits.
func (g *Group) ChangesAChain(graph *Graph, s *Succession) bool {
	return slices.ContainsFunc(g.Rules, func(r *Rule) bool { return r.Recording && !s.Lasting[r.Key] && graph.readsRules(r.reads) })
}
