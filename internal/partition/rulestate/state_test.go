package rulestate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

var (
	hostA = model.FromStrings("alertname", "Down", "host", "a")
	total = model.FromStrings("__name__", "total")

	define = Define{Group: 5, Tenant: "acme", Catalog: 5, Revision: 5, At: 90, Next: 100, Rules: []RuleKey{2, 1}}
	fire   = Advance{Group: 5, Revision: 5, Window: 100, Next: 130, Changes: []Change{
		{Rule: 1, Put: []Alert{{Labels: hostA, Annotations: model.FromStrings("summary", "down"), Value: 1, ActiveAt: 100, FiredAt: 100}}},
		{Rule: 2, Error: "once", Appeared: []model.Labels{total}},
	}}
	resolve = Advance{Group: 5, Revision: 5, Window: 130, Next: 160, Changes: []Change{{Rule: 1, Drop: []model.Labels{hostA}}}}
	deliver = Deliver{Tenant: "acme", To: 7, At: 120, Firing: []uint64{1}}
)

func stateAfter(t testing.TB, ops ...Op) *State {
	s := New()
	require.NotContains(t, s.Apply(Entry(ops...)), false)
	return s
}

func TestAChangeFromAnotherStateIsRefused(t *testing.T) {
	revised := Define{Group: 5, Catalog: 8, Revision: 8, At: 140, Expect: 130, Next: 130, Rules: []RuleKey{1}}
	for name, c := range map[string]struct {
		before []Op
		op     Op
	}{
		"a window twice":                 {[]Op{define, fire}, fire},
		"a window skipped":               {[]Op{define}, resolve},
		"a window of an unknown group":   {nil, fire},
		"a window of an old revision":    {[]Op{define, fire, revised}, resolve},
		"a definition twice":             {[]Op{define}, define},
		"a definition that missed one":   {[]Op{define, fire, resolve}, revised},
		"a definition that goes back":    {[]Op{define, fire}, Define{Group: 5, Revision: 8, Expect: 130, Next: 100}},
		"a removed group brought back":   {[]Op{define, Remove{Group: 5, Catalog: 6, Expect: 100}}, define},
		"a removal that missed a window": {[]Op{define, fire}, Remove{Group: 5, Catalog: 6, Expect: 100}},
		"a removal by an old catalog":    {[]Op{define}, Remove{Group: 5, Catalog: 4, Expect: 100}},
	} {
		s := stateAfter(t, c.before...)
		before := s.Snapshot()
		require.Equal(t, []bool{false}, s.Apply(Entry(c.op)), name)
		require.Equal(t, before, s.Snapshot(), name)
	}
}

func TestAPageOutlivesItsGroupUntilDiscarded(t *testing.T) {
	s := stateAfter(t, define, fire, deliver, Discard{Tenant: "acme", Pages: []uint64{1}})
	firing := s.Pages("acme")
	require.Len(t, firing, 1, "a page that fires can't be discarded")

	s.Apply(Entry(Remove{Group: 5, Catalog: 6, Expect: 130}, Deliver{Tenant: "acme", To: 7, At: 150, Firing: []uint64{1}, Resolved: []uint64{1}}))
	require.Nil(t, s.Group(5))
	page := s.Pages("acme")[0]
	require.Equal(t, int64(101), page.EndsAt)
	require.Equal(t, []Delivery{{To: 7, At: 120, Resolved: true}}, page.Deliveries)
	require.Zero(t, firing[0].EndsAt, "what was handed out has changed")
	require.False(t, firing[0].Deliveries[0].Resolved, "what was handed out has changed")

	s.Apply(Entry(Discard{Tenant: "acme", Pages: []uint64{1}}))
	require.Empty(t, s.Paging())
}

func TestACaptureIsUntouchedByLaterEntries(t *testing.T) {
	s := New()
	var want [][]byte
	var captures []func() []byte
	for _, op := range []Op{define, fire, deliver, resolve, Remove{Group: 5, Catalog: 6, Expect: resolve.Next}} {
		want, captures = append(want, s.SnapshotWithRemovals()), append(captures, s.Capture())
		require.Equal(t, []bool{true}, s.Apply(Entry(op)))
	}
	for i, encode := range captures {
		require.Equal(t, want[i], encode())
	}
}

