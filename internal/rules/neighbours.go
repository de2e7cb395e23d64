package rules

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// This file judges a group that is being saved against the other groups of its tenant.

// anchorSpread is how long after it is saved an anchored group may have its first window, so that the groups of one
// file do not all run at once.
const anchorSpread = 15 * time.Second

// A Neighbour is another group of a tenant.
type Neighbour struct {
	// Name includes the namespace.
	Name string
	Flow Flow
	// Text is its YAML.
	Text []byte
}

// AnchorBeside returns the Anchor for a group that is saved at a time, or 0 if it may keep its windows.
//
// If another group loses a metric that this one records, the old series last until this group's first window, because
// the rule may only have been renamed. The metric's readers wait as long. So a slow group that shares a metric begins at once.
func (g *Group) AnchorBeside(neighbours []Neighbour, now int64) int64 {
	shares := func(n Neighbour) bool { return slices.ContainsFunc(g.Rules, n.Flow.recordsMetricOf) }
	if g.Interval <= DefaultInterval || g.Interval > lookback || !slices.ContainsFunc(neighbours, shares) {
		return 0
	}
	return now + 1 + int64(xxh3.HashString(g.Name)%uint64(anchorSpread.Milliseconds()))
}

func (f Flow) recordsMetricOf(r *Rule) bool { return r.Recording && slices.Contains(f.records, r.Name) }

// CheckReadsAhead refuses a group if a rule would read ahead into what its own circle of groups writes. No window can
// wait for such points, because they wait for that window. So the rule would see them only when it is catching up.
func (g *Group) CheckReadsAhead(neighbours []Neighbour) error {
	if g.Ahead <= 0 && !slices.ContainsFunc(neighbours, Neighbour.readsAhead) {
		return nil // The circle takes time by the square of the groups that share a metric.
	}
	own := uint64(len(neighbours))
	flows := map[uint64]Flow{own: g.Flow()}
	for i, n := range neighbours {
		flows[uint64(i)] = n.Flow
	}
	graph := NewGraph(flows)
	circle, names := []*Group{g}, []string{"this group"}
	graph.InSameCycle(own, own) // This visits all that the group reads, and nothing else can be in its circle.
	for i, n := range neighbours {
		if graph.cycles.visits[uint64(i)] == nil || !graph.InSameCycle(own, uint64(i)) {
			continue
		}
		if other, _ := Parse(n.Text); other != nil {
			circle, names = append(circle, other), append(names, "group "+n.Name)
		}
	}
	for i, member := range circle {
		for _, reader := range member.Rules {
			if j, writer := reader.readsAheadInto(circle); writer != nil {
				return fmt.Errorf("rule %s of %s reads ahead of its window, by a negative offset or smoothed, into what rule %s of %s writes. "+
					"That is written only after this window, so the result would depend on timing. "+
					"Put the reader in a group that the writer's group does not read", reader.Name, names[i], writer.Name, names[j])
			}
		}
	}
	return nil
}

// readsAhead parses only a text that may spell out such a modifier: plainly, with an escaped letter or line break, in a binary
// value or in UTF-16.
func (n Neighbour) readsAhead() bool {
	text := bytes.ToLower(n.Text)
	signs := []string{"offset", "smoothed", `\x`, `\u`, "\\\n", "\\\r", "\\\xc2", "\\\xe2", "binary", "\x00"}
	if !slices.ContainsFunc(signs, func(sign string) bool { return bytes.Contains(text, []byte(sign)) }) {
		return false
	}
	g, _ := Parse(n.Text)
	return g != nil && g.Ahead > 0
}

// readsAheadInto returns a rule whose later windows r may read, and the place of its group.
func (r *Rule) readsAheadInto(groups []*Group) (int, *Rule) {
	if !slices.ContainsFunc(r.reads, func(s selector) bool { return s.ahead > 0 }) {
		return 0, nil
	}
	for _, read := range r.Reads() {
		for i, g := range groups {
			if at := slices.IndexFunc(g.Rules, func(writer *Rule) bool { return read.ahead > 0 && writer.MayBeSeenBy(read) }); at >= 0 {
				return i, g.Rules[at]
			}
		}
	}
	return 0, nil
}
