package ruler

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

var confirmSeeds = flag.Uint64("confirm.seeds", 4, "how many random histories to play with and without failures that nothing sees")

// An unseenFailure keeps back a series' points from one time to another, until a third.
type unseenFailure struct{ from, to, deliveredAt int64 }

func (f unseenFailure) without(points []promql.FPoint) []promql.FPoint {
	if time.Now().UnixMilli() >= f.deliveredAt {
		return points
	}
	return slices.DeleteFunc(slices.Clone(points), func(p promql.FPoint) bool { return f.from <= p.T && p.T < f.to })
}

// failUnseen takes seconds. If to is before deliveredAt, the sender sends its newest points first.
func (w *world) failUnseen(series string, from, to, deliveredAt int) {
	metric, err := query.Parser().ParseMetric(series)
	require.NoError(w.t, err)
	w.lock.Lock()
	defer w.lock.Unlock()
	if w.unseen == nil {
		w.unseen = map[string]unseenFailure{}
	}
	at := func(second int) int64 { return w.epoch + int64(second)*1000 }
	w.unseen[string(model.FromPrometheus(metric))] = unseenFailure{at(from), at(to), at(deliveredAt)}
}

// pagedAt returns the first second, up to a last, by which the Alertmanager has heard a text, or 0.
func (w *world) pagedAt(text string, last int) int {
	for at := int(time.Now().UnixMilli()-w.epoch)/1000 + 1; at <= last; at++ {
		if strings.Contains(w.runTo(at), text) {
			return at
		}
	}
	return 0
}

// The oracle is the same history with every point on time, and without confirmation. Hosts of the job cut fail unseen for
// up to a retry horizon, and hosts of the job mortal die and breach. Leaders change meanwhile.
func TestFailuresThatNothingSeesStartAndEndNoAlert(t *testing.T) {
	history := func(t *testing.T, seed uint64, confirms, fails bool) (pages string) {
		bubble.Test(t, func(t *testing.T) {
			w, random := newWorld(t, "http://a"), rand.New(rand.NewPCG(seed, 5))
			if !confirms {
				w.tenant.Settings.ConfirmSeconds = new(0.0)
			}
			for host := range 3 {
				cut, line := fmt.Sprintf(`load{job="cut",host="c%d"}`, host), fmt.Sprintf(`load{job="mortal",host="m%d"} 0-80=1`, host)
				w.send(fmt.Sprintf("%s 0-420=%d", cut, 1+4*host))
				from, length := 80+random.IntN(150), 20+random.IntN(82)
				if to := from + length - random.IntN(2)*length/3; fails {
					w.failUnseen(cut, from, to, from+length)
				}
				for at := 80; at < 300; {
					begins := at + random.IntN(2)*random.IntN(70)
					at = begins + 20 + random.IntN(40)
					line += fmt.Sprintf(" %d-%d=%d", begins, at, 1+8*random.IntN(2))
				}
				w.send(line)
			}
			w.load(`{name: raw, interval: 10s, rules: [
				{alert: Silent, expr: 'present_over_time(load[2m]) unless present_over_time(load[15s])', for: 10s},
				{alert: Gone, expr: 'absent_over_time(load{host="c0"}[15s])'}, {alert: High, expr: 'max_over_time(load[10s]) > 5'},
				{alert: Thin, expr: 'count by (job) (present_over_time(load[15s])) < 3', keep_firing_for: 10s},
				{alert: Sparse, expr: 'count_over_time(load[30s]) < 15', for: 20s},
				{record: alive, expr: 'count by (job) (present_over_time(load[15s]))'}, {record: peak, expr: 'max_over_time(load[10s])'},
				{alert: Before, expr: 'min_over_time(copy{job="cut"}[30s]) < 3 or copy{job="cut"} < 3'}, {record: copy, expr: alive},
				{record: quiet, expr: 'present_over_time(load[2m]) unless present_over_time(load[15s])'},
				{record: age, expr: 'time() - max by (job) (timestamp(load{host=~".0"}))'}]}`, 0)
			w.load(`{name: chain, interval: 4s, rules: [{record: mean, expr: 'avg_over_time(alive[30s])'}]}`, 1)
			w.load(`{name: slow, interval: 130s, rules: [{alert: Dipped, expr: 'min_over_time(alive[130s]) < 3'}]}`, 1)
			w.load(`{name: readers, interval: 7s, rules: [
				{alert: Few, expr: alive < 3}, {alert: NoPeak, expr: 'absent(peak{host="c1"})'}, {alert: Peak, expr: peak > 5},
				{alert: MostlyFew, expr: 'max_over_time(alive{job="cut"}[20s]) < 3'}, {alert: Quiet, expr: quiet}, {alert: Old, expr: age > 20},
				{alert: Mean, expr: mean < 2.8}, {alert: Earlier, expr: 'alive offset 3m < 3'}, {alert: Sum, expr: 'sum_over_time(alive[40s]) < 11'},
				{alert: Nested, expr: 'min_over_time(alive{job=~"cut|mortal"}[1m:9s] offset 1m) < 3'}]}`, 1)
			for at := 100; at < 350; at += 20 + random.IntN(60) {
				pages += w.runTo(at)
				if node := random.IntN(nodes); confirms {
					w.elect(0, node, false)
					w.elect(1, node, false)
				}
			}
			pages = strings.Join(slices.Sorted(strings.Lines(pages+w.runTo(1100))), "")
			assert.Len(t, w.nodes[0].replicas[0].state.Groups(), 1, "a lane has not rejoined its group")
		})
		return pages
	}
	for seed := range *confirmSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			want := history(t, seed, false, false)
			assert.Equal(t, want, history(t, seed, true, true))
			if seed == 0 {
				assert.NotEqual(t, want, history(t, seed, false, true), "the failures must matter")
			}
		})
	}
}

