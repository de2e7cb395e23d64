package partition

import (
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

func (s *solo) deleteMetric(t *testing.T, id uint64, metric string) {
	require.NoError(t, s.DeleteSeries(t.Context(), shard.Deletion{
		ID: id, Tenant: "team", MinT: 0, MaxT: math.MaxInt64,
		Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}},
	}))
}

// refuses reports whether a deletion has overtaken the write of a point, which reached its intake at some time.
func (s *solo) refuses(t *testing.T, metric string, at int64, reached time.Time) bool {
	series := model.Series{Labels: model.FromStrings("__name__", metric), Points: []model.Point{{T: at}}}
	named, err := s.WouldDelete(t.Context(), s.Overtakers("team", at, at, reached), []model.Series{series})
	require.NoError(t, err)
	return named
}

func TestADeletionThatASnapshotBringsOvertakesEarlierWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const now = 1_800_000_000_000
		s := empty(t)
		s.tick(now)
		require.Empty(t, s.write(t, point(8, "load", true, now)))
		reached := time.Now()
		time.Sleep(time.Second)
		s.deleteMetric(t, 1, "load")
		reopen := func() {
			snapshot, err := s.Capture()()
			require.NoError(t, err)
			s.Close()
			s, err = open(t, s.dir, snapshot)
			require.NoError(t, err)
		}
		for range 2 {
			reopen()
			require.True(t, s.refuses(t, "load", now, reached))
			require.False(t, s.refuses(t, "load", now, time.Now()))
			require.Empty(t, s.Overtakers("neighbour", now, now, reached))
		}
	})
}

func TestDeletionsThatThereIsNoRoomToRememberOvertakeAllEarlierWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := empty(t)
		before := time.Now()
		time.Sleep(time.Second)
		s.deleteMetric(t, 1, "load")
		require.False(t, s.refuses(t, "heat", 5, before))

		var between time.Time
		for id := range uint64(20) {
			between = time.Now()
			time.Sleep(time.Second)
			s.deleteMetric(t, 2+id, strings.Repeat("x", maxDatedBytes/10))
		}
		require.LessOrEqual(t, len(s.datedDeletions.tenants["team"]), 10)
		require.True(t, s.refuses(t, "load", 5, before))
		require.False(t, s.refuses(t, "load", -5, before), "no deletion has had that time")
		require.False(t, s.refuses(t, "load", 5, between))
	})
}

func TestABurstOfDeletionsTakesBoundedRoomAndGivesItBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const length = 40 << 10
		s := empty(t)
		remembered := func() int { return len(s.Overtakers("team", 0, 0, time.Time{})) }
		for id := range uint64(30) {
			s.deleteMetric(t, 1+id, strings.Repeat("x", length))
		}
		require.Equal(t, maxRecentBytes/length+1, remembered())
		time.Sleep(recentFor + time.Second)
		require.Equal(t, 1, remembered())
	})
}

func TestDeletionsWaitLongerForAWhileAfterOneHasOvertakenASlowWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := empty(t)
		takes := func(id uint64) time.Duration {
			before := time.Now()
			time.Sleep(time.Millisecond)
			called := time.Now()
			s.deleteMetric(t, id, "load")
			require.True(t, s.refuses(t, "load", 1, before), "a write from before the call")
			require.False(t, s.refuses(t, "load", 1, called), "a write from after the call")
			return time.Since(called)
		}
		require.Equal(t, deletionGrace, takes(1))
		s.NoteOvertaken("team", 1, deletionGrace)
		s.NoteOvertaken("neighbour", 1, time.Second)
		require.Equal(t, deletionGrace, takes(2))
		s.NoteOvertaken("team", 1, time.Second)
		require.Equal(t, longGrace, takes(3))
		time.Sleep(recentFor - longGrace)
		require.Equal(t, deletionGrace, takes(4))
	})
}

