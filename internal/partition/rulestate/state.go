// Package rulestate is the replicated memory of the rule groups that live on
// one partition: how far each has been evaluated, its pending and firing alerts,
// and the pages that Alertmanager has yet to hear of.
//
// A State is a pure function of the partition's log. It keeps these invariants:
//
//   - Every change to a group names the window that it expects to be next, and is
//     refused otherwise. So each window counts once and in order, whoever led.
//     Only a Rewind, after a wrong date, has windows evaluated again. A Look adds
//     the spells that they have missed.
//   - An alert that starts to fire opens a Page in the same change, and closes it
//     when it stops. A page outlives its alert, rule and group until it is discarded.
//   - An alert may start or stop firing ahead of its group's windows, which then do not page for it again. See early.go.
//   - Each rule is in one lane of its group, and lanes that have come equally far are one. See lanes.go.
//   - A group that was removed is never brought back by a leader whose catalog is older.
//   - Groups and pages are immutable once handed out; a change replaces them.
//
// docs/formats/rule-state.md describes the entries and the snapshot.
package rulestate

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A Group is the state of one rule group, or of one of its lanes. Windows are named by the time of the
// data that they evaluate.
type Group struct {
	// ID is the catalog version that created the group. A side lane has an ID of its own, and its group's in Of.
	ID, Of uint64
	// Members are the rules that the lane evaluates. See lanes.go.
	Members Members
	Tenant  string
	// Revision is the catalog version of the definition in force.
	Revision uint64
	// First and Last are the earliest and latest windows evaluated, or 0.
	First, Last int64
	// Next is the window to come. All that earlier windows wrote is acknowledged.
	Next int64
	// Delay is how long after a window the group means to wait for it.
	Delay int64
	// Left is what Next was before the last Rewind that was to be remembered, and SetBack how far that set Last back.
	Left, SetBack int64
	// DoubtedUntil is the latest time at which a spell that begins may be due to a recovery, or 0. See held.go.
	DoubtedUntil int64
	// LookedAt is the time up to which the lane has looked again at the windows that late writes have reached. See look.go.
	LookedAt int64
	// Paces are written only at cluster version 8.
	Paces Paces
	// Rules are sorted by key.
	Rules []Rule
}

// Rule returns the state of a rule, which is empty if the group has no such rule.
func (g *Group) Rule(key RuleKey) Rule {
	if i, ok := g.find(key); ok {
		return g.Rules[i]
	}
	return Rule{Key: key}
}

func (g *Group) find(key RuleKey) (int, bool) {
	return slices.BinarySearchFunc(g.Rules, key, func(r Rule, key RuleKey) int { return cmp.Compare(r.Key, key) })
}

// RuleKey identifies a rule within its group, across revisions.
type RuleKey uint64

// A RuleID identifies a rule within the cluster.
type RuleID struct {
	Group uint64
	Key   RuleKey
}

// A Rule is the state of one rule. Its maps are keyed by encoded labels.
type Rule struct {
	Key RuleKey
	// Name is the hash of an alerting rule's name. It is 0 for a recording rule, and for one that was last defined before cluster version 3.
	Name uint64
	// Since is when the rule was added, or the one of the same name that it replaced.
	Since int64
	// First is the first window of a recording rule that was added to a running group at cluster version 3, and otherwise 0.
	First int64
	// Retired marks a rule that is no longer defined, but whose outputs have
	// still to be marked stale, or whose gap is kept.
	Retired bool
	// Error is why the rule failed in the last window.
	Error  string
	Alerts map[string]Alert
	// Early has the latest transition of each alert that has made one ahead of the group's windows.
	Early map[string]Transition
	// Outputs are the series that a recording rule wrote last.
	Outputs map[string]struct{}
	// Gap is zero unless the rule's output has been short.
	Gap Gap
	// Results are those of a recording rule.
	Results Results
	// Definition is a hash of all that decides the rule's results and its windows, which it has had from the window DefinedAt on.
	// Both are 0 if it was last defined before cluster version 12.
	Definition uint64
	DefinedAt  int64
	// Unjudged spans the windows of an alerting rule that are to be looked at again, since it had no result in them.
	Unjudged watermark.Span
	// Unwritten spans its latest windows in which ALERTS may lack an alert that has paged, for lack of room.
	Unwritten watermark.Span
}

