package rulestate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEarlierGapsOutlastASnapshotAndARewind(t *testing.T) {
	first, second := Gap{From: 10, To: 20, Cause: 19}, Gap{From: 40, To: 50, Cause: 30, Interval: 10, Revision: 4, Fed: 45, Failed: 60}
	latest := Gap{From: 100, To: 100, Cause: 100, Interval: 30, Revision: 5, Fed: 100, Earlier: []Gap{first, second}}
	s := stateAfter(t, define, Advance{Group: 5, Revision: 5, Window: 100, Next: 130, Changes: []Change{{Rule: 2, Gap: latest}}})
	s, err := Restore(s.Snapshot())
	require.NoError(t, err)
	require.Equal(t, latest, s.Group(5).Rule(2).Gap)

	s.Apply(Entry(Rewind{Group: 5, At: 90, Expect: 130, Next: 100}))
	second.Earlier = []Gap{first}
	require.Equal(t, second, s.Group(5).Rule(2).Gap)
}

func TestAGapThatHasLeftItsGroupIsGivenBackToARuleThatKeepsIt(t *testing.T) {
	gap := Gap{From: 100, To: 100, Cause: 100}
	for name, leave := range map[string]Op{
		"edited":  Define{Group: 5, Catalog: 6, Revision: 6, Expect: 130, Next: 130, FormerGaps: true},
		"removed": Remove{Group: 5, Catalog: 6, Expect: 130, FormerGaps: true},
	} {
		for _, rules := range [][]RuleKey{nil, {2}} {
			s := stateAfter(t, define, Advance{Group: 5, Revision: 5, Window: 100, Next: 130, Changes: []Change{{Rule: 2, Gap: gap}}}, leave)
			s, err := Restore(s.Snapshot())
			require.NoError(t, err)
			again := Define{Group: 5, Tenant: define.Tenant, Catalog: 7, Revision: 7, Next: 130, Rules: rules, KeepGaps: []RuleKey{2}, FormerGaps: true}
			if g := s.Group(5); g != nil {
				require.Empty(t, g.Gaps())
				again.Expect = 130
			}
			s.Apply(Entry(again))
			require.Equal(t, map[RuleKey]Gap{2: gap}, s.Group(5).Gaps(), name)
			require.Equal(t, rules == nil, s.Group(5).Rule(2).Retired)

			s.DeleteTenant(define.Tenant, 8)
			require.Empty(t, s.formerGaps)
		}
	}
}

func TestTheFormerGapsThatLeftFirstAreForgottenFirst(t *testing.T) {
	s := New()
	for id := uint64(10); id <= 30; id += 10 {
		d, a := Define{Group: id, Catalog: id, Revision: id, Next: 1}, Advance{Group: id, Revision: id, Window: 1, Next: 2}
		for key := range RuleKey(MaxFormerGaps / 2) {
			d.Rules, a.Changes = append(d.Rules, key), append(a.Changes, Change{Rule: key, Gap: Gap{From: 1, To: 1, Cause: 1}})
		}
		s.Apply(Entry(d, a, Remove{Group: id, Catalog: id + 1, Expect: 2, FormerGaps: true}))
	}
	s, err := Restore(s.Snapshot())
	require.NoError(t, err)
	for id, want := range map[uint64]int{10: 0, 20: MaxFormerGaps / 2, 30: MaxFormerGaps / 2} {
		gaps, forgottenAt := s.FormerGaps(id)
		require.Len(t, gaps, want)
		require.EqualValues(t, 11, forgottenAt)
	}
}

func TestPacesAndResultsOfVersion8AreAppliedAndOutlastASnapshot(t *testing.T) {
	paced, results := define, Results{From: 40, To: 70, Again: 100}
	paced.Paces = Paces{{After: 70, First: 100, Interval: 30}}
	s := stateAfter(t, paced, Advance{Group: 5, Revision: 5, Window: 100, Next: 130, Changes: []Change{{Rule: 2, Results: results}}})
	s, err := Restore(s.Snapshot())
	require.NoError(t, err)
	require.Equal(t, paced.Paces, s.Group(5).Paces)
	require.Equal(t, results, s.Group(5).Rule(2).Results)
}
