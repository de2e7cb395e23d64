package ruler

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/release"
)

const (
	wholeRecorder = `{record: whole, expr: load}`
	holedRecorder = `{record: holed, expr: costly}`
	falseAlert    = `{alert: False, expr: '` + fewPoints + `'}`
)

func moveHoled(w *world) {
	w.loadSlowly("new", holedRecorder)
	w.loadSlowly("g", wholeRecorder)
}

// The hole lasts from 300 s to 900 s, and leaves the readers' range at 8,100 s. The rules are changed at 1,200 s.
func TestAHoleIsRememberedWhenItsRecorderMoves(t *testing.T) {
	for name, change := range map[string]func(w *world){
		"to another group": moveHoled,
		"with its whole group": func(w *world) {
			w.loadSlowly("new", holeRecorders)
			w.delete("g")
		},
		"to other labels": func(w *world) {
			w.loadSlowly("g", wholeRecorder+`, {record: holed, expr: costly, labels: {host: a}}`)
		},
		"and back": func(w *world) {
			moveHoled(w)
			w.runTo(1600)
			w.loadSlowly("g", holeRecorders)
			w.delete("new")
		},
		"from beside its reader, which is edited again while the catalog finishes nothing": func(w *world) {
			w.fail("catalog", true)
			w.loadSlowly("new", holedRecorder)
			w.loadSlowly("g", wholeRecorder+", "+falseAlert)
			assert.NotContains(w.t, w.runTo(1600), "False", "a false page")
			w.loadSlowly("g", wholeRecorder+", "+falseAlert+", {record: third, expr: load}")
			assert.NotContains(w.t, w.runTo(2000), "False", "a false page")
			w.fail("catalog", false)
		},
		"before it has a reader": func(w *world) {
			w.delete("reader")
			moveHoled(w)
			w.runTo(2000)
			w.loadSlowly("later", falseAlert)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(`load{host="a"} 0-9000=1`)
				w.send(`costly{host="a"} 0-2200=1 2200-9000=9`)
				w.loadSlowly("g", holeRecorders)
				w.loadSlowly("reader", falseAlert)
				w.loadSlowly("others", weeklyAlert+`, {alert: High, expr: holed > 5}, {alert: FalseIfEarly, expr: '`+fewPoints+`'}`)
				w.makeHole(300)
				change(w)
				pages := w.runTo(2600)
				assert.Contains(t, pages, `High{host="a"} fires`, "a missed page")
				assert.Empty(t, w.superseded)
				for i := range nodes {
					w.restart(i)
				}
				pages += w.runTo(5000)
				w.fail("bucket", true) // A group that then waits is evaluated early.
				pages += w.runTo(5600)
				w.fail("bucket", false)
				assert.NotContains(t, pages+w.runTo(8700), "False", "a false page")
				assert.NotContains(t, w.status(), "fails", "it never resumes")
			})
		})
	}
}

// copyOfCatalog returns what the world's catalog has of rules.
func (w *world) copyOfCatalog() catalog.Snapshot {
	w.mu.Lock()
	defer w.mu.Unlock()
	return catalog.Snapshot{
		Version: w.version, Placements: map[multiraft.Group]catalog.Placement{},
		Tenants:    map[string]catalog.TenantRecord{w.tenant.ID: {DroppedGaps: w.dropped}},
		RuleGroups: map[string][]*catalog.RuleGroup{w.tenant.ID: slices.Clone(w.groups)},
		Superseded: map[string][]*catalog.RuleGroup{w.tenant.ID: slices.Clone(w.superseded)},
	}
}

// reviveCatalog does what a recovery does, and lets the catalog finish revisions again.
func (w *world) reviveCatalog(from catalog.Snapshot) {
	from.Versions.Current, from.InitialCluster.Cluster.Partitions = w.clusterVersion(), partitions
	if w.leavesGaps.Load() {
		from.Versions.Current = release.V8
	}
	s := from.Restarted(1)
	w.mu.Lock()
	w.awaited = s.GapsAwaited
	w.version, w.groups, w.superseded, w.dropped = s.Version, s.RuleGroups[w.tenant.ID], s.Superseded[w.tenant.ID], s.Tenants[w.tenant.ID].DroppedGaps
	w.mu.Unlock()
	w.fail("catalog", false)
}

