package ruler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const peakRecorder = `interval: 10s, rules: [{record: peak, expr: 'max by (host) (load)'}]}`

// An older group reads the new one, and is ten minutes behind when that is made.
func TestANewGroupRecordsNothingForTheTimeBeforeItWasMade(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-1000=9`)
		w.load(`{name: reader, interval: 10s, rules: [{alert: High, expr: peak > 5}]}`, 1)
		w.runTo(60)
		w.fail("agents", true)
		w.runTo(300)
		w.load(`{name: new, `+peakRecorder, 0)
		w.fail("agents", false)
		assert.Regexp(t, `High{host="a"} fires from 3[01]\ds`, w.runTo(400))
		assert.Regexp(t, `^{__name__="peak", host="a"} 30\ds=9`, w.points("peak"))
	})
}

// The host is at 7 until 250 s. The threshold goes from 8 to 5 at 300 s, in an outage, and then the group changes its leader.
func TestAThresholdThatIsLoweredDuringAHoldDoesNotPageForThePast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-250=7 250-400=1 400-600=7`)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 8}]}`, 0)
		w.runTo(60)
		w.fail("agents", true)
		w.runTo(300)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(310)
		w.restart(1)
		w.elect(0, 1, false)
		w.fail("agents", false)
		assert.Regexp(t, `^a: High{host="a"} fires from 40\ds\n$`, w.runTo(500))
		assert.Len(t, w.RuleRevisions(""), 1, "the catalog keeps a revision that is finished")
	})
}

// Host a fires before the hold, and host b breaches in it. The rule is deleted long before the hold ends.
func TestADeletedRulesAlertsResolveAtOnceAndItsWindowsStillPage(t *testing.T) {
	for name, remove := range map[string]func(*world){
		"with its group": func(w *world) { w.delete("g") },
		"alone":          func(w *world) { w.load(`{name: g, interval: 10s, rules: []}`, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="a"} 0-600=9` + "\n" + `load{host="b"} 0-100=1 100-160=9 160-600=1` + "\n" + `load{host="c"} 0-210=1 210-600=9`)
				w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
				require.Contains(t, w.runTo(60), `High{host="a"} fires`)
				w.fail("agents", true)
				w.runTo(200)
				remove(w)
				assert.Contains(t, w.runTo(202), `High{host="a"} resolved`)
				w.runTo(250)
				w.fail("agents", false)
				assert.Equal(t, "a: High{host=\"b\"} fires from 100s\na: High{host=\"b\"} resolved at 160s\n", w.runTo(500))
			})
		})
	}
}

// One sender is stuck from 60 s on. The hosts that breach are on time.
func TestAnEditDuringAHoldDelaysOnlyTheRulesThatItChanges(t *testing.T) {
	const group = `{name: g, interval: 10s, rules: [{alert: Same, expr: load > 5}, %s]}`
	for edit, want := range map[string]string{
		`{alert: Other, expr: load > 30}`:                                 `^a: Same{host="a"} fires from 20\ds\n$`,
		`{alert: Other, expr: load > 20}, {alert: Added, expr: load > 6}`: `^a: Added{host="a"} fires from 20\ds\na: Same{host="a"} fires`,
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-200=1 200-400=9` + "\n" + `load{host="b",late="yes"} 0-400=1`)
			w.load(fmt.Sprintf(group, `{alert: Other, expr: load > 20}`), 0)
			w.runTo(60)
			w.fail("sender", true)
			w.runTo(120)
			w.load(fmt.Sprintf(group, edit), 0)
			assert.Regexp(t, want, w.runTo(250))
		})
	}
}

// No host is there from 100 s to 200 s. The recorder is renamed later in the same outage, and catches up long before its reader can.
func TestARealAbsencePagesThoughItsRecorderIsRenamedInTheSameHold(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-100=1` + "\n" + `load{host="b"} 200-600=1`)
		w.load(`{name: old, `+peakRecorder, 0)
		w.load(`{name: reader, interval: 10s, rules: [{alert: NoData, expr: absent(peak), for: 30s}]}`, 1)
		w.runTo(60)
		w.fail("agents", true)
		w.runTo(280)
		w.load(`{name: new, `+peakRecorder, 0)
		w.delete("old")
		w.elect(1, nodes, false)
		w.fail("agents", false)
		w.runTo(330)
		w.elect(1, 1, false)
		assert.Contains(t, w.runTo(400), "NoData{} fires")
		assert.Len(t, w.RuleRevisions(""), 2)
	})
}

