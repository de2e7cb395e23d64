package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"
)

// SkipWindows gives up the windows up to a time that the rules of some groups owe, by whichever revision. An empty Name
// matches all the groups of the namespace.
type SkipWindows struct {
	Tenant    string `json:"tenant"`
	Namespace string `json:"namespace"`
	Name      string `json:"name,omitempty"`
	Until     int64  `json:"until"`
	// Restored, from cluster version 11, raises their RestoredUntil instead.
	Restored bool `json:"restored,omitempty"`
}

// Matches reports whether the skip is for one of its tenant's groups.
func (c SkipWindows) Matches(g *RuleGroup) bool {
	return g.Namespace == c.Namespace && g.Name == cmp.Or(c.Name, g.Name)
}

// SkipRuleWindows makes that change.
func (c *Catalog) SkipRuleWindows(ctx context.Context, skip SkipWindows) error {
	return c.Apply(ctx, Change{SkipWindows: &skip})
}

func (s *state) skipWindows(c SkipWindows) {
	if groups := s.RuleGroups[c.Tenant]; groups != nil {
		s.RuleGroups[c.Tenant] = s.withSkip(groups, c)
	}
	if revisions := s.Superseded[c.Tenant]; revisions != nil {
		s.Superseded = maps.Clone(s.Superseded)
		s.Superseded[c.Tenant] = s.withSkip(revisions, c)
	}
}

// withSkip returns a copy of some revisions in which those that match have the skip.
func (s *state) withSkip(revisions []*RuleGroup, c SkipWindows) []*RuleGroup {
	revisions = slices.Clone(revisions)
	for i, old := range revisions {
		if !c.Matches(old) {
			continue
		}
		g := new(*old)
		if c.Restored {
			g.RestoredUntil = max(g.RestoredUntil, c.Until)
		} else {
			g.SkippedUntil = c.Until
		}
		revisions[i], s.RulesVersion = g, s.Version
		if !g.Superseded() {
			s.groupsByOwner[g.Owner] = append(without(s.groupsByOwner[g.Owner], old), g)
		}
	}
	return revisions
}
