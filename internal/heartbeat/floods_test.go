package heartbeat

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func ownAddress(tenant int) string { return fmt.Sprint("sender", tenant, ":1") }

// flood has the first so many tenants lose ground, while the intake holds them back and takes 400 ms for every write.
func (c *crowd) flood(tenants int) {
	c.answer, c.heldBack = 400, func(tenant int) bool { return tenant < tenants }
	c.fallBehind(tenants)
}

// The holds for all tenants begin at a thousand, so the sizes lie on both sides of that (V102).
func TestFloodsHoldNoOtherTenant(t *testing.T) {
	for _, size := range []struct{ floods, all int }{{2, 3}, {3, 6}, {50, 300}, {50, 1050}, {900, 1050}, {50, 12_000}} {
		for name, sender := range map[string]func(int) string{"a balancer": throughBalancer, "their own addresses": ownAddress} {
			c := newCrowd(size.all, sender)
			c.flood(size.floods)
			c.pass(minute)
			for range 30 {
				c.pass(10 * second)
				require.Zero(t, c.countHeld(), "%d of %d, from %s", size.floods, size.all, name)
			}
		}
	}
}

// The first requests of fifty floods can stall a node, so that they are late before any has been held back.
func TestFloodsThatWereLateAtFirstHoldNoOtherTenantOnceTheyLoseGround(t *testing.T) {
	c := newCrowd(1050, throughBalancer)
	c.answer = 400
	c.fallBehind(50)
	c.pass(50 * second)
	c.heldBack = func(tenant int) bool { return tenant < 50 }
	c.pass(minute)
	for range 30 {
		c.pass(10 * second)
		require.Zero(t, c.countHeld())
	}
}

// Slow answers hold all tenants by some seconds. A backlog's hold lasts for up to 45, and only a crowd's stands for all.
func TestTheBacklogsOfFloodsOrOfAFewProlongNoHoldForAll(t *testing.T) {
	for name, c := range map[string]struct {
		late, floods int
		holdsAll     bool
	}{"floods": {2000, 2000, false}, "a few": {50, 0, false}, "a crowd": {2000, 0, true}} {
		all := newCrowd(10_000, throughBalancer)
		all.answer, all.heldBack = 1900, func(tenant int) bool { return tenant < c.floods }
		all.pass(minute)
		all.age = func(int) int64 { return 15 * second }
		for tenant := range c.late {
			all.accept(all.request(tenant), all.now)
		}
		holdsAll := slices.ContainsFunc(all.holds(all.now, false), func(h *pendingHold) bool {
			return h.Kind.IsForAll() && h.Until > all.now+queueStep
		})
		require.Equal(t, c.holdsAll, holdsAll, name)
	}
}

// The third tenant's requests wait in the gateway too, so none of them shows how late it is.
func TestATenantIsAwaitedWhileItMayBeQueuingBehindFloods(t *testing.T) {
	const quiet = 2
	for _, all := range []int{20, 1050} {
		c := newCrowd(all, func(tenant int) string { return ownAddress(max(tenant, quiet)) })
		c.flood(quiet)
		began := c.now
		c.tenants[quiet], c.sender = "another", func(tenant int) string {
			if tenant == quiet {
				return "elsewhere:1"
			}
			return ownAddress(max(tenant, quiet))
		}
		c.pass(40 * second)
		for c.now-c.age(0) < began+minute {
			held := c.held[fmt.Sprint(quiet)]
			if all >= manyTenants {
				held = c.held[""]
			}
			require.Greater(t, held.Until, c.now, "among %d", all)
			require.Less(t, held.From, c.now-c.age(0)+15*second, "among %d", all)
			c.pass(second)
		}
		c.pass(3 * minute)
		require.Zero(t, c.countHeld(), "it would have come through the gateway by now")
	}
}

// A gateway that sends its backlog surges too, and any tenant may be in that.
func TestABacklogThatIsHeldBackIsStillAQueue(t *testing.T) {
	for name, failing := range map[string]int{"slow": 0, "slow and failing": 10} {
		t.Run(name, func(t *testing.T) { drainGateway(t, failing) })
	}
}

func drainGateway(t *testing.T, failing int) {
	c := newCrowd(1050, throughBalancer)
	c.answer = 400
	c.fallBehind(10)
	for range 8 {
		for _, tenant := range c.tenants[:failing] {
			c.queues.noteFailure(tenant, c.now)
		}
		c.pass(30 * second)
	}
	turned, longest := c.now, c.age(0)
	c.heldBack = func(tenant int) bool { return tenant < 10 }
	c.age = func(tenant int) int64 {
		if tenant < 10 {
			return longest - (c.now-turned)/2
		}
		return second
	}
	for range 18 {
		c.pass(10 * second)
		require.Equal(t, 1050, c.countHeld())
	}
}