// The old group's partition has no leader, so the new group writes its part of the series first.
func TestAnEarlyPassDoesNotTakeAnUnfinishedHandoverForAGap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-100=1 100-130=9 130-200=1 200-600=9` + "\n" + `load{host="b",late="yes"} 0-600=1`)
		w.load(`{name: old, `+peakRecorder, 0)
		w.load(`{name: reader, interval: 10s, rules: [{alert: High, expr: peak > 5}]}`, 1)
		w.runTo(60)
		w.fail("sender", true)
		w.runTo(80)
		w.elect(0, nodes, false)
		w.runTo(150)
		w.load(`{name: new, `+peakRecorder, 1)
		w.delete("old")
		pages := w.runTo(260)
		w.elect(0, 0, false)
		w.fail("sender", false)
		assert.Regexp(t, `High{host="a"} fires from 1[01]\ds`, pages+w.runTo(400))
	})
}

func TestTheReadersOfADeletedGroupGoOnWithoutTheCatalog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-300=9`)
		w.load(`{name: recorder, `+peakRecorder, 0)
		w.load(`{name: reader, interval: 10s, rules: [{alert: NoData, expr: absent(peak)}]}`, 1)
		w.runTo(60)
		w.delete("recorder")
		w.fail("catalog", true)
		assert.Regexp(t, `NoData{} fires from 6\ds`, w.runTo(100))

		w.fail("catalog", false)
		w.runTo(110)
		assert.Len(t, w.RuleRevisions(""), 1)
		assert.Empty(t, w.nodes[0].replicas[0].state.Groups())
	})
}

// The catalog is lost just after the deletion, and is recovered from a copy that still has the group.
func TestADeletedGroupThatARecoveredCatalogHasRunsAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-150=1 150-300=9`)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(60)
		recovered := *w.RuleGroups("")[0]
		w.delete("g")
		w.fail("catalog", true)
		w.runTo(100)
		w.mu.Lock()
		w.version++
		recovered.Revision = w.version
		w.groups, w.superseded = append(w.groups, &recovered), nil
		w.mu.Unlock()
		assert.Contains(t, w.runTo(200), "fires")
	})
}

// recoverCatalog does to a copy of the catalog, with one group, what catalog.Snapshot.Restarted does.
func (w *world) recoverCatalog(revisions []*catalog.RuleGroup) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.version += 1000
	last := len(revisions) - 1
	current := *revisions[last]
	current.Revision = w.version
	w.groups, w.superseded = []*catalog.RuleGroup{&current}, revisions[:last]
}

// Host b breaches from 100 s to 160 s, in an outage. Then the threshold is raised, and the catalog is lost.
func TestAnEditDuringAHoldLosesNoPageThoughTheCatalogIsRecovered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="b"} 0-100=1 100-160=9 160-250=1 250-400=9`)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(60)
		w.fail("agents", true)
		w.runTo(200)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 10}]}`, 0)
		w.runTo(210)
		w.recoverCatalog(w.RuleRevisions(""))
		w.runTo(220)
		w.fail("agents", false)
		assert.Regexp(t, `^a: High{host="b"} fires from 10\ds\na: High{host="b"} resolved at 16\ds\n$`, w.runTo(400))
		assert.Len(t, w.RuleRevisions(""), 1)
	})
}

// The copy is from just after an edit, and lacks the group's deletion.
func TestARecoveredCatalogHasNoFinishedRevisionEvaluatedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="b"} 0-30=1 30-60=9 60-450=1 450-600=11`)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(100)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 10}]}`, 0)
		copied := w.RuleRevisions("")
		w.runTo(150)
		w.delete("g")
		w.runTo(400)
		assert.Empty(t, w.nodes[0].replicas[0].state.Groups())
		w.recoverCatalog(copied)
		assert.Regexp(t, `^a: High{host="b"} fires from 45\ds\n$`, w.runTo(500))
		assert.Len(t, w.RuleRevisions(""), 1)
	})
}

// The group is made, has a breach and is deleted while its partition has no leader.
func TestAGroupThatNeverRanPagesThoughItIsDeletedAndTheCatalogIsRevived(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="b"} 0-100=1 100-160=9 160-500=1`)
		w.elect(0, 9, false)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(300)
		w.delete("g")
		w.reviveCatalog(w.copyOfCatalog())
		w.elect(0, 0, false)
		assert.Contains(t, w.runTo(500), `High{host="b"} fires from 100s`, "a missed page")
	})
}

