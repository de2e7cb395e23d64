package dashboard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/partition/dashboard/dashboardpb"
)

const (
	done     = dashboardpb.Outcome_OUTCOME_DONE
	conflict = dashboardpb.Outcome_OUTCOME_CONFLICT
)

type change = dashboardpb.Change

func titled(t *testing.T, id, title string) *Dashboard {
	d, err := New(id, fmt.Appendf(nil, `{"title": %q}`, title), time.Unix(1, 0))
	require.NoError(t, err)
	return d
}

func apply(t *testing.T, s *Store, c *change) dashboardpb.Outcome {
	entry, err := proto.Marshal(c)
	require.NoError(t, err)
	outcome, err := s.Apply(entry, map[string]uint64{"reborn": 7})
	require.NoError(t, err)
	return outcome
}

func TestOfTwoChangesFromOneVersionOnlyTheFirstIsMade(t *testing.T) {
	var s Store
	base := titled(t, "d", "base")
	require.Equal(t, done, apply(t, &s, &change{Tenant: "a", Dashboard: base, IfMatch: new("")}))
	require.Equal(t, conflict, apply(t, &s, &change{Tenant: "a", Dashboard: titled(t, "d", "also new"), IfMatch: new("")}))

	first := &change{Tenant: "a", Dashboard: titled(t, "d", "first"), IfMatch: &base.Etag}
	require.Equal(t, done, apply(t, &s, first))
	require.Equal(t, conflict, apply(t, &s, &change{Tenant: "a", Dashboard: titled(t, "d", "second"), IfMatch: &base.Etag}))
	require.Equal(t, conflict, apply(t, &s, &change{Tenant: "a", Dashboard: &Dashboard{Id: "d"}, IfMatch: &base.Etag}))
	require.Equal(t, done, apply(t, &s, first), "its answer may have been lost")
	require.Equal(t, "first", s.All("a")[0].Title)
}

func TestASaveThatIsRepeatedAfterAnothersIsNoConflict(t *testing.T) {
	var s Store
	mine := &change{Tenant: "a", Dashboard: titled(t, "d", "mine"), IfMatch: new("")}
	require.Equal(t, done, apply(t, &s, mine))
	require.Equal(t, done, apply(t, &s, &change{Tenant: "a", Dashboard: titled(t, "d", "theirs"), IfMatch: &mine.Dashboard.Etag}))
	require.Equal(t, done, apply(t, &s, mine), "it was saved, though its answer was lost")
	require.Equal(t, "theirs", s.All("a")[0].Title)
	mine.Dashboard.SavedAt++
	require.Equal(t, conflict, apply(t, &s, mine), "a later request is no repeat")
}

func TestASaveThatIsRepeatedAfterASnapshotIsNoConflict(t *testing.T) {
	var s, restored Store
	mine := &change{Tenant: "a", Dashboard: titled(t, "d", "mine"), IfMatch: new("")}
	require.Equal(t, done, apply(t, &s, mine))
	require.Equal(t, done, apply(t, &s, &change{Tenant: "a", Dashboard: titled(t, "d", "theirs"), IfMatch: &mine.Dashboard.Etag}))
	snapshot, err := s.Capture()()
	require.NoError(t, err)
	require.NoError(t, restored.Restore(snapshot))
	outcome := apply(t, &restored, mine)
	require.Equal(t, "theirs", restored.All("a")[0].Title)
	require.Equal(t, done, outcome, "the repeat of a save that was made got %v", outcome)
}

// An earlier release stores each of a snapshot's changes in turn, whatever its if_match.
func TestAnEarlierReleaseReadsASnapshotWithRecentSaves(t *testing.T) {
	var s, earlier Store
	apply(t, &s, &change{Tenant: "a", Dashboard: titled(t, "d", "kept"), IfMatch: new("")})
	gone := titled(t, "d", "gone")
	apply(t, &s, &change{Tenant: "b", Dashboard: gone, IfMatch: new("")})
	apply(t, &s, &change{Tenant: "b", Dashboard: &Dashboard{Id: "d"}, IfMatch: &gone.Etag})
	data, err := s.Capture()()
	require.NoError(t, err)
	var snapshot dashboardpb.Snapshot
	require.NoError(t, proto.Unmarshal(data, &snapshot))
	for _, c := range snapshot.Dashboards {
		earlier.set(c.Tenant, c.Dashboard)
	}
	require.Equal(t, []string{"a"}, earlier.Tenants())
	require.Equal(t, "kept", earlier.All("a")[0].Title)
	require.Equal(t, s.total, earlier.total)
}

