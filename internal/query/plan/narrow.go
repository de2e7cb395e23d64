package plan

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"github.com/harborlight/tidemark/internal/query/kernel"
)

// In x{pod="a"} * on (pod) group_left kube_pod_info, only one pod's info can find a match. So a narrowed plan copies
// the matchers on a join's labels to its other side, if that is a bare selector. Under a function, the series that are
// left out could have caused an error or a warning.
//
// They can cause one error even so: PromQL fails if two series of the "one" side have the same key, whether or not that
// key is matched. So the nodes also list the keys of that whole side, which takes no point to be read. If any two are
// alike, the narrowed plan gives up, and the plain one finds out whether they have values at the same step.

// ErrKeysRepeat says that a narrowed plan cannot tell whether PromQL allows one of its joins.
var ErrKeysRepeat = errors.New("series of a join's one side have the same key")

// maxNarrowed bounds the selectors of a plan that is narrowed, the joins and other stages of each, and their matchers.
const maxNarrowed = 16

// A keyCheck asks for the keys of all that a leaf selected before it was narrowed.
type keyCheck struct {
	leaf     *chain
	matchers []*labels.Matcher
	on       []string
}

// Narrowed returns the plan that reads less of its joins' sides, or nil. Only nodes of this release can run it.
// A matcher on the tenant's replica label cannot be copied, since it changes how pairs are read.
func (p *Plan) Narrowed(replicaLabel string) *Plan {
	if p.narrowed == nil || slices.ContainsFunc(p.narrowed.copied, func(m *labels.Matcher) bool { return m.Name == replicaLabel }) {
		return nil
	}
	return p.narrowed
}

// narrowSides narrows each side of an operator by the other, as far as the operator allows.
func (p *Plan) narrowSides(e *parser.BinaryExpr, left, right node) {
	m := e.VectorMatching
	if !m.On || e.Op == parser.LOR || len(p.leaves) > maxNarrowed || len(m.MatchingLabels) > maxNarrowed {
		return
	}
	p.narrow(right, left, m.MatchingLabels, m.Card == parser.CardOneToOne || m.Card == parser.CardManyToOne)
	if e.Op != parser.LUNLESS {
		p.narrow(left, right, m.MatchingLabels, m.Card == parser.CardOneToMany)
	}
}

func (p *Plan) narrow(side, other node, on []string, isOneSide bool) {
	c, ok := side.(*chain)
	if !ok || !c.givesSeries() || c.pipeline.Window.Func != kernel.Latest || len(c.pipeline.Stages) > 0 {
		return
	}
	own := c.selector.matchers
	copies := slices.DeleteFunc(certainMatchers(other, maxNarrowed), func(m *labels.Matcher) bool {
		isNamed := slices.ContainsFunc(own, func(o *labels.Matcher) bool { return o.Name == m.Name && isSelective(o) })
		return isNamed || !isSelective(m) || !slices.Contains(on, m.Name)
	})
	p.copied = append(p.copied, copies...)
	if len(copies) == 0 || !p.narrows {
		return
	}
	c.selector.matchers = slices.Concat(own, copies)
	if isOneSide {
		p.keyChecks = append(p.keyChecks, keyCheck{c, own, on})
	}
}

func isSelective(m *labels.Matcher) bool {
	if m.Type == labels.MatchRegexp {
		return m.Value != ".*" && m.Value != ".+"
	}
	return m.Type == labels.MatchEqual && m.Value != ""
}

// certainMatchers returns some matchers that all of a node's rows pass. It looks no deeper than so many nodes.
func certainMatchers(n node, depth int) []*labels.Matcher {
	if depth == 0 {
		return nil
	}
	switch n := n.(type) {
	case *scalarOperation:
		return certainMatchers(n.to, depth-1)
	case *aggregation:
		return survivors(certainMatchers(n.of, depth-1), n.spec.Keeps)
	case *chain:
		return n.certainMatchers(depth)
	}
	return nil
}

func (c *chain) certainMatchers(depth int) (certain []*labels.Matcher) {
	if m, ok := c.source.(*merged); ok {
		certain = certainMatchers(m.node, depth-1)
	} else if c.selector != nil && len(c.selector.matchers) <= maxNarrowed {
		certain = survivors(slices.Clone(c.selector.matchers), func(name string) bool { return !schema.IsMetadataLabel(name) })
	}
	if len(c.pipeline.Stages) > maxNarrowed {
		return nil
	}
	for _, s := range c.pipeline.Stages {
		certain = survivors(certain, s.Keeps)
	}
	return survivors(certain, c.pipeline.Aggregation.Keeps)
}

func survivors(matchers []*labels.Matcher, keeps func(name string) bool) []*labels.Matcher {
	return slices.DeleteFunc(matchers, func(m *labels.Matcher) bool { return !keeps(m.Name) })
}

func (k keyCheck) scan(g kernel.Grid, lookback time.Duration) Scan {
	s := k.leaf.scan(k.leaf.selector.grid(g), lookback)
	s.Matchers, s.KeysOn = k.matchers, k.on
	return s
}

// checkKeys fails if any two of the nodes' hashes of keys are alike.
func (e *evaluation) checkKeys(results [][]byte) error {
	// A tenant could choose labels whose hashes crowd together, so a long search gives up too.
	const hashBytes, keysPerCheck, longestSearch = 8, 1024, 128
	keys := 0
	for _, result := range results {
		keys += len(result) / hashBytes
	}
	// This takes a fifth of the time of a map, which would be most of the query's.
	size := uint64(1) << bits.Len(uint(2*keys))
	if err := e.grow(hashBytes * int(size)); err != nil {
		return err
	}
	seen := make([]uint64, size)
	for _, result := range results {
		for some := range slices.Chunk(result, hashBytes*keysPerCheck) {
			for ; len(some) >= hashBytes; some = some[hashBytes:] {
				hash := binary.LittleEndian.Uint64(some) | 1<<63
				at := hash
				for ; seen[at&(size-1)] != 0; at++ {
					if seen[at&(size-1)] == hash || at-hash > longestSearch {
						return ErrKeysRepeat
					}
				}
				seen[at&(size-1)] = hash
			}
			if err := e.ctx.Err(); err != nil {
				return err
			}
		}
	}
	return nil
}