// The copy is from before the revision with the rule was finished. The lost catalog may have done that since.
func TestAHoleIsRememberedThoughTheCatalogIsRevivedAsItsRecorderMoves(t *testing.T) {
	for name, c := range map[string]struct{ deleted, finished bool }{
		"edited": {}, "edited and finished": {finished: true}, "deleted": {deleted: true}, "deleted and finished": {deleted: true, finished: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(`load{host="a"} 0-2200=1`)
				w.send(`costly{host="a"} 0-2200=1`)
				w.loadSlowly("g", holeRecorders)
				w.loadSlowly("reader", falseAlert)
				w.makeHole(300)
				w.fail("catalog", true)
				if c.deleted {
					w.loadSlowly("new", holeRecorders)
					w.delete("g")
				} else {
					moveHoled(w)
				}
				saved := w.copyOfCatalog()
				w.fail("catalog", !c.finished)
				require.Empty(t, w.runTo(1600))
				w.reviveCatalog(saved)
				assert.NotContains(t, w.runTo(2100), "False", "a false page")
				assert.Empty(t, w.copyOfCatalog().Superseded[w.tenant.ID], "a revision is never finished")
			})
		})
	}
}

// The lost catalog had taken over the gap, and the partition had let it go. The hole leaves the readers' range at 8,100 s.
func TestAHoleIsRememberedThoughOnlyTheLostCatalogHadIt(t *testing.T) {
	editAgain := func(w *world) { w.loadSlowly("g", "{record: third, expr: load}") }
	deleteGroup := func(w *world) { w.delete("g") }
	for name, c := range map[string]struct {
		copiedBeforeMove bool
		then             func(*world)
	}{
		"moved, copied and edited": {false, editAgain}, "moved, copied and deleted": {false, deleteGroup},
		"copied, moved and edited": {true, editAgain}, "copied, moved and deleted": {true, deleteGroup},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(`load{host="a"} 0-9000=1`)
				w.send(`costly{host="a"} 0-2600=1 2600-9000=9`)
				w.loadSlowly("g", holedRecorder+", "+falseAlert)
				w.loadSlowly("reader", falseAlert+", {alert: High, expr: holed > 5}")
				w.loadSlowly("wholes", wholeRecorder)
				w.makeHole(300)
				saved := w.copyOfCatalog()
				w.loadSlowly("new", holedRecorder)
				w.loadSlowly("g", "{record: second, expr: load}")
				if !c.copiedBeforeMove {
					saved = w.copyOfCatalog()
				}
				pages := w.runTo(1600)
				c.then(w)
				pages += w.runTo(2000)
				for i := range nodes {
					w.restart(i)
				}
				w.reviveCatalog(saved)
				pages += w.runTo(8700)
				assert.NotContains(t, pages, "False", "a false page")
				assert.Contains(t, pages, "High", "a missed page")
				assert.NotContains(t, w.status(), "fails", "it never resumes")
			})
		})
	}
}

// The copy is from before the recorder was made. Its tenant posts the rules again after the recovery.
func TestAHoleIsRememberedThoughTheRevivedCatalogNeverHadItsRecorder(t *testing.T) {
	for name, deleted := range map[string]bool{"it was running": false, "it had been deleted": true} {
		bubble.Test(t, func(t *testing.T) {
			w := newV8World(t)
			w.send(`load{host="a"} 0-2600=1`)
			w.send(`costly{host="a"} 0-2600=1`)
			saved := w.copyOfCatalog()
			w.loadSlowly("g", holeRecorders)
			w.makeHole(300)
			if deleted {
				w.delete("g")
			}
			w.runTo(1600)
			w.restart(0)
			w.reviveCatalog(saved)
			w.runTo(1700)
			w.loadSlowly("g", holeRecorders)
			w.loadSlowly("reader", falseAlert)
			assert.NotContains(t, w.runTo(2500), "False", "a false page when "+name)
			assert.Len(t, w.DroppedGaps(""), 1)
		})
	}
}

