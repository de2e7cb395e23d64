package ingress

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const manyAddresses = 4096

// lostRoutes plays a quarter of an hour after start, and counts how often each tenant's route was lost.
func lostRoutes(each func(rs *routes, before bool)) map[uint64]int {
	rs, times := newRoutes(1), map[uint64]int{}
	for now := interval; now < start+15*time.Minute; now += interval {
		each(rs, now < start)
		for tenant := range rs.advance() {
			times[tenant]++
		}
	}
	return times
}

// Twenty tenants go on, which is more than half of the sample by which a desertion is judged.
func TestALostRouteHoldsAllItsTenantsOnceAndNoOthers(t *testing.T) {
	want := map[uint64]int{}
	lost := lostRoutes(func(rs *routes, before bool) {
		rs.checked("direct")
		for tenant := range uint64(20) {
			rs.written("direct", tenant)
		}
		if before {
			rs.checked("balancer")
			for tenant := range uint64(400) {
				rs.written("balancer", 10+tenant)
				want[10+tenant] = 1
			}
		}
	})
	assert.Equal(t, want, lost)
}

func TestARouteIsLostOnlyIfItsOwnChecksAndWritesStop(t *testing.T) {
	for _, c := range []struct{ checksStop, writesStop bool }{{true, false}, {false, true}} {
		assert.Empty(t, lostRoutes(func(rs *routes, before bool) {
			if before {
				rs.checked("stranger")
			}
			if before || !c.checksStop {
				rs.checked("balancer")
			}
			if before || !c.writesStop {
				rs.written("balancer", 1)
			}
		}), "%+v", c)
	}
}

func TestStrangersAtManyAddressesDisplaceNoRoute(t *testing.T) {
	strangers := 0
	lost := lostRoutes(func(rs *routes, before bool) {
		if before {
			rs.checked("balancer")
			rs.written("balancer", 1)
		}
		for range 3 {
			strangers++
			rs.checked(fmt.Sprint(strangers))
		}
		assert.LessOrEqual(t, len(rs.followed), maxRoutes)
	})
	assert.Equal(t, map[uint64]int{1: 1}, lost)
}

// The load balancer gets a new address, as a pod does, when others have long been checking from many.
func TestAddressesThatCameFirstKeepNoLoadBalancerOut(t *testing.T) {
	for name, write := range map[string]bool{"strangers": false, "another tenant's hosts": true} {
		var now time.Duration
		lost := lostRoutes(func(rs *routes, before bool) {
			if now += interval; now > start+time.Minute {
				return
			}
			for i := range 2 * maxRoutes {
				address := strconv.Itoa(i)
				if rs.checked(address); write {
					rs.written(address, 2)
				}
			}
			if before && now > start-time.Minute {
				rs.checked("balancer")
				rs.written("balancer", 1)
			}
		})
		assert.Equal(t, 1, lost[1], name)
	}
}

// For 30 s, a new load balancer checks and writes twice a second. Strangers check between each check and the next write.
func TestThousandsOfStrangersKeepNoLoadBalancerOut(t *testing.T) {
	play := func(strangers int) int {
		var now time.Duration
		return lostRoutes(func(rs *routes, before bool) {
			if now += interval; !before || now <= start-30*sec {
				return
			}
			rs.checked("balancer")
			for i := range strangers {
				rs.checked(strconv.Itoa(i))
			}
			rs.written("balancer", 1)
		})[1]
	}
	require.Equal(t, 1, play(100), "beside a few strangers")
	assert.Equal(t, 1, play(manyAddresses+1), "the load balancer was not followed, and its loss gave no sign")
}

// Another tenant writes from as many addresses as it likes, while thousands of strangers check.
func TestAnotherTenantsAddressesDoNotHelpStrangersToKeepALoadBalancerOut(t *testing.T) {
	var now time.Duration
	lost := lostRoutes(func(rs *routes, before bool) {
		if now += interval; !before || now <= start-30*sec {
			return
		}
		rs.checked("balancer")
		for i := range manyAddresses + 1 {
			rs.checked(strconv.Itoa(i))
			rs.written(fmt.Sprint(now, i), 2)
		}
		rs.written("balancer", 1)
		assert.LessOrEqual(t, len(rs.followed), maxRoutes+1)
	})
	assert.Equal(t, map[uint64]int{1: 1}, lost)
}

// The same, but the addresses that write are hosts of the load balancer's only tenant, and come before it.
func TestATenantsOwnAddressesDoNotHelpStrangersToKeepItsLoadBalancerOut(t *testing.T) {
	var now time.Duration
	lost := lostRoutes(func(rs *routes, before bool) {
		if now += interval; !before || now <= start-30*sec {
			return
		}
		rs.checked("balancer")
		for i := range manyAddresses + 1 {
			rs.checked(strconv.Itoa(i))
		}
		for i := range manyAddresses {
			rs.written(fmt.Sprint("host ", i), 1)
		}
		rs.written("balancer", 1)
	})
	assert.NotZero(t, lost[1], "the load balancer was not followed, and its loss gave no sign")
}

