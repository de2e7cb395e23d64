package rulestate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEarlierGapsOutlastASnapshotAndARewind(t *testing.T) {
	first, second := Gap{From: 10, To: 20, Cause: 19}, Gap{From: 40, To: 50, Cause: 30, Interval: 10, Revision: 4, Fed: 45}
	latest := Gap{From: 100, To: 100, Cause: 100, Interval: 30, Revision: 5, Fed: 100, Earlier: []Gap{first, second}}
	s := stateAfter(t, define, Advance{Group: 5, Revision: 5, Window: 100, Next: 130, Changes: []Change{{Rule: 2, Gap: latest}}})
	s, err := Restore(s.Snapshot())
	require.NoError(t, err)
	require.Equal(t, latest, s.Group(5).Rule(2).Gap)

	s.Apply(Entry(Rewind{Group: 5, At: 90, Expect: 130, Next: 100}))
	second.Earlier = []Gap{first}
	require.Equal(t, second, s.Group(5).Rule(2).Gap)
}