// Host a's first missing point is due at 100 s.
func TestADeadHostPagesOnceItsGapIsConfirmedAndNoLater(t *testing.T) {
	const gone = `expr: 'absent_over_time(load{host="a"}[40s])'`
	for name, c := range map[string]struct {
		rule  string
		setUp func(*world)
		at    int
	}{
		"by default":                {gone, func(*world) {}, 205},
		"without confirmation":      {gone, func(w *world) { w.tenant.Settings.ConfirmSeconds = new(0.0) }, 155},
		"with its own":              {gone, func(w *world) { w.tenant.Settings.ConfirmSeconds = new(200.0) }, 300},
		"with a shorter horizon":    {gone, func(w *world) { w.tenant.Settings.RetryHorizonSeconds = 60 }, 175},
		"a long for loses nothing":  {gone + ", for: 80s", func(*world) {}, 235},
		"a stale marker is a value": {`expr: 'absent_over_time(ends[40s])'`, func(*world) {}, 155},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			c.setUp(w)
			w.send(`load{host="a"} 0-100=1 900-901=1` + "\n" + `ends 0-100=1`)
			w.runTo(60)
			w.load(`{name: g, interval: 1s, rules: [{alert: Gone, `+c.rule+`}]}`, 0)
			at := w.pagedAt("Gone", 400)
			assert.True(t, c.at <= at && at <= c.at+3, "%s: it paged at %d s", name, at)
		})
	}
}

func TestAnAlertThatWaitsForConfirmationDelaysNoOther(t *testing.T) {
	pagesBesideAGap(t, "of its own rule", `{alert: Slow, expr: 'sum by (host) (sum_over_time(load[10s])) < 20'}`)
	pagesBesideAGap(t, "of recorded input", `{record: sums, expr: 'sum_over_time(load[10s])'}, {alert: Slow, expr: 'sum by (host) (sums) < 20'}`)
	pagesBesideAGap(t, "of another rule", `{alert: Gone, expr: 'absent_over_time(load{host="a"}[10s])'}, {alert: Slow, expr: 'min(load) < 2'}`)
}

func TestAGapDelaysNoOtherAlertOnAChainOfRecords(t *testing.T) {
	pagesBesideAGap(t, "of a chain", `{record: sums, expr: 'sum_over_time(load[10s])'}, {record: chain, expr: 'max by (host) (sums)'}, {alert: Slow, expr: 'chain < 20'}`)
}

func TestAGapDelaysNoOtherAlertOnAlertsOrOnALaterRecorder(t *testing.T) {
	if knownbug.Open(t, "G201", `Expect "" to match`) {
		return
	}
	pagesBesideAGap(t, "of a later recorder", `{alert: Slow, expr: 'sums < 20'}, {record: sums, expr: 'sum_over_time(load[10s])'}`)
	pagesBesideAGap(t, "of ALERTS", `{alert: Low, expr: 'sum_over_time(load[10s]) < 20', for: 1h}, {alert: Slow, expr: 'count by (host) (ALERTS{alertname="Low"})'}`)
}

