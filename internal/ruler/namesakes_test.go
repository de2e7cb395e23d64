package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const highLoad = `interval: 10s, rules: [{alert: High, expr: load > 5}]}`

// renameInAHold renames a group at 200 s, in an outage that lasts from 60 s to 260 s. The new group gets the given owner.
func renameInAHold(w *world, load string, owner int) {
	w.send(`load{host="a"} ` + load)
	w.load(`{name: old, `+highLoad, 0)
	w.runTo(60)
	w.fail("agents", true)
	w.runTo(200)
	w.load(`{name: new, `+highLoad, owner)
	w.delete("old")
	w.runTo(260)
	w.fail("agents", false)
}

func inEitherPartition(t *testing.T, test func(t *testing.T, w *world, owner int)) {
	for owner := range partitions {
		t.Run(fmt.Sprint("partition ", owner), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { test(t, newWorld(t, "http://a"), owner) })
		})
	}
}

func TestAnAlertThatOutlastsItsRenamedGroupIsResolvedWhenItEnds(t *testing.T) {
	inEitherPartition(t, func(t *testing.T, w *world, owner int) {
		renameInAHold(w, "0-100=1 100-600=9 600-1500=1", owner)
		require.Contains(t, w.runTo(280), "fires")
		w.runTo(370) // In one partition the two spells may be sent in turn.
		assert.NotContains(t, w.runTo(600), "resolved")
		assert.Len(t, w.RuleRevisions(""), 1)
		assert.Regexp(t, `^a: High{host="a"} resolved at 60\ds\n$`, w.runTo(1400))
	})
}

// The old group's page must be shown for 90 s, and the new one's for only 20 s.
func TestAShortPageOfARenamedGroupDoesNotCutShortItsPredecessors(t *testing.T) {
	inEitherPartition(t, func(t *testing.T, w *world, owner int) {
		renameInAHold(w, "0-100=1 100-220=9 220-900=1", owner)
		_, after, found := strings.Cut(w.runTo(345), "fires from 100s")
		require.True(t, found)
		assert.NotContains(t, after, "resolved")
		assert.Regexp(t, `resolved at \d+s\n$`, w.runTo(500))
	})
}

// The new group's partition has no leader when the old group's resolution is due.
func TestAResolutionWaitsUntilTheSuccessorsPartitionAnswers(t *testing.T) {
	for load, want := range map[string]string{"0-100=1 100-900=9": `^(.*fires.*\n)*$`, "0-100=1 100-190=9 190-900=1": `resolved at 19\ds`} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			renameInAHold(w, load, 1)
			require.Contains(t, w.runTo(280), "fires")
			w.elect(1, nodes, false)
			assert.NotContains(t, w.runTo(450), "resolved")
			w.elect(1, 2, false)
			assert.Regexp(t, want, w.runTo(600))
		})
	}
}

