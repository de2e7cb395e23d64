package heartbeat

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func fromOwnAddress(tenant int) string { return fmt.Sprint("sender", tenant, ":1") }

// mostForBystander is a crowd's horizon, a third of its lateness, and the time for which one hold stands.
const mostForBystander = 95*second + queueStep

func TestOthersLagHoldsABystanderForAHorizonAtMost(t *testing.T) {
	c := newCrowd(8, func(tenant int) string { return fromOwnAddress(tenant % 7) })
	c.fallBehind(3)
	c.pass(10 * minute)
	require.GreaterOrEqual(t, c.held["6"].From, c.now-mostForBystander)
	require.GreaterOrEqual(t, c.held["7"].From, c.now-mostForBystander, "a tenant at a laggard's address")
	require.LessOrEqual(t, c.held["6"].From, c.now-90*second, "for no less than a horizon")
	require.LessOrEqual(t, c.held["7"].From, c.now-90*second, "for no less than a horizon")
	require.Less(t, c.held["1"].From, c.now-c.age(0), "a laggard")
}

func TestAQueueThatASlowIntakeCausedHoldsBystandersInFull(t *testing.T) {
	c := newCrowd(8, fromOwnAddress)
	c.answer = second
	c.fallBehind(3)
	c.pass(10 * minute)
	c.answer = 20
	c.pass(minute)
	require.Less(t, c.held["7"].From, c.now-c.age(0))
}

func TestOthersLagHoldsNobodyWithoutBoundBehindABalancer(t *testing.T) {
	c := newCrowd(8, throughBalancer)
	c.fallBehind(3)
	c.pass(10 * minute)
	require.GreaterOrEqual(t, c.held["7"].From, c.now-mostForBystander, "held without bound")
}

func TestATenantIsInTheQueueIfATargetThatIsNotFollowedComesLate(t *testing.T) {
	c := newCrowd(8, throughBalancer)
	c.fallBehind(3)
	c.pass(minute)
	late := c.request(0)
	late.terms.Tenant, late.firstTarget = "7", 1
	c.queues.accept(late, c.now)
	c.pass(9 * minute)
	require.Less(t, c.held["7"].From, c.now-c.age(0))
	require.GreaterOrEqual(t, c.held["6"].From, c.now-mostForBystander)
}

// The third tenant is in the gateway's queue too, and its first late request has yet to arrive.
func TestTwoTenantsShowAGatewaysQueue(t *testing.T) {
	if knownbug.Open(t, "T721", "is not held") {
		return
	}
	c := newCrowd(3, throughBalancer)
	c.fallBehind(2)
	c.pass(minute)
	require.Contains(t, c.held, "2", "the third is not held")
}