func TestAGapDelaysNoOtherAlertOfAGroupWithALimit(t *testing.T) {
	pagesBesideAGap(t, "of a limit", `{record: sums, expr: 'sum_over_time(load[10s])'}, {alert: Slow, expr: 'sums < 20'}`, "limit: 100, ")
}

// pagesBesideAGap checks that host b's breach pages promptly while host a has a young gap.
func pagesBesideAGap(t *testing.T, name, rule string, settings ...string) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-100=5 900-901=5` + "\n" + `load{host="b"} 0-130=5 130-400=1`)
		w.runTo(20)
		w.load(`{name: g, interval: 2s, `+strings.Join(settings, "")+`rules: [`+rule+`]}`, 0)
		require.Empty(t, w.runTo(140), name)
		assert.Regexp(t, `waits for confirmation: .*host="a"`, w.status(), name)
		assert.NotContains(t, w.status(), "fails", name)
		assert.Regexp(t, `^a: Slow{(host="b")?} fires from 13\ds\n$`, w.runTo(156), name)
	})
}

// pagesForRecordsOfAGap loads an alert on a recorded count, whose host a's points from 400 s come at 460 s. Host b dies at 700 s.
func pagesForRecordsOfAGap(t *testing.T, interval, expr string, meanwhile func(*world)) (whileAlive, afterDeath string) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-1200=5` + "\n" + `load{host="b"} 0-700=5`)
		w.failUnseen(`load{host="a"}`, 400, 460, 460)
		w.runTo(20)
		w.load(`{name: r, interval: 5s, rules: [{record: hosts, expr: 'count(count_over_time(load[10s]))'}]}`, 0)
		w.load(`{name: g, interval: `+interval+`, rules: [{alert: Few, expr: '`+expr+`'}]}`, 1)
		w.elect(1, 0, false)
		whileAlive = w.runTo(460)
		meanwhile(w)
		whileAlive += w.runTo(700)
		afterDeath = w.runTo(1000)
	})
	return whileAlive, afterDeath
}

// The new leader never sees the gap, but only the records that were made in it.
func TestANewLeaderPagesForNoRecordOfAFilledGap(t *testing.T) {
	whileAlive, afterDeath := pagesForRecordsOfAGap(t, "5s", "hosts < 2", func(w *world) { w.elect(1, 1, false) })
	assert.Empty(t, whileAlive)
	assert.Regexp(t, `^a: Few{} fires from 71\ds\n$`, afterDeath)
}

func TestARangeOfRecordsPagesForNoGapThatWasFilledBetweenItsWindows(t *testing.T) {
	whileAlive, _ := pagesForRecordsOfAGap(t, "3m", "min_over_time(hosts[3m]) < 2", func(*world) {})
	assert.Empty(t, whileAlive)
}

// Host a's gap has the alerts of its recorder's readers judged by that recorder's expression for a while.
func TestAnAlertOnRecordsIsNotJudgedByARuleThatDidNotMakeThem(t *testing.T) {
	const recorder = `{name: r, interval: 2s, rules: [{record: level, expr: 'sum_over_time(load[10s])%s'}]}`
	for name, c := range map[string]struct{ sent, edit, want string }{
		"a sender writes the metric too":    {sent: `level{host="c"} 0-130=50 130-140=1 140-400=50`, want: "c"},
		"the recorder is edited afterwards": {sent: `load{host="b"} 0-130=5 130-140=1 140-400=5`, edit: " * 10", want: "b"},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-100=5 900-901=5` + "\n" + c.sent)
			w.runTo(20)
			w.load(fmt.Sprintf(recorder, ""), 0)
			w.load(`{name: g, interval: 2s, rules: [{alert: Low, expr: 'sum by (host) (level) < 20'}]}`, 1)
			pages := w.runTo(150)
			w.load(fmt.Sprintf(recorder, c.edit), 0)
			assert.Contains(t, pages+w.runTo(400), `Low{host="`+c.want+`"} fires`, name)
		})
	}
}

// The host's last value before it is cut off is a spike.
func TestTheLastValueBeforeAGapStartsNoAlert(t *testing.T) {
	for _, expr := range []string{"load > 5", "avg by (job) (load) > 4", `avg(load{host="a"}) > 5`, `load{host="a"} - on (job) load{host="b"} > 5`} {
		for deliveredAt, pages := range map[int]bool{180: false, 1000: true} {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="a",job="j"} 0-95=1 95-100=9 100-400=1` + "\n" + `load{host="b",job="j"} 0-400=1`)
				w.failUnseen(`load{host="a",job="j"}`, 100, deliveredAt, deliveredAt)
				w.load(`{name: g, interval: 5s, rules: [{alert: High, expr: '`+expr+`', for: 30s}]}`, 0)
				assert.Equal(t, pages, w.runTo(300) != "", "%s, delivered at %d s", expr, deliveredAt)
			})
		}
	}
}

