package ruler

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/tenant"
)

// worldWithALostRecorder is at 1,300 s. The copy has the group reader, but is from before group g, which has had a hole. High has a breach from 1,350 s to 1,550 s.
func worldWithALostRecorder(t *testing.T, recorders, reader string) (*world, catalog.Snapshot) {
	w := newV8World(t)
	w.send(`load{host="a"} 0-1350=1 1350-1550=9 1550-2600=1`)
	w.send(`costly{host="a"} 0-2600=1`)
	w.loadSlowly("reader", reader+`, {alert: High, expr: load > 5}`)
	saved := w.copyOfCatalog()
	w.loadSlowly("g", recorders)
	w.makeHole(300)
	require.Empty(t, w.runTo(1300))
	return w, saved
}

func TestAReaderGetsTheLostGapsFromTheirPartitionWhileARevivedCatalogIsDown(t *testing.T) {
	for name, deleted := range map[string]bool{"the recorder was running": false, "it had been deleted": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, saved := worldWithALostRecorder(t, holeRecorders, falseAlert)
				if deleted {
					w.delete("g")
					w.runTo(1340)
				}
				w.elect(0, 9, false)
				w.runTo(1345)
				w.reviveCatalog(saved)
				w.fail("catalog", true)
				w.elect(0, 0, false)
				pages := w.runTo(1700)
				assert.Contains(t, pages, "High", "the page waits for the catalog")
				w.restart(1)
				pages += w.runTo(2000)
				require.Len(t, w.GapsAwaited(), partitions)
				w.fail("catalog", false)
				assert.NotContains(t, pages+w.runTo(2400), "False", "a false page")
			})
		})
	}
}

func TestAReaderGetsTheLostGapsFromALeaderThatStillHasTheLostCatalog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, saved := worldWithALostRecorder(t, holeRecorders, falseAlert)
		lost := w.copyOfCatalog()
		w.nodes[0].catalog = &world{tenant: w.tenant, version: lost.Version, groups: lost.RuleGroups[w.tenant.ID], failing: map[string]bool{"catalog": true}}
		w.restart(0)
		w.reviveCatalog(saved)
		w.fail("catalog", true)
		pages := w.runTo(2000)
		assert.Contains(t, pages, "High", "the page waits for the catalog")
		assert.NotContains(t, pages, "False", "a false page")
	})
}

func TestARevivedCatalogGetsBackTheGapOfAMetricWithALongName(t *testing.T) {
	long := strings.NewReplacer("holed", "holed"+strings.Repeat("g", maxGapName))
	bubble.Test(t, func(t *testing.T) {
		w, saved := worldWithALostRecorder(t, long.Replace(holeRecorders), long.Replace(falseAlert))
		w.reviveCatalog(saved)
		pages := w.runTo(2000)
		assert.NotContains(t, pages, "False", "a false page")
		assert.Contains(t, pages, "High", "the reader of another metric is held")
		assert.Len(t, w.DroppedGaps(""), 1)
	})
}

// beforeResharding is a catalog by which the tenant has only partition 1, until a query learns of the other.
type beforeResharding struct {
	*world
	narrow *tenant.Tenant
	// queriesBefore is how many the world had had when the catalog was revived.
	queriesBefore int64
}

func (c beforeResharding) Tenant(id string) (*tenant.Tenant, bool) {
	if c.queries.Load() == c.queriesBefore {
		return c.narrow, true
	}
	return c.world.Tenant(id)
}

func TestAReaderWaitsForTheGapsOfAPartitionFromAReshardingThatTheRevivedCatalogLacks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, saved := worldWithALostRecorder(t, holeRecorders, falseAlert)
		w.elect(0, 9, false)
		w.runTo(1310)
		narrow := w.tenant.WithLayout(tenant.NewLayout(w.tenant.ID, 1, partitions, tenant.FirstSpan(1)))
		for seed := uint64(2); narrow.Layout.First() != model.Partition(1); seed++ {
			narrow = w.tenant.WithLayout(tenant.NewLayout(w.tenant.ID, seed, partitions, tenant.FirstSpan(1)))
		}
		w.reviveCatalog(saved)
		w.nodes[1].catalog = beforeResharding{w, narrow, w.queries.Load()}
		w.restart(1)
		pages := w.runTo(1700)
		w.elect(0, 0, false)
		pages += w.runTo(2000)
		assert.NotContains(t, pages, "False", "a false page")
		assert.Contains(t, pages, "High", "a missed page")
	})
}

