package ruler

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// One window of a slow recorder catches a short spike. A change then ends that value sooner than the next window would have.
func TestAReaderDoesNotTrustTheSpacingOfARecorderThatHasChanged(t *testing.T) {
	const changeAfter = 19
	recorder := func(name, interval string) string {
		return fmt.Sprintf(`{name: %s, interval: %s, rules: [{record: each, expr: load * 1}]}`, name, interval)
	}
	for name, change := range map[string]func(*world){
		"faster":      func(w *world) { w.load(recorder("g", "5s"), 0) },
		"deleted":     func(w *world) { w.delete("g") },
		"faster twin": func(w *world) { w.load(recorder("twin", "5s"), 1) },
		"faster and back": func(w *world) {
			w.load(recorder("g", "1s"), 0)
			w.runTo(int(w.arrived()-w.epoch)/1000 + 2)
			w.load(recorder("g", "1m"), 0)
		},
	} {
		for _, cutAfter := range []int{2, 14, 18, 40} {
			t.Run(fmt.Sprint(name, ", cut after ", cutAfter), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					w := newWorld(t, "http://a")
					spike := w.runPastWindowOfNextGroup(recorder("g", "1m"), 0) + 300
					w.send(fmt.Sprintf(`load{late="yes"} 0-%d=0 %[1]d-%d=9 %[2]d-900=0`, spike-6, spike+3))
					w.send(fmt.Sprintf(`load{host="hot"} 0-%d=0 %[1]d-900=9`, spike+50))
					w.load(recorder("g", "1m"), 0)
					w.load(`{name: reader, interval: 5s, rules: [{alert: Hot, expr: each > 5, for: 35s}]}`, 1)
					pages := w.runTo(spike + min(cutAfter, changeAfter))
					w.fail("sender", cutAfter < changeAfter)
					pages += w.runTo(spike + changeAfter)
					change(w)
					if cutAfter > changeAfter && name != "deleted" {
						pages += w.runTo(spike + cutAfter)
						w.fail("sender", true)
						pages += w.runTo(spike + 180)
						assert.Contains(t, pages, `Hot{host="hot"} fires`, "a punctual alert has waited")
					}
					pages += w.runTo(spike + 190)
					w.fail("sender", false)
					pages += w.runTo(spike + 300)
					assert.NotContains(t, pages, `Hot{late="yes"}`)
					assert.Equal(t, name != "deleted", strings.Contains(pages, `Hot{host="hot"} fires`))
				})
			})
		}
	}
}
