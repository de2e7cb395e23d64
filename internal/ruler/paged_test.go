package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/release"
)

const highGroup = `{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`

// resetPartition starts partition 0 again without its rule state, and gives it a leader.
func (w *world) resetPartition() {
	for i, n := range w.nodes {
		n.stop()
		w.mu.Lock()
		n.replicas[0] = &fakeReplica{w: w, node: i, state: rulestate.New()}
		w.mu.Unlock()
		w.start(i)
	}
	w.elect(0, 0, false)
}

// Host a breaches early and is paged for. Host b breaches from 400 s to 460 s, and its page is held up until the partition is lost.
func TestAPartitionThatIsResetSendsThePagesThatItOwed(t *testing.T) {
	for name, holdUp := range map[string]func(*world, bool){
		"by its Alertmanager":  func(w *world, on bool) { w.fail("a", on) },
		"by late data":         func(w *world, on bool) { w.fail("sender", on) },
		"by its queries":       func(w *world, on bool) { w.fail("queries", on) },
		"by the lack of a log": func(w *world, on bool) { w.fail("log", on) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a", "http://b")
				w.send(`load{host="a"} 0-50=1 50-80=9 80-1500=1` + "\n" + `load{host="b",late="yes"} 0-400=1 400-460=9 460-1500=1`)
				w.load(highGroup, 0)
				require.Contains(t, w.runTo(350), "resolved")
				holdUp(w, true)
				require.NotContains(t, w.runTo(1000), "a: High")
				w.resetPartition()
				holdUp(w, false)
				pages := w.runTo(1400)
				assert.Regexp(t, `a: High{host="b".* fires from 400s\na: High{host="b".* resolved at 460s`, pages, "a missed page")
				assert.NotContains(t, pages, `host="a"`, "a page is repeated")
			})
		})
	}
}

// The last note is of 780 s. Host a fires then, host b is pending, and host c has had an earlier breach. All end while the partition is down.
func TestAPartitionThatIsResetTakesUpTheAlertsThatWereUnderWay(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"at once": func(*world) {},
		"in an early pass": func(w *world) {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.refused = w.epoch + 200_000
		},
		"after a second reset": func(w *world) {
			w.fail("queries", true)
			w.resetPartition()
			w.runTo(1600)
			for i := range nodes {
				w.restart(i)
			}
			w.elect(0, 9, false)
			w.fail("queries", false)
		},
		"though the group is deleted": func(w *world) { w.delete("g") },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="a"} 0-100=1 100-1000=9 1000-2500=1` + "\n" + `load{host="b"} 0-700=1 700-1050=9 1050-2500=1`)
				w.send(`load{host="c"} 0-20=1 20-350=9 350-2500=1`)
				w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5, for: 5m}]}`, 0)
				require.Contains(t, w.runTo(950), `High{host="a"} fires from 400s`)
				w.elect(0, 9, false)
				w.runTo(1200)
				meanwhile(w)
				w.resetPartition()
				pages := rulePages(w.runTo(2200))
				assert.Regexp(t, `^a: High{host="a"} resolved at \d+s\na: High{host="b"} fires from 1000s\na: High{host="b"} resolved at 1050s\n$`, pages)
				w.fail("sender", false)
				assert.Empty(t, rulePages(w.runTo(2600)), "a page is repeated")
			})
		})
	}
}

// The group has come to the middle of the old breach when it is deleted.
func TestAGroupThatIsDeletedJustAfterAResetRepeatsNoOldPage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-100=1 100-160=9 160-1200=1`)
		w.load(highGroup, 0)
		require.Contains(t, w.runTo(650), "resolved")
		w.mu.Lock()
		w.outage = w.epoch + 150_000
		w.mu.Unlock()
		w.resetPartition()
		pages := w.runTo(660)
		w.delete("g")
		pages += w.runTo(670)
		w.fail("agents", false)
		assert.NotContains(t, pages+w.runTo(1100), "High", "a page is repeated")
	})
}

// The group is made after the last note, by a node whose clock is behind.
func TestANoteOfPagesSaysNothingOfALaterGroup(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-100=1 100-160=9 160-900=1`)
		w.load(`{name: other, interval: 10s, rules: []}`, 0)
		w.runTo(310)
		w.ahead.Store(-300_000)
		w.load(highGroup, 0)
		w.ahead.Store(0)
		assert.Contains(t, w.runTo(400), "High", "a missed page")
	})
}

