package heartbeat

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A crowd is tenants that each write to one intake every 10 s.
type crowd struct {
	*tracker
	now     int64
	tenants []string
	// age, sender and answer describe each request.
	age        func(tenant int) int64
	sender     func(tenant int) string
	answer     int64
	heldBack   func(tenant int) bool
	probesLost bool
	// held has each tenant's last hold for a queue.
	held map[string]watermark.Hold
}

func newCrowd(tenants int, sender func(int) string) *crowd {
	c := &crowd{tracker: newTracker(1), now: 1_800_000_000_000, sender: sender, answer: 20, held: map[string]watermark.Hold{}}
	for i := range tenants {
		c.tenants = append(c.tenants, fmt.Sprint(i))
	}
	c.age, c.heldBack = func(int) int64 { return second }, func(int) bool { return false }
	c.pass(minute)
	return c
}

func throughBalancer(int) string { return "balancer:1" }

func (c *crowd) request(tenant int) *activeRequest {
	began := c.now - c.answer
	at := began - c.age(tenant)
	return &activeRequest{
		terms:      watermark.Terms{Tenant: c.tenants[tenant], Lateness: 15 * second, Horizon: 90 * second},
		partitions: []model.Partition{0}, sender: c.sender(tenant),
		began: began, arrived: began, covered: true, coveredAt: began, oldest: at, newest: at, heldBack: c.heldBack(tenant),
	}
}

func (c *crowd) pass(d int64) {
	for range d / second {
		c.now += second
		for i := int(c.now / second % 10); i < len(c.tenants); i += 10 {
			c.queues.accept(c.request(i), c.now)
		}
		c.queues.update(c.now, c.probesLost)
		for _, h := range c.queues.holds(c.now) {
			c.held[h.Tenant] = h.Hold
		}
	}
}

// fallBehind has the first so many tenants lose half a second each second.
func (c *crowd) fallBehind(tenants int) {
	began := c.now
	c.age = func(tenant int) int64 {
		if tenant < tenants {
			return second + (c.now-began)/2
		}
		return second
	}
}

func (c *crowd) countHeld() (count int) {
	if c.held[""].Until > c.now { // That hold is for all tenants.
		return len(c.tenants)
	}
	for _, h := range c.held {
		if h.Until > c.now {
			count++
		}
	}
	return count
}

func TestWhoIsHeldWhenSomeOfThirtyThousandTenantsFallBehind(t *testing.T) {
	const tenants = 30_000
	gatewayIsNamed := func(tenant int) string { return fmt.Sprint("sender", max(tenant, 299), ":1") }
	for name, c := range map[string]struct {
		behind int
		answer int64
		sender func(int) string
		held   int
	}{
		"a hundredth":                     {300, 20, throughBalancer, 0},
		"a hundredth, from one address":   {300, 20, gatewayIsNamed, 300},
		"a hundredth, as answers slow up": {300, 400, throughBalancer, tenants},
		"one, as answers slow up":         {1, 400, throughBalancer, 0},
		"a third":                         {10_000, 20, throughBalancer, tenants},
	} {
		all := newCrowd(tenants, c.sender)
		all.answer = c.answer
		all.fallBehind(c.behind)
		all.pass(40 * second)
		require.Equal(t, c.held, all.countHeld(), name)
		for _, h := range all.held {
			require.Less(t, h.From, all.now-all.age(0), name)
		}
		all.fallBehind(0)
		all.pass(20 * second)
		require.Zero(t, all.countHeld(), "%s, once they have caught up", name)
	}
}

func TestAQueueIsAwaitedWhileItShrinksAndNotOnceItsDelayIsAHabit(t *testing.T) {
	c := newCrowd(100, throughBalancer)
	c.answer = second
	c.fallBehind(10)
	c.pass(10 * minute)
	c.answer = 20
	mended, longest := c.now, c.age(0)
	c.age = func(tenant int) int64 {
		if tenant < 10 {
			return longest - min(c.now-mended, 10*minute)/5
		}
		return second
	}
	for range 60 {
		c.pass(10 * second)
		require.Equal(t, 100, c.countHeld())
		require.InDelta(t, c.now-c.age(0)-minute, c.held["99"].From, minute, "the hold follows the queue")
	}
	c.pass(settlesAfter + sightingMemory)
	require.Zero(t, c.countHeld())
}

func TestClocksThatAreSetBackTogetherAreNoQueue(t *testing.T) {
	c := newCrowd(20, throughBalancer)
	c.age = func(int) int64 { return minute }
	c.pass(5 * minute)
	require.Empty(t, c.held)
}

func TestRequestsThatMayHaveTimedOutInAQueueGetAHorizon(t *testing.T) {
	c := newCrowd(20, throughBalancer)
	began := c.now
	c.age, c.probesLost = func(int) int64 { return 9 * second }, true
	c.pass(3 * minute)
	c.fallBehind(0)
	c.probesLost = false
	c.pass(80 * second)
	require.Equal(t, 20, c.countHeld())
	require.Less(t, c.held["0"].From, began)
	c.pass(21 * second)
	require.Zero(t, c.countHeld())
}

func TestALoneSenderThatLosesGroundIsAwaitedUntilItsNextRequest(t *testing.T) {
	c := newCrowd(1, throughBalancer)
	for _, age := range []int64{45 * second, 95 * second} {
		clear(c.late)
		c.now, c.age = c.now+80*second, func(int) int64 { return age }
		c.accept(c.request(0), c.now)
	}
	h := c.late.inOrder()[0]
	require.Greater(t, h.To, c.now-h.Lateness, "a hold behind the watermark holds nothing")
	require.Greater(t, h.Longest, c.now+80*second)
}

// BenchmarkQueues is a second at an intake with 30,000 tenants and 3,000 requests.
func BenchmarkQueues(b *testing.B) {
	for _, behind := range []int{0, 300, 30_000} {
		b.Run(fmt.Sprint(behind, " behind"), func(b *testing.B) {
			c := newCrowd(30_000, throughBalancer)
			c.fallBehind(behind)
			c.pass(minute)
			for b.Loop() {
				c.pass(second)
			}
		})
	}
}
