package ruler

import (
	"context"
	"maps"
	"sync"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// beginnings returns what finds the rules that precede their input in a lane's next window, or nil if none can. It leaves
// out the edits that a punctual window would not have known, so that a late one has the same result.
//
// An early pass does not wait for the groups upstream to get that far. It takes one that has had no window not to have begun.
func (s *step) beginnings(state *rulestate.Group, early bool) *rules.Beginnings {
	if state.Next >= s.tenantGroups.inputsBegin()(s.id) {
		return nil
	}
	lateness := s.tenant.Settings.Lateness().Milliseconds()
	knownAt := max(state.Next, s.source.UpdatedAt) + lateness
	pastOf := func(ctx context.Context, id uint64, window int64) (rules.Past, error) {
		e := s.tenantGroups.entries[id]
		if e == nil {
			return rules.Past{}, catalogBehind()
		}
		isKnown := func() bool {
			first, next := e.progress()
			return next > window || (early && first != 0)
		}
		if id == s.id {
			if p, ok := s.localProgress(e.source.Owner, id); ok {
				e.noteProgress(p)
			}
		} else if !isKnown() {
			e.noteProgress(s.gather(ctx, []*catalog.RuleGroup{e.source}, false)[id])
			if !isKnown() && !early {
				return rules.Past{}, waitForGroup(e.source)
			}
		}
		return e.past(knownAt, s.cfg.Processors), nil
	}
	return &rules.Beginnings{Graph: s.tenantGroups.graph(), Lateness: lateness, PastOf: pastOf}
}

// changedAt is when the group was last made, edited or deleted.
func (e *groupEntry) changedAt() int64 { return max(e.source.UpdatedAt, e.source.EndedAt) }

func (b *tenantGroups) changedAt(id uint64) int64 { return b.entries[id].changedAt() }

// past describes the group without the changes that were made to it after a time.
func (e *groupEntry) past(at int64, p Processors) rules.Past {
	if e.source.CreatedAt > at {
		return rules.Past{}
	}
	e.mu.Lock()
	past := rules.Past{First: e.first, Added: e.added}
	e.mu.Unlock()
	newest := 0
	for newest+1 < len(e.revisions) && e.revisions[newest].EndedAt <= at {
		newest++
	}
	past.ChangedAt = min(e.revisions[newest].UpdatedAt, at)
	past.Recipes = func() rules.Recipes { return e.recipesThrough(newest, p) }
	// The rule state knows only of the rules that it has now, and may not have reached the newest revision. A revision is
	// kept until its readers need it no more.
	added := map[rulestate.RuleKey]int64{}
	if e.changedAt() <= at {
		past.Flow = e.knownFlow(p)
		maps.Copy(added, past.Added)
	} else {
		past.Flow = e.flowAt(at, p)
	}
	past.Added = added
	for i, source := range e.revisions[1 : newest+1] {
		before := e.revisions[i]
		maps.Copy(past.Added, flowOf(p, source).AddedTo(flowOf(p, before), source.Created, before.EndedAt))
	}
	return past
}

// recipesThrough returns the recipes of the revisions up to an index, each as the last of those has it.
func (e *groupEntry) recipesThrough(newest int, p Processors) rules.Recipes {
	once, _ := e.recipes.LoadOrStore(newest, sync.OnceValue(func() rules.Recipes {
		all := rules.Recipes{}
		for _, source := range e.revisions[:newest+1] {
			if g, err := parse(p, source); err == nil {
				maps.Copy(all, g.Recipes())
			}
		}
		return all
	}))
	return once.(func() rules.Recipes)()
}