func TestARestoredStateCarriesOnAlike(t *testing.T) {
	s := stateAfter(t, define, fire, deliver)
	restored, err := Restore(s.Snapshot())
	require.NoError(t, err)
	require.Equal(t, s.Group(5), restored.Group(5))

	again := fire
	again.Window, again.Next = 160, 190
	for _, state := range []*State{s, restored} {
		state.Apply(Entry(resolve, again))
	}
	require.Len(t, restored.Pages("acme"), 2)
	require.Equal(t, s.Pages("acme"), restored.Pages("acme"))
}

func TestASnapshotKeepsTheLatestAskersAndTheCheckedTurns(t *testing.T) {
	s, err := Restore(stateAfter(t, define, fire, deliver, Deliver{Tenant: "acme", To: 7, Checked: []uint64{1}},
		Asker{"acme", 1, 100, false}, Asker{"acme", 2, 200, false}, Asker{"other", 3, 200, false}, Asker{"acme", 2, 1e9, false},
		Asker{"acme", 1, 100, true}, Asker{"acme", 2, 200, true}).Snapshot())
	require.NoError(t, err)
	require.Equal(t, []Delivery{{To: 7, At: 120, Checked: true}}, s.Pages("acme")[0].Deliveries)
	require.Equal(t, []Asker{{"other", 3, 200, false}, {"acme", 2, 1e9, false}}, s.Askers())

	s.DeleteTenant("acme", 9)
	require.Equal(t, []Asker{{"other", 3, 200, false}}, s.Askers())
}

func TestNoRemovedGroupPassesForOneThatNeverRan(t *testing.T) {
	restore := func(snapshot []byte) *State {
		s, err := Restore(snapshot)
		require.NoError(t, err)
		return s
	}
	s := stateAfter(t, define, Remove{Group: 5, Catalog: 8, Expect: 100})
	listed := restore(s.SnapshotWithRemovals())
	require.True(t, listed.MayHaveRemoved(5, 7))
	require.False(t, listed.MayHaveRemoved(6, 7))
	require.True(t, restore(restore(s.Snapshot()).SnapshotWithRemovals()).MayHaveRemoved(5, 7), "after a snapshot of the old format")

	for id := uint64(10); id < 10+maxRemovals; id++ {
		s.Apply(Entry(Define{Group: id, Tenant: "other", Catalog: id, Revision: id, Next: 100}))
	}
	s.DeleteTenant("other", 9000)
	s.ForgetRemovals(8)
	require.False(t, s.MayHaveRemoved(6, 7), "while the list is needed")
	s.ForgetRemovals(9001)
	s = restore(s.SnapshotWithRemovals())
	require.Len(t, s.removals, maxRemovals)
	require.True(t, s.MayHaveRemoved(5, 7), "after it has left the list")
	require.True(t, s.MayHaveRemoved(10, 9000))
	require.False(t, s.MayHaveRemoved(6, 9))
}

func TestAMalformedEntryChangesNothing(t *testing.T) {
	s, entry := New(), Entry(define, fire)
	require.Error(t, s.Apply(entry[:len(entry)-1]).(error))
	require.Empty(t, s.Groups())
}

func TestAQuietWindowIsSmall(t *testing.T) {
	const now = 1_800_000_000_000
	quiet := Advance{Group: 400_000, Revision: 400_000, Window: now, Next: now + 30_000}
	require.Len(t, Append(nil, quiet), 19)
}

func FuzzApply(f *testing.F) {
	f.Add(Entry(resolve, deliver, Rewind{Group: 5, At: 90, Expect: 160, Next: 100}, Discard{Tenant: "acme", Pages: []uint64{1}}, Remove{Group: 5, Catalog: 9, Expect: 160}))
	f.Add(Entry(Define{Group: 5, Revision: 6, Expect: 130, Next: 130, Rules: []RuleKey{3}}, fire))
	f.Fuzz(func(t *testing.T, entry []byte) {
		s := stateAfter(t, define, fire)
		s.Apply(entry)
		restored, err := Restore(s.Snapshot())
		require.NoError(t, err)
		require.Equal(t, s.Snapshot(), restored.Snapshot())
	})
}

func FuzzRestore(f *testing.F) {
	f.Add(stateAfter(f, define, fire, deliver).Snapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if s, err := Restore(snapshot); err == nil {
			s.Apply(Entry(resolve, deliver))
			_, err = Restore(s.Snapshot())
			require.NoError(t, err)
		}
	})
}
