package ruler

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
)

// Each history has an edge of the alert within a lateness of an edge of the mute, which lasts from 240 s to 420 s.
func TestTheLatenessDoesNotChangeWhatAMuteCovers(t *testing.T) {
	paged := []string{"a: Warn fires", "a: Warn resolved"}
	for name, c := range map[string]struct {
		from, to int
		want     []string
	}{
		"it ends just before the mute does":  {250, 418, nil},
		"it ends a minute before the mute":   {250, 360, nil},
		"it begins with the mute":            {240, 300, nil},
		"it is muted within group_wait":      {236, 300, nil},
		"it lies in the mute's last minute":  {380, 416, nil},
		"it just outlasts the mute":          {250, 436, paged},
		"it ends before the mute begins":     {180, 230, paged},
		"it begins shortly before the mute":  {220, 300, paged[:1]},
		"only its resolution meets the mute": {20, 236, paged},
	} {
		for _, lateness := range []int{15, 75} {
			for _, route := range []string{"", "mute_time_intervals: [x]"} {
				t.Run(fmt.Sprintln(name, lateness, route), func(t *testing.T) {
					bubble.Test(t, func(t *testing.T) {
						w, p := warnBetween(t, c.from, c.to, lateness, route)
						if route == "" {
							p.silence("alertname=Warn", 240, 420)
						}
						w.runTo(560)
						assert.ElementsMatch(t, c.want, p.told())
					})
				})
			}
			if c.from < 240 && c.want == nil {
				continue // A late alert that is over pages unless all its time was muted.
			}
			t.Run(fmt.Sprintln(name, lateness, "with a cut"), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					w, p := warnBetween(t, c.from, c.to, lateness, "")
					p.silence("alertname=Warn", 240, 420)
					w.cutSenderBetween(170, 450)
					w.runTo(800)
					want := c.want
					if len(want) == 1 {
						want = paged // It is first sent after the mute.
					}
					assert.ElementsMatch(t, want, p.told())
				})
			})
		}
	}
}

func warnBetween(t *testing.T, from, to, lateness int, route string) (*world, *realPager) {
	w := newWorld(t)
	w.tenant.Settings.LatenessSeconds = float64(lateness)
	p := w.startPager(fmt.Sprintf(`route: {%s, routes: [{%s}]}, %s`, quickRoute, route, w.timeInterval(240, 420)))
	w.send(fmt.Sprintf(`warn{late="yes"} 0-%d=1 %[1]d-%d=9 %[2]d-990=1`, from, to))
	w.load(`{name: g, interval: 2s, rules: [`+warnRule+`]}`, 0)
	return w, p
}

func TestSilencingAnAlertThatFiresLeavesNoPageForLater(t *testing.T) {
	for _, madeAt := range []int{130, 180} { // The pager hears of the alert at about 176 s.
		bubble.Test(t, func(t *testing.T) {
			w, p := warnBetween(t, 100, 200, 75, "")
			w.runTo(madeAt)
			p.silence("alertname=Warn", madeAt, 300)
			w.runTo(450)
			assert.Empty(t, p.told())
		})
	}
}

// The group is flushed at about 130 s and 430 s.
func TestAnAlertThatOutlastsItsSilenceWaitsOnlyForTheLateness(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, p := warnBetween(t, 44, 900, 75, "group_interval: 5m")
		p.silence("alertname=Warn", 0, 420)
		w.runTo(420 + 75 + 7)
		assert.Equal(t, []string{"a: Warn fires"}, p.told())
	})
}

// The pager hears of the alert at about 176 s, and of its end at about 236 s.
func TestSilencingAnAlertWhoseEndIsOnItsWayLeavesNoPageForLater(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, p := warnBetween(t, 100, 160, 75, "")
		w.runTo(180)
		assert.NotEmpty(t, p.state.Tenant(w.tenant.ID).GetAlerts())
		p.silence("alertname=Warn", 180, 300)
		w.runTo(450)
		assert.Empty(t, p.told())
	})
}

func TestAnAlertPagesInAShortGapBetweenTwoSilences(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, p := warnBetween(t, 100, 900, 75, "")
		p.silence("alertname=Warn", 0, 240)
		p.silence("alertname=Warn", 280, 900)
		w.runTo(280 + 75)
		assert.Equal(t, []string{"a: Warn fires"}, p.told())
	})
}

// The silence is made at 240 s and lasts to 420 s. The pager has heard of the alert by the edit, but not of its end.
func TestAnEditDoesNotChangeWhatASilenceCovers(t *testing.T) {
	for name, c := range map[string]struct {
		from, to, editAt int
		want             []string
	}{
		"wholly silenced":         {250, 400, 380, nil},
		"over before the silence": {180, 230, 285, []string{"a: Warn fires", "a: Warn resolved"}},
	} {
		t.Run(name, func(t *testing.T) {
			if c.want != nil && knownbug.Open(t, "T1302", "elements differ") {
				return
			}
			bubble.Test(t, func(t *testing.T) {
				w, p := warnBetween(t, c.from, c.to, 75, "")
				w.runTo(240)
				p.silence("alertname=Warn", 240, 420)
				w.runTo(c.editAt)
				p.configure(strings.Replace(p.config, "[alertname, host]", "[host]", 1))
				w.runTo(560)
				assert.ElementsMatch(t, c.want, p.told())
			})
		})
	}
}

// The rule's first window lies before the silence, which is shorter than the lateness.
func TestASilenceThatBeginsAtOnceCoversARuleThatIsLoadedNext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.tenant.Settings.LatenessSeconds = 75
		p := w.startPager(`route: {` + quickRoute + `}`)
		w.send(`warn 0-990=9`)
		w.runTo(200)
		p.silence("alertname=Warn", 200, 260)
		w.load(`{name: g, interval: 2s, rules: [`+warnRule+`]}`, 0)
		w.runTo(260)
		assert.Empty(t, p.told())
		w.runTo(260 + 75 + 12)
		assert.Equal(t, []string{"a: Warn fires"}, p.told())
	})
}

func TestAnAlertThatNoWindowCanEndWithinItsSilenceDoesNotWaitForTheLateness(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.tenant.Settings.LatenessSeconds = 75
		p := w.startPager(`route: {` + quickRoute + `}`)
		p.silence("alertname=Warn", 0, 2000)
		w.send(`warn 0-2000=9`)
		w.load(`{name: g, interval: 5m, rules: [`+warnRule+`]}`, 0)
		second := 1
		for ; len(p.state.Tenant(w.tenant.ID).GetAlerts()) == 0 && second < 900; second++ {
			w.runTo(second)
		}
		p.silence("alertname=Warn", 0, second+60)
		w.runTo(second + 59)
		assert.Empty(t, p.told())
		w.runTo(second + 60 + 12)
		assert.Equal(t, []string{"a: Warn fires"}, p.told())
	})
}
