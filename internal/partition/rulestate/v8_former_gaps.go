package rulestate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// A gap leaves its group once the catalog has taken it over. But a node's copy of the catalog may be from before that, and so may one
// that a recovery revives. Such a copy still has the rule. So the state remembers these former gaps by their rules, even of a group that is gone.

// MaxFormerGaps bounds those of a partition. It decides what applying an entry does, so it must not change.
const MaxFormerGaps = 2048

// A FormerGap has left its group.
type FormerGap struct {
	Rule   RuleID
	Tenant string
	Gap    Gap
	// Catalog is the catalog version on whose word it left.
	Catalog uint64
}

// AllFormerGaps returns them in the order in which they left their groups.
func (s *State) AllFormerGaps() []FormerGap {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.allFormerGaps()
}

// FormerGaps returns the last gap that has left a group with each rule. Some may have been forgotten, of those that left on the word
// of a catalog version up to forgottenAt. Whoever asks for the Group first finds each other gap in the one or the other.
func (s *State) FormerGaps(group uint64) (gaps map[RuleKey]Gap, forgottenAt uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for key, f := range s.formerGaps[group] {
		if gaps == nil {
			gaps = map[RuleKey]Gap{}
		}
		gaps[key] = f.Gap
	}
	return gaps, s.gapsForgottenAt
}

// rememberGaps keeps the gaps that a group had before a change, and that its rules now lack.
func (s *State) rememberGaps(before, after *Group, catalog uint64) {
	count := 0
	for _, r := range before.Rules {
		if !r.Gap.IsZero() && after.Rule(r.Key).Gap.IsZero() {
			s.putFormerGap(FormerGap{Rule: RuleID{before.GroupID(), r.Key}, Tenant: before.Tenant, Gap: r.Gap, Catalog: catalog})
			count++
		}
	}
	if count == 0 {
		return
	}
	all := s.allFormerGaps()
	for _, f := range all[:max(0, len(all)-MaxFormerGaps)] {
		s.forgetFormerGap(f.Rule)
		s.gapsForgottenAt = max(s.gapsForgottenAt, f.Catalog)
	}
}

// takeBackGaps gives each of the listed rules its former gap, unless it has one. A rule that the group lacks is added as retired.
func (s *State) takeBackGaps(g *Group, keys []RuleKey) {
	for _, key := range keys {
		f, known := s.formerGaps[g.GroupID()][key]
		switch i, exists := g.find(key); {
		case known && !exists:
			g.Rules = slices.Insert(g.Rules, i, Rule{Key: key, Retired: true, Gap: f.Gap})
		case known && g.Rules[i].Gap.IsZero():
			g.Rules[i].Gap = f.Gap
		}
	}
}

func (s *State) putFormerGap(f FormerGap) {
	if s.formerGaps[f.Rule.Group] == nil {
		s.formerGaps[f.Rule.Group] = map[RuleKey]FormerGap{}
	}
	s.formerGaps[f.Rule.Group][f.Rule.Key] = f
}

func (s *State) forgetFormerGap(rule RuleID) {
	if delete(s.formerGaps[rule.Group], rule.Key); len(s.formerGaps[rule.Group]) == 0 {
		delete(s.formerGaps, rule.Group)
	}
}

func (s *State) allFormerGaps() (all []FormerGap) {
	for _, gaps := range s.formerGaps {
		all = slices.AppendSeq(all, maps.Values(gaps))
	}
	slices.SortFunc(all, func(a, b FormerGap) int {
		return cmp.Or(cmp.Compare(a.Catalog, b.Catalog), cmp.Compare(a.Rule.Group, b.Rule.Group), cmp.Compare(a.Rule.Key, b.Rule.Key))
	})
	return all
}

func (s *State) formerGapsToProto() []*rulestatepb.FormerGap {
	return codec.Convert(s.allFormerGaps(), func(f FormerGap) *rulestatepb.FormerGap {
		return &rulestatepb.FormerGap{Group: f.Rule.Group, Rule: uint64(f.Rule.Key), Tenant: f.Tenant, Gap: f.Gap.toProto(), Catalog: f.Catalog}
	})
}

func formerGapFromProto(m *rulestatepb.FormerGap) FormerGap {
	return FormerGap{Rule: RuleID{m.Group, RuleKey(m.Rule)}, Tenant: m.Tenant, Gap: gapFromProto(m.Gap), Catalog: m.Catalog}
}
