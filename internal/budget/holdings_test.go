package budget_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// percent is a hundredth of the memory of the nodes in this file.
const percent = 10 * mib

func TestTheRoomForFirstPointsCountsAsUsed(t *testing.T) {
	n := newNode(100 * percent)
	n.used = 55 * percent
	n.SetOwed(20 * percent)
	require.ErrorContains(t, n.MayCreate("burst", 20_000, 0), "keeps 200 more for its series' next points")
	require.True(t, n.NeedsHoldings())
	n.SetOwed(0)
	require.NoError(t, n.MayCreate("burst", 20_000, 0))
}

// Nobody has asked for series lately, as after a restart.
func TestTheFullerANodeTheSmallerTheTenantsThatItRefuses(t *testing.T) {
	holdings := map[string]budget.Holding{
		"largest": {Bytes: 60 * percent}, "large": {Bytes: 20 * percent}, "small": {Bytes: 2 * percent}, "tiny": {Bytes: 60_000},
	}
	for used, want := range map[int64][]string{
		80: nil, 91: {"largest"}, 93: {"largest", "large"}, 96: {"largest", "large", "small"}, 140: {"largest", "large", "small"},
	} {
		for _, where := range []string{"leader", "follower"} {
			n, follower := newNode(100*percent), float64(used)/100
			if where == "leader" {
				n.used, follower = used*percent, 0
			}
			n.SetHoldings(holdings)
			var refused []string
			for _, tenant := range []string{"largest", "large", "small", "tiny", "newcomer"} {
				if n.MayCreate(tenant, 10, follower) != nil {
					refused = append(refused, tenant)
				}
			}
			require.Equal(t, want, refused, "the %s is at %d%%", where, used)
			require.True(t, n.NeedsHoldings())
		}
	}
}

func TestAModestTenantGrowsBesideABurstThatHasEnded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNode(100 * percent)
		n.used = 76 * percent
		held := int64(0)
		for n.SetHoldings(map[string]budget.Holding{"burst": {Bytes: 70 * percent}}); n.MayCreate("modest", 5000, 0) == nil; {
			time.Sleep(time.Second)
			held += 5000 * budget.BytesPerSeries
			n.used += 5000 * budget.BytesPerSeries
			n.SetHoldings(map[string]budget.Holding{"burst": {Bytes: 70 * percent}, "modest": {Bytes: held}})
		}
		require.InDelta(t, 4.5*percent, held, percent)
	})
}

func TestManyTinyTenantsDoNotOverfillANode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNode(100 * percent)
		n.used = 90 * percent
		held := map[string]int64{"large": 80 * percent}
		for range 30 {
			holdings := map[string]budget.Holding{}
			for tenant, bytes := range held {
				holdings[tenant] = budget.Holding{Bytes: bytes}
			}
			n.SetHoldings(holdings)
			for i := range 3000 {
				if tenant := fmt.Sprint(i); n.MayCreate(tenant, 10, 0) == nil {
					held[tenant] += 10 * budget.BytesPerSeries
					n.used += 10 * budget.BytesPerSeries
				}
			}
			time.Sleep(time.Second)
		}
		require.InDelta(t, 0.96, n.Fullness(), 0.01)
	})
}

func TestPointsAreRefusedOnlyIfASnapshotWillEndTheRefusal(t *testing.T) {
	n := newNode(100 * percent)
	n.SetHoldings(map[string]budget.Holding{
		"dense": {Bytes: 30 * percent, Surplus: 5 * percent}, "saved": {Bytes: 60 * percent}, "small": {Bytes: mib, Surplus: mib / 2},
	})
	n.used = 85 * percent
	require.NoError(t, n.MayAppend("dense"))
	n.used = 110 * percent
	require.ErrorContains(t, n.MayAppend("dense"), "using 1100 of the 1000 MiB")
	require.NoError(t, n.MayAppend("saved"))
	require.NoError(t, n.MayAppend("small"))
}
