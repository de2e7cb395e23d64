package ruler

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/ruler/announce"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A lateTenants is a world whose one group stands for that of each of many tenants. It counts the explanations.
type lateTenants struct {
	*world
	groups    []*catalog.RuleGroup
	byTenant  map[string][]*catalog.RuleGroup
	explained atomic.Int64
}

func newLateTenants(w *world, tenants int) *lateTenants {
	c := &lateTenants{world: w, byTenant: map[string][]*catalog.RuleGroup{}}
	for i := range tenants {
		g := *w.RuleGroups("")[0]
		g.Tenant = fmt.Sprint("team-", i)
		c.groups, c.byTenant[g.Tenant] = append(c.groups, &g), []*catalog.RuleGroup{&g}
	}
	return c
}

func (c *lateTenants) RuleGroups(id string) []*catalog.RuleGroup    { return c.byTenant[id] }
func (c *lateTenants) RuleRevisions(id string) []*catalog.RuleGroup { return c.byTenant[id] }

func (c *lateTenants) RuleRevisionsAt(p model.Partition) []*catalog.RuleGroup {
	if p != c.groups[0].Owner {
		return nil
	}
	return c.groups
}

func (c *lateTenants) Tenant(id string) (*tenant.Tenant, bool) {
	t := *c.tenant
	t.ID = id
	return &t, true
}

func (c *lateTenants) Explain(ctx context.Context, t *tenant.Tenant) (int64, []heartbeat.Cause) {
	c.explained.Add(1)
	return c.world.Explain(ctx, t)
}

func TestARoundOfTheWatchdogCostsTheSameHoweverManyTenantsAreLate(t *testing.T) {
	for _, tenants := range []int{300, 30_000} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.load(`{name: g, interval: 60s, rules: [{alert: High, expr: load > 5}]}`, 0)
			w.runTo(70)
			w.fail("agents", true)
			w.runTo(500)

			var log bytes.Buffer
			c, own := newLateTenants(w, tenants), w.nodes[0].scheduler
			s := &Scheduler{cfg: own.cfg, metrics: newMetrics(prometheus.NewRegistry()), time: clusterTime{clock: own.cfg.Clock}}
			s.cfg.Catalog, s.cfg.Marks, s.cfg.Logger = c, c, slog.New(slog.NewTextHandler(&log, nil))
			s.replicas.Store(own.replicas.Load())
			dog := &watchdog{Scheduler: s, verdicts: map[string]*verdict{}}
			for round := 1; round <= 5; round++ {
				require.Len(t, dog.watch(t.Context()), min(tenants, maxChecks+round*maxSwept), "each tenant has its turn")
				require.EqualValues(t, min(tenants, round*maxChecks), c.explained.Load())
				time.Sleep(announce.Every)
			}
			require.Equal(t, 1, strings.Count(log.String(), "\n"), log.String())
			toOperator := dog.forOperatorOfCrowd()
			require.Len(t, toOperator, 1)
			require.Equal(t, "refused", string(toOperator[0].Alert.Labels.Get("reason")))

			w.fail("agents", false)
			time.Sleep(announce.Every)
			told, explained := tenants, c.explained.Load()
			for range (tenants + maxSwept - 1) / maxSwept {
				told = len(dog.watch(t.Context()))
			}
			require.Zero(t, told)
			require.Equal(t, explained, c.explained.Load())
			require.Empty(t, dog.forOperatorOfCrowd())
		})
	}
}

// A pass waits for the share of early passes, and takes 20 s. So most groups come to have a turn among the current windows.
func TestSlowEarlyPassesLeaveThePlacesOfWindowsFree(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-185=1 185-1000=9`)
		const groups = 4 * maxRunningPerTenant
		for i := range groups {
			w.load(fmt.Sprintf(`{name: g%d, interval: 30s, rules: [{alert: High%[1]d, expr: load > 5}]}`, i), 0)
		}
		require.Empty(t, w.runTo(100))
		// Other tenants' passes have all the places outside their own tier.
		s := w.nodes[0].scheduler
		s.passesInOtherTiers.Store(maxEarlyPasses)
		var running atomic.Int64
		w.beforeQuery.Store(new(func(string) {
			defer running.Add(-1)
			assert.LessOrEqual(t, running.Add(1), int64(maxRunningPerTenant))
			time.Sleep(20 * time.Second)
		}))
		w.fail("speed", true) // Each query is then asked by itself.
		w.fail("sender", true)
		pages := w.runTo(250)

		s.passesInOtherTiers.Store(0)
		w.beforeQuery.Store(new(func(string) { time.Sleep(20 * time.Second) }))
		pages += w.runTo(500)
		assert.Equal(t, groups, strings.Count(pages, `{host="a"} fires`), "every page comes while the hold lasts")
		w.beforeQuery.Store(nil)
		w.runTo(600)
		assert.Zero(t, s.passesInOtherTiers.Load())
	})
}

// All tenants wait for a partition that has lost its majority, or for a source that is silent, which has its own notice.
func TestTheOperatorHearsOnceOfACauseThatDelaysManyTenants(t *testing.T) {
	for trouble, isTold := range map[string]bool{"agents": true, "source": false} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a",late="yes"} 0-1000=1`)
			crowd := newCrowdCatalog(w, 2*manyDelayed, `{name: g, interval: 1m, rules: [{alert: High, expr: load > 5}]}`)
			for i, n := range w.nodes {
				n.catalog = crowd
				w.restart(i)
			}
			w.runTo(100)
			w.fail(trouble, true)
			w.fail("sender", trouble == "source")
			pages := w.runTo(480)
			if !isTold {
				assert.NotContains(t, pages, "Delayed")
				return
			}
			assert.Equal(t, 1, strings.Count(pages, manyDelayedAlert+`{reason="refused"`), pages)
		})
	}
}
