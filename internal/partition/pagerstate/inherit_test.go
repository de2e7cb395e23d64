package pagerstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestOnlyAlertsThatDoNotFireHereAreInherited(t *testing.T) {
	alert := func(name string) *Alert {
		return &Alert{Labels: model.FromStrings("alertname", name), StartsAt: 10, EndsAt: 1000}
	}
	shared, orphan := alert("shared"), alert("orphan")
	here := newTenantState(1)
	here.apply(&Change{At: 20, MaxBytes: 1 << 20, Alerts: []*Alert{shared}, Records: []*Record{{Key: 1, Revision: 1, Open: true, FlushedAt: 20}}})
	theirs := &Change{At: 50, MaxBytes: 1 << 20, Alerts: []*Alert{shared, orphan}, Records: []*Record{
		{Key: 1, Revision: 9, Firing: []uint64{ID(shared), ID(orphan)}}, {Key: 2, Firing: []uint64{ID(orphan)}}, {Key: 3, Firing: []uint64{ID(shared)}},
	}}
	for range 2 {
		here.inherit(theirs)
		require.EqualValues(t, 1000, Until(here.alerts.byKey[ID(shared)]))
		require.EqualValues(t, 50, Until(here.alerts.byKey[ID(orphan)]))
		require.Len(t, here.records.byKey, 2)
		for key, flushedAt := range map[uint64]int64{1: 20, 2: 0} {
			require.Equal(t, []uint64{ID(orphan)}, here.records.byKey[key].Firing)
			require.Equal(t, flushedAt, here.records.byKey[key].FlushedAt)
		}
	}
	require.EqualValues(t, 1, newTenantState(1).inherit(&Change{Alerts: theirs.Alerts, Records: theirs.Records[1:2]}).RefusedAlerts)
}