// amongStrangers plays three minutes, in which so many strangers check every minute. The first tenant writes from
// twice as many hosts as it has places, and the second from a few. Both use a load balancer, which may be lost after two minutes.
func amongStrangers(strangers int, isLost bool) (signs map[uint64][]time.Duration) {
	rs, signs := newRoutes(1), map[uint64][]time.Duration{}
	for now := time.Duration(0); now < 3*time.Minute; now += interval {
		for i := 0; i < strangers && now%time.Minute == 0; i++ {
			rs.checked(strconv.Itoa(i))
		}
		for i := 0; i < 2*maxRoutes && now%(15*sec) == 0; i++ {
			rs.written("host "+strconv.Itoa(i), 1)
			rs.written("other host "+strconv.Itoa(i%100), 2)
		}
		for tenant := uint64(1); tenant <= 2 && now > 30*sec && (!isLost || now < 2*time.Minute); tenant++ {
			rs.checked(fmt.Sprint("balancer ", tenant))
			rs.written(fmt.Sprint("balancer ", tenant), tenant)
		}
		for tenant := range rs.advance() {
			signs[tenant] = append(signs[tenant], now)
		}
	}
	return signs
}

func TestTensOfThousandsOfStrangersHoldNoLargeTenant(t *testing.T) {
	assert.Empty(t, amongStrangers(50_000, false))
}

// There are so many that every address seems to have checked.
func TestNoNumberOfStrangersHidesTheLossOfALoadBalancer(t *testing.T) {
	signs := amongStrangers(2*candidateCells, true)
	assert.Contains(t, signs[1], 2*time.Minute+4500*time.Millisecond, "the large tenant is not held")
	assert.Equal(t, []time.Duration{2*time.Minute + 3500*time.Millisecond}, signs[2], "the small one is held once, for the loss")
}

// Each of a tenant's hosts checks every half minute. One of them stops after two minutes, and the others go on.
func TestAmongThousandsOfRoutesATenantIsHeldOnlyWhenOneIsLost(t *testing.T) {
	const hosts = 3000
	rs := newRoutes(1)
	var signs []time.Duration
	for now := time.Duration(0); now < 3*time.Minute; now += interval {
		for i := 0; i < hosts && now%(5*sec) == 0; i++ {
			if i == hosts-1 && now > 2*time.Minute {
				continue
			}
			if now%(30*sec) == 0 {
				rs.checked(strconv.Itoa(i))
			}
			rs.written(strconv.Itoa(i), 1)
		}
		if len(rs.advance()) > 0 {
			signs = append(signs, now)
		}
	}
	assert.Equal(t, []time.Duration{2*time.Minute + 30*sec + writeOverdue + interval}, signs)
}

// The first tenant's hosts have taken all its places when a load balancer comes, which is lost after two minutes.
func TestATenantIsHeldWhileItUsesARouteThatCannotBeFollowed(t *testing.T) {
	rs := newRoutes(1)
	var signs []time.Duration
	for now := interval; now < 4*time.Minute; now += interval {
		for i := range maxRoutes {
			rs.checked(strconv.Itoa(i))
			rs.written(strconv.Itoa(i), 1)
		}
		rs.checked("direct")
		rs.written("direct", 2)
		if now < 2*time.Minute {
			rs.checked("balancer")
			rs.written("balancer", 1)
		}
		lost := rs.advance()
		require.NotContains(t, lost, uint64(2))
		if _, held := lost[1]; held {
			signs = append(signs, now)
		}
	}
	assert.Contains(t, signs, 2*time.Minute+5*sec, "its loss gave no sign")
	assert.Empty(t, rs.unfollowed, "the tenant is held for good")
}

// Each host checks for a few seconds as it starts, and then only writes.
func TestHostsThatOnlyWaitForANodeToBeReadyHoldNobody(t *testing.T) {
	var now time.Duration
	assert.Empty(t, lostRoutes(func(rs *routes, _ bool) {
		if now += interval; now > 2*time.Minute {
			return
		}
		for i := range 2 * maxRoutes {
			if now < 5*sec {
				rs.checked(strconv.Itoa(i))
			}
			rs.written(strconv.Itoa(i), 1)
		}
	}))
}

func TestRoutesThatHaveEndedLeaveTheirPlaces(t *testing.T) {
	rs := newRoutes(1)
	for i := range 2 * maxRoutes {
		rs.checked(fmt.Sprint(i))
		rs.written(fmt.Sprint(i), 1)
	}
	assert.Len(t, rs.followed, maxRoutes)
	for range 2 * longestBackoff / interval {
		rs.advance()
	}
	assert.Empty(t, rs.followed)
	assert.Empty(t, rs.added)
}

// The load balancer checks every 2 s, and its writes meet this intake at random, every 4 s on average.
func TestAQuietRouteIsLostWellWithinTheLateness(t *testing.T) {
	for seed := range uint64(200) {
		rs, random := newRoutes(1), rand.New(rand.NewPCG(seed, 1))
		var noticed []time.Duration
		for now := interval; now < 6*time.Minute; now += interval {
			since := now - 5*time.Minute
			if since <= 0 && now%(2*sec) == 0 {
				rs.checked("balancer")
			}
			if since <= 0 && random.Int64N(int64(4*sec)) < int64(interval) {
				rs.written("balancer", 1)
			}
			if len(rs.advance()) > 0 {
				noticed = append(noticed, since)
			}
		}
		if assert.Len(t, noticed, 1, "seed %d", seed) {
			assert.Less(t, noticed[0], 7*sec, "seed %d", seed)
		}
	}
}
