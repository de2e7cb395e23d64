package serieslimit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// oneTenant is a catalog whose changes take a second.
type oneTenant struct {
	sync.Mutex
	tenant  tenant.Tenant
	changes int
	failure error
}

func (c *oneTenant) RuleGroups(string) []*catalog.RuleGroup { return nil }

func (c *oneTenant) Tenant(string) (*tenant.Tenant, bool) {
	c.Lock()
	defer c.Unlock()
	return new(c.tenant), true
}

func (c *oneTenant) Apply(_ context.Context, change catalog.Change) error {
	time.Sleep(time.Second)
	c.Lock()
	defer c.Unlock()
	if c.failure == nil {
		c.changes++
		c.tenant.Rejections = c.tenant.Rejections.With(change.NoteRejection.Rejection)
	}
	return c.failure
}

func note(t *testing.T, g *Register, metric string) error {
	now := time.Now().UnixMilli()
	return g.Note(t.Context(), &tenant.Tenant{}, tenant.Rejection{From: now, Until: now, Metrics: []string{metric}})
}

func TestAnHourOfRejectionsTakesFewChangesOfTheCatalog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const metrics = 3
		c := &oneTenant{}
		c.tenant.Settings.OverSeriesLimit = tenant.Reject
		g := &Register{Catalog: c, Clock: clock.System()}
		affects := func(metric string) bool {
			known, _ := c.Tenant("")
			return known.Rejections.Affecting(metric, time.Now().UnixMilli(), time.Now().UnixMilli()) != nil
		}
		var senders sync.WaitGroup
		for sender := range 30 {
			senders.Go(func() {
				for range 240 {
					metric := fmt.Sprint(sender % metrics)
					assert.NoError(t, note(t, g, metric))
					assert.True(t, affects(metric))
					time.Sleep(15 * time.Second)
				}
			})
		}
		senders.Wait()
		require.LessOrEqual(t, c.changes, metrics+12)
		require.False(t, affects("another"))
		time.Sleep(4 * time.Minute)
		require.True(t, affects("0"), "the alert would resolve between two requests of a slow sender")
		time.Sleep(6 * time.Minute)
		require.False(t, affects("0"))
	})
}

func TestARejectionFailsIfItCannotBeNoted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &oneTenant{failure: errors.New("no majority")}
		g := &Register{Catalog: c, Clock: clock.System()}
		require.ErrorIs(t, note(t, g, "m"), c.failure)
	})
}
