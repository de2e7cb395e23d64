package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
)

// Both hosts breach from 100 s to 130 s. One is silenced for just that time, and the other from just after it.
func TestAGroupsOffsetDoesNotShiftItsSilences(t *testing.T) {
	for _, group := range []string{
		`query_offset: 40s, rules: [` + warnRule + `]`,
		`query_offset: 10s, rules: [` + warnRule + `]`,
		`rules: [` + warnRule + `, {record: next, expr: warn offset -40s}]`,
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t)
			p := w.startPager(`route: {receiver: a, group_by: [host], group_wait: 5s, group_interval: 5s}`)
			p.silence("host=1", 100, 134)
			p.silence("host=2", 134, 300)
			for host := range 2 {
				w.send(fmt.Sprintf(`warn{host="%d"} 0-100=1 100-130=9 130-990=1`, host+1))
			}
			w.load(`{name: g, interval: 2s, `+group+`}`, 0)
			w.runTo(400)
			assert.Equal(t, []string{"a: Warn2 fires", "a: Warn2 resolved"}, p.told(), group)
		})
	}
}

func TestOnlyAnAlertThatReadsNoSeriesLapsesSoonAfterTidemarkStops(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		p := w.startAlertmanager(`route: {` + quickRoute + `}`)
		w.send(`warn 0-990=9`)
		w.load(`{name: g, interval: 10s, rules: [`+warnRule+`, {alert: Watchdog, expr: vector(1)}]}`, 0)
		w.runTo(900)
		assert.ElementsMatch(t, []string{"a: Warn fires", "a: Watchdog fires"}, p.told(), "neither has lapsed meanwhile")
		for _, a := range p.state.Tenant(w.tenant.ID).GetAlerts() {
			name := string(model.Labels(a.Labels).Get("alertname"))
			assert.Equal(t, name == "Watchdog", time.Until(time.UnixMilli(a.EndsAt)) <= 4*time.Minute, name)
		}
	})
}