// The copy has the reader, but is from before the recorder was made. The recorder's partition has no leader for a while after the recovery.
func TestAReaderThatOutlastsARecoveryWaitsForTheGapOfARecorderThatDidNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="a"} 0-2200=1`)
		w.send(`costly{host="a"} 0-2200=1`)
		w.loadSlowly("reader", falseAlert)
		saved := w.copyOfCatalog()
		w.loadSlowly("g", holeRecorders)
		w.makeHole(300)
		require.Empty(t, w.runTo(1300))
		w.elect(0, 9, false)
		w.reviveCatalog(saved)
		assert.NotContains(t, w.runTo(1600), "False", "a false page")
	})
}

// The recorder's group stays, or is gone from the revived catalog. The breach begins and ends while the partition has no leader.
func TestTheRulesThatWaitForLostGapsGoOnOnceThoseAreHandedOver(t *testing.T) {
	for name, stays := range map[string]bool{"its group stays": true, "its group is gone": false} {
		bubble.Test(t, func(t *testing.T) {
			w := newV8World(t)
			w.send(`load{host="a"} 0-1350=1 1350-1550=9 1550-2200=1`)
			w.send(`costly{host="a"} 0-2200=1`)
			if stays {
				w.loadSlowly("g", wholeRecorder)
			}
			w.load(`{name: reader, interval: 1m, rules: [`+falseAlert+`, {alert: High, expr: load > 5}]}`, 1)
			w.load(`{name: clock, interval: 10s, rules: [{alert: Late, expr: vector(1), for: 1400s}]}`, 1)
			saved := w.copyOfCatalog()
			w.loadSlowly("g", holeRecorders)
			w.makeHole(300)
			require.Empty(t, w.runTo(1300))
			w.elect(0, 9, false)
			w.reviveCatalog(saved)
			pages := w.runTo(1600)
			assert.Contains(t, pages, "Late", "a group that reads nothing waits when "+name)
			w.elect(0, 0, false)
			pages += w.runTo(2000)
			assert.NotContains(t, pages, "False", "a false page when "+name)
			assert.Contains(t, pages, "High", "a missed page when "+name)
			assert.Len(t, w.DroppedGaps(""), 1)
		})
	}
}

// The partition that is awaited has no rules, and no leader until the catalog has been revived twice.
func TestRulesGoOnAfterASecondRecoveryWhileGapsAreAwaited(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := worldThatAwaitsGaps(t)
		w.reviveCatalog(w.copyOfCatalog())
		require.NotContains(t, w.runTo(300), "High")
		w.restart(1)
		w.elect(0, 1, false)
		assert.Contains(t, w.runTo(500), "High", "a missed page")
		assert.Empty(t, w.GapsAwaited())
	})
}

func TestRulesGoOnThoughARevivedCatalogFailsBeforeAPartitionIsBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := worldThatAwaitsGaps(t)
		w.fail("catalog", true)
		w.elect(0, 0, false)
		pages := w.runTo(500)
		w.fail("catalog", false)
		require.Contains(t, pages+w.runTo(600), "High", "a missed page")
		assert.Contains(t, pages, "High", "the page waits for the catalog")
	})
}

// worldThatAwaitsGaps is at 100 s, and its catalog has been revived while partition 0 has no leader. High has a breach from 200 s to 260 s.
func worldThatAwaitsGaps(t *testing.T) *world {
	w := newV8World(t)
	w.send(`load{host="a"} 0-200=1 200-260=9 260-900=1`)
	w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 1)
	w.runTo(60)
	w.elect(0, 9, false)
	w.reviveCatalog(w.copyOfCatalog())
	w.runTo(100)
	return w
}

// The group is edited and deleted in a hold, and its two revisions each have a breach. The copy is from then.
func TestEachBreachOfARevisionThatARevivedCatalogKeepsPagesOnce(t *testing.T) {
	for name, finished := range map[string]bool{"it is revived in the hold": false, "the lost catalog had finished them": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(`load{host="a"} 0-100=1 100-130=9 130-900=1` + "\n" + `load{host="b"} 0-180=1 180-210=90 210-900=1`)
				w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
				w.runTo(60)
				w.fail("agents", true)
				w.runTo(160)
				w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 10}]}`, 0)
				w.runTo(240)
				w.delete("g")
				saved := w.copyOfCatalog()
				if !finished {
					w.reviveCatalog(saved)
				}
				w.runTo(250)
				w.fail("agents", false)
				pages := w.runTo(600)
				assert.Contains(t, pages, `High{host="a"} fires`, "a missed page")
				assert.Contains(t, pages, `High{host="b"} fires`, "a missed page")
				if finished {
					require.Nil(t, w.nodes[0].replicas[0].state.Group(1))
					w.reviveCatalog(saved)
				}
				assert.Empty(t, w.runTo(900), "a page is repeated")
				assert.Empty(t, w.copyOfCatalog().Superseded[w.tenant.ID], "a revision is never finished")
			})
		})
	}
}

