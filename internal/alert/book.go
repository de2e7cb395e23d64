package alert

import (
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/alert/rule"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

// A book is all of a tenant's groups, wherever they are evaluated, at one version
// of the catalog. Nothing is parsed until the graph is asked for.
type book struct {
	rulesVersion uint64
	sources      []*catalog.RuleGroup
	entries      map[uint64]*entry
	graph        func() *rule.Graph
}

// An entry is one revision of a group. Books share it.
type entry struct {
	source *catalog.RuleGroup
	flow   func() rule.Flow

	mu sync.Mutex
	// first and next are the most that is known of the group's progress. They never go back:
	// after a wrong date the whole book is dropped.
	first, next int64
}

// bookAt returns the tenant's book as the catalog has it now.
func (l *lane) bookAt(c Catalog) *book {
	version := c.RulesVersion()
	if l.book != nil && l.book.rulesVersion == version {
		return l.book
	}
	if sources := c.RuleGroups(l.tenant); l.book == nil || !slices.Equal(sources, l.book.sources) {
		l.book = newBook(sources, l.book)
	}
	l.book.rulesVersion = version
	return l.book
}

func newBook(sources []*catalog.RuleGroup, previous *book) *book {
	b := &book{sources: sources, entries: make(map[uint64]*entry, len(sources))}
	for _, source := range sources {
		var e *entry
		if previous != nil {
			e = previous.entries[source.Created]
		}
		if e == nil || e.source.Revision != source.Revision {
			e = &entry{source: source, flow: sync.OnceValue(func() rule.Flow { return flowOf(source) })}
		}
		b.entries[source.Created] = e
	}
	b.graph = sync.OnceValue(func() *rule.Graph {
		flows := make(map[uint64]rule.Flow, len(b.entries))
		for id, e := range b.entries {
			flows[id] = e.flow()
		}
		return rule.NewGraph(flows)
	})
	return b
}

// flowOf is empty for a group that can't be parsed. That group itself waits, and says why.
func flowOf(source *catalog.RuleGroup) rule.Flow {
	g, err := rule.Parse(source.YAML)
	if err != nil {
		return rule.Flow{}
	}
	return g.Flow()
}

// learn takes note of a replica's word, unless that is about an older revision,
// whose windows may be further apart.
func (e *entry) learn(p progress) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if p.Revision >= e.source.Revision {
		e.first, e.next = max(e.first, p.First), max(e.next, p.Next)
	}
}

func (e *entry) progress() (first, next int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.first, e.next
}