func TestASnapshotHasNothingOfADeletedTenant(t *testing.T) {
	var s Store
	apply(t, &s, &change{Tenant: "a", Dashboard: titled(t, "d", "mine"), IfMatch: new("")})
	s.DeleteTenant("a")
	snapshot, err := s.Capture()()
	require.NoError(t, err)
	require.Empty(t, snapshot)
}

func TestADeletionThatIsRepeatedAfterAnothersSaveIsNoConflict(t *testing.T) {
	var s Store
	base := titled(t, "d", "base")
	require.Equal(t, done, apply(t, &s, &change{Tenant: "a", Dashboard: base}))
	mine := &change{Tenant: "a", Dashboard: removal("d"), IfMatch: &base.Etag}
	require.Equal(t, done, apply(t, &s, mine))
	require.Equal(t, done, apply(t, &s, &change{Tenant: "a", Dashboard: titled(t, "d", "theirs"), IfMatch: new("")}))
	require.Equal(t, done, apply(t, &s, mine), "it was deleted, though its answer was lost")
	require.Equal(t, "theirs", s.All("a")[0].Title)
}

func TestATenantOverItsLimitCanStillShrink(t *testing.T) {
	var s Store
	const roomForTwo = 3 * overhead
	for id, want := range []dashboardpb.Outcome{done, done, dashboardpb.Outcome_OUTCOME_OVER_LIMIT} {
		require.Equal(t, want, apply(t, &s, &change{Tenant: "a", Dashboard: titled(t, fmt.Sprint(id), "long title"), MaxBytes: roomForTwo}))
	}
	require.Equal(t, done, apply(t, &s, &change{Tenant: "b", Dashboard: titled(t, "0", "b"), MaxBytes: roomForTwo}))
	require.Equal(t, done, apply(t, &s, &change{Tenant: "a", Dashboard: titled(t, "0", "short"), MaxBytes: 1}))
	require.Equal(t, done, apply(t, &s, &change{Tenant: "a", Dashboard: &Dashboard{Id: "1"}, MaxBytes: 1}))
	require.Len(t, s.All("a"), 1)
	s.DeleteTenant("a")
	own, all := s.Bytes("b")
	require.Equal(t, own, all)
}

func TestALateChangeDoesNotReachTheNextTenantOfAName(t *testing.T) {
	var s Store
	require.Equal(t, dashboardpb.Outcome_OUTCOME_TENANT_DELETED, apply(t, &s, &change{Tenant: "reborn", Dashboard: titled(t, "old", "old")}))
	require.Equal(t, done, apply(t, &s, &change{Tenant: "reborn", Generation: 7, Dashboard: titled(t, "new", "new")}))
	require.Len(t, s.All("reborn"), 1)
}

func TestASnapshotIsOfTheMomentOfItsCapture(t *testing.T) {
	var s, restored Store
	apply(t, &s, &change{Tenant: "a", Dashboard: titled(t, "d", "before")})
	encode := s.Capture()
	apply(t, &s, &change{Tenant: "a", Dashboard: titled(t, "d", "after")})
	snapshot, err := encode()
	require.NoError(t, err)
	require.NoError(t, restored.Restore(snapshot))
	text, err := JSON(restored.All("a")[0])
	require.NoError(t, err)
	require.Equal(t, `{"title": "before"}`, string(text))
}

func FuzzApply(f *testing.F) {
	f.Add([]byte("\x0a\x01a\x1a\x09\x0a\x01d\x1a\x01e\x2a\x01x"))
	f.Fuzz(func(t *testing.T, entry []byte) {
		var s Store
		_, err := s.Apply(entry, nil)
		require.Equal(t, CheckEntry(entry) == nil, err == nil)
		_, err = s.Capture()()
		require.NoError(t, err)
	})
}
