package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The alert pages at 30 s and ends at 1 min, so its resolution is due at 5m30s.
func TestAnAlertThatFiresAgainPagesIfItsResolutionMayHaveArrived(t *testing.T) {
	at := func(seconds int64) int64 { return epoch + seconds*time.Second.Milliseconds() }
	for name, c := range map[string]struct {
		fails, withoutResolutions, pages bool
		firesAgain, tookOver             int64
	}{
		"the answer was an error":          {fails: true, firesAgain: 335, pages: true},
		"the leader died":                  {tookOver: 333, firesAgain: 335, pages: true},
		"it fired before the leader died":  {tookOver: 340, firesAgain: 335, pages: true},
		"it only flapped":                  {firesAgain: 300},
		"the leader changed long before":   {tookOver: 100, firesAgain: 300},
		"the receiver takes no resolution": {tookOver: 333, firesAgain: 335, withoutResolutions: true},
	} {
		w, alert := newWorld(t), []string{"Down host=1"}
		w.configure(fmt.Sprintf(`{route: {receiver: a}, receivers: [{name: a, webhook_configs: [{url: "http://a", send_resolved: %t}]}]}`, !c.withoutResolutions))
		w.post(alert, at(3600))
		require.Len(t, w.run(at(60)), 1)
		w.post(alert, w.now)
		if w.failing["a/webhook[0]"] = c.fails; c.fails {
			require.Empty(t, w.run(at(c.firesAgain)))
		}
		w.now = at(c.firesAgain)
		w.post(alert, at(3600))

		planner := New(w.config, w.configuredAt)
		planner.TookOverAt = at(c.tookOver)
		p, err := planner.Plan(t.Context(), w.state.Tenant("t"), at(345), w.logBytes, func(uint64) bool { return false })
		require.NoError(t, err)
		assert.Equal(t, c.pages, len(p.Notifications) == 1 && len(p.Notifications[0].Firing) == 1, name)
	}
}
