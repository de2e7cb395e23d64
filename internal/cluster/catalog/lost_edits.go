package catalog

import (
	"cmp"
	"slices"
)

// RevisionBefore returns the place of the superseded revision that seems to have been in force when another was saved. A recovery
// has then lost that edit, and the group has been changed again since. It is -1 if there is none.
func (s Snapshot) RevisionBefore(g *RuleGroup) int {
	return slices.IndexFunc(s.Superseded[g.Tenant], func(earlier *RuleGroup) bool {
		return compareGroups(earlier, g) == 0 && earlier.UpdatedAt < g.UpdatedAt && g.UpdatedAt < earlier.EndedAt
	})
}

// insertLostEdit puts such an edit among the superseded revisions. The windows that the group owes from then on are evaluated by
// that text, as the records that a restore brings were. The group's present text stays.
func (s *state) insertLostEdit(g RuleGroup) error {
	i := s.RevisionBefore(&g)
	if i < 0 {
		return nil // It is there already, or its windows are finished.
	}
	revisions := s.Superseded[g.Tenant]
	earlier, lost := *revisions[i], *revisions[i]
	lost.YAML, lost.Rules, lost.Bytes, lost.Flow, lost.UpdatedAt = g.YAML, g.Rules, g.Bytes, g.Flow, g.UpdatedAt
	lost.Anchor = cmp.Or(g.Anchor, earlier.Anchor)
	if lost.Revision = earlier.Revision + (earlier.EndedBy-earlier.Revision)/2; lost.Revision == earlier.Revision {
		return invalid("group %s/%s has no revision left for an edit that was lost", g.Namespace, g.Name)
	}
	earlier.EndedBy, earlier.EndedAt = lost.Revision, lost.UpdatedAt
	s.setSuperseded(g.Tenant, slices.Concat(revisions[:i], []*RuleGroup{&earlier, &lost}, revisions[i+1:]))
	return nil
}