// A new leader repeats the resolutions of the pages that the old one may have had in flight.
func TestARepeatedResolutionSparesTheAlertOfARuleThatHasMoved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-1500=9`)
		w.load(`{name: old, `+highLoad, 0)
		w.runTo(400)
		w.elect(0, 2, false)
		w.runTo(410)
		w.load(`{name: new, `+strings.Replace(highLoad, "5", "6", 1), 1) // An equal rule would leave nothing to resolve.
		w.delete("old")
		require.Regexp(t, `resolved.*\n.*fires from 41\ds\n$`, w.runTo(440))
		assert.Empty(t, w.runTo(1400))
	})
}

// The breach lasts for 20 minutes before the rename and for 6 after it, all within a hold. The Alertmanager may take 15 to page.
func TestARenamedGroupsLatePageOutlastsALongGroupInterval(t *testing.T) {
	for oldOwner := range partitions {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.routes = `{"config": {"original": "route: {group_interval: 15m}"}}`
			w.send(`load{host="a"} 0-100=1 100-1660=9 1660-4000=1`)
			w.load(`{name: old, `+highLoad, oldOwner)
			w.runTo(60)
			w.fail("agents", true)
			w.runTo(1300)
			w.load(`{name: new, `+highLoad, 1-oldOwner)
			w.delete("old")
			w.runTo(1800)
			w.fail("a", true) // So both pages reach it within a few seconds.
			w.fail("agents", false)
			w.runTo(1830)
			w.elect(1-oldOwner, nodes, false)
			w.fail("a", false)
			w.runTo(1840)
			w.elect(1-oldOwner, 2, false)
			assert.NotRegexp(t, `High.* resolved`, w.runTo(2700), "it is resolved before its group's turn")
			assert.Regexp(t, `High.* resolved`, w.runTo(2800))
		})
	}
}

// Holds, changes of leader, restarts and outages of either Alertmanager come at random, while the alert flaps and its rule moves.
func TestARuleThatKeepsMovingLeavesItsAlertAsItIsAtEveryAlertmanager(t *testing.T) {
	for seed := range uint64(12) {
		bubble.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			w := newWorld(t, "http://a", "http://b")
			load := `load{host="a"}`
			for from := 0; from < 600; from += 50 {
				load += fmt.Sprintf(" %d-%d=%d", from, from+50, 3+3*random.IntN(3))
			}
			w.send(load + " 600-1500=9 1500-2100=1")
			group := 0
			w.load(`{name: g0, `+highLoad, 0)
			for at := 20; at < 700; at += 1 + random.IntN(30) {
				w.runTo(at)
				switch random.IntN(6) {
				case 0, 1:
					group++
					w.load(fmt.Sprintf(`{name: g%d, %s`, group, highLoad), random.IntN(partitions))
					w.delete(fmt.Sprint("g", group-1))
				case 2:
					w.elect(random.IntN(partitions), random.IntN(nodes), false)
				case 3:
					w.restart(random.IntN(nodes))
				default:
					part := []string{"agents", "agents", "a", "b"}[random.IntN(4)]
					w.fail(part, !w.fails(part))
				}
			}
			for _, part := range []string{"agents", "a", "b"} {
				w.fail(part, false)
			}
			w.runTo(1400)
			assert.Empty(t, w.runTo(1500), "seed %d", seed)
			assert.Len(t, w.RuleRevisions(""), 1, "seed %d", seed)
			assert.Regexp(t, `^a: High{host="a"} resolved at 15[01]\ds\nb: High{host="a"} resolved at 15[01]\ds\n$`, w.runTo(2100), "seed %d", seed)
		})
	}
}

// The old group is deleted at every moment around the successor's first page, and its resolution is slow to arrive.
func TestASuccessorsPageDoesNotOvertakeAResolution(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		owner int
		// before comes before the deletion, and after two seconds after it.
		before, after func(*world)
	}{
		"in one partition":               {},
		"in two":                         {owner: 1},
		"the old group's leader changes": {owner: 1, after: func(w *world) { w.elect(0, 2, true) }},
		"the shared leader changes":      {after: func(w *world) { w.elect(0, 2, true) }},
		"the successor's leader changes": {owner: 1, after: func(w *world) { w.elect(1, 2, false) }},
		"the successor's catalog lacks the deletion": {owner: 1, before: func(w *world) {
			w.nodes[1].catalog = &world{tenant: w.tenant, version: w.RulesVersion(), groups: w.RuleGroups("")}
			w.restart(1)
		}},
	} {
		for deleted := 101; deleted < 130; deleted += 3 {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a", "http://b")
				w.send(`load{host="a"} 0-400=9`)
				w.load(`{name: old, `+highLoad, 0)
				w.runTo(100)
				w.fail("resolutions to b", true)
				w.load(`{name: new, `+highLoad, c.owner)
				if c.before != nil {
					c.before(w)
				}
				pages := w.runTo(deleted)
				w.delete("old")
				pages += w.runTo(deleted + 2)
				if c.after != nil {
					c.after(w)
				}
				pages += w.runTo(300)
				_, later, fired := strings.Cut(pages, `b: High{host="a"} fires from 1`)
				require.True(t, fired, "%s, deleted at %d s", name, deleted)
				assert.NotContains(t, later, `b: High{host="a"} resolved`, "%s, deleted at %d s: the successor's page is ended", name, deleted)
			})
		}
	}
}

// One Alertmanager has long taken the old group's resolution when the other comes back, and the successor's leader changes just then.
func TestASuccessorsPageDoesNotOvertakeTheResolutionAtASecondAlertmanager(t *testing.T) {
	for back := 195; back < 225; back += 3 {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a", "http://b")
			w.send(`load{host="a"} 0-400=9`)
			w.load(`{name: old, `+highLoad, 0)
			w.runTo(100)
			w.fail("b", true)
			w.delete("old")
			w.runTo(190)
			w.load(`{name: new, interval: 10s, rules: [{alert: High, expr: load > 5, for: 10s}]}`, 1)
			w.runTo(back)
			w.fail("resolutions to b", true)
			w.fail("b", false)
			pages := w.runTo(back + 5)
			w.elect(1, 2, false)
			pages += w.runTo(350)
			assert.NotRegexp(t, `(?s)b: High{host="a"} fires.*b: High{host="a"} resolved`, pages, "back at %d s: the successor's page is ended", back)
			assert.Contains(t, pages, `b: High{host="a"} fires`)
		})
	}
}

func TestADeadAlertmanagerKeepsADeletedGroupsRevisionOnlyForAWhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a", "http://b")
		w.send(`load{host="a"} 0-800=9`)
		w.load(`{name: old, `+highLoad, 0)
		w.runTo(100)
		w.fail("b", true)
		w.delete("old")
		w.runTo(750)
		assert.Empty(t, w.RuleRevisions(""))
	})
}

func TestASuccessorPagesThoughTheOldGroupsPartitionHasNoLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-400=9`)
		w.load(`{name: old, `+highLoad, 0)
		w.runTo(100)
		w.elect(0, nodes, false)
		w.load(`{name: new, `+highLoad, 1)
		w.delete("old")
		assert.Contains(t, w.runTo(145), `High{host="a"} fires from 1`)
	})
}

// moveWhileLeaderChanges changes the successor's leader while the resolution is on its way, to a node whose catalog lacks
// the old group's deletion. At that moment, all clocks jump forward by some time.
func moveWhileLeaderChanges(t *testing.T, jump time.Duration) {
	for deleted := 101; deleted < 130; deleted += 3 {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a", "http://b")
			w.send(`load{host="a"} 0-400=9`)
			w.load(`{name: old, `+highLoad, 0)
			w.runTo(100)
			w.fail("resolutions to b", true)
			w.load(`{name: new, `+highLoad, 1)
			w.nodes[2].catalog = &world{tenant: w.tenant, version: w.RulesVersion(), groups: w.RuleGroups("")}
			w.restart(2)
			pages := w.runTo(deleted)
			w.delete("old")
			pages += w.runTo(deleted + 2)
			w.elect(1, 2, false)
			for _, n := range w.nodes {
				n.clock.step.Store(int64(jump))
			}
			w.ahead.Store(jump.Milliseconds())
			_, later, fired := strings.Cut(pages+w.runTo(300), `b: High{host="a"} fires from 1`)
			require.True(t, fired, "deleted at %d s", deleted)
			assert.NotContains(t, later, `b: High{host="a"} resolved`, "deleted at %d s: the successor's page is ended", deleted)
		})
	}
}

func TestASuccessorsPageDoesNotOvertakeAResolutionThatItsNewLeaderHasNotHeardOf(t *testing.T) {
	moveWhileLeaderChanges(t, 0)
}

func TestASuccessorsPageDoesNotOvertakeAResolutionWhenAllClocksJumpForward(t *testing.T) {
	moveWhileLeaderChanges(t, 90*time.Second)
}

// One Alertmanager comes back after the catalog has forgotten the old group, at every moment around the successor's first page.
func TestASuccessorsPageDoesNotOvertakeTheResolutionOfAGroupThatTheCatalogHasForgotten(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, after func(*world) }{
		"the successor's leader changes": {func(*world) {}, func(w *world) { w.elect(1, 2, false) }},
		"the old group's catalog lacks the successor": {func(w *world) {
			w.nodes[0].catalog = &world{tenant: w.tenant, version: w.RulesVersion()}
			w.restart(0)
		}, func(*world) {}},
	} {
		for back := 805; back < 835; back += 3 {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a", "http://b")
				w.send(`load{host="a"} 0-1000=9`)
				w.load(`{name: old, `+highLoad, 0)
				w.runTo(100)
				w.fail("b", true)
				w.delete("old")
				w.runTo(750)
				require.Empty(t, w.RuleRevisions(""))
				c.before(w)
				w.runTo(800)
				w.load(`{name: new, interval: 10s, rules: [{alert: High, expr: load > 5, for: 10s}]}`, 1)
				w.runTo(back)
				w.fail("resolutions to b", true)
				w.fail("b", false)
				pages := w.runTo(back + 5)
				c.after(w)
				pages += w.runTo(950)
				assert.NotRegexp(t, `(?s)b: High{host="a"} fires.*b: High{host="a"} resolved`, pages, "%s, back at %d s: the successor's page is ended", name, back)
				assert.Contains(t, pages, `b: High{host="a"} fires`, "%s, back at %d s", name, back)
			})
		}
	}
}

func TestAnAlertmanagerThatComesBackLateGetsTheResolutionOfAGroupThatTheCatalogHasForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a", "http://b")
		w.send(`load{host="a"} 0-900=9`)
		w.load(`{name: old, `+highLoad, 0)
		w.runTo(100)
		w.fail("b", true)
		w.delete("old")
		w.runTo(800)
		w.fail("b", false)
		assert.Contains(t, w.runTo(810), `b: High{host="a"} resolved`)
	})
}