func TestANoteOfPagesFromAWrongDateIsIgnored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-400=1 400-460=9 460-900=1`)
		w.load(highGroup, 0)
		w.runTo(310)
		w.elect(0, 9, false)
		w.mu.Lock()
		w.paged[0].Until += 3_600_000
		w.mu.Unlock()
		w.runTo(500)
		w.resetPartition()
		assert.Contains(t, w.runTo(600), "High", "a missed page")
	})
}

// The date is ten minutes ahead when the note is made. It is set right just before the partition is lost, and the breach follows.
func TestANoteOfPagesIsTakenBackWhenTheDateIsSetBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-400=1 400-460=9 460-1500=1`)
		w.load(highGroup, 0)
		w.runTo(200)
		w.ahead.Store(600_000)
		require.NotContains(t, w.runTo(310), "High")
		w.ahead.Store(0)
		w.runTo(312)
		w.elect(0, 9, false)
		w.runTo(1000)
		w.resetPartition()
		assert.Contains(t, w.runTo(1100), "High", "a missed page")
	})
}

func TestANoteOfPagesNamesABoundedNumberOfGroups(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		for i := range maxBehind + 10 {
			w.load(fmt.Sprintf(`{name: g%d, interval: 1m, query_offset: 1h, rules: []}`, i), 0)
		}
		w.runTo(310)
		note := w.Paged(0)
		assert.NotZero(t, note.Until)
		assert.LessOrEqual(t, len(note.Behind), maxBehind)
		for _, g := range w.nodes[0].replicas[0].state.Groups() {
			assert.LessOrEqual(t, note.Of(g.ID), g.Next, "it vouches for a window that is still to come")
		}
	})
}

func TestNoPagesAreNotedBeforeTheUpgradeIsFinalized(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		synctest.Wait()
		for _, n := range w.nodes {
			n.scheduler.cfg.ClusterVersion = func() release.Version { return release.NotedPages - 1 }
		}
		w.load(highGroup, 0)
		w.runTo(310)
		assert.Zero(t, w.Paged(0))
	})
}

// The partition is lost amid random faults. Every page and resolution that would have come without them still does, and no other.
func TestAResetAmidFaultsLosesNoPage(t *testing.T) {
	t.Parallel()
	history := func(t *testing.T, seed uint64, faulty bool) (pages []string) {
		bubble.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			w := newWorld(t, "http://a")
			for _, series := range []string{`load{host="a"}`, `load{host="b"}`, `load{host="c",late="yes"}`} {
				for from, to := 0, 0; from < 1000; from = to {
					to = min(1000, from+20+r.IntN(200))
					series += fmt.Sprintf(" %d-%d=%d", from, to, 1+r.IntN(9))
				}
				w.send(series)
			}
			w.load(`{name: g, interval: 20s, rules: [{alert: High, expr: load > 5}, {alert: Long, expr: load > 3, for: 1m, keep_firing_for: 30s}]}`, 0)
			w.load(`{name: slow, interval: 3m, rules: [{alert: Total, expr: sum(load) > 14}]}`, 0)
			troubles := []string{"sender", "queries", "log", "a", "catalog"}
			var heard string
			for second := 50; faulty && second < 1300; second += 1 + r.IntN(100) {
				heard += w.runTo(second)
				if second > 600 && r.IntN(4) == 0 {
					w.resetPartition()
				}
				w.fail(troubles[r.IntN(len(troubles))], r.IntN(3) == 0)
			}
			for _, what := range troubles {
				w.fail(what, false)
			}
			pages = slices.Compact(slices.Sorted(strings.Lines(rulePages(heard + w.runTo(3000)))))
		})
		return pages
	}
	for seed := range *histories {
		require.Equal(t, history(t, seed, false), history(t, seed, true), "seed %d", seed)
	}
}

// The breach pages and resolves after the last note.
func TestAPartitionThatIsResetRepeatsNoPageOfItsLastMinutes(t *testing.T) {
	if knownbug.Open(t, "W91", "a page is repeated") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-400=1 400-460=9 460-900=1`)
		w.load(highGroup, 0)
		require.Contains(t, w.runTo(500), "resolved")
		w.resetPartition()
		assert.NotContains(t, w.runTo(700), "High", "a page is repeated")
	})
}