// There are 30 windows.
func TestOnlyRulesWithAResultAskForGapsAndAllInOneQuery(t *testing.T) {
	const quiet = `{alert: Higher, expr: load > 50}, {alert: Gone, expr: 'absent_over_time(load[20s])'}`
	for rules, want := range map[string]int64{
		quiet: 0,
		quiet + `, {alert: Final, expr: 'max_over_time(load[1m]) > 5'}`:                                         0,
		quiet + `, {alert: High, expr: load > 5}, {record: total, expr: sum(load)}, {record: all, expr: other}`: 30,
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-400=1` + "\n" + `load{host="b"} 0-400=9` + "\n" + `other 0-400=1`)
			w.load(`{name: g, interval: 10s, rules: [`+rules+`]}`, 0)
			w.runTo(50)
			w.queries.Store(0)
			w.confirming.Store(0)
			assert.Empty(t, w.runTo(350))
			assert.EqualValues(t, 30, w.queries.Load(), rules)
			assert.Equal(t, want, w.confirming.Load(), rules)
		})
	}
}

func TestAGapDoesNotAgeWhileTidemarkIsOutOfReach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-600=1`)
		w.failUnseen(`load{host="a"}`, 100, 300, 300)
		w.runTo(60)
		w.load(`{name: g, interval: 10s, rules: [{alert: Sparse, expr: 'count_over_time(load[1m]) < 50'}]}`, 0)
		pages := w.runTo(160)
		w.fail("sender", true) // The host's next try is refused.
		pages += w.runTo(310)
		w.fail("sender", false)
		assert.Empty(t, pages+w.runTo(500))
	})
}

// The host's last value before it is cut off is a spike.
func TestAnAlertDoesNotRunAheadOfTheWaitingRecorderInItsGroup(t *testing.T) {
	for _, recorded := range []string{"sum(load)", "max by (host) (load)"} {
		for _, alerted := range []string{"total", "sum(total)", "max by (host) (total)", "chain", "max by (host) (chain)"} {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="a"} 0-95=1 95-100=9 100-400=1` + "\n" + `load{host="b"} 0-400=1`)
				w.failUnseen(`load{host="a"}`, 100, 180, 180)
				w.load(`{name: g, interval: 5s, rules: [{record: total, expr: '`+recorded+`'}, {record: chain, expr: 'sum by (host) (total)'},
					{alert: High, expr: '`+alerted+` > 8', for: 30s}]}`, 0)
				assert.Empty(t, w.runTo(300), "%s of %s", alerted, recorded)
				assert.NotRegexp(t, ` 1[1-9]\ds=(9|10)`, w.points("chain"), "%s of %s", alerted, recorded)
			})
		}
	}
}

// The first of the late points is a second earlier than the series' step says, and ends the breach. One of the phases has a window in that second.
func TestAPointThatIsLateAndALittleEarlyIsAwaited(t *testing.T) {
	for phase := range int64(5) {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			for at := phase; at < 400; at += 15 {
				if at < 150 {
					w.store(w.sent, model.FromStrings("__name__", "load"), w.epoch+at*1000+500, 9)
				} else {
					w.store(w.sent, model.FromStrings("__name__", "load"), w.epoch+at*1000-500, 1)
				}
			}
			w.failUnseen("load", 145, 210, 210)
			w.load(`{name: g, interval: 5s, rules: [{record: total, expr: sum(load)}]}`, 0)
			w.runTo(300)
			assert.NotContains(t, w.points("total"), fmt.Sprintf(" %ds=9", 150+phase))
		})
	}
}