// The last node's copy of the catalog stands still before the revision with the rule is finished, and the group is edited again.
// That node then comes to lead the reader's partition.
func TestAHoleIsRememberedByANodeWhoseCatalogLacksTwoChanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="a"} 0-2600=1`)
		w.send(`costly{host="a"} 0-2600=1`)
		w.loadSlowly("g", holeRecorders)
		w.loadSlowly("reader", falseAlert)
		w.makeHole(300)
		w.fail("catalog", true)
		moveHoled(w)
		pages := w.runTo(1400)
		old := w.copyOfCatalog()
		w.nodes[nodes-1].catalog = &world{
			tenant: w.tenant, version: old.Version, groups: old.RuleGroups[w.tenant.ID], superseded: old.Superseded[w.tenant.ID],
			failing: map[string]bool{"catalog": true},
		}
		w.restart(nodes - 1)
		w.fail("catalog", false)
		pages += w.runTo(1800)
		require.NotEmpty(t, w.DroppedGaps(""))
		w.loadSlowly("g", wholeRecorder+", {record: third, expr: load}")
		require.NotContains(t, pages+w.runTo(2000), "False", "it pages with a current catalog")
		w.elect(1, nodes-1, false)
		assert.NotContains(t, w.runTo(2400), "False", "a false page")
		assert.Greater(t, w.nodes[nodes-1].replicas[1].state.Group(2).Last, w.epoch+2_200_000, "the reader waits for the catalog")
	})
}

// The catalog has had no room for the name "holed", or even for its hash.
func TestAMergedGapHoldsTheReadersOfItsMetrics(t *testing.T) {
	for name, hashes := range map[string]string{"by its hash": "XdDS02mn", "for every metric": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(`load{host="a"} 0-2200=1 2200-9000=9`)
				w.send(`costly{host="a"} 0-9000=1`)
				w.loadSlowly("g", holeRecorders)
				w.loadSlowly("reader", falseAlert+`, {alert: High, expr: 'avg_over_time(load[30m]) > 2'}`)
				w.makeHole(300)
				moveHoled(w)
				pages := w.runTo(1800)
				w.mu.Lock()
				require.Len(t, w.dropped, 1)
				w.dropped = slices.Clone(w.dropped)
				w.dropped[0].Metric, w.dropped[0].Hashes = "", hashes
				w.mu.Unlock()
				if pages += w.runTo(2600); hashes != "" {
					assert.Contains(t, pages, "High", "the reader of another metric is held")
				}
				pages += w.runTo(8700)
				assert.Contains(t, pages, "High", "a missed page")
				assert.NotContains(t, pages, "False", "a false page")
				assert.NotContains(t, w.status(), "fails", "it never resumes")
			})
		})
	}
}

// So many gaps leave another group of the recorder's partition that it forgets some, on the word of a catalog version that no node has yet.
func TestAReaderWaitsForACatalogThatHasTheGapsWhichAPartitionHasForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="a"} 0-100=1 100-300=9`)
		w.load(`{name: g, interval: 10s, rules: [`+wholeRecorder+`]}`, 0)
		w.load(`{name: reader, interval: 10s, rules: [{alert: High, expr: whole > 5}]}`, 1)
		w.runTo(60)
		define, advance := rulestate.Define{Group: 3, Catalog: 3, Revision: 3, Next: 1}, rulestate.Advance{Group: 3, Revision: 3, Window: 1, Next: 2}
		for key := range rulestate.RuleKey(3000) {
			define.Rules = append(define.Rules, key)
			advance.Changes = append(advance.Changes, rulestate.Change{Rule: key, Gap: rulestate.Gap{From: 1, To: 1, Cause: 1}})
		}
		for _, n := range w.nodes {
			n.replicas[0].state.Apply(rulestate.Entry(define, advance, rulestate.Remove{Group: 3, Catalog: 4, Expect: 2, FormerGaps: true}))
		}
		assert.Empty(t, w.runTo(200), "the reader has gone on")
		w.mu.Lock()
		w.version = 4
		w.mu.Unlock()
		assert.Contains(t, w.runTo(250), "High", "a missed page")
	})
}
