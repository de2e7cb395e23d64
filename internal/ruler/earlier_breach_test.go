package ruler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// revealAnEarlierBreach returns what an Alertmanager hears once a silent host is back, which breached from 150 s to 170 s.
// Another host has paged since 300 s. Without routes, the Alertmanager does not show its configuration.
func revealAnEarlierBreach(t *testing.T, routes string) (heard string) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t, `{alert: Full, expr: max(disk) > 5}`)
		if routes != "" {
			config := "{route: {receiver: rest, routes: [" + routes + "]}, receivers: [{name: rest}, {name: disks}, {name: reports}]}"
			w.routes = fmt.Sprintf(`{"config": {"original": %q}}`, config)
		}
		w.send(`disk{host="a"} 0-300=1 300-2000=9` + "\n" + `disk{host="b",late="yes"} 0-150=1 150-170=9 170-2000=1`)
		w.runTo(400)
		w.fail("sender", false)
		heard = w.runTo(1000)
	})
	return heard
}

func TestAnEarlierBreachTakesItsAlertsNameOnlyIfItsReceiverWouldMissIt(t *testing.T) {
	const byName = `{receiver: disks, matchers: [alertname=Full]}`
	for routes, name := range map[string]string{
		byName: "Full",
		`{receiver: disks, matchers: [alertname=Other]}`:                      "TidemarkEarlierBreach",
		byName + `, {receiver: disks, matchers: [tidemark_alert=Full]}`:       "TidemarkEarlierBreach",
		byName + `, {receiver: reports, matchers: ["alertname=~Tidemark.*"]}`: "TidemarkEarlierBreach",
	} {
		heard := revealAnEarlierBreach(t, routes)
		assert.Regexp(t, "a: "+name+`{report=.*} fires .*00:02:30Z to `, heard, routes)
		assert.NotContains(t, heard, "Full{}", "the page itself has changed")
	}
}