// fillFormerGaps has as many gaps leave a group of partition 0 as that remembers, on the word of a catalog version.
func (w *world) fillFormerGaps(version uint64) {
	define, advance := rulestate.Define{Group: 99, Catalog: version, Revision: 1, Next: 1}, rulestate.Advance{Group: 99, Revision: 1, Window: 1, Next: 2}
	for key := range rulestate.RuleKey(rulestate.MaxFormerGaps) {
		define.Rules = append(define.Rules, key)
		advance.Changes = append(advance.Changes, rulestate.Change{Rule: key, Gap: rulestate.Gap{From: 1, To: 1, Cause: 1}})
	}
	for _, n := range w.nodes {
		n.replicas[0].state.Apply(rulestate.Entry(define, advance, rulestate.Remove{Group: 99, Catalog: version, Expect: 2, FormerGaps: true}))
	}
}

// The gaps that fill the partition have left on the word of the revived catalog, and come after the recorder's in its order.
func TestALostRecorderKeepsItsGapUntilTheHandoverIfItsPartitionHasNoRoomForIt(t *testing.T) {
	for name, stays := range map[string]bool{"its group stays": true, "its group is gone": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(`load{host="a"} 0-1350=1 1350-1550=9 1550-2600=1` + "\n" + `costly{host="a"} 0-2600=1`)
				w.loadSlowly("reader", falseAlert)
				if stays {
					w.loadSlowly("g", `{alert: High, expr: load > 5}`)
				}
				saved := w.copyOfCatalog()
				w.loadSlowly("g", holeRecorders)
				w.makeHole(300)
				w.elect(0, 9, false)
				require.Empty(t, w.runTo(1210))
				w.reviveCatalog(saved)
				w.fail("catalog", true)
				w.fillFormerGaps(w.RulesVersion())
				w.elect(0, 0, false)
				pages := w.runTo(1700)
				assert.Equal(t, stays, strings.Contains(pages, "High"), "the page waits for the catalog")
				w.fail("catalog", false)
				assert.NotContains(t, pages+w.runTo(2200), "False", "a false page")
				assert.Equal(t, stays, w.nodes[0].replicas[0].state.Group(2) != nil, "the group is never removed")
			})
		})
	}
}

// The partition forgets two holes of one metric, from 300 s to 900 s and at 2,400 s. The breach is between them, and its reader is behind.
func TestABreachBetweenTwoForgottenGapsPagesAfterARecovery(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`costly{host="a"} 0-2000=1 2000-2300=9 2300-3000=1`)
		w.loadSlowly("reader", `{alert: High, expr: sum(holed) > 5}`)
		saved := w.copyOfCatalog()
		w.loadSlowly("g", holedRecorder)
		w.makeHole(300)
		w.load(`{name: new, interval: 2m, rules: [`+holedRecorder+`]}`, 0)
		w.delete("g")
		w.runTo(1800)
		w.elect(1, 9, false)
		w.runTo(2500)
		at, version := w.epoch+2_400_000, w.RulesVersion()
		hole := rulestate.Change{Rule: 1, Gap: rulestate.Gap{From: at, To: at, Cause: at, Metric: "holed"}}
		for _, n := range w.nodes {
			n.replicas[0].state.Apply(rulestate.Entry(
				rulestate.Define{Group: 98, Tenant: w.tenant.ID, Catalog: version, Revision: 1, Next: 1, Rules: []rulestate.RuleKey{1}},
				rulestate.Advance{Group: 98, Revision: 1, Window: 1, Next: 2, Changes: []rulestate.Change{hole}},
				rulestate.Remove{Group: 98, Catalog: version, Expect: 2, FormerGaps: true}))
		}
		w.fillFormerGaps(version)
		w.reviveCatalog(saved)
		w.elect(1, 1, false)
		assert.Contains(t, w.runTo(2900), "High", "a missed page")
	})
}
