package budget_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query/budget"
)

func nothing() {}

func errorOf(_ func(), err error) error { return err }

func TestATenantMayHoldAsMuchMemoryAsItLeaves(t *testing.T) {
	const mib = 1 << 20
	memory := budget.NewMemory(1000*mib, nil)
	fill := func(tenant string) (*budget.Lease, int) {
		lease, n := memory.Lease(tenant), 0
		for ; lease.Grow(mib) == nil; n++ {
		}
		return lease, n
	}
	first, n := fill("a")
	require.InDelta(t, 500, n, 2)
	second, n := fill("b")
	require.InDelta(t, 250, n, 2)
	require.ErrorIs(t, memory.Lease("a").Grow(2*mib), budget.ErrExceeded)
	require.NoError(t, memory.Lease("a").Grow(mib/2), "a small query is never refused")

	require.InDelta(t, 750*mib, memory.Used(), 2*mib)
	first.Release()
	second.Release()
	require.NoError(t, first.Grow(10*mib), "from a call that outlived its query")
	require.Zero(t, memory.Used())
}

func TestOverloadIsShedFromTheTenantsThatHaveMost(t *testing.T) {
	seats, leaves := budget.NewConcurrencyLimit(100), map[string]func(){}
	fill := func(tenant string) (n int) {
		for ; ; n++ {
			leave, err := seats.Take(t.Context(), tenant, 0, nothing)
			if err != nil {
				return n
			}
			leaves[tenant] = leave
		}
	}
	require.Equal(t, []int{50, 25, 13}, []int{fill("a"), fill("b"), fill("c")})
	leaves["a"]()
	require.ErrorIs(t, errorOf(seats.Take(t.Context(), "a", 0, nothing)), budget.ErrFull)
	require.NoError(t, errorOf(seats.Take(t.Context(), "d", 0, nothing)))
}

func TestPermitsAreNotLostToQueriesThatGiveUp(t *testing.T) {
	seats := budget.NewConcurrencyLimit(6)
	var running atomic.Int64
	var queries sync.WaitGroup
	for i := range 2000 {
		queries.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i%50)*time.Microsecond)
			defer cancel()
			if leave, err := seats.Take(ctx, "t", 3, nothing); err == nil {
				defer leave()
				defer running.Add(-1)
				if running.Add(1) > 3 {
					t.Error("more than three ran at once")
				}
				time.Sleep(10 * time.Microsecond)
			}
		})
	}
	queries.Wait()
	over, cancel := context.WithCancel(t.Context())
	cancel()
	for range 3 {
		require.NoError(t, errorOf(seats.Take(over, "t", 3, nothing)))
	}
	require.ErrorIs(t, errorOf(seats.Take(over, "t", 3, nothing)), context.Canceled)
}

func TestABorrowerLeavesRoomForItsResultAndForOtherTenants(t *testing.T) {
	m := budget.NewMemory(64<<20, nil)
	greedy := m.Lease("greedy")
	n, giveBack, err := greedy.Borrow(4<<20, 1<<40)
	require.NoError(t, err)
	require.EqualValues(t, 24<<20, n)
	require.NoError(t, greedy.Grow(8<<20))

	other := m.Lease("other")
	n, _, err = other.Borrow(4<<20, 1<<40)
	require.NoError(t, err)
	require.EqualValues(t, 12<<20, n)
	other.Release()

	giveBack()
	require.EqualValues(t, 8<<20, m.Used())
	_, _, err = greedy.Borrow(20<<20, 1<<40)
	require.ErrorIs(t, err, budget.ErrExceeded)
	require.False(t, greedy.Crowded(), "it would not fit on an idle node either")
}
