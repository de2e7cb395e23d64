package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestAnEarlyPassIsRepeatedOnlyOnceItsTenantIsWritten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a",late="yes"} 0-105=1 105-1000=9`)
		w.load(`{name: g, interval: 60s, rules: [{alert: High, expr: load > 5}]}`, 0)
		require.Empty(t, w.runTo(100))
		w.fail("sender", true)
		require.Empty(t, w.runTo(180))
		queries, outlooks := w.queries.Load(), w.outlooks.Load()
		require.Empty(t, w.runTo(240))
		assert.EqualValues(t, 1, w.queries.Load()-queries, "one for the new window")
		assert.Less(t, w.outlooks.Load()-outlooks, int64(30), "not at every move of the clock")

		w.retriedUntil.Store(time.Now().UnixMilli())
		assert.Contains(t, w.runTo(244), `High{host="a", late="yes"} fires`)
	})
}

// The node has no time to spare, and hundreds of early passes or old windows wait for it.
func TestWorkThatWaitsForSpareTimeHoldsUpNoCurrentWindow(t *testing.T) {
	for _, trouble := range []string{"sender", "agents"} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-125=1 125-1000=9`)
			for i := range 4 * maxRunningPerTenant {
				w.load(fmt.Sprintf(`{name: g%d, interval: 2m, rules: [{alert: Old, expr: load > 50}]}`, i), 0)
			}
			require.Empty(t, w.runTo(100))
			w.fail("spare time", true)
			w.fail(trouble, true)
			w.runTo(350)
			w.fail(trouble, false)
			w.runTo(352)
			w.load(`{name: new, interval: 5s, rules: [{alert: New, expr: load > 5}]}`, 0)
			assert.Contains(t, w.runTo(375), `New{host="a"} fires`)
		})
	}
}

func TestGroupsCatchUpInTheirUsualRhythmWithoutSpareTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-125=1 125-1000=9`)
		const groups = 4 * maxRunningPerTenant
		for i := range groups {
			w.load(fmt.Sprintf(`{name: g%d, interval: 30s, rules: [{alert: Old%[1]d, expr: load > 5}]}`, i), 0)
		}
		require.Empty(t, w.runTo(100))
		w.fail("spare time", true)
		w.fail("agents", true)
		require.Empty(t, w.runTo(200))
		w.fail("agents", false)
		early := strings.Count(w.runTo(215), "fires")
		assert.InDelta(t, groups/2, early, groups/4, "paced")
		assert.Equal(t, groups, early+strings.Count(w.runTo(233+maxUnadmitted), "fires"), "but within an interval, or the guarantee's time for those that had begun to wait")
	})
}

func TestANewLeaderParsesEachGroupAsItComesDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-100=1 100-1000=9`)
		const groups = 60
		for i := range groups {
			w.load(fmt.Sprintf(`{name: g%d, interval: 30s, rules: [{alert: High%[1]d, expr: load > 5}]}`, i), 0)
		}
		require.Empty(t, w.runTo(115))
		parses := w.parses.Load()
		w.elect(0, 1, false)
		first := strings.Count(w.runTo(120), "fires")
		// The first step also needs the flows that the catalog lacks, as it does for every third group here.
		assert.Less(t, w.parses.Load()-parses, int64(groups*2/3))
		assert.Equal(t, groups, first+strings.Count(w.runTo(148), "fires"))
	})
}

func TestALeaderThatReturnsParsesOnlyWhatHasChanged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-60=1 60-1000=9`)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(20)
		w.elect(0, 1, false)
		w.runTo(40)
		parses := w.parses.Load()
		w.elect(0, 0, false)
		assert.Contains(t, w.runTo(90), `High{host="a"} fires`)
		assert.Equal(t, parses, w.parses.Load())

		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 50}]}`, 0)
		w.runTo(95)
		w.elect(0, 1, false)
		assert.Contains(t, w.runTo(130), `High{host="a"} resolved`)
	})
}

// The guarantee is enough for a quarter of the passes, and the hold does not end. A window is due by 230 s.
func TestEveryGroupHasItsEarlyPassOnAFullNode(t *testing.T) {
	const groups = 4 * maxRunningPerTenant
	for short, pagedBy := range map[string]int{"spare time": 230 + 30 + maxUnadmitted, "processors": 230 + 30 + 2*groups} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-185=1 185-1000=9`)
			for i := range groups {
				w.load(fmt.Sprintf(`{name: g%d, interval: 30s, rules: [{alert: High%[1]d, expr: load > 5}]}`, i), 0)
			}
			require.Empty(t, w.runTo(100))
			w.fail(short, true)
			w.fail("sender", true)
			require.Empty(t, w.runTo(180))
			assert.Equal(t, groups, strings.Count(w.runTo(pagedBy), `{host="a"} fires`), short)
		})
	}
}

func TestARuleThatCannotPageEarlyIsEvaluatedOnlyForANotice(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t, `{alert: Thin, expr: 'count(last_over_time(load[30s])) < 2'}`)
		require.Empty(t, w.runTo(105))
		queries := w.queries.Load()
		require.Empty(t, w.runTo(150))
		assert.Equal(t, queries, w.queries.Load(), "most waits are over by now")
		assert.Contains(t, w.runTo(201), `may_fire="Thin"`, "one round of notices after the retry horizon")
	})
}

func TestASleepingRuleNeedsNoOutlooksWhileNoSenderIsHeard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a",late="yes"} 0-105=1 105-1000=9`)
		w.load(`{name: g, interval: 60s, rules: [{alert: High, expr: load > 5}]}`, 0)
		require.Empty(t, w.runTo(100))
		for _, trouble := range []string{"source", "every source", "sender"} {
			w.fail(trouble, true)
		}
		w.runTo(180)
		outlooks := w.outlooks.Load()
		assert.NotContains(t, w.runTo(240), "High{")
		assert.Less(t, w.outlooks.Load()-outlooks, int64(15), "six are for the notice")

		w.fail("every source", false)
		w.retriedUntil.Store(time.Now().UnixMilli())
		queries := w.queries.Load()
		w.runTo(243)
		assert.Greater(t, w.queries.Load(), queries)
	})
}

func TestAReplicaThatIsBehindSuspectsNobodyUnlessTheOthersAreLateToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		for i := range manyOverdue {
			w.load(fmt.Sprintf(`{name: g%d, interval: 60s, rules: [{alert: High, expr: load > 5}]}`, i), 0)
		}
		w.runTo(70)
		w.fail("replay", true)
		require.Empty(t, w.runTo(500))
		behind := &watchdog{Scheduler: w.nodes[nodes-1].scheduler}
		assert.Empty(t, behind.suspects(t.Context()))

		w.fail("agents", true)
		assert.Contains(t, w.runTo(920), delayedAlert)
		assert.NotEmpty(t, behind.suspects(t.Context()))
	})
}
