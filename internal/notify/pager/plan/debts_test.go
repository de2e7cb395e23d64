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

func TestAnAlertThatArrivesAfterAFailedAttemptIsOwedAPage(t *testing.T) {
	require.Regexp(t, `firing \S*Hot2`, silencedBeforeTheRetry(t, time.Minute))
}

func TestAnAlertThatArrivesWhileAnAttemptHangsIsOwedAPage(t *testing.T) {
	require.Regexp(t, `firing \S*Hot2`, silencedBeforeTheRetry(t, 80*time.Second))
}

// silencedBeforeTheRetry returns what is sent if an attempt begins at 60 s and fails, and Hot2 arrives at 62 s and is silenced from 78 s.
func silencedBeforeTheRetry(t *testing.T, failsAt time.Duration) string {
	w := newWorld(t)
	w.configure(oneRoute("group_by: [alertname], group_interval: 2s"))
	w.post([]string{"Hot host=1"}, atTime(time.Hour))
	w.now = atTime(time.Minute)
	p, err := New(w.config, w.configuredAt).Plan(t.Context(), w.state.Tenant("t"), w.now, w.logBytes, func(uint64) bool { return false })
	require.NoError(t, err)
	w.now = atTime(62 * time.Second)
	w.post([]string{"Hot host=2"}, atTime(2*time.Minute))
	w.now = atTime(78 * time.Second)
	w.commit(&pagerstate.Change{Silences: []*pagerstate.Silence{{
		Id: "1", StartsAt: w.now, EndsAt: atTime(3 * time.Minute), UpdatedAt: w.now, Matchers: []*pagerstate.Matcher{{Name: "host", Value: "2"}},
	}}})
	w.now = atTime(80 * time.Second)
	w.commit(&pagerstate.Change{Records: []*pagerstate.Record{p.Notifications[0].Failed(atTime(failsAt), "down")}})
	return strings.Join(w.run(atTime(5*time.Minute)), "\n")
}
