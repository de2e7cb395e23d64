package ruler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

func (p *realPager) awayBetween(from, to int) {
	p.w.runTo(from)
	p.away.Store(true)
	p.w.runTo(to)
	p.startedAt.Store(time.Now().UnixMilli())
	p.away.Store(false)
}

// lateBreach has Warn fire from 100 s to 160 s, and reach an outside Alertmanager just after 300 s.
func lateBreach(t *testing.T) (*world, *realPager) {
	w := newWorld(t, "http://a")
	p := w.startAlertmanager(`route: {receiver: a, group_by: [alertname], group_wait: 30s, group_interval: 2m, repeat_interval: 2m}, ` + critInhibitsWarn)
	w.send(`warn{late="yes"} 0-100=1 100-160=9 160-1500=1`)
	w.load(`{name: g, interval: 10s, rules: [`+warnRule+`]}`, 0)
	w.cutSenderBetween(60, 300)
	return w, p
}

func TestAPageThatIsKeptForASilenceOutlastsAFault(t *testing.T) {
	for name, fault := range map[string]func(*world, *realPager){
		"away in the silence":      func(_ *world, p *realPager) { p.awayBetween(400, 590) },
		"away beyond its end":      func(_ *world, p *realPager) { p.awayBetween(590, 900) },
		"a new leader in it":       func(w *world, _ *realPager) { w.runTo(500); w.elect(0, 1, false) },
		"a new leader in the turn": func(w *world, _ *realPager) { w.runTo(601); w.elect(0, 1, false) },
		"a new leader while it is away": func(w *world, p *realPager) {
			w.runTo(400)
			p.away.Store(true)
			w.elect(0, 1, false)
			p.awayBetween(401, 550)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, p := lateBreach(t)
				p.silence("alertname=Warn", 240, 600)
				fault(w, p)
				w.runTo(1400)
				assert.Contains(t, p.told(), "a: Warn fires")
				assert.Contains(t, p.told(), "a: Warn resolved")
			})
		})
	}
}

func TestALatePageThatIsSilencedOnceItIsHeardDoesNotComeAgain(t *testing.T) {
	for name, firstSilenceEnds := range map[string]int{"heard on arrival": 250, "heard after a silence": 600} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, p := lateBreach(t)
				p.silence("alertname=Warn", 240, firstSilenceEnds)
				second := 300
				for ; len(p.told()) == 0 && second < 800; second++ {
					w.runTo(second)
				}
				p.silence("alertname=Warn", second+10, 1000)
				w.runTo(1400)
				assert.Equal(t, []string{"a: Warn fires"}, p.told())
			})
		})
	}
}

// The real Alertmanager has flushed such a page on arrival. Its stand-in has not, so this looks at the resolution.
func TestALatePageThatIsSilencedWithinGroupWaitIsNotKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, p := lateBreach(t)
		p.silence("alertname=Warn", 320, 1000)
		fires := func(a *pagerstate.Alert) bool {
			return string(model.Labels(a.Labels).Get("alertname")) == "Warn" && a.EndsAt > time.Now().UnixMilli()
		}
		w.runTo(315)
		assert.True(t, slices.ContainsFunc(p.state.Tenant(w.tenant.ID).Alerts, fires))
		w.runTo(400)
		assert.False(t, slices.ContainsFunc(p.state.Tenant(w.tenant.ID).Alerts, fires))
	})
}
