package budget_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
)

const mib = 1 << 20

// node is a Budget, and how much of it is in use.
type node struct {
	*budget.Budget
	used int64
}

func newNode(limit int64) *node {
	n := &node{}
	n.Budget = budget.New(clock.System(), limit, func() int64 { return limit - n.used })
	return n
}

func TestATenantMayHoldAsMuchMemoryAsItLeaves(t *testing.T) {
	memory := newNode(4000 * mib).Queries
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

func TestWritesLeaveRoomForOtherTenantsAndForLiveData(t *testing.T) {
	pool := newNode(6400).Writes
	fill := func(h budget.Holder) (bytes int) {
		for pool.Take(h, 10) {
			bytes += 10
		}
		return bytes
	}
	backfill := budget.Holder{Tenant: "a", Backfill: true}
	require.Equal(t, 800, fill(backfill))
	require.Equal(t, 400, fill(budget.Holder{Tenant: "a"}))
	require.Equal(t, 200, fill(budget.Holder{Tenant: "b"}))
	require.True(t, pool.Take(budget.Holder{Tenant: "modest"}, 100))
	pool.Give(backfill, 800)
	require.EqualValues(t, 700, pool.Used())
}

func TestAllBackfillTogetherLeavesHalfToLiveData(t *testing.T) {
	pool := newNode(6400).Writes
	first := budget.Holder{Tenant: "a", Backfill: true}
	second := budget.Holder{Tenant: "b", Backfill: true}
	require.True(t, pool.Take(first, 800))
	require.False(t, pool.Take(second, 10))
	require.True(t, pool.Take(budget.Holder{Tenant: "b"}, 400))
	pool.Give(first, 800)
	require.True(t, pool.Take(second, 10))
}

func TestMemoryPressureFallsOnWhoeverCausesIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 1 << 30
		n := newNode(limit)
		n.used = limit / 4
		require.NoError(t, n.MayCreate("burst", 500_000, 0))
		require.Error(t, n.MayCreate("burst", 100_000, 0), "before the first have been measured")

		n.used = limit / 10 * 8
		require.ErrorContains(t, n.MayCreate("burst", 1, 0), "tenant burst is creating the most series")
		require.NoError(t, n.MayCreate("neighbour", 20_000, 0))
		require.NoError(t, n.MayBackfill())

		n.used = limit / 100 * 95
		neighbour := budget.Holder{Tenant: "neighbour"}
		require.Error(t, n.MayCreate("neighbour", 1, 0))
		require.Error(t, n.MayBackfill())
		require.False(t, n.Writes.Take(neighbour, n.Writes.Most()))

		n.used = limit
		for _, pool := range []*budget.Pool{n.Bodies, n.Writes, n.Proposals} {
			require.True(t, pool.Take(neighbour, mib), "existing series still have a way in")
		}

		n.used = limit / 2
		time.Sleep(time.Second)
		require.NoError(t, n.MayCreate("burst", 1, 0))
	})
}

func TestSeriesThatAreLongInComingCountUntilTheyHaveCome(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNode(1 << 30)
		require.NoError(t, n.Reserve("burst", 500*mib, 0))
		time.Sleep(5 * time.Second)
		require.Error(t, n.Reserve("burst", 500*mib, 0))
		n.Unreserve(500 * mib)
		require.Error(t, n.Reserve("burst", 500*mib, 0), "before they have been measured")
		time.Sleep(5 * time.Second)
		require.NoError(t, n.Reserve("burst", 500*mib, 0))
	})
}

func TestABorrowerLeavesRoomForItsResultAndForOtherTenants(t *testing.T) {
	m := newNode(256 * mib).Queries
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
	require.False(t, greedy.Contended(), "it would not fit on an idle node either")
}

func TestATightNodeTakesSomeNewTenantsAndNoFloodOfThem(t *testing.T) {
	n, tenants := newNode(256*mib), 100
	flood := func() (made int) {
		for ; made < 5000 && n.MayMakeTenant(tenants) == nil; made++ {
			tenants++
		}
		return made
	}
	for range 2 {
		n.used = 100 * mib
		require.Equal(t, 5000, flood())
		n.used = 200 * mib
		require.Equal(t, 256*mib/32/budget.BytesPerTenant, flood())
	}
}

func TestALoanGivesBackOnlyWhatItTook(t *testing.T) {
	memory := newNode(4000 * mib).Queries
	lease := memory.Lease("a")
	require.NoError(t, lease.Grow(10*mib))
	loan := lease.Loan()
	require.NoError(t, loan.Grow(400*mib))
	require.Error(t, loan.Grow(400*mib))
	require.NoError(t, lease.Grow(10*mib))
	loan.Repay()
	require.EqualValues(t, 20*mib, memory.Used())
}
