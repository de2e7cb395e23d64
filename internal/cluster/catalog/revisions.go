package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// A rule group is behind the present by its tenant's lateness, or by a whole hold. So when it is edited or deleted, it still has
// windows to evaluate by the revision that it had. The catalog keeps that revision as superseded until the group's leader says that
// it is finished. Superseded revisions count towards their tenant's room. Once that is full, its groups can be deleted, but not made or
// edited, until some are finished. An old entry without KeepAll gives them up instead.

// ErrRevisionsKept refuses an edit for which there will be room later.
var ErrRevisionsKept = errors.New("the tenant's room in the catalog is full of earlier definitions of groups, which have windows left to evaluate; " +
	"try again once `tidemark rules list` shows the groups on time. A group can be deleted meanwhile")

// FinishRevisions forgets superseded revisions of a tenant's groups.
type FinishRevisions struct {
	Tenant string `json:"tenant"`
	// Through has, by each group's Created, the latest revision to forget.
	Through map[uint64]uint64 `json:"through"`
	// Gaps are those of the recording rules that go with them.
	Gaps []DroppedGap `json:"gaps,omitempty"`
	// LostBy has the Gaps kept though nothing is finished. It is the Created of a group that had one of them.
	LostBy uint64 `json:"lost_by,omitempty"`
	// HandedBy are partitions of Snapshot.GapsAwaited that have no more gaps to hand over. Such a change names no tenant.
	HandedBy []model.Partition `json:"handed_by,omitempty"`
	// Merge has the gaps for which there is no room merged, and Merged are those that did not fit into the change.
	// FinishRuleRevisions sets both.
	Merge  bool         `json:"merge,omitempty"`
	Merged []DroppedGap `json:"merged,omitempty"`
}

// Superseded reports whether the revision has been replaced or deleted.
func (g *RuleGroup) Superseded() bool { return g.EndedBy != 0 }

// RuleRevisions returns a tenant's superseded revisions, oldest first, and then its groups.
func (c *Catalog) RuleRevisions(tenant string) []*RuleGroup {
	return read(c, func(s *state) []*RuleGroup { return followedBy(s.Superseded[tenant], s.RuleGroups[tenant]) })
}

// RuleRevisionsAt is RuleRevisions for the groups whose owner partition is p.
func (c *Catalog) RuleRevisionsAt(p model.Partition) []*RuleGroup {
	return read(c, func(s *state) []*RuleGroup {
		var superseded []*RuleGroup
		for _, revisions := range s.Superseded {
			for _, g := range revisions {
				if g.Owner == p {
					superseded = append(superseded, g)
				}
			}
		}
		return followedBy(superseded, s.groupsByOwner[p])
	})
}

func followedBy(superseded, current []*RuleGroup) []*RuleGroup {
	if len(superseded) == 0 {
		return current
	}
	return slices.Concat(superseded, current)
}

// FinishRuleRevisions forgets superseded revisions. See FinishRevisions.
func (c *Catalog) FinishRuleRevisions(ctx context.Context, finish FinishRevisions) error {
	finish = finish.fitted()
	return c.Apply(ctx, Change{FinishRevisions: &finish})
}

// supersede keeps those of a tenant's groups from before a change that the change has replaced or deleted.
func (s *state) supersede(c Change, tenant string, before []*RuleGroup) {
	var at int64
	switch {
	case c.PutGroup != nil:
		at = c.PutGroup.UpdatedAt
	case c.DeleteGroups != nil:
		at = c.DeleteGroups.At
	default:
		return
	}
	kept := slices.Clip(s.Superseded[tenant])
	after := s.RuleGroups[tenant]
	for _, g := range before {
		if i, exists := slices.BinarySearchFunc(after, g, compareGroups); !exists || after[i] != g {
			ended := *g
			ended.EndedBy, ended.EndedAt = s.Version, at
			kept = append(kept, &ended)
			s.endSamplings(&ended)
		}
	}
	s.setSuperseded(tenant, kept)
}

