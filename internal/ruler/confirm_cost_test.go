package ruler

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

var confirmTenants = flag.Int("confirm.tenants", 100, "how many tenants wait for confirmation at once")

// A crowdCatalog has many tenants with one group each. They all read the world's series.
type crowdCatalog struct {
	*world
	tenants map[string]*tenant.Tenant
	groups  map[string][]*catalog.RuleGroup
	byOwner [partitions][]*catalog.RuleGroup
}

func newCrowdCatalog(w *world, tenants int, text string) *crowdCatalog {
	c := &crowdCatalog{world: w, tenants: map[string]*tenant.Tenant{}, groups: map[string][]*catalog.RuleGroup{}}
	parsed, err := rules.Parse([]byte(text))
	require.NoError(w.t, err)
	for i := range tenants {
		id, version := fmt.Sprint("t", i), uint64(i+1)
		g := &catalog.RuleGroup{
			Tenant: id, Name: parsed.Name, YAML: catalog.TextOf([]byte(text)), Flow: catalog.TextOf(parsed.Flow().Encode()), Owner: model.Partition(i % partitions),
			Created: version, Revision: version, CreatedAt: time.Now().UnixMilli(), UpdatedAt: time.Now().UnixMilli(),
		}
		c.tenants[id], c.groups[id] = tenant.New(id, onEightPartitions(), 1, partitions), []*catalog.RuleGroup{g}
		c.byOwner[g.Owner] = append(c.byOwner[g.Owner], g)
	}
	return c
}

func (c *crowdCatalog) Tenant(id string) (*tenant.Tenant, bool) {
	return c.tenants[id], c.tenants[id] != nil
}
func (c *crowdCatalog) RuleGroups(id string) []*catalog.RuleGroup              { return c.groups[id] }
func (c *crowdCatalog) RuleRevisions(id string) []*catalog.RuleGroup           { return c.groups[id] }
func (c *crowdCatalog) RuleGroupsAt(p model.Partition) []*catalog.RuleGroup    { return c.byOwner[p] }
func (c *crowdCatalog) RuleRevisionsAt(p model.Partition) []*catalog.RuleGroup { return c.byOwner[p] }
func (c *crowdCatalog) RulesVersion() uint64                                   { return uint64(len(c.tenants)) }

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for another first argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Every tenant has a rule that waits for as long as it can: its host is cut off unseen from 130 s until 233 s.
// It logs the cost, which is mostly that of the world's stand-in for the query engine:
//
//	go test ./internal/ruler -v -run AllTenantsWait -confirm.tenants 30000
func TestWhatItCostsWhenAllTenantsWaitForConfirmation(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, tenants := newWorld(t, "http://a"), *confirmTenants
		w.send(`load{host="a"} 0-300=1`)
		w.failUnseen(`load{host="a"}`, 130, 233, 233)
		w.runTo(5)
		crowd := newCrowdCatalog(w, tenants, `{name: g, rules: [{alert: Gone, expr: 'absent_over_time(load[5s])'}, {alert: High, expr: load > 5}]}`)
		for i, n := range w.nodes {
			n.catalog = crowd
			w.restart(i)
		}
		pages := w.runTo(50)
		measure := func(phase string, until int) (queries float64) {
			began, before := processorTime(), w.queries.Load()+w.confirming.Load()
			pages += w.runTo(until)
			queries = float64(w.queries.Load()+w.confirming.Load()-before) / float64(tenants)
			t.Logf("%s: %.1f queries for each tenant in 90 s, and %.2f cores", phase, queries, (processorTime()-began).Seconds()/90)
			return queries
		}
		assert.InDelta(t, 3, measure("in health", 140), 0.1, "one batch for each window")
		assert.Less(t, measure("while all wait", 230), 15.0)
		assert.Len(t, w.nodes[0].replicas[0].state.Groups(), tenants, "each group of the partition has two lanes")
		assert.Empty(t, pages+w.runTo(270))
		assert.Len(t, w.nodes[0].replicas[0].state.Groups(), tenants/partitions)
	})
}
