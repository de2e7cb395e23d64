package rulestate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

// splitGroup returns a state whose group 5 has left rule 2, of the name 20, behind at window 110. That rule's alert
// fires.
func splitGroup(t *testing.T) (_ *State, side *Group) {
	alert := Alert{Labels: model.FromStrings("alertname", "High"), ActiveAt: 100, FiredAt: 100}
	s := stateAfter(t,
		Define{Group: 5, Tenant: "a", Catalog: 5, Revision: 5, At: 90, Next: 100, Rules: []RuleKey{1, 2}},
		Advance{Group: 5, Revision: 5, Window: 100, Next: 110, Changes: []Change{{Rule: 2, Put: []Alert{alert}}}},
		Owe{Group: 5, Revision: 5, Expect: 110, Debts: []Debt{{2, "no room"}}, Leaving: []uint64{20}},
		Advance{Group: 5, Revision: 5, Window: 110, Next: 120, Members: 20},
	)
	restored, err := Restore(s.Snapshot())
	require.NoError(t, err)
	require.Equal(t, s.Snapshot(), restored.Snapshot())
	require.Len(t, restored.Lanes(5), 2)
	return restored, restored.Lanes(5)[1]
}

func TestALaneRejoinsItsGroupAndVoidsWhatWasMadeWithoutIt(t *testing.T) {
	s, side := splitGroup(t)
	require.Equal(t, []bool{true, false}, []bool{side.Members.Has(20), s.Group(5).Members.Has(20)})
	require.EqualValues(t, 110, Whole(s.Lanes(5)).Next)
	require.Equal(t, "no room", Whole(s.Lanes(5)).Rule(2).Error)

	require.Equal(t, []bool{true, false, false, false, true}, s.Apply(Entry(
		Advance{Group: side.ID, Revision: 5, Window: 110, Next: 120, Members: 20},
		Advance{Group: 5, Revision: 5, Window: 120, Next: 130, Members: 20},
		Define{Group: 5, Catalog: 6, Revision: 6, Expect: 120, Next: 120, Rules: []RuleKey{1}, Members: 20},
		Owe{Group: 5, Revision: 5, Expect: 120, Members: 20, Debts: []Debt{{Rule: 1}}, Leaving: []uint64{10}},
		Advance{Group: 5, Revision: 5, Window: 120, Next: 130},
	)))
	require.Len(t, s.Groups(), 1)
	require.Len(t, s.Group(5).Rule(2).Alerts, 1)
}

func TestASideLaneGoesWithItsGroupOrItsTenant(t *testing.T) {
	s, _ := splitGroup(t)
	s.Apply(Entry(Remove{Group: 5, Catalog: 9, Expect: 120}))
	require.Empty(t, s.Groups())
	require.NotZero(t, s.Pages("a")[0].EndsAt)

	s, _ = splitGroup(t)
	s.DeleteTenant("a", 9)
	require.Empty(t, s.Groups())
	require.Empty(t, s.sideLanes)
}
