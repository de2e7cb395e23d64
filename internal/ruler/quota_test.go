package ruler

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestRulesThatRunAwayStayWithinTheLimitAndLeaveRoomForAPage(t *testing.T) {
	for name, runaway := range map[string]string{
		"alerts that are kept":    `{alert: Restless%d, expr: load + time(), keep_firing_for: 1h, labels: {v: "{{ $value }}"}, annotations: {a: %s}}`,
		"pages that nobody takes": `{alert: Restless%d, expr: load + time(), labels: {v: "{{ $value }}"}, annotations: {a: %s}}`,
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const limit = 2 << 20
				w := newWorld(t, "http://a")
				w.tenant.Settings.MaxAlertStateBytes = limit
				for host := range 20 {
					w.send(fmt.Sprintf(`load{host="%d"} 0-200=1`, host))
				}
				w.send("heat 0-90=1 90-200=9")
				w.fail("a", true)
				for i := range 8 {
					w.load(fmt.Sprintf("{name: g%d, interval: 10s, rules: ["+runaway+"]}", i, i, strings.Repeat("x", 8000)), 0)
				}
				w.load("{name: calm, interval: 10s, rules: [{alert: Hot, expr: heat > 5}]}", 0)

				w.runTo(130)
				for _, r := range w.nodes[0].scheduler.cfg.Replicas() {
					require.LessOrEqual(t, r.Rules().Usage(w.tenant.ID).Total, limit)
				}
				require.Contains(t, w.status(), `max_alert_state_bytes: this rule has used its share`)
				w.fail("a", false)
				require.Contains(t, w.runTo(140), "Hot{} fires from 9")
			})
		})
	}
}

func TestAStatusListsOnlyAsManyAlertsAsFitAndCountsTheRest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		const hosts = 400
		for host := range hosts {
			w.send(fmt.Sprintf(`load{host="%d"} 0-60=1`, host))
		}
		large := "{alert: Large, expr: load, annotations: {a: " + strings.Repeat("x", 15_000) + "}}"
		w.load("{name: a, interval: 20s, rules: ["+large+"]}", 0)
		w.load("{name: b, interval: 20s, rules: ["+large+", {alert: Small, expr: load}]}", 1)
		w.runTo(40)

		size, whole := 0, 0
		for _, g := range w.nodes[0].scheduler.Status(t.Context(), w.RuleGroups(w.tenant.ID)) {
			for _, r := range g.Rules {
				require.Equal(t, hosts, len(r.Alerts)+r.Omitted)
				for _, a := range r.Alerts {
					size += len(a.Annotations)
				}
				if r.Omitted == 0 {
					whole++
				}
			}
		}
		require.InDelta(t, maxListedBytes, size, maxListedBytes/10)
		require.Equal(t, 1, whole, "the small rule is listed whole")
	})
}

func TestATenantWithoutALimitStillLeavesHalfOfANodesRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 4 << 20
		w := newWorld(t, "http://a")
		w.tenant.Settings.MaxAlertStateBytes = 0
		for i, n := range w.nodes {
			n.stop()
			w.stateBytes = limit
			w.start(i)
		}
		for host := range 20 {
			w.send(fmt.Sprintf(`load{host="%d"} 0-200=1`, host))
		}
		w.send("heat 0-90=1 90-200=9")
		runaway := `{alert: Restless%d, expr: load + time(), keep_firing_for: 1h, labels: {v: "{{ $value }}"}, annotations: {a: %s}}`
		for i := range 8 {
			w.load(fmt.Sprintf("{name: g%d, interval: 10s, rules: ["+runaway+"]}", i, i, strings.Repeat("x", 8000)), i%2)
		}
		w.load("{name: calm, interval: 10s, rules: [{alert: Hot, expr: heat > 5}]}", 0)

		require.Contains(t, w.runTo(130), "Hot{} fires from 9")
		held := map[string]int{}
		for _, r := range w.nodes[0].scheduler.cfg.Replicas() {
			r.Rules().AddUsage(held)
		}
		require.LessOrEqual(t, held[w.tenant.ID], limit/2)
		require.Greater(t, held[w.tenant.ID], limit/8)
	})
}

func TestATenantThatHoldsLittleGetsRoomOnANodeThatOthersHaveOverfilled(t *testing.T) {
	const limit = 32 << 20
	q := nodeQuota{held: map[string]int{"a": limit, "b": limit / 2}, total: limit / 2 * 3, recent: map[string]int{}}
	require.Zero(t, q.reserve(0, nil, stateRequest{tenant: "b", wanted: 600}, limit))
	require.Equal(t, 1<<20, q.reserve(0, nil, stateRequest{tenant: "c", wanted: 1 << 20}, limit))
}

// An equal share leaves one for the next tenant. The rules are small, since the last quarter is kept for such.
func TestTenantsThatCameFirstLeaveAnotherHalfOfAnEqualShare(t *testing.T) {
	const limit, tenants = 64 << 20, 8
	var q nodeQuota
	for i := range tenants {
		for range limit / smallRuleBytes {
			q.reserve(0, nil, stateRequest{tenant: fmt.Sprint(i), wanted: smallRuleBytes}, limit)
		}
		require.GreaterOrEqual(t, q.held[fmt.Sprint(i)], limit/(i+2)/2, "tenant %d", i)
	}
}
