package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A first window in the past would page for data that was never due, and one in the future would miss pages.
func TestAGroupBeginsWhenItIsMadeWhateverTheNodesClockSays(t *testing.T) {
	t.Parallel()
	for _, step := range []int{-900, 900} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			base := start(t, 1).Nodes[0].URL
			call("PUT", base+"/admin/tenants/default", `{"lateness_seconds": 1}`)
			require.Equal(t, 2, call("POST", base+"/admin/faults", fmt.Sprintf(`{"clock_step_seconds": %d, "seconds": 600}`, step)).status/100)
			before := time.Now().Unix()
			made := call("POST", base+"/prometheus/config/v1/rules/n", "{name: g, interval: 1s, rules: [{alert: Gone, expr: absent(up)}]}")
			require.Equal(t, http.StatusAccepted, made.status, made.body)

			eventually(t, func(t *assert.CollectT) {
				alerts := decode[struct {
					Data struct {
						Alerts []struct{ ActiveAt time.Time }
					}
				}](t, call("GET", base+"/api/v1/alerts", "")).Data.Alerts
				require.Len(t, alerts, 1)
				require.GreaterOrEqual(t, alerts[0].ActiveAt.Unix(), before-1)
			})
		})
	}
}
