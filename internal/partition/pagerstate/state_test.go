package pagerstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

func apply(t *testing.T, s *State, c *Change) *Result {
	c.Tenant = "t"
	if c.MaxBytes == 0 {
		c.MaxBytes = 1 << 30
	}
	result, err := s.Apply(codec.AppendProto(nil, c))
	require.NoError(t, err)
	return result
}

func alert(name string, startsAt, endsAt int64, final bool) []*Alert {
	return []*Alert{{Labels: model.FromStrings("alertname", name), StartsAt: startsAt, EndsAt: endsAt, Final: final}}
}

func TestALateRequestNeitherRevivesNorEndsAnAlert(t *testing.T) {
	var s State
	fires := func(at int64) bool { return Until(s.Tenant("t").Alerts[0]) > at }
	apply(t, &s, &Change{At: 10, Alerts: alert("A", 5, 1000, false)})
	require.Empty(t, s.News(&Change{Tenant: "t", At: 15, Alerts: alert("A", 5, 1000, false)}), "a repeat is not logged")
	apply(t, &s, &Change{At: 20, Alerts: alert("A", 5, 15, true)})
	apply(t, &s, &Change{At: 30, Alerts: alert("A", 5, 1000, false)})
	require.False(t, fires(30))

	apply(t, &s, &Change{At: 40, Alerts: alert("A", 35, 1000, false)})
	apply(t, &s, &Change{At: 50, Alerts: alert("A", 5, 15, true)})
	apply(t, &s, &Change{At: 50, ForgetAlerts: []uint64{ID(alert("A", 0, 0, false)[0])}})
	require.True(t, fires(50))
}

func TestALateChangeUndoesNoNewerOne(t *testing.T) {
	var s State
	first := &Change{Epoch: 2, Records: []*Record{{Key: 1, Revision: 1}}, Silences: []*Silence{{Id: "s", EndsAt: 100, UpdatedAt: 1}}}
	apply(t, &s, first)
	apply(t, &s, &Change{Epoch: 2, Records: []*Record{{Key: 1, Revision: 2}}, Silences: []*Silence{{Id: "s", EndsAt: 2, UpdatedAt: 2}}})
	want := s.Snapshot()
	apply(t, &s, first)
	apply(t, &s, &Change{Epoch: 1, ForgetAll: true})
	require.Equal(t, want, s.Snapshot())

	apply(t, &s, &Change{Epoch: 3})
	require.Empty(t, s.Tenants(), "a new pager starts empty")
	_, all := s.Bytes("t")
	require.Zero(t, all)
}

func TestAFullPagerStillTakesResolutionsAndExpiries(t *testing.T) {
	var s State
	apply(t, &s, &Change{At: 10, MaxBytes: 400, Alerts: alert("A", 5, 1000, false)})
	require.EqualValues(t, 1, apply(t, &s, &Change{At: 10, MaxBytes: 400, Alerts: alert("B", 5, 1000, false)}).RefusedAlerts)
	require.Zero(t, apply(t, &s, &Change{At: 20, MaxBytes: 1, Alerts: alert("A", 5, 15, true)}).RefusedAlerts)
	require.EqualValues(t, 20, Until(s.Tenant("t").Alerts[0]))

	silence := func(i int, endsAt, updatedAt int64) uint32 {
		return apply(t, &s, &Change{At: 20, Silences: []*Silence{{Id: fmt.Sprint(i), EndsAt: endsAt, UpdatedAt: updatedAt}}}).RefusedSilences
	}
	for i := range MaxSilences {
		require.Zero(t, silence(i, 100, 19))
	}
	require.NotZero(t, silence(MaxSilences, 100, 19))
	require.Zero(t, silence(0, 20, 20))
	require.Zero(t, silence(MaxSilences, 100, 19))
}

func FuzzApply(f *testing.F) {
	f.Add(codec.AppendProto(nil, &Change{Tenant: "t", MaxBytes: 1000, Alerts: alert("A", 1, 2, false), Records: []*Record{{Revision: 1}}}))
	f.Fuzz(func(t *testing.T, entry []byte) {
		var s, restored State
		_, err := s.Apply(entry)
		require.Equal(t, CheckEntry(entry) == nil, err == nil)
		require.NoError(t, restored.Restore(s.Snapshot()))
		require.Equal(t, s.Snapshot(), restored.Snapshot())
	})
}

func TestAChangeForADeletedPagerIsRefusedAloud(t *testing.T) {
	var s, restored State
	apply(t, &s, &Change{Epoch: 5, Fence: true})
	require.NoError(t, restored.Restore(s.Snapshot()))
	for _, s := range []*State{&s, &restored} {
		require.True(t, apply(t, s, &Change{Epoch: 2, At: 10, Alerts: alert("A", 5, 1000, false)}).Superseded)
		require.False(t, apply(t, s, &Change{Epoch: 7, At: 10, Alerts: alert("B", 5, 1000, false)}).Superseded)
		require.True(t, apply(t, s, &Change{Epoch: 6, At: 10, Alerts: alert("C", 5, 1000, false)}).Superseded)
		require.Len(t, s.Tenant("t").Alerts, 1)
	}
}