// supersededAfterRestart returns the superseded revisions of a catalog whose log starts anew. Those of a deleted group are kept too, since
// only they say which metric a rule's gap is of. But its partition may have finished and forgotten the group, and must not evaluate
// those windows again. So they are dated to the deletion, which is where a partition then begins if it does not know the group.
func (s Snapshot) supersededAfterRestart() map[string][]*RuleGroup {
	superseded := maps.Clone(s.Superseded)
	for tenant, revisions := range s.Superseded {
		deletedAt := map[uint64]int64{}
		for _, g := range revisions {
			deletedAt[g.Created] = max(deletedAt[g.Created], g.EndedAt)
		}
		for _, g := range s.RuleGroups[tenant] {
			delete(deletedAt, g.Created)
		}
		revisions = slices.Clone(revisions)
		for i, g := range revisions {
			if at, deleted := deletedAt[g.Created]; deleted {
				revisions[i] = new(*g)
				revisions[i].UpdatedAt = at
			}
		}
		superseded[tenant] = revisions
	}
	return superseded
}

func (s *state) finishRevisions(c FinishRevisions) {
	s.stopAwaiting(c.HandedBy)
	finished := func(g *RuleGroup) bool { return g.Revision <= c.Through[g.Created] }
	// A change that finishes nothing is a repetition, or was meant for a deleted tenant of the name.
	if slices.ContainsFunc(s.Superseded[c.Tenant], finished) || (c.LostBy != 0 && c.LostBy >= s.Tenants[c.Tenant].Generation) {
		s.keepGaps(c)
	}
	s.setSuperseded(c.Tenant, slices.DeleteFunc(slices.Clone(s.Superseded[c.Tenant]), finished))
}

// hasRoomToKeep reports whether a tenant has room for a group beside all its superseded revisions, and the one that the group would replace.
// A tenant that has none may go over its share by that one, or it could never edit once it is full. That comes out of the reserve.
func (s *state) hasRoomToKeep(g *RuleGroup, growth, room int) bool {
	parsed := 0
	groups := s.RuleGroups[g.Tenant]
	if i, exists := slices.BinarySearchFunc(groups, g, compareGroups); exists {
		if groups[i].YAML.Equal(g.YAML) {
			return true
		}
		growth, parsed = growth+groups[i].jsonBytes(), groups[i].Bytes
	}
	if !s.overShare(g.Tenant, growth+parsed, room) || len(s.Superseded) == 0 {
		return true
	}
	return len(s.Superseded[g.Tenant]) == 0 && s.roomUsed+growth <= room+room/reserveParts
}

// parsedByOthers returns how much of the room is taken by the parsed size of other tenants' superseded revisions. A deletion is never
// refused, so that can be more than the whole room, and must cost no other tenant its own.
func (s *state) parsedByOthers(tenant string) (bytes int) {
	for id, revisions := range s.Superseded {
		for _, g := range revisions {
			if id != tenant {
				bytes += g.Bytes
			}
		}
	}
	return bytes
}

// shedSuperseded gives up a tenant's newest superseded revisions until it is within its share of the room.
func (s *state) shedSuperseded(tenant string, room int) {
	kept := s.Superseded[tenant]
	shed := 0
	for len(kept) > 0 && s.overShare(tenant, -shed, room) {
		shed += supersededBytes(kept[len(kept)-1:])
		kept = kept[:len(kept)-1]
	}
	if shed > 0 {
		s.setSuperseded(tenant, slices.Clone(kept))
		s.measure(tenant)
	}
}

func (s *state) setSuperseded(tenant string, revisions []*RuleGroup) {
	if len(revisions) == len(s.Superseded[tenant]) {
		return
	}
	s.RulesVersion = s.Version
	superseded := map[string][]*RuleGroup{}
	maps.Copy(superseded, s.Superseded)
	superseded[tenant] = revisions
	if len(revisions) == 0 {
		delete(superseded, tenant)
	}
	if len(superseded) == 0 {
		superseded = nil
	}
	s.Superseded = superseded
}

// supersededBytes includes the memory that the revisions take once parsed, which no other limit counts.
func supersededBytes(revisions []*RuleGroup) (bytes int) {
	for _, g := range revisions {
		bytes += g.jsonBytes() + g.Bytes
	}
	return bytes
}
