package ruler

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

func (s *step) seams() rules.Seams {
	return rules.Seams{Tenures: s.tenantGroups.tenures(), Lateness: s.tenant.Settings.Lateness().Milliseconds(), Resumes: s.source.Resumes}
}

// findTenures returns the tenures of each metric that several groups record.
func (b *tenantGroups) findTenures(p Processors) map[string][]rules.Tenure {
	byMetric := map[string][]rules.Tenure{}
	for _, e := range b.entries {
		for _, t := range e.knownTenures(p) {
			for _, metric := range slices.Compact(slices.Sorted(slices.Values(t.Flow.RecordedMetrics()))) {
				if b.graph().IsShared(metric) {
					byMetric[metric] = append(byMetric[metric], t)
				}
			}
		}
	}
	return byMetric
}

func (b *tenantGroups) findPaces(p Processors) rules.Paces {
	paces := rules.Paces{}
	for _, e := range b.entries {
		paces.Add(e.knownTenures(p))
	}
	return paces
}

func (e *groupEntry) knownTenures(p Processors) []rules.Tenure {
	e.tenuresKnown.Do(func() { e.tenures = e.findTenures(p) })
	return e.tenures
}

func (e *groupEntry) findTenures(p Processors) (tenures []rules.Tenure) {
	from := e.revisions[0].UpdatedAt
	for _, source := range e.revisions {
		flow := e.knownFlow(p)
		if e.revisions[0].Superseded() {
			flow = flowOf(p, source)
		}
		definitions := sync.OnceValue(func() rules.Definitions {
			if g, err := parse(p, source); err == nil {
				return g.Definitions()
			}
			return nil
		})
		tenures = append(tenures, rules.Tenure{Group: source.Created, Flow: &flow, From: from, Until: source.EndedAt, Definitions: definitions})
		from = source.EndedAt
	}
	return tenures
}

// passedByHeirs returns those of a tenant's finished revisions after whose end each possible heir has had a window.
// That window may follow a seam, which only the revision shows.
func (s *Scheduler) passedByHeirs(ctx context.Context, tenant string, finished []*catalog.RuleGroup) []*catalog.RuleGroup {
	heirs := s.heirsOf(tenant, finished)
	asked := map[uint64]*catalog.RuleGroup{}
	for _, groups := range heirs {
		maps.Copy(asked, groups)
	}
	if len(asked) == 0 {
		return finished
	}
	answers := s.gather(ctx, slices.Collect(maps.Values(asked)), false)
	kept := map[uint64]bool{} // The catalog forgets a group's revisions in order.
	return slices.DeleteFunc(finished, func(source *catalog.RuleGroup) bool {
		for id := range heirs[source] {
			if p := answers[id]; p.Last < source.EndedAt && p.Next != never && source.EndedAt <= s.Now()+farAhead.Milliseconds() {
				kept[source.Created] = true
			}
		}
		return kept[source.Created]
	})
}

// heirsOf returns, for each revision, the other groups that have a recording rule with the name and the labels of one of
// its own. Its own group counts too if another group records its metric, or some selector names none.
// Those need the revision until its series have been ended.
func (s *Scheduler) heirsOf(tenant string, finished []*catalog.RuleGroup) map[*catalog.RuleGroup]map[uint64]*catalog.RuleGroup {
	byMetric, byKey := map[string][]*catalog.RuleGroup{}, map[rulestate.RuleKey][]*catalog.RuleGroup{}
	readsAny := false
	index := sync.OnceFunc(func() {
		for _, source := range s.cfg.Catalog.RuleRevisions(tenant) {
			flow := flowOf(s.cfg.Processors, source)
			readsAny = readsAny || flow.ReadsAnyMetric()
			for key, metric := range flow.Recorders {
				byMetric[metric], byKey[key] = append(byMetric[metric], source), append(byKey[key], source)
			}
		}
	})
	heirs := map[*catalog.RuleGroup]map[uint64]*catalog.RuleGroup{}
	for _, source := range finished {
		heirs[source] = map[uint64]*catalog.RuleGroup{}
		isOther := func(other *catalog.RuleGroup) bool { return other.Created != source.Created }
		for key, metric := range flowOf(s.cfg.Processors, source).Recorders {
			index()
			if readsAny || slices.ContainsFunc(byMetric[metric], isOther) {
				heirs[source][source.Created] = source
			}
			for _, other := range byKey[key] {
				if isOther(other) {
					heirs[source][other.Created] = other
				}
			}
		}
	}
	return heirs
}
