package ruler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// Two replicas panic on the query of Costly during all of its breach.
func TestAnAlertWaitsAloneForTheReplicaThatHasNotPanicked(t *testing.T) {
	const free = `{alert: Free, expr: sum(calm) > 5}`
	for name, end := range map[string]func(*world){
		"the third answers": func(w *world) {
			w.fail("bug-on-most", false)
			require.Regexp(w.t, `Costly{} fires from 10\ds`, w.runTo(400))
		},
		"the third panics too": func(w *world) { w.fail("bug-in-engine", true) },
		"it is skipped":        func(w *world) { w.skip("g") },
		"it is deleted":        func(w *world) { w.load(`{name: g, interval: 10s, rules: [`+free+`]}`, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send("costly 0-100=1 100-150=9 150-900=1\ncalm 0-100=1 100-900=9")
				w.load(`{name: g, interval: 10s, rules: [{alert: Costly, expr: costly > 5}, `+free+`]}`, 0)
				w.load(`{name: h, interval: 10s, rules: [{alert: Reader, expr: 'count(ALERTS{alertname=~"Costly|Free"})'}]}`, 1)
				w.runTo(60)
				w.fail("bug-on-most", true)
				pages := w.runTo(300)
				require.Regexp(t, `(?s)Free{} fires.*TidemarkRuleSetAside`, pages)
				require.NotContains(t, pages, "Reader{}")
				end(w)
				w.runTo(500)
				require.Contains(t, w.status(), `{alertname="Reader"} firing`)
			})
		})
	}
}
