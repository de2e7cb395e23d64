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
	for _, tenant := range []string{"1", "7"} {
		require.Less(t, c.held[tenant].From, c.now-c.age(0), "a laggard, or a tenant at a laggard's address")
	}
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
	if knownbug.Open(t, "T862", "held without bound") {
		return
	}
	c := newCrowd(8, throughBalancer)
	c.fallBehind(3)
	c.pass(10 * minute)
	require.GreaterOrEqual(t, c.held["7"].From, c.now-mostForBystander, "held without bound")
}
