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

func TestWorkThatWaitsForSpareTimeHoldsUpNoCurrentWindow(t *testing.T) {
	for _, held := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-125=1 125-1000=9`)
			const groups = 2 * maxRunningPerTenant
			for i := range groups {
				w.load(fmt.Sprintf(`{name: g%d, interval: 10s, rules: [{alert: Old%[1]d, expr: load > 5}]}`, i), 0)
			}
			require.Empty(t, w.runTo(100))
			w.fail("spare time", true)
			trouble := map[bool]string{true: "sender", false: "agents"}[held]
			w.fail(trouble, true)
			require.Empty(t, w.runTo(150))
			w.fail(trouble, false)
			w.runTo(155)
			w.load(`{name: new, interval: 10s, rules: [{alert: New, expr: load > 5}]}`, 0)
			assert.Regexp(t, `^a: New{host="a"} fires from 1[56]\ds\n$`, w.runTo(190))

			w.fail("spare time", false)
			assert.Equal(t, groups, strings.Count(w.runTo(200), "fires"))
		})
	}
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
