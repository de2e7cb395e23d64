package rules

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// sharedParts keeps one copy of what the rules of a group have in common. Parsed rules are two fifths of the objects that
// a node's collector must mark, and dashboards are slowest while it does.
type sharedParts struct {
	matchers map[labels.Label]*labels.Matcher
	fields   map[uint64]sharedFields // by the hash of their text
}

type sharedFields struct {
	written  labels.Labels
	compiled []field
}

func newSharedParts() sharedParts {
	return sharedParts{map[labels.Label]*labels.Matcher{}, map[uint64]sharedFields{}}
}

// shareMatchers replaces an expression's matchers of equality.
func (p sharedParts) shareMatchers(expr parser.Expr) {
	for _, matchers := range parser.ExtractSelectors(expr) {
		for i, m := range matchers {
			key := labels.Label{Name: m.Name, Value: m.Value}
			switch known := p.matchers[key]; {
			case m.Type != labels.MatchEqual:
			case known != nil:
				matchers[i] = known
			default:
				p.matchers[key] = m
			}
		}
	}
}

// shareFields takes and returns an alerting rule's labels or annotations.
func (p sharedParts) shareFields(written labels.Labels, compiled []field) (labels.Labels, []field) {
	if known, ok := p.fields[written.Hash()]; ok && labels.Equal(known.written, written) {
		return known.written, known.compiled
	}
	p.fields[written.Hash()] = sharedFields{written, compiled}
	return written, compiled
}
