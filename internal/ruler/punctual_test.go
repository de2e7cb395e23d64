package ruler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// Making up for a late page may never delay or lose a punctual one.

// atBothDestinations plays a story with a tenant's own pager, and with an outside Alertmanager.
func atBothDestinations(t *testing.T, story func(t *testing.T, w *world, start func(*world, string) *realPager)) {
	for name, start := range map[string]func(*world, string) *realPager{"pager": (*world).startPager, "outside": (*world).startAlertmanager} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { story(t, newWorld(t, "http://a"), start) })
		})
	}
}

func (w *world) cutSenderBetween(from, to int) {
	w.runTo(from)
	w.fail("sender", true)
	w.runTo(to)
	w.fail("sender", false)
}

func TestALatePageThatOneRouteMutesHoldsUpNoOtherRoute(t *testing.T) {
	for name, silencedUntil := range map[string]int{"heard at once": 250, "heard after a silence": 400} {
		t.Run(name, func(t *testing.T) {
			atBothDestinations(t, func(t *testing.T, w *world, start func(*world, string) *realPager) {
				const routes = `routes: [{receiver: b, mute_time_intervals: [x], continue: true}, {}]`
				p := start(w, fmt.Sprintf(`route: {%s, %s}, %s`, quickRoute, routes, w.timeInterval(240, 1200)))
				p.silence("alertname=Warn", 240, silencedUntil)
				w.send(`warn{late="yes"} 0-100=1 100-160=9 160-600=1 600-990=9`)
				w.load(`{name: g, interval: 10s, rules: [`+warnRule+`]}`, 0)
				w.cutSenderBetween(60, 300)
				w.runTo(650)
				assert.Equal(t, []string{"a: Warn fires", "a: Warn resolved", "a: Warn fires"}, p.told())
			})
		})
	}
}

func TestALatePageThatIsSilencedInhibitsNoLaterAlert(t *testing.T) {
	atBothDestinations(t, func(t *testing.T, w *world, start func(*world, string) *realPager) {
		p := start(w, fmt.Sprintf(`route: {%s}, %s`, quickRoute, critInhibitsWarn))
		p.silence("alertname=Crit", 240, 900)
		w.send(`crit{late="yes"} 0-100=1 100-160=9 160-990=1` + "\nwarn 0-500=1 500-990=9")
		w.load(`{name: g, interval: 10s, rules: [`+critRule+`, `+warnRule+`]}`, 0)
		w.cutSenderBetween(60, 300)
		w.runTo(550)
		assert.Equal(t, []string{"a: Warn fires"}, p.told())
	})
}

func TestAnAlertThatNoLatePointCanUndoPagesWhenItsSilenceEnds(t *testing.T) {
	for name, c := range map[string]struct {
		rule, punctual string
		cutAt          int
		pages          bool
	}{
		"it began in the cut":          {`expr: max(warn) > 5`, "0-200=1 200-990=9", 180, true},
		"it began before the cut":      {`expr: count(warn > 5) > 0`, "0-990=9", 180, true},
		"its for outlasts the cut":     {`expr: max(warn) > 5, for: 8m`, "0-990=9", 540, true},
		"it may have ended":            {`expr: max(warn) > 5`, "0-500=9 500-990=1", 180, false},
		"it may only be pending again": {`expr: max(warn) > 5, for: 2m`, "0-500=9 500-580=1 580-990=9", 180, false},
		"a late point can undo it":     {`expr: avg(warn) > 4`, "0-990=9", 180, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t)
				p := w.startPager(`route: {` + quickRoute + `}`)
				p.silence("alertname=Warn", 0, 600)
				w.send(`warn{host="1"} ` + c.punctual + "\n" + `warn{host="2",late="yes"} 0-990=1`)
				w.load(`{name: g, interval: 10s, rules: [{alert: Warn, `+c.rule+`}]}`, 0)
				w.runTo(c.cutAt)
				w.fail("sender", true)
				w.runTo(599)
				assert.Empty(t, p.told())
				w.runTo(612 + int(w.tenant.Settings.LatenessSeconds))
				assert.Equal(t, c.pages, len(p.told()) > 0)
			})
		})
	}
}
