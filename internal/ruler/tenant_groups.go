package ruler

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// A tenantGroups is all of a tenant's groups, wherever they are evaluated, at one version
// of the catalog. Nothing is decoded until the graph is asked for.
type tenantGroups struct {
	rulesVersion uint64
	sources      []*catalog.RuleGroup
	entries      map[uint64]*groupEntry
	graph        func() *rules.Graph
	edits        func() *rules.Edits
	tenures      func() map[string][]rules.Tenure
	paces        func() rules.Paces
	// inputsBegin is as in rules.Graph.InputsBegin.
	inputsBegin func() func(reader uint64) int64
}

// A groupEntry is the revisions of a group. It is shared by every version of the catalog that has the same.
type groupEntry struct {
	revisions revisions
	// source is the newest.
	source *catalog.RuleGroup

	flowKnown sync.Once
	flow      rules.Flow

	tenuresKnown sync.Once
	tenures      []rules.Tenure

	outputsKnown sync.Once
	outputs      rules.Outputs

	sharesKnown sync.Once
	shares      *rules.Shares

	// parsedForLanes has, by revision, a function that returns the parsed group.
	parsedForLanes sync.Map
	// recipes keeps the results of recipesThrough.
	recipes sync.Map

	mu sync.Mutex
	// first and next are the most that is known of the main lane's progress. They never go back:
	// after a wrong date all the entries are dropped.
	first, next int64
	// The rest is as of next.
	sideLanes []LaneStatus
	gaps      map[rulestate.RuleKey]rulestate.Gap
	added     map[rulestate.RuleKey]int64
}

// groupsAt returns the tenant's groups as the catalog has them now.
func (l *tenantQueue) groupsAt(cfg *Config) *tenantGroups {
	c := cfg.Catalog
	version := c.RulesVersion()
	if l.groups != nil && l.groups.rulesVersion == version {
		return l.groups
	}
	if sources := c.RuleRevisions(l.tenant); l.groups == nil || !slices.Equal(sources, l.groups.sources) {
		l.groups = newTenantGroups(sources, l.groups, cfg.Processors)
	}
	l.groups.rulesVersion = version
	return l.groups
}

func newTenantGroups(sources []*catalog.RuleGroup, previous *tenantGroups, p Processors) *tenantGroups {
	b := &tenantGroups{sources: sources, entries: make(map[uint64]*groupEntry, len(sources))}
	for id, listed := range byGroup(sources) {
		var e *groupEntry
		if previous != nil {
			e = previous.entries[id]
		}
		if e == nil || len(e.revisions) != len(listed) || e.revisions.changed() != listed.changed() {
			e = &groupEntry{revisions: listed, source: listed.newest()}
		}
		b.entries[id] = e
	}
	b.graph = sync.OnceValue(func() *rules.Graph { return b.newGraph(p) })
	b.inputsBegin = sync.OnceValue(func() func(uint64) int64 { return b.graph().InputsBegin(b.changedAt) })
	b.tenures = sync.OnceValue(func() map[string][]rules.Tenure { return b.findTenures(p) })
	b.paces = sync.OnceValue(func() rules.Paces { return b.findPaces(p) })
	b.edits = sync.OnceValue(func() *rules.Edits {
		var edits rules.Edits
		for _, e := range b.entries {
			e.addEdits(&edits, p)
		}
		return &edits
	})
	return b
}

// addEdits compares the group's superseded revisions with its newest. One that is not valid has no rules.
func (e *groupEntry) addEdits(edits *rules.Edits, p Processors) {
	if !e.revisions[0].Superseded() {
		return
	}
	var newest *rules.Group
	for _, source := range slices.Backward(e.revisions) {
		if g, _ := parse(p, source); !source.Superseded() {
			newest = g
		} else if g != nil {
			edits.Add(g, newest)
		}
	}
}

// knownFlow has what any of the revisions reads and writes.
func (e *groupEntry) knownFlow(p Processors) rules.Flow {
	e.flowKnown.Do(func() { e.flow = e.flowAt(never, p) })
	return e.flow
}

// flowAt has what the revisions read and write that had been made by a time.
func (e *groupEntry) flowAt(at int64, p Processors) (flow rules.Flow) {
	ended := e.revisions
	inForce := func(source *catalog.RuleGroup) bool { return !source.Superseded() || source.EndedAt > at }
	if i := slices.IndexFunc(e.revisions, inForce); i >= 0 {
		flow, ended = flowOf(p, e.revisions[i]), e.revisions[:i]
	}
	for _, source := range slices.Backward(ended) {
		flow = flow.With(flowOf(p, source), source.EndedAt)
	}
	return flow
}

// shareParsed spares the graph its work on a group that its own job has parsed.
func (b *tenantGroups) shareParsed(source *catalog.RuleGroup, g *rules.Group) {
	if e := b.entries[source.Created]; e != nil && !e.revisions[0].Superseded() && e.source.Revision == source.Revision {
		e.flowKnown.Do(func() { e.flow = g.Flow() })
	}
}

// parse parses a group in its tenant's turn. A node that comes to lead thousands of groups at once would otherwise
// leave no processor for its logs and dashboards. Nothing cancels the wait, since other groups may need the result.
func parse(p Processors, source *catalog.RuleGroup) (g *rules.Group, err error) {
	failure := p.RunWhole(context.Background(), source.Tenant, func() { g, err = rules.Parse(source.YAML.Bytes()) })
	if g != nil {
		g.Anchor = source.Anchor
	}
	return g, cmp.Or(failure, err)
}

// flowOf is empty for a group that can't be parsed. That group itself waits, and says why.
func flowOf(p Processors, source *catalog.RuleGroup) rules.Flow {
	if flow, ok := rules.StoredFlow(source.Flow.Bytes(), source.YAML.Bytes()); ok {
		flow.Anchor = source.Anchor
		return flow
	}
	g, err := parse(p, source)
	if err != nil {
		return rules.Flow{}
	}
	return g.Flow()
}

// noteProgress takes note of a replica's answer.
func (e *groupEntry) noteProgress(p progress) {
	main, sideLanes := p.split()
	next := e.revisions.reached(main.Revision, main.Next)
	if next == 0 {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	// Side lanes move while the main lane stands still. An older answer about them is still true, and only delays a
	// reader.
	if next > e.next || (next == e.next && len(sideLanes)+len(e.sideLanes) > 0) {
		e.sideLanes, e.gaps, e.added = sideLanes, p.Gaps, p.Added
	}
	e.first = max(e.first, p.First)
	e.next = max(e.next, next)
}

func (e *groupEntry) knownSideLanes() []LaneStatus {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.sideLanes
}

func (e *groupEntry) progress() (first, next int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.first, e.next
}

// editedAt returns a time by which the latest edits of a group, and of those that feed it, have shown in their series.
func (b *tenantGroups) editedAt(id uint64) (latest int64) {
	for _, f := range append(slices.Clone(b.graph().Dependencies(id)), rules.Dependency{ID: id}) {
		if e := b.entries[f.ID]; e != nil {
			latest = max(latest, e.changedAt()+e.flow.Interval.Milliseconds())
		}
	}
	return latest
}
