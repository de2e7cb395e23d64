package ruler

import (
	"runtime"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/ruler/rules"
)

// A book is all of a tenant's groups, wherever they are evaluated, at one version
// of the catalog. Nothing is parsed until the graph is asked for.
type book struct {
	rulesVersion uint64
	sources      []*catalog.RuleGroup
	entries      map[uint64]*entry
	graph        func() *rules.Graph
}

// An entry is one revision of a group. Books share it.
type entry struct {
	source *catalog.RuleGroup

	flowKnown sync.Once
	flow      rules.Flow

	mu sync.Mutex
	// first and next are the most that is known of the group's progress. They never go back:
	// after a wrong date the whole book is dropped.
	first, next int64
	// gaps are as of next.
	gaps map[rulestate.RuleKey]rulestate.Gap
}

// bookAt returns the tenant's book as the catalog has it now.
func (l *lane) bookAt(c Catalog, r reader) *book {
	version := c.RulesVersion()
	if l.book != nil && l.book.rulesVersion == version {
		return l.book
	}
	if sources := c.RuleGroups(l.tenant); l.book == nil || !slices.Equal(sources, l.book.sources) {
		l.book = newBook(sources, l.book, r)
	}
	l.book.rulesVersion = version
	return l.book
}

func newBook(sources []*catalog.RuleGroup, previous *book, r reader) *book {
	b := &book{sources: sources, entries: make(map[uint64]*entry, len(sources))}
	for _, source := range sources {
		var e *entry
		if previous != nil {
			e = previous.entries[source.Created]
		}
		if e == nil || e.source.Revision != source.Revision {
			e = &entry{source: source}
		}
		b.entries[source.Created] = e
	}
	b.graph = sync.OnceValue(func() *rules.Graph {
		flows := make(map[uint64]rules.Flow, len(b.entries))
		for id, e := range b.entries {
			e.flowKnown.Do(func() { e.flow = r.flowOf(e.source) })
			flows[id] = e.flow
		}
		return rules.NewGraph(flows)
	})
	return b
}

// offer spares the graph the parsing of a group that its own job has parsed.
func (b *book) offer(source *catalog.RuleGroup, g *rules.Group) {
	if e := b.entries[source.Created]; e != nil && e.source.Revision == source.Revision {
		e.flowKnown.Do(func() { e.flow = g.Flow() })
	}
}

// A reader parses groups, on half the processors at most. A node that comes to lead thousands
// of groups at once would otherwise leave none for its logs.
type reader chan struct{}

func newReader() reader { return make(reader, max(1, runtime.GOMAXPROCS(0)/2)) }

func (r reader) parse(source *catalog.RuleGroup) (*rules.Group, error) {
	r <- struct{}{}
	defer func() { <-r }()
	// Without this the turn would pass from one parse to the next, ahead of all other work.
	defer runtime.Gosched()
	return rules.Parse(source.YAML)
}

// flowOf is empty for a group that can't be parsed. That group itself waits, and says why.
func (r reader) flowOf(source *catalog.RuleGroup) rules.Flow {
	g, err := r.parse(source)
	if err != nil {
		return rules.Flow{}
	}
	return g.Flow()
}

// learn takes note of a replica's word, unless that is about an older revision,
// whose windows may be further apart.
func (e *entry) learn(p progress) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if p.Revision >= e.source.Revision {
		if p.Next > e.next {
			e.gaps = p.Gaps
		}
		e.first = max(e.first, p.First)
		e.next = max(e.next, p.Next)
	}
}

func (e *entry) progress() (first, next int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.first, e.next
}

// feederGaps returns what is known of the gaps in the groups that feed one.
func (b *book) feederGaps(id uint64) (short []rules.ShortOutput) {
	for _, f := range b.graph().Feeders(id) {
		e := b.entries[f.ID]
		e.mu.Lock()
		gaps := e.gaps
		e.mu.Unlock()
		short = append(short, b.graph().ShortOutputs(f.ID, gaps)...)
	}
	return short
}
