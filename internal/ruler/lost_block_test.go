package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
)

// In these tests, a range of a week needs a block. That is lost while "block" is out of order, and only out of reach while "bucket" is.
const (
	weeklyAlert    = `{alert: Weekly, expr: 'load > 5 and count_over_time(load[1w])'}`
	weeklyRecorder = `{record: weekly, expr: 'count_over_time(load[1w])'}`
	// totalAlert cannot be evaluated early.
	totalAlert = `{record: each, expr: load}, {alert: Total, expr: sum(each) > 5}`
)

// withoutABlock has a host breach from 100 s to 160 s. Its group g has the given rules, and the trouble begins at 60 s.
func (w *world) withoutABlock(trouble, rules string) *world {
	w.send(`load{host="a"} 0-100=1 100-160=9 160-1000=1`)
	w.loadRules(rules)
	w.runTo(60)
	w.fail(trouble, true)
	return w
}

func (w *world) loadRules(rules string) {
	w.load(fmt.Sprintf(`{name: g, interval: 10s, rules: [%s]}`, rules), 0)
}

func TestAnAlertPagesOnTimeThoughAnotherOfItsGroupWaitsForABlock(t *testing.T) {
	for _, trouble := range []string{"block", "bucket"} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a").withoutABlock(trouble, weeklyAlert+`, {alert: High, expr: load > 5}`)
			assert.Regexp(t, `^a: High{host="a"} fires from 10\ds\n$`, w.runTo(135))
			assert.Regexp(t, `^a: High{host="a"} resolved at 16\ds\n$`, w.runTo(250))
			w.fail(trouble, false)
			assert.Regexp(t, `^a: Weekly{host="a"} fires from 10\ds\na: Weekly{host="a"} resolved at 16\ds\n$`, w.runTo(400))
		})
	}
}

// Each query for the block waits ten seconds for the dead node, whose loss holds the tenant.
func TestAnAlertPagesOnTimeInAHoldThoughAnotherOfItsGroupWaitsForABlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a").withoutABlock("bucket and a node", weeklyAlert+`, {alert: High, expr: load > 5}`)
		w.fail("sender", true)
		assert.Regexp(t, `^a: High{host="a"} fires from 10\ds\n$`, w.runTo(127))
		w.fail("sender", false)
		w.fail("bucket and a node", false)
		assert.Contains(t, w.runTo(400), `Weekly{host="a"} fires from 10`)
	})
}

