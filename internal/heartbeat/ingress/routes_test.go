package ingress

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// lostRoutes plays a quarter of an hour after start, and counts how often each tenant's route was lost.
func lostRoutes(each func(rs routes, before bool)) map[uint64]int {
	rs, times := routes{}, map[uint64]int{}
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
	lost := lostRoutes(func(rs routes, before bool) {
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
		assert.Empty(t, lostRoutes(func(rs routes, before bool) {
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
	lost := lostRoutes(func(rs routes, before bool) {
		if before {
			rs.checked("balancer")
			rs.written("balancer", 1)
		}
		for range 3 {
			strangers++
			rs.checked(fmt.Sprint(strangers))
		}
		assert.LessOrEqual(t, len(rs), maxRoutes)
	})
	assert.Equal(t, map[uint64]int{1: 1}, lost)
}
