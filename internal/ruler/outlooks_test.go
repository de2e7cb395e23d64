package ruler

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A crowd is a node's share of 30,000 tenants, with one group each. It is their owner partition, and counts its readings.
type crowd struct {
	Replica
	Catalog
	Watermarks
	Processors
	overloaded, heldElsewhere bool
	tenant                    *tenant.Tenant
	clock, heldAt             int64
	lookUps, reading          int
}

func (c *crowd) Overloaded() bool { return c.overloaded }

func (c *crowd) Clock() int64 { return c.clock }

func (c *crowd) Tenant(string) (*tenant.Tenant, bool) {
	c.lookUps++
	return c.tenant, true
}

func (c *crowd) Outlook(t *tenant.Tenant) watermark.Outlook {
	c.reading++
	limit := c.clock - t.Settings.Lateness().Milliseconds()
	return watermark.Outlook{Tenant: min(limit, c.heldAt), Unseen: min(limit, c.heldAt), Limit: limit}
}

func (*crowd) Outlooks(_ context.Context, tenants []*tenant.Tenant) []watermark.Outlook {
	return make([]watermark.Outlook, len(tenants))
}

const crowdSize, crowdsFirstWindow = 7500, 1_800_000_000_000

// newCrowd also returns a function that lets seconds pass, and counts the tenants whose outlooks have been asked for.
// Their windows are spread over 30 s, and no early pass is due.
func newCrowd(t *testing.T) (*crowd, func(seconds int) (asked int)) {
	c := &crowd{tenant: &tenant.Tenant{Settings: tenant.Defaults()}, heldAt: never}
	c.clock = crowdsFirstWindow + c.tenant.Settings.Lateness().Milliseconds()
	s := &Scheduler{cfg: Config{Catalog: c, Marks: c, Processors: c, Clock: clock.System()}, tenants: map[string]*tenantQueue{}}
	owner := &ownerPartition{Replica: c}
	for i := range int64(crowdSize) {
		l := &tenantQueue{tenant: fmt.Sprint(i), jobs: 1, askedAt: s.cfg.Clock.Mono()}
		j := &job{owner: owner, queue: l, work: work{early: earlyWork{limitDue: never / 2, unseenDue: never / 2}}}
		l.enqueue(j, crowdsFirstWindow+30_000*i/crowdSize)
		s.tenants[l.tenant] = l
	}
	return c, func(seconds int) (asked int) {
		for i := range 5 * seconds {
			if time.Sleep(tick); i%5 == 0 {
				c.clock += 1000
			}
			s.followWatermarks(t.Context())
		}
		for _, l := range s.tenants {
			if l.asking {
				asked++
			}
			if c.heldElsewhere && l.asking {
				l.asking = false
				l.setOutlook(watermark.Outlook{Tenant: crowdsFirstWindow, Limit: c.clock}, s.cfg.Clock.Mono())
			}
			if c.heldAt != never { // The ruler has learnt of the hold.
				l.asking, l.outlook = false, watermark.Outlook{Tenant: c.heldAt, Limit: c.clock}
			}
		}
		return asked
	}
}

func TestATenantRestsUntilTheSecondInWhichItsWindowIsDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, pass := newCrowd(t)
		for second := 1; second <= 10; second++ {
			assert.Equal(t, second*crowdSize/30, pass(1))
		}
		assert.Less(t, c.lookUps, 3*crowdSize)
	})
}

func TestManyHeldTenantsAreLookedAtInTurns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, pass := newCrowd(t)
		c.clock, c.heldAt = c.clock+30_000, crowdsFirstWindow
		pass(2)
		for range 10 {
			c.reading = 0
			assert.Zero(t, pass(1))
			assert.InDelta(t, readingsPerSecond, c.reading, readingsPerSecond/10)
		}
		c.heldAt = never
		assert.Equal(t, crowdSize, pass(longestUnseen/1000+1))
	})
}

func TestAnOverloadedNodeAsksAboutManyHeldTenantsThriceInARetryHorizon(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, pass := newCrowd(t)
		c.clock, c.heldAt = c.clock+30_000, crowdsFirstWindow
		pass(2)
		c.overloaded, c.heldAt = true, never
		assert.Zero(t, pass(27))
		assert.Equal(t, crowdSize, pass(7))
	})
}

func TestAJobThatIsDroppedWhileCatchingUpPutsNoTenantToRest(t *testing.T) {
	for name, otherJobs := range map[string]int{"it was the last": 0, "another partition has one": 1} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := &crowd{tenant: &tenant.Tenant{Settings: tenant.Defaults()}, heldAt: never, clock: crowdsFirstWindow}
				l := &tenantQueue{tenant: "a", jobs: 1 + otherJobs}
				s := &Scheduler{cfg: Config{Catalog: c, Marks: c, Processors: c, Clock: clock.System()}, tenants: map[string]*tenantQueue{"a": l}}
				for range otherJobs {
					l.enqueue(&job{owner: &ownerPartition{Replica: c}, queue: l}, crowdsFirstWindow)
				}
				// Its replica leaves the node during a step, and that clock never moves again.
				l.catchingUp = &job{owner: &ownerPartition{Replica: new(*c)}, queue: l, due: crowdsFirstWindow}
				l.running[old]++
				l.catchingUp.owner.ctx, l.catchingUp.owner.cancel = context.WithCancel(t.Context())
				l.catchingUp.owner.cancel()
				s.dropJob(l.catchingUp)
				s.followWatermarks(t.Context())
				c.clock += time.Minute.Milliseconds()
				l.asking = false
				s.followWatermarks(t.Context())
				assert.Equal(t, otherJobs > 0, l.asking)
			})
		})
	}
}

// Each tenant's owner partition is on time, so only its outlook shows whether another still holds it.
func TestTenantsThatAnotherPartitionHoldsAreAskedAboutWithinABudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, pass := newCrowd(t)
		c.clock, c.heldElsewhere = c.clock+30_000, true
		pass(1)
		pass(1)
		asked := 0
		for range 20 {
			asked += pass(1)
		}
		assert.InDelta(t, 20*repeatsPerSecond, asked, repeatsPerSecond)
	})
}
