package plan

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

func TestAnEditDuringARetryPagesAgainOnlyIfThatFails(t *testing.T) {
	for _, fails := range []bool{false, true} {
		w := newWorld(t)
		w.configure(oneRoute("group_by: [alertname]"))
		w.failing["a/webhook[0]"] = true
		w.post([]string{"Hot host=1"}, atTime(time.Minute))
		w.run(atTime(20 * time.Minute))
		w.now = atTime(21 * time.Minute)
		plan := func(underWay uint64) Plan {
			p, err := New(w.config, w.configuredAt).Plan(t.Context(), w.state.Tenant("t"), w.now, w.logBytes, func(key uint64) bool { return key == underWay })
			require.NoError(t, err)
			return p
		}
		retry := plan(0).Notifications[0]
		w.configure(oneRoute("group_by: [host]"))
		require.Nil(t, plan(retry.Key).Change)
		outcome := retry.Sent(nil, "")
		if fails {
			outcome = retry.Failed(w.now, "down")
		}
		w.commit(&pagerstate.Change{Records: []*pagerstate.Record{outcome}})
		clear(w.failing)
		require.Equal(t, fails, strings.Contains(strings.Join(w.run(atTime(time.Hour)), "\n"), "firing Hot1"))
	}
}

// A source that fires again leaves no trace of its earlier spell in the alert's times.
func TestAnAlertThatWasInhibitedThroughoutAFailureIsOwedNoPage(t *testing.T) {
	w := newWorld(t)
	w.configure(`{route: {receiver: a, group_by: [alertname], group_interval: 1m}, receivers: [{name: a, webhook_configs: [{url: "http://a"}]}],
		inhibit_rules: [{source_matchers: [alertname=Deploy], target_matchers: [alertname=Hot], equal: [host]}]}`)
	w.failing["a/webhook[0]"] = true
	w.post([]string{"Hot host=y", "Hot host=x"}, atTime(20*time.Minute))
	w.post([]string{"Deploy host=x i=1"}, atTime(4*time.Minute))
	w.run(atTime(3 * time.Minute))
	w.post([]string{"Deploy host=x i=2"}, atTime(7*time.Minute))
	w.run(atTime(6 * time.Minute))
	w.post([]string{"Deploy host=x i=1"}, atTime(25*time.Minute))
	w.run(atTime(10 * time.Minute))
	clear(w.failing)
	sent := strings.Join(w.run(atTime(time.Hour)), "\n")
	require.Contains(t, sent, "firing Hoty")
	require.NotContains(t, sent, "Hotx")
}