// As before, but the partition's log has another removal first, and its nodes restart.
func TestAGroupThatNeverRanPagesThoughItsPartitionFirstRemovesAnother(t *testing.T) {
	for name, remove := range map[string]func(s *rulestate.State, catalog uint64){
		"group": func(s *rulestate.State, catalog uint64) {
			s.Apply(rulestate.Entry(rulestate.Remove{Group: 1, Catalog: catalog, Expect: s.Group(1).Next}))
		},
		"tenant": func(s *rulestate.State, catalog uint64) { s.DeleteTenant("other", catalog) },
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="b"} 0-100=1 100-160=9 160-500=1`)
			w.load(`{name: other, interval: 10s, rules: []}`, 0)
			w.runTo(30)
			w.elect(0, 9, false)
			w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
			w.runTo(300)
			w.delete("g")
			w.delete("other")
			w.reviveCatalog(w.copyOfCatalog())
			for i, n := range w.nodes {
				remove(n.replicas[0].state, w.RulesVersion())
				w.restart(i)
			}
			w.elect(0, 0, false)
			assert.Regexp(t, `High{host="b"} fires from 10\ds`, w.runTo(500), "a missed page after the removal of a "+name)
		})
	}
}

// As before, but the partition first removes more groups than it usually lists.
func TestAGroupThatNeverRanPagesThoughItsPartitionFirstRemovesThousands(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="b"} 0-100=1 100-160=9 160-500=1`)
		w.elect(0, 9, false)
		w.load(highGroup, 0)
		w.runTo(300)
		w.delete("g")
		w.reviveCatalog(w.copyOfCatalog())
		state, deletedAt := rulestate.New(), w.RulesVersion()
		for i := range uint64(4097) {
			state.Apply(rulestate.Entry(rulestate.Define{Group: 100 + i, Tenant: "other", Revision: 1, Next: 1}))
		}
		state.DeleteTenant("other", deletedAt)
		for i, n := range w.nodes {
			restored, err := rulestate.Restore(state.SnapshotWithRemovals())
			require.NoError(t, err)
			n.stop()
			w.mu.Lock()
			n.replicas[0] = &fakeReplica{w: w, node: i, state: restored}
			w.mu.Unlock()
			w.start(i)
		}
		w.runTo(310)
		w.elect(0, 0, false)
		assert.Contains(t, w.runTo(500), `High{host="b"} fires from 100s`, "a missed page")
		assert.True(t, w.nodes[1].replicas[0].state.MayHaveRemoved(99, deletedAt), "the list is never shortened again")
	})
}

