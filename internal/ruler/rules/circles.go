package rules

import (
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A Recorder is what one recording rule reads and writes. A Flow says that only of a whole group.
type Recorder struct {
	id    rulestate.RuleID
	name  string
	reads []selector
}

// Recorders returns the group's recording rules, given its ID.
func (g *Group) Recorders(id uint64) (recorders []Recorder) {
	for _, r := range g.Rules {
		if r.Recording {
			recorders = append(recorders, Recorder{rulestate.RuleID{Group: id, Key: r.Key}, r.Name, r.reads})
		}
	}
	return recorders
}

// Circles tells which recording rules feed each other, directly or not. It is safe for concurrent use. If it is nil, none do.
type Circles struct {
	// graph has each rule as a group of its own, under the number that places gives it.
	graph  *Graph
	places map[rulestate.RuleID]uint64

	mu      sync.Mutex
	reaches map[uint64]time.Duration
}

// NewCircles takes the recorders of all the groups in a Graph.Cycle. A rule may come once for each revision of its group.
func NewCircles(recorders []Recorder) *Circles {
	c := &Circles{places: map[rulestate.RuleID]uint64{}, reaches: map[uint64]time.Duration{}}
	flows := map[uint64]Flow{}
	for _, r := range recorders {
		place, known := c.places[r.id]
		if !known {
			place = uint64(len(c.places))
			c.places[r.id] = place
		}
		flows[place] = Flow{
			records: []string{r.name}, labels: [][]string{nil}, keys: []rulestate.RuleKey{r.id.Key}, reads: slices.Concat(flows[place].reads, r.reads),
		}
	}
	c.graph = NewGraph(flows)
	return c
}

// SetCircles tells the window which of its recording rules are in a circle. It needs that only if it has a gap or reads one.
func (w *Window) SetCircles(c *Circles) { w.circles = c }

// joins reports whether two rules are in the same circle.
func (c *Circles) joins(a, b rulestate.RuleID) bool {
	if c == nil {
		return false
	}
	first, hasFirst := c.places[a]
	second, hasSecond := c.places[b]
	return hasFirst && hasSecond && c.graph.inSameCycle(first, second)
}

// reach returns how far back the rules of a circle read each other, given one of them.
func (c *Circles) reach(id rulestate.RuleID) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	longest, known := c.reaches[c.places[id]]
	if known {
		return longest
	}
	members := c.graph.Cycle(c.places[id])
	written := metricNames{}
	for _, place := range members {
		written[c.graph.flows[place].records[0]] = struct{}{}
	}
	for _, place := range members {
		for _, s := range c.graph.flows[place].reads {
			if written.visibleTo(s) {
				longest = max(longest, s.reach)
			}
		}
	}
	for _, place := range members {
		c.reaches[place] = longest
	}
	return longest
}

// Cycle returns a group and those that it both feeds and is fed by, in order of ID.
func (g *Graph) Cycle(id uint64) []uint64 {
	members := []uint64{id}
	seen := map[uint64]bool{id: true}
	for i := 0; i < len(members); i++ {
		for _, d := range g.Dependencies(members[i]) {
			if !seen[d.ID] && g.inSameCycle(id, d.ID) {
				members = append(members, d.ID)
			}
			seen[d.ID] = true
		}
	}
	slices.Sort(members)
	return members
}