// The resolution is slow to arrive at the second Alertmanager. The catalog could forget the old group meanwhile, and then the successor is made.
func TestASuccessorsPageDoesNotOvertakeAResolutionThatOutlastsItsRevision(t *testing.T) {
	t.Parallel()
	for name, until700 := range map[string]func(*world){
		"the alert has long fired": func(w *world) {
			w.runTo(700)
			w.delete("old")
		},
		"both Alertmanagers were down": func(w *world) {
			w.fail("a", true)
			w.fail("b", true)
			w.delete("old")
			w.runTo(700)
		},
		"the group was deleted in a hold": func(w *world) {
			w.fail("agents", true)
			w.fail("b", true)
			w.runTo(130)
			w.delete("old")
			w.runTo(700)
			w.fail("b", false)
			w.runTo(702)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for made := 703; made < 707; made++ {
				bubble.Test(t, func(t *testing.T) {
					w := newWorld(t, "http://a", "http://b")
					w.tenant.Settings.LatenessSeconds = 1
					w.send(`load{host="a"} 0-900=9`)
					w.load(`{name: old, `+highLoad, 0)
					w.runTo(60)
					w.fail("resolutions to b", true)
					until700(w)
					for _, part := range []string{"agents", "a", "b"} {
						w.fail(part, false)
					}
					pages := w.runTo(made)
					w.load(`{name: new, interval: 1s, rules: [{alert: High, expr: load > 5}]}`, 1)
					pages += w.runTo(740)
					assert.Regexp(t, `b: High{host="a"} fires[^\n]*\n$`, pages, "made at %d s: the successor's page is ended", made)
				})
			}
		})
	}
}