// The first revision ends before it has had a window.
func TestALaterRevisionOfAGroupThatNeverRanPagesThoughItIsDeletedAndTheCatalogIsRevived(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="b"} 0-100=1 100-160=9 160-500=1`)
		w.elect(0, 9, false)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 50}]}`, 0)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(300)
		w.delete("g")
		w.reviveCatalog(w.copyOfCatalog())
		w.elect(0, 0, false)
		assert.Contains(t, w.runTo(500), `High{host="b"} fires from 100s`, "a missed page")
	})
}

// An edit in the hold adds an alert and changes the interval. Host b breaches before that and after it, and the group is then deleted.
func TestAnAlertThatADeletedGroupGotInAHoldPagesThoughTheCatalogIsRevived(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="b"} 0-100=1 100-130=9 130-180=1 180-210=9 210-900=1`)
		w.load(`{name: g, interval: 2m, rules: [{alert: Never, expr: load > 50}]}`, 0)
		w.runTo(150)
		w.fail("agents", true)
		w.runTo(160)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(300)
		w.delete("g")
		saved := w.copyOfCatalog()
		w.reviveCatalog(saved)
		w.runTo(310)
		w.fail("agents", false)
		assert.Regexp(t, `^a: High{host="b"} fires from 18\ds\n.*resolved.*\n$`, w.runTo(600), "a missed page")
		require.Nil(t, w.nodes[0].replicas[0].state.Group(1))
		saved.Version = w.RulesVersion() // The nodes must see that this is another catalog.
		w.reviveCatalog(saved)
		assert.Empty(t, w.runTo(900), "a page is repeated")
	})
}

// The first revision would evaluate its first window a day or more from now.
func TestAnEditThatEndsAGroupsLongWaitNeedNotWaitAsLong(t *testing.T) {
	const mended = `{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`
	for _, slow := range []string{
		`{name: g, interval: 10s, query_offset: 1d, rules: [{alert: High, expr: load > %d}]}`,
		`{name: g, interval: 10s, rules: [{alert: High, expr: load offset -1w > %d}]}`,
		`{name: g, interval: 10s, rules: [{alert: High, expr: load @ 4000000000 > %d}]}`,
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-20=1 20-300=9`)
			w.load(fmt.Sprintf(slow, 6), 0)
			w.runTo(40)
			w.load(fmt.Sprintf(slow, 5), 0)
			w.runTo(60)
			w.load(mended, 0)
			assert.Regexp(t, `^a: High{host="a"} fires from 2\ds\n$`, w.runTo(120), "a missed page")
			assert.Len(t, w.RuleRevisions(""), 1)
		})
	}
}

func TestADeletedGroupThatReadsFarAheadHoldsUpNoReader(t *testing.T) {
	for _, expr := range []string{"load offset -1y", "load @ 4000000000"} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-300=9`)
			w.load(`{name: old, interval: 10s, rules: [{record: peak, expr: `+expr+`}]}`, 0)
			w.load(`{name: reader, interval: 10s, rules: [{alert: High, expr: peak > 5}]}`, 1)
			w.runTo(60)
			w.load(`{name: new, `+peakRecorder, 0)
			w.delete("old")
			assert.Contains(t, w.runTo(150), `High{host="a"} fires`, "a missed page")
		})
	}
}

// The breach begins in an outage, before the group is renamed, and never ends.
func TestARenamedGroupsLatePageDoesNotResolveItsSuccessors(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const high = `interval: 10s, rules: [{alert: High, expr: load > 5}]}`
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-100=1 100-900=9`)
		w.load(`{name: old, `+high, 0)
		w.runTo(60)
		w.fail("agents", true)
		w.runTo(200)
		w.load(`{name: new, `+high, 1)
		w.delete("old")
		w.runTo(260)
		w.fail("agents", false)
		require.Regexp(t, `fires from 20\ds`, w.runTo(280))
		assert.NotContains(t, w.runTo(500), "resolved", "a false resolution")
	})
}