func TestDeletionsWaitLongerForASlowerWriteButNotForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := empty(t)
		takes := func(id uint64) time.Duration {
			called := time.Now()
			s.deleteMetric(t, id, "load")
			require.True(t, s.refuses(t, "load", 1, called.Add(-1)), "a write from before the call")
			require.False(t, s.refuses(t, "load", 1, called), "a write from after the call")
			return time.Since(called)
		}
		takes(1)
		s.NoteOvertaken("team", 1, 2*time.Second)
		s.NoteOvertaken("team", 1, time.Second)
		require.Equal(t, 6*time.Second, takes(2), "a quicker write has cut short the wait for a slower one")
		time.AfterFunc(time.Second, func() { s.NoteOvertaken("team", 1, time.Hour) })
		require.Equal(t, LongestGrace, takes(3), "one that was already waiting")
		time.Sleep(3 * LongestGrace)
		require.Equal(t, deletionGrace, takes(4))
	})
}

func TestDeletionsWaitForASendersPauseOnlyOnceItsRetryHasBeenRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := empty(t)
		s.deleteMetric(t, 1, "load")
		graceAMinuteAfterRefusing := func(minT int64) time.Duration {
			s.NoteOvertaken("team", minT, time.Second)
			time.Sleep(time.Minute)
			return s.datedDeletions.grace("team")
		}
		require.Equal(t, deletionGrace, graceAMinuteAfterRefusing(1))
		require.Equal(t, deletionGrace, graceAMinuteAfterRefusing(2), "another write")
		require.Equal(t, longGrace, graceAMinuteAfterRefusing(1), "the first one's retry")
		require.Equal(t, longGrace, graceAMinuteAfterRefusing(3), "another write has cut short the wait for that retry")
		time.Sleep(4 * time.Minute)
		require.Equal(t, deletionGrace, s.datedDeletions.grace("team"))
	})
}

// They retry in the same order every minute, so each would push out the one that comes next.
func TestDeletionsWaitForThePauseOfMoreSendersThanAreRemembered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := empty(t)
		s.deleteMetric(t, 1, "load")
		graceAMinuteAfterRefusingFrom := func(minT int64) time.Duration {
			for i := range int64(1000) {
				s.NoteOvertaken("team", minT+i, time.Second)
			}
			require.LessOrEqual(t, cap(s.datedDeletions.yields["team"].refused), 128)
			time.Sleep(time.Minute)
			return s.datedDeletions.grace("team")
		}
		for _, minT := range []int64{1000, 5000} {
			require.Equal(t, deletionGrace, graceAMinuteAfterRefusingFrom(minT))
			require.Equal(t, longGrace, graceAMinuteAfterRefusingFrom(minT), "no retry was recognised")
			time.Sleep(time.Hour)
		}
	})
}

func TestLongDeletionsThatHaveWaitedLongestAreStillToldApart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := empty(t)
		s.deleteMetric(t, 1, "load")
		s.NoteOvertaken("team", 1, time.Hour)
		before := time.Now().Add(-1)
		s.deleteMetric(t, 2, strings.Repeat("x", maxDatedBytes))
		require.False(t, s.refuses(t, "heat", 1, before))
	})
}

// The deletion that is called first waits for longer, and so is noted second.
func TestDeletionsThatWaitForDifferentTimesOvertakeEveryWriteFromBeforeTheirCalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := empty(t)
		s.deleteMetric(t, 1, "other")
		s.NoteOvertaken("team", 1, time.Second)
		time.Sleep(recentFor - time.Second)

		beforeSlow := time.Now().Add(-1)
		var slow sync.WaitGroup
		slow.Go(func() { s.deleteMetric(t, 2, "load") })
		time.Sleep(2 * time.Second)
		beforeQuick := time.Now().Add(-1)
		s.deleteMetric(t, 3, "heat")
		require.False(t, s.refuses(t, "load", 1, beforeSlow), "the first is still waiting")
		slow.Wait()

		require.True(t, s.refuses(t, "load", 1, beforeSlow))
		require.True(t, s.refuses(t, "heat", 1, beforeQuick))
		require.False(t, s.refuses(t, "load", 1, time.Now()), "a write from after the answer")
	})
}