func TestAnAlertPagesOnTimeThoughItsGroupReadsOneThatWaitsForABlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-400=1 400-1000=9`)
		w.loadRules(weeklyRecorder)
		w.load(`{name: reader, interval: 10s, rules: [{alert: Gone, expr: absent(weekly)}, {alert: Few, expr: weekly < 1}, {alert: High, expr: load > 5}]}`, 1)
		w.runTo(60)
		w.fail("block", true)
		assert.Regexp(t, `^a: High{host="a"} fires from 40\ds\na: `+delayedAlert+`.*\n$`, w.runTo(450))
	})
}

func TestARuleThatIsDeletedWhileTheBucketIsDownStillPages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a").withoutABlock("bucket", weeklyAlert)
		w.runTo(200)
		w.delete("g")
		w.runTo(250)
		w.fail("bucket", false)
		assert.Regexp(t, `Weekly{host="a"} fires from 10\ds`, w.runTo(300))
	})
}

func TestATotalOfRecordedSeriesPagesThoughAnotherAlertWaitsForALostBlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a").withoutABlock("block", weeklyAlert+", "+totalAlert)
		assert.Contains(t, w.runTo(300), "Total{} fires", "the alert has not fired")
	})
}

func TestAReaderOfAlertsPagesThoughAnotherAlertWaitsForALostBlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a").withoutABlock("block", weeklyAlert+`, {alert: High, expr: load > 5}, {alert: Any, expr: 'count(ALERTS{alertname="High"}) > 0'}`)
		assert.Contains(t, w.runTo(300), "Any{} fires", "the alert has not fired")
	})
}

// The total is always 10. One of its recorded series is deleted while the group waits, and the group's own windows record that again.
func TestATotalBesideALostBlockDoesNotPageForADeletion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`heat{host="a"} 0-600=1` + "\n" + `heat{host="b"} 0-600=9`)
		w.loadRules(weeklyAlert + `, {record: each, expr: heat}, {alert: False, expr: 'sum(each) < 5', for: 1m}`)
		w.runTo(60)
		w.fail("block", true)
		w.runTo(250)
		w.lock.Lock()
		delete(w.recorded, string(model.FromStrings("__name__", "each", "host", "b")))
		w.lock.Unlock()
		pages := w.runTo(300)
		w.fail("block", false)
		assert.Empty(t, pages+w.runTo(400), "a false page")
	})
}

// The total is always 10. One host's recorded series is deleted, and the other host's input, so there are as many of each.
func TestATotalBesideALostBlockDoesNotPageForTwoDeletionsThatEvenOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`heat{host="a"} 0-600=1` + "\n" + `heat{host="b"} 0-600=9`)
		w.loadRules(weeklyAlert + `, {record: each, expr: heat}, {alert: False, expr: 'sum(each) < 5', for: 1m}`)
		w.runTo(60)
		w.fail("block", true)
		w.runTo(250)
		w.lock.Lock()
		delete(w.recorded, string(model.FromStrings("__name__", "each", "host", "b")))
		delete(w.sent, string(model.FromStrings("__name__", "heat", "host", "a")))
		w.lock.Unlock()
		pages := w.runTo(300)
		w.fail("block", false)
		assert.Empty(t, pages+w.runTo(400), "a false page")
	})
}

// If an early pass queries the total, a recorded series is deleted just before. Just after, a former leader's write of the same points lands.
func TestATotalBesideALostBlockDoesNotPageForADeletionThatALateWriteUndoes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const total = `sum(each) < 5`
		w := newWorld(t, "http://a")
		w.send(`heat{host="a"} 0-600=1` + "\n" + `heat{host="b"} 0-600=9`)
		w.loadRules(weeklyAlert + `, {record: each, expr: heat}, {alert: False, expr: '` + total + `', for: 1m}`)
		w.runTo(60)
		w.fail("block", true)
		w.runTo(250)
		series := string(model.FromStrings("__name__", "each", "host", "b"))
		var points []promql.FPoint
		w.beforeQuery.Store(new(func(expr string) {
			w.lock.Lock()
			defer w.lock.Unlock()
			if points != nil {
				w.recorded[series] = points
				w.beforeQuery.Store(nil)
			} else if expr == total {
				points = w.recorded[series]
				delete(w.recorded, series)
			}
		}))
		assert.Empty(t, w.runTo(300), "a false page")
	})
}

// The total is always 10, but some queries of an early pass do not see one of its recorded series. A replica that is behind can
// answer any query whose view was taken before the last one.
func TestATotalBesideALostBlockDoesNotPageForPointsThatItsOwnQueryLacks(t *testing.T) {
	for name, lacks := range map[string]func(isTotal, followsTotal, newView bool) bool{
		"a write lands after the total's query":   func(_, followsTotal, _ bool) bool { return !followsTotal },
		"only one replica has applied a write":    func(isTotal, _, newView bool) bool { return isTotal && !newView },
		"only one replica has applied a deletion": func(isTotal, followsTotal, newView bool) bool { return isTotal || (followsTotal && newView) },
	} {
		bubble.Test(t, func(t *testing.T) {
			const total = `sum(each) < 5`
			w := newWorld(t, "http://a")
			w.send(`heat{host="a"} 0-600=1` + "\n" + `heat{host="b"} 0-600=9`)
			w.loadRules(weeklyAlert + `, {record: each, expr: heat}, {alert: False, expr: '` + total + `', for: 1m}`)
			w.runTo(60)
			w.fail("block", true)
			w.runTo(250)
			series := string(model.FromStrings("__name__", "each", "host", "b"))
			var points []promql.FPoint
			var last string
			var views int64
			w.beforeQuery.Store(new(func(expr string) {
				w.lock.Lock()
				defer w.lock.Unlock()
				points = slices.Concat(points, w.recorded[series])
				delete(w.recorded, series)
				if !lacks(expr == total, last == total, w.views.Load() > views) {
					w.recorded[series], points = points, nil
				}
				last, views = expr, w.views.Load()
			}))
			assert.Empty(t, w.runTo(300), "a false page: %s", name)
		})
	}
}

// The block is lost from 60 s on, and there is another trouble from 200 s to 500 s. Hosts begin and end in it, and one of them is late.
// Only TrueTotal ever breaches. The second time is from 700 s on.
func TestTotalsBesideALostBlockPageOnlyForWhatIsTrue(t *testing.T) {
	t.Parallel()
	const rules = weeklyAlert + `, {record: each, expr: heat}, {record: lost, expr: 'last_over_time(heat[1w])'}, {record: again, expr: each}` +
		`, {alert: TrueTotal, expr: sum(each) > 20}, {alert: Fewer, expr: 'count(each) < count(heat)'}, {alert: More, expr: 'count(each) > count(heat)'}` +
		`, {alert: Lacking, expr: 'heat unless each'}, {alert: Low, expr: 'sum(each) < 2'}, {alert: Gone, expr: 'absent(each{late="yes"})'}` +
		`, {alert: OfLost, expr: 'heat unless lost'}, {alert: OfSecond, expr: 'heat unless again'}`
	for _, trouble := range []string{"nothing", "sender", "agents", "headroom", "writes", "log", "answers", "leader"} {
		t.Run(trouble, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`heat{host="a"} 0-100=1 100-140=30 140-700=1 700-1000=30` + "\n" + `heat{host="b",late="yes"} 0-1000=1`)
				w.send(`heat{host="c",late="yes"} 250-400=1` + "\n" + `heat{host="d"} 300-1000=1` + "\n" + `heat{host="e"} 0-330=1`)
				w.loadRules(rules)
				w.runTo(60)
				w.fail("block", true)
				pages := w.runTo(200)
				w.fail(trouble, true)
				if trouble == "leader" {
					w.elect(0, 2, false)
				}
				pages += w.runTo(500)
				w.fail(trouble, false)
				pages += w.runTo(850)
				w.fail("block", false)
				pages += w.runTo(950)
				assert.Regexp(t, `TrueTotal{} fires from 10\ds`, pages)
				assert.Regexp(t, `TrueTotal{} fires from 70\ds`, pages)
				assert.Regexp(t, `^(a: (TrueTotal|`+delayedAlert+`).*\n)*$`, pages, "a false page")
			})
		})
	}
}

// Hosts come, go and change at random. While the block is lost, the group changes its leader, and some senders and writes fail.
func TestTotalsBesideALostBlockPageAsTheyWouldWithoutTheLoss(t *testing.T) {
	t.Parallel()
	rules := weeklyAlert + `, {record: each, expr: heat}, {record: hot, expr: 'heat > 5 # a comment', labels: {kind: hot}}`
	for i, expr := range []string{
		`sum(each) > 12`, `count(each) < 3`, `absent(hot)`, `heat unless on (host) hot`, `sum(hot) / sum(each) > 0.6`,
		`sum(avg_over_time(each[1m])) > 12`, `sum(each) > sum(each offset 30s)`, `topk(1, each) > 5`,
	} {
		rules += fmt.Sprintf(`, {alert: A%d, expr: '%s', for: %ds}`, i, expr, i%3*20)
	}
	for seed := range uint64(4) {
		var pages [2][]string
		for i, lost := range []bool{false, true} {
			bubble.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				w := newWorld(t, "http://a")
				for host := range 4 {
					series := fmt.Sprintf(`heat{host="%d",late="%s"}`, host, []string{"yes", "no"}[host%2])
					from := random.IntN(3) * 70
					for range 1 + random.IntN(6) {
						series += fmt.Sprintf(" %d-%d=%d.%d", from, from+70, random.IntN(10), host)
						from += 70
					}
					w.send(series)
				}
				w.loadRules(rules)
				heard := w.runTo(60)
				w.fail("block", lost)
				meanwhile := w.runTo(200)
				trouble := []string{"sender", "agents", "writes", "answers"}[seed%4]
				w.fail(trouble, lost)
				w.elect(0, 2, false)
				meanwhile += w.runTo(260)
				w.fail(trouble, false)
				meanwhile += w.runTo(500)
				w.fail("block", false)
				for line := range strings.Lines(heard + meanwhile + w.runTo(1100)) {
					if !strings.Contains(line, delayedAlert) {
						pages[i] = append(pages[i], line)
					}
				}
			})
		}
		assert.NotEmpty(t, pages[0], "seed %d", seed)
		assert.ElementsMatch(t, pages[0], pages[1], "seed %d", seed)
	}
}

// A ratio of 0.5 becomes 50 percent, and its reader gets the threshold to match. Another alert keeps one of the groups waiting for the block.
func TestAnEarlyPassDoesNotJudgeWhatANewExpressionRecordsByAnOldThreshold(t *testing.T) {
	for _, groups := range []struct{ g, other string }{
		{g: "RECORDER", other: weeklyAlert + ", READER"},
		{g: "RECORDER, READER, " + weeklyAlert},
		{g: "RECORDER, {alert: Gone, expr: absent(busy)}, " + weeklyAlert, other: "READER"},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-1000=0.5`)
			define := func(expr, threshold string) {
				fill := strings.NewReplacer("RECORDER", `{record: busy, expr: '`+expr+`'}`, "READER", `{alert: Busy, expr: 'busy > `+threshold+`'}`).Replace
				if groups.other != "" {
					w.load(`{name: other, interval: 10s, rules: [`+fill(groups.other)+`]}`, 1)
				}
				w.loadRules(fill(groups.g))
			}
			define("max by (host) (load and count_over_time(load[1w]))", "0.9")
			w.runTo(60)
			w.fail("block", true)
			w.runTo(200)
			define("100 * max by (host) (load)", "90")
			assert.NotContains(t, w.runTo(500), "Busy", "a false page with %v", groups)
		})
	}
}
