package rules

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model/regex"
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
//
// If most rules may read most others, a link for each such pair would be too many. So a rule leads to the metrics that it
// names, and a metric to the rules that record it. Rules whose other selectors admit the same names share one node for those.
type Circles struct {
	rules   map[rulestate.RuleID]*circleNode
	metrics []*circleNode

	// mu guards the search, which is Tarjan's, and goes only as far as it is asked to.
	mu      sync.Mutex
	visited int
	stack   []*circleNode
}

// A circleNode is a rule, a metric, or the selectors of a rule that name no metric.
type circleNode struct {
	// name is the metric, or the one that the rule records.
	name string
	// reads are a rule's selectors.
	reads []selector
	next  []*circleNode
	// patterns has the matchers on the name of each such selector. The node leads to every metric that one of them admits.
	patterns [][]*labels.Matcher

	// low is the earliest visit that the node is known to reach, counted from 1. Once it is done, low names its circle.
	low  int
	done bool
	// reach is how far back the rules of its circle read each other.
	reach time.Duration
}

// NewCircles takes the recorders of all the groups in a Graph.Cycle. A rule may come once for each revision of its group.
func NewCircles(recorders []Recorder) *Circles {
	c := &Circles{rules: map[rulestate.RuleID]*circleNode{}}
	metrics := map[string]*circleNode{}
	for _, r := range recorders {
		if metrics[r.name] == nil {
			metrics[r.name] = &circleNode{name: r.name}
			c.metrics = append(c.metrics, metrics[r.name])
		}
		if c.rules[r.id] == nil {
			c.rules[r.id] = &circleNode{name: r.name}
			metrics[r.name].next = append(metrics[r.name].next, c.rules[r.id])
		}
		c.rules[r.id].reads = append(c.rules[r.id].reads, r.reads...)
	}
	shared := map[string]*circleNode{}
	for _, rule := range c.rules {
		var patterns [][]*labels.Matcher
		for _, s := range rule.reads {
			if s.name == "" {
				patterns = append(patterns, slices.DeleteFunc(slices.Clone(s.matchers), func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel }))
			} else if metric := metrics[s.name]; metric != nil {
				rule.next = append(rule.next, metric)
			}
		}
		if patterns != nil {
			key := fmt.Sprint(patterns)
			if shared[key] == nil {
				shared[key] = &circleNode{patterns: patterns}
			}
			rule.next = append(rule.next, shared[key])
		}
	}
	return c
}

// SetCircles tells the window which of its recording rules are in a circle. It needs that only if it has a gap or reads one.
func (w *Window) SetCircles(c *Circles) { w.circles = c }

// joins reports whether two rules are in the same circle.
func (c *Circles) joins(a, b rulestate.RuleID) bool {
	if c == nil || c.rules[a] == nil || c.rules[b] == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.visit(c.rules[a]).low == c.visit(c.rules[b]).low
}

// reach returns how far back the rules of a circle read each other, given one of them.
func (c *Circles) reach(id rulestate.RuleID) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.visit(c.rules[id]).reach
}

// visit searches from a node, unless that has been begun, and returns it.
func (c *Circles) visit(n *circleNode) *circleNode {
	if n.low != 0 {
		return n
	}
	c.visited++
	order, depth := c.visited, len(c.stack)
	n.low = order
	c.stack = append(c.stack, n)
	follow := func(to *circleNode) {
		if !c.visit(to).done {
			n.low = min(n.low, to.low)
		}
	}
	for _, to := range n.next {
		follow(to)
	}
	var allowance regex.Allowance
	for _, pattern := range n.patterns {
		matchers := regex.AppendMatchers(nil, pattern)
		for _, metric := range c.metrics {
			// A name is matched only if a link to it could change the result.
			matters := metric.low == 0 || (!metric.done && metric.low < n.low)
			if matters && mayAdmit(&allowance, matchers, model.MetricNameLabel, metric.name) {
				follow(metric)
			}
		}
	}
	if n.low == order {
		reach := reachAmong(c.stack[depth:])
		for _, member := range c.stack[depth:] {
			member.low, member.done, member.reach = order, true, reach
		}
		c.stack = c.stack[:depth]
	}
	return n
}

// reachAmong returns how far back the rules among the nodes of a circle read each other.
func reachAmong(members []*circleNode) (longest time.Duration) {
	written := metricNames{}
	for _, n := range members {
		written[n.name] = struct{}{}
	}
	for _, n := range members {
		for _, s := range n.reads {
			if written.visibleTo(s) {
				longest = max(longest, s.reach)
			}
		}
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
