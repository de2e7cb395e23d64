package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// The block is put back, as when the bucket's folder was only unmounted. The reader is made afterwards.
func TestTheHoleThatALostBlockLeavesInARecordedSeriesPagesNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t).withoutABlock("block", weeklyRecorder)
		w.runTo(400)
		w.fail("block", false)
		w.runTo(420)
		w.load(`{name: reader, interval: 10s, rules: [{alert: Few, expr: 'count_over_time(weekly[5m]) < 20'}]}`, 1)
		assert.Empty(t, w.runTo(900), "a false page")
		assert.NotContains(t, w.status(), "fails")
	})
}

// The last point that was recorded is a breach, which ends 10 s later. The recorder is taken out while its reader stays.
func TestAReaderIsNotJudgedByTheLastPointOfARecorderThatNeedsALostBlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const reader = `{alert: Busy, expr: busy > 5, for: 1m}`
		w := newV8World(t)
		w.send(`load{host="a"} 0-20=1 20-70=9 70-1000=1`)
		w.loadRules(`{record: busy, expr: 'max by (host) (load and count_over_time(load[1w]))'}, ` + reader)
		w.runTo(60)
		w.fail("block", true)
		w.runTo(200)
		w.loadRules(reader)
		assert.Empty(t, w.runTo(600), "a false page")
	})
}

// The rule of holed is deleted after it has left a hole from 1,000 s to 1,600 s. Through its offset, the recorder comes to that at 7,000 s.
func TestATotalBesideALostBlockDoesNotPageForAHoleThatItsRecorderReads(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			w := newV8World(t)
			w.send(`load{host="a"} 0-9000=1` + "\n" + `costly{host="a"} 0-1150=1 1150-1400=9 1400-9000=1`)
			w.loadSlowly("g", holeRecorders)
			w.makeHole(1000)
			w.runTo(2500)
			w.loadSlowly("g", wholeRecorder)
			w.runTo(6300)
			w.loadSlowly("reader", weeklyAlert+`, {record: before, expr: holed offset 100m > 5}, {alert: False, expr: costly offset 100m > 5 unless before}`)
			pages := w.runTo(6800)
			w.fail("block", lost)
			assert.NotContains(t, pages+w.runTo(8000), "False", "a false page, with a lost block: %v", lost)
		})
	}
}