// The successor's new leader has a clock that is ahead, and is asked about another tenant before it sends the page.
func TestAClockThatIsAheadMakesNoLeaderForgetWhoHasAskedForNamesakes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-400=9`)
		w.load(`{name: g, `+highLoad, 0)
		w.runTo(100)
		ask := func(node int, tenant string) {
			_, err := w.nodes[node].scheduler.serveNamesakes(t.Context(), 0, namesakesRequest{Partition: 1, Tenant: tenant, From: new(model.Partition(0))})
			require.NoError(t, err)
		}
		ask(1, "acme")
		w.nodes[2].clock.step.Store(int64(time.Hour))
		w.elect(1, 2, false)
		w.runTo(102)
		ask(2, "other")
		assert.True(t, slices.ContainsFunc(w.nodes[2].replicas[1].Rules().Askers(), func(a rulestate.Asker) bool { return a.Tenant == "acme" }))
	})
}

func TestAnAskerIsForgottenOnceItsLastResolutionCanNoLongerBeOnItsWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		for _, at := range []int{100, 110} {
			w.runTo(at)
			_, err := w.nodes[1].scheduler.serveNamesakes(t.Context(), 0, namesakesRequest{Partition: 1, Tenant: "acme", From: new(model.Partition(0))})
			require.NoError(t, err)
		}
		w.runTo(124)
		assert.Len(t, w.nodes[2].replicas[1].Rules().Askers(), 1)
		w.runTo(128)
		assert.Empty(t, w.nodes[2].replicas[1].Rules().Askers())
	})
}