// spent reports whether a rule is retired and has nothing left to keep.
func (r Rule) spent() bool { return r.Retired && len(r.Outputs) == 0 && r.Gap.IsZero() }

// AddedAfter returns the First of each rule for which that is later than a time, or nil if there is none.
func (g *Group) AddedAfter(t int64) (added map[RuleKey]int64) {
	for _, r := range g.Rules {
		if r.First > max(t, 0) {
			if added == nil {
				added = map[RuleKey]int64{}
			}
			added[r.Key] = r.First
		}
	}
	return added
}

// An Alert is pending or firing.
type Alert struct {
	Labels, Annotations model.Labels
	Value               float64
	// ActiveAt is the first window of the breach.
	ActiveAt int64
	// FiredAt is 0 while the alert is pending.
	FiredAt int64
	// KeptSince is the first window without the breach, while keep_firing_for runs.
	KeptSince int64
	// Hole is zero unless it holds the alert's page.
	Hole Hole
	// TakesOverAt is for the page that it opens.
	TakesOverAt int64

	page uint64
}

// Firing reports whether the alert has outlasted its rule's "for".
func (a Alert) Firing() bool { return a.FiredAt != 0 }

// A State is the rule state of one partition. It is safe for concurrent reads beside Apply.
type State struct {
	mu     sync.RWMutex
	groups map[uint64]*Group
	ahead  map[uint64]*Ahead
	// sideLanes has the IDs of each group's, in order.
	sideLanes map[uint64][]uint64
	// removedAt is the newest catalog version on whose word a group was removed.
	removedAt uint64
	// removals are the latest, oldest first. unlistedAt is removedAt for the others. See removals.go.
	removals   []removal
	unlistedAt uint64
	outbox     outbox
	// announcements are by tenant and labels.
	announcements map[string]Announcement
	// turns are by tenant and destination.
	turns map[string]map[uint64]int64
	// outages are by tenant.
	outages map[string][]watermark.Span
	// askers are in the order of the log.
	askers []Asker
	// formerGaps are by group and rule. See former_gaps.go.
	formerGaps      map[uint64]map[RuleKey]FormerGap
	gapsForgottenAt uint64
}

// New returns an empty rule state.
func New() *State {
	return &State{
		groups: map[uint64]*Group{}, ahead: map[uint64]*Ahead{}, formerGaps: map[uint64]map[RuleKey]FormerGap{},
		outbox: outbox{pages: map[string]map[uint64]*Page{}}, announcements: map[string]Announcement{},
		sideLanes: map[uint64][]uint64{}, turns: map[string]map[uint64]int64{}, outages: map[string][]watermark.Span{},
	}
}

// Group returns the state of a lane, or nil. A group's own ID is that of its main lane.
func (s *State) Group(id uint64) *Group {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.groups[id]
}

// Groups returns every lane of every group, in no order.
func (s *State) Groups() []*Group {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Collect(maps.Values(s.groups))
}

// Apply applies one log entry, and keeps no part of it. The result is a []bool
// that tells for each of the entry's operations whether it took effect, or an
// error if the entry is malformed and none did.
func (s *State) Apply(entry []byte) any {
	ops, err := decodeEntry(entry)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	applied := make([]bool, len(ops))
	for i, op := range ops {
		applied[i] = op.apply(s)
	}
	return applied
}

// DeleteTenant forgets a tenant's groups and pages, on the word of a catalog version that no longer holds them. Whoever
// proposes it resolves the pages, since no later tenant of the name may inherit them. Like Apply, it follows the log.
func (s *State) DeleteTenant(tenant string, catalog uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, g := range s.groups {
		if g.Tenant == tenant && g.IsMain() {
			s.remove(id, catalog)
		}
	}
	maps.DeleteFunc(s.announcements, func(_ string, a Announcement) bool { return a.Tenant == tenant })
	delete(s.outbox.pages, tenant)
	delete(s.turns, tenant)
	delete(s.outages, tenant)
	s.askers = slices.DeleteFunc(s.askers, func(a Asker) bool { return a.Tenant == tenant })
	for _, f := range s.allFormerGaps() {
		if f.Tenant == tenant {
			s.forgetFormerGap(f.Rule)
		}
	}
	s.removedAt = max(s.removedAt, catalog)
}
