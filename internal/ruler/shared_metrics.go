package ruler

import "github.com/harborlight/tidemark/internal/rules"

// newGraph parses only the groups that record or read a metric of several groups, since their flows lack the labels.
func (b *tenantGroups) newGraph(p Processors) *rules.Graph {
	flows := make(map[uint64]rules.Flow, len(b.entries))
	for id, e := range b.entries {
		flows[id] = e.knownFlow(p)
	}
	g := rules.NewGraph(flows)
	g.TellApart(func(id uint64) *rules.Shares { return b.entries[id].knownShares(p) })
	return g
}

// knownShares has what any of the revisions reads and writes. It is nil if one cannot be parsed.
func (e *groupEntry) knownShares(p Processors) *rules.Shares {
	e.sharesKnown.Do(func() {
		var shares rules.Shares
		for _, source := range e.revisions {
			g, err := parse(p, source)
			if err != nil {
				return
			}
			shares.Add(g)
		}
		e.shares = &shares
	})
	return e.shares
}
