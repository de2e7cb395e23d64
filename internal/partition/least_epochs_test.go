package partition

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// E196, E207, E524: a node that was paused or cut off wrote by rights that it had lost.
func TestALogRefusesTheWritesAndDeletionsOfAnEarlierEpoch(t *testing.T) {
	in := func(generation, epoch uint64, at int64) []byte {
		return append(batch.Stamp{Generation: generation, Epoch: epoch}.Append(nil), point(8, "a", true, at)...)
	}
	s := empty(t)
	s.tick(1_000_000)
	require.Empty(t, s.write(t, in(0, 0, 1)))
	for _, epoch := range []uint64{7, 5} {
		require.NoError(t, s.RaiseEpochs(t.Context(), LeastEpoch{Tenant: "team", Epoch: epoch}))
	}
	snapshot, err := s.Capture()()
	require.NoError(t, err)
	s, err = open(t, s.dir, snapshot)
	require.NoError(t, err)

	refused := []BatchResult{{Batch: 0, Superseded: true}, {Batch: 1, Superseded: true}}
	require.Equal(t, refused, s.write(t, in(0, 0, 9), in(0, 6, 9), in(0, 7, 2), in(0, 8, 3)))
	require.EqualValues(t, 3, s.Shard().Newest("team"))

	deleteIn := func(epoch uint64) error {
		return s.DeleteSeries(tenant.WithCaller(t.Context(), &tenant.Caller{Tenant: "team", Epoch: &epoch}), shard.Deletion{
			ID: epoch, Tenant: "team", MaxT: math.MaxInt64, Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "a")}},
		})
	}
	require.ErrorIs(t, deleteIn(6), tenant.ErrSuperseded)
	require.NoError(t, deleteIn(7))

	require.NoError(t, s.DeleteTenant(t.Context(), "team", 40))
	require.NoError(t, s.RaiseEpochs(t.Context(), LeastEpoch{Tenant: "team", Epoch: 9}))
	require.Empty(t, s.write(t, in(40, 0, 4)), "neither the old fence nor a late one shuts out the next tenant of the name")
}

// G240.
func TestALogKnowsHowFarBackAPromotedTenantHasBeenWritten(t *testing.T) {
	in := func(gap uint64, at int64) []byte {
		return append(batch.Stamp{Epoch: 1, Gap: gap}.Append(nil), point(8, "a", true, at)...)
	}
	s := empty(t)
	s.tick(1_000_000)
	s.write(t, in(0, 1), in(1, 2), in(3, 50), in(3, 40), in(1, 3), in(3, 60))
	snapshot, err := s.Capture()()
	require.NoError(t, err)
	s, err = open(t, s.dir, snapshot)
	require.NoError(t, err)
	require.EqualValues(t, 40, s.OldestWrittenInGap("team", 3))
	require.EqualValues(t, math.MaxInt64, s.OldestWrittenInGap("team", 5))
}

// E651.
func TestAnInheritedDeletionTakesNoPointThatWasWrittenInTheGap(t *testing.T) {
	const term, copiedAt = 3, 30
	for writtenAt := int64(10); writtenAt <= 60; writtenAt += 10 {
		s := empty(t)
		s.tick(1_000_000)
		s.write(t, point(8, "a", true, copiedAt), append(batch.Stamp{Epoch: 1, Gap: term}.Append(nil), point(8, "a", true, writtenAt)...))
		d := shard.Deletion{ID: 1, Tenant: "team", MaxT: 40, Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "a")}}}
		err := s.DeleteInherited(t.Context(), d, term)

		set, failure := s.set.store.Select(t.Context(), shard.Selection{Tenant: "team", Partitions: []model.Partition{s.ID()}, MaxT: math.MaxInt64}, budget.Unlimited{})
		require.NoError(t, failure)
		require.Equal(t, 1, set.Len())
		var left shard.Samples
		require.NoError(t, set.Read(t.Context(), 0, &left))
		set.Close()
		require.Contains(t, left.T, writtenAt)
		if writtenAt <= d.MaxT {
			require.ErrorIs(t, err, ErrWrittenInGap)
		} else {
			require.NoError(t, err)
			require.Equal(t, []int64{writtenAt}, left.T)
		}
	}
}
