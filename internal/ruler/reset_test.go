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
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const highGroup = `{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`

// resetPartition starts partition 0 again without its rule state, and gives it a leader.
func (w *world) resetPartition() {
	w.recovered[0].Store(time.Now().UnixMilli() + w.ahead.Load())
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
				pages := pagedOrListed(w.runTo(1400))
				assert.Regexp(t, `a: High{host="b".* fires from 400s\na: High{host="b".* resolved at 460s`, pages, "a missed page")
			})
		})
	}
}

// As the partition is lost, host a fires and host b is pending. Both breaches end while it is down.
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
				assert.Contains(t, pages, `High{host="a"} resolved at`, "a missed resolution")
				pages = pagedOrListed(pages)
				assert.Regexp(t, `(?s)High{host="b"} fires from 1000s\n.*High{host="b"} resolved at 1050s`, pages, "a missed page")
			})
		})
	}
}

// The date is ten minutes ahead for a while. The breach comes after it has been set right, and after the partition is lost.
func TestAPartitionThatIsResetPagesForTheMinutesThatAWrongDateHadPassed(t *testing.T) {
	for name, setBackAndLose := range map[string]func(*world){
		"set back while the catalog is down": func(w *world) {
			w.fail("catalog", true)
			w.ahead.Store(0)
			w.runTo(320)
			w.elect(0, 9, false)
			w.fail("catalog", false)
		},
		"set back once the partition is lost": func(w *world) {
			w.elect(0, 9, false)
			w.ahead.Store(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="a"} 0-400=1 400-460=9 460-1500=1`)
				w.load(highGroup, 0)
				w.runTo(200)
				w.ahead.Store(600_000)
				pages := w.runTo(310)
				setBackAndLose(w)
				require.NotContains(t, pages+w.runTo(1000), "High")
				w.resetPartition()
				assert.Contains(t, pagedOrListed(w.runTo(1100)), `High{host="a"} fires from 400s`, "a missed page")
			})
		})
	}
}

// Alertmanager is down from before the breach until the reset. The partition takes with it the points from the middle of the breach on.
func TestAPartitionThatIsResetSendsAnOwedPageOfWhosePointsSomeAreLost(t *testing.T) {
	for name, breach := range map[string]string{"it has ended": "400-560=9 560-1000=1", "it goes on": "400-1000=9"} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="a"} 0-400=1 ` + breach)
				w.load(highGroup, 0)
				w.fail("a", true)
				require.NotContains(t, w.runTo(950), "a: High")
				w.elect(0, 9, false)
				w.lock.Lock()
				clear(w.sent)
				w.lock.Unlock()
				w.send(`load{host="a"} 0-400=1 400-500=9`)
				w.resetPartition()
				w.fail("a", false)
				assert.Contains(t, pagedOrListed(w.runTo(1400)), `a: High{host="a"} fires from 400s`, "a missed page")
			})
		})
	}
}

// The partition is lost amid random faults. Every page and resolution that would have come without them still does,
// or is listed, and no other. No rule's alert is left firing.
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
			pages = slices.Compact(slices.Sorted(strings.Lines(rulePages(pagedOrListed(heard + w.runTo(3000))))))
			w.heardMu.Lock()
			defer w.heardMu.Unlock()
			for alert := range w.firing {
				assert.Contains(t, alert, "a: Tidemark", "seed %d", seed) // A reset may forget those, which then lapse.
			}
		})
		return pages
	}
	for seed := range *histories {
		require.Equal(t, history(t, seed, false), history(t, seed, true), "seed %d", seed)
	}
}

// The breach pages and resolves long before the partition loses its replicas.
func TestAPartitionThatIsResetRepeatsNoOldPage(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"the group stays":      func(*world) {},
		"the group is deleted": func(w *world) { w.delete("g") },
		"the group is deleted and the catalog revived": func(w *world) {
			w.delete("g")
			w.reviveCatalog(w.copyOfCatalog())
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="a"} 0-100=1 100-160=9 160-1500=1`)
				w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
				require.Contains(t, w.runTo(1000), "resolved")
				w.elect(0, 9, false)
				w.runTo(1010)
				meanwhile(w)
				w.resetPartition()
				pages := w.runTo(1300)
				assert.NotRegexp(t, `High{.*} (fires|resolved)`, pages, "a page is repeated")
				assert.Contains(t, pages, `High{host="a"} is listed from 100s to 160s`)
			})
		})
	}
}
