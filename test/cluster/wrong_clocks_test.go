//go:build slow

package cluster

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// restartWithClock restarts a node with its clock so far ahead. It does not wait for the node to be ready.
func restartWithClock(t *testing.T, n *localcluster.Node, ahead time.Duration) {
	n.Stop()
	require.NoError(t, n.StartWithClock(ahead))
	eventually(t, func(t *assert.CollectT) { require.NotZero(t, call("GET", n.URL+"/-/ready", "").status) })
	time.Sleep(2 * time.Second)
}

func stepClock(t *testing.T, n *localcluster.Node, by, lasting time.Duration, headers ...string) {
	a := call("POST", n.URL+"/admin/faults", fmt.Sprintf(`{"clock_step_seconds": %v, "seconds": %v}`, by.Seconds(), lasting.Seconds()), headers...)
	require.Equal(t, 2, a.status/100, a.body)
}

// comesTrue reports whether a condition comes true in time.
func comesTrue(d time.Duration, ok func() bool) bool {
	for began := time.Now(); time.Since(began) < d; time.Sleep(250 * time.Millisecond) {
		if ok() {
			return true
		}
	}
	return false
}

// teamsOnEveryNode makes enough pagers for every node to lead some. All are reached through one node.
func teamsOnEveryNode(t *testing.T, through *localcluster.Node, hook *webhook) (teams []team) {
	for i := range 12 {
		teams = append(teams, team{t, through.URL, fmt.Sprint("team-", i)})
		teams[i].configure(hook.URL, true)
	}
	return teams
}

// distinct returns the different lines of the history that have a prefix.
func (h *webhook) distinct(prefix string) []string {
	lines := slices.DeleteFunc(h.history(), func(line string) bool { return !strings.HasPrefix(line, prefix) })
	return slices.Compact(slices.Sorted(slices.Values(lines)))
}

// Silences are posted without pause to a node that starts two hours ahead while another is dead, so some come before it
// has heard of the third's time.
func TestASilenceIsNotDatedByAClockThatHasYetToBeCompared(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	well, wrong := team{t, c.Nodes[0].URL, "a"}, team{t, c.Nodes[2].URL, "a"}
	wrong.configure(startWebhook(t).URL, true)
	silence := fmt.Sprintf(`{"matchers": [{"name": "alertname", "value": "Muted"}], "endsAt": %q}`, time.Now().Add(24*time.Hour).Format(time.RFC3339))
	for range 3 {
		c.Nodes[1].Kill()
		c.Nodes[2].Kill()
		require.NoError(t, c.Nodes[2].StartWithClock(2*time.Hour))
		require.Eventually(t, func() bool {
			return wrong.call("POST", "/alertmanager/api/v2/silences", silence).status == http.StatusOK
		}, waitLimit, time.Millisecond)
		c.Nodes[2].Kill()
		require.NoError(t, c.Nodes[1].Start())
		require.NoError(t, c.Nodes[2].Start())
		require.NoError(t, c.WaitReady(patiently(t)))
	}
	listed := decode[[]struct{ StartsAt time.Time }](t, well.must("GET", "/alertmanager/api/v2/silences", ""))
	require.NotEmpty(t, listed)
	for _, s := range listed {
		assert.Less(t, time.Until(s.StartsAt), time.Minute, "a silence that was to begin at once begins so much later")
	}
}

// One node of three starts with a wrong clock. No client ever talks to it.
func TestAPagerDoesNotGoByTheClockOfANodeThatIsOutvoted(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{2 * time.Hour, -2 * time.Hour, 6 * 24 * time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16})
			hook := startWebhook(t)
			teams := teamsOnEveryNode(t, c.Nodes[0], hook)
			for _, m := range teams {
				m.silence("Muted-" + m.id) // for an hour
				m.post("Muted-"+m.id, 30*24*time.Hour)
				m.post("Firing-"+m.id, time.Hour)
			}
			eventually(t, func(t *assert.CollectT) { require.Len(t, hook.distinct("firing Firing"), len(teams)) })

			restartWithClock(t, c.Nodes[2], ahead)
			time.Sleep(40 * time.Second)
			require.Equal(t, http.StatusServiceUnavailable, call("GET", c.Nodes[2].URL+"/-/ready", "").status)
			for _, m := range teams {
				m.post("New-"+m.id, 4*time.Minute) // as Prometheus posts one
			}
			comesTrue(20*time.Second, func() bool { return len(hook.distinct("firing New")) == len(teams) })
			assert.Empty(t, hook.distinct("firing Muted"), "silenced alerts paged")
			assert.Empty(t, hook.distinct("resolved"), "alerts that still fire were resolved")
			assert.Equal(t, len(teams), len(hook.distinct("firing New")), "of the alerts that were acknowledged, so many paged")

			restartWithClock(t, c.Nodes[2], 0)
			require.NoError(t, c.Nodes[2].WaitReady(patiently(t)))
			var lost []string
			for _, m := range teams {
				if !strings.Contains(m.must("GET", "/alertmanager/api/v2/silences", "").body, `"active"`) {
					lost = append(lost, m.id)
				}
			}
			assert.Empty(t, lost, "with the clock set right, these tenants' silences are gone")
		})
	}
}

func TestAStepOnANodeWithoutAnIntakeExpiresNoSilence(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Intakes: 2, Partitions: 16})
	hook := startWebhook(t)
	teams := teamsOnEveryNode(t, c.Nodes[0], hook)
	for _, m := range teams {
		m.silence("Muted-" + m.id)
		m.post("Muted-"+m.id, 30*24*time.Hour)
	}
	time.Sleep(10 * time.Second)
	stepClock(t, c.Nodes[2], 2*time.Hour, 35*time.Second)
	time.Sleep(40 * time.Second)
	assert.Empty(t, hook.distinct("firing Muted"), "silenced alerts paged")
}

// The client's clock has made the same step, as after a suspension. Without senders the nodes follow it only after ten minutes.
func TestASilenceThatIsMadeAfterAStepOfAllClocksMutesAtOnce(t *testing.T) {
	t.Parallel()
	const step = time.Hour
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 2})
	hook := startWebhook(t)
	m := team{t, c.Nodes[0].URL, "a"}
	m.configure(hook.URL, true)
	m.silence("Other") // It waits until the node has compared its clock.
	planned := fmt.Sprintf(`"startsAt": %q,`, time.Now().Add(step/2).Format(time.RFC3339))
	var made struct{ SilenceID string }
	require.NoError(t, json.Unmarshal([]byte(m.must("POST", "/alertmanager/api/v2/silences", fmt.Sprintf(
		`{%s "matchers": [{"name": "alertname", "value": "Planned"}], "endsAt": %q}`, planned, time.Now().Add(step).Format(time.RFC3339))).body), &made))
	planned += fmt.Sprintf(`"id": %q,`, made.SilenceID)
	for _, n := range c.Nodes {
		stepClock(t, n, step, time.Hour)
	}
	for name, in := range map[string]time.Duration{"Muted": 0, "Later": 10 * time.Minute, "Between": -step / 2} {
		eventually(t, func(t *assert.CollectT) {
			begins := time.Now().Add(step + in)
			a := m.call("POST", "/alertmanager/api/v2/silences", fmt.Sprintf(`{"matchers": [{"name": "alertname", "value": %q}], "startsAt": %q, "endsAt": %q}`,
				name, begins.Format(time.RFC3339Nano), begins.Add(time.Hour).Format(time.RFC3339)))
			if name == "Between" {
				require.Equal(t, http.StatusServiceUnavailable, a.status, a.body)
				require.Contains(t, a.body, "leave out startsAt")
			} else {
				require.Equal(t, http.StatusOK, a.status, a.body)
			}
		})
	}
	for comment, start := range map[string]string{"without a start": "", "with the start of one that is stored": planned} {
		m.must("POST", "/alertmanager/api/v2/silences", fmt.Sprintf(`{%s "matchers": [{"name": "alertname", "value": "Planned"}], "comment": %q, "endsAt": %q}`,
			start, comment, time.Now().Add(3*step).Format(time.RFC3339)))
	}
	for _, name := range []string{"Muted", "Later", "Between"} {
		m.post(name, 3*step)
	}
	eventually(t, func(t *assert.CollectT) {
		require.Subset(t, hook.distinct("firing"), []string{"firing Later", "firing Between"}, "a silence that is to begin at another time mutes already")
	})
	assert.Empty(t, hook.distinct("firing Muted"), "the silenced alert paged")
}

// The request's headers arrive at once, and its body eight seconds later. The client reads its clock before that wait, or after it.
func TestASilenceThatWaitsAtItsNodeAfterAStepOfAllClocksBeginsAtOnce(t *testing.T) {
	t.Parallel()
	const step, wait = time.Hour, 8 * time.Second
	c := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 2})
	m := team{t, c.Nodes[0].URL, "a"}
	m.configure(startWebhook(t).URL, true)
	m.silence("Other") // It waits until the node has compared its clock.
	stepClock(t, c.Nodes[0], step, time.Hour)
	for _, readAfter := range []time.Duration{0, wait} {
		var made struct{ SilenceID string }
		eventually(t, func(t *assert.CollectT) {
			body, sender := io.Pipe()
			begins := time.Now().Add(step + readAfter)
			go func() {
				fmt.Fprint(sender, `{"matchers": [{"name": "alertname", "value": "Muted"}], `)
				time.Sleep(wait)
				fmt.Fprintf(sender, `"startsAt": %q, "endsAt": %q}`, begins.Format(time.RFC3339Nano), begins.Add(time.Hour).Format(time.RFC3339))
				sender.Close()
			}()
			request, err := http.NewRequest("POST", m.url+"/alertmanager/api/v2/silences", body)
			require.NoError(t, err)
			request.Header.Set("X-Scope-OrgID", m.id)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
			require.NoError(t, json.NewDecoder(response.Body).Decode(&made))
		})
		assert.Contains(t, m.must("GET", "/alertmanager/api/v2/silence/"+made.SilenceID, "").body, `"active"`, "the silence is left pending: its clock was read after %v", readAfter)
	}
}

// The step is the fault clock-behind of tidemark-lab. The node believes it, because its sender is catching up with a backlog.
func TestAStepBackDuringABacklogUnmutesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16})
	hook := startWebhook(t)
	teams := teamsOnEveryNode(t, c.Nodes[0], hook)
	stepClock(t, c.Nodes[2], -40*time.Second, 2*time.Minute)
	for range 35 {
		post(c.Nodes[2].URL, upAt(time.Now().Add(-25*time.Second)))
		time.Sleep(time.Second)
	}
	for _, m := range teams {
		m.silence("Muted-" + m.id)
		m.post("Muted-"+m.id, time.Hour)
	}
	time.Sleep(15 * time.Second)
	assert.Empty(t, hook.distinct("firing Muted"), "silenced alerts paged")
}

// Senders drop what gets a 4xx, and keep what gets a 503.
func TestANodeThatIsOutvotedRejectsNoGoodPoint(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{-11 * time.Minute, 400 * 24 * time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 4})
			require.Equal(t, 2, post(c.Nodes[2].URL, upAt(time.Now())).status/100)
			restartWithClock(t, c.Nodes[2], ahead)
			for range 15 {
				a := post(c.Nodes[2].URL, upAt(time.Now()))
				require.Equal(t, http.StatusServiceUnavailable, call("GET", c.Nodes[2].URL+"/-/ready", "").status)
				require.Equal(t, http.StatusServiceUnavailable, a.status, a.body)
				time.Sleep(time.Second)
			}
		})
	}
}

func TestAPointFromTheFutureIsRejectedOnceASenderConfirmsTheDate(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 4}).Nodes[2]
	send := func(at time.Time) answer { return post(n.URL, upAt(at), "X-Scope-OrgID", "a") }
	future := time.Now().Add(time.Hour)
	alone := send(future)
	require.Equal(t, http.StatusServiceUnavailable, alone.status, alone.body)
	require.Contains(t, alone.body, "clock_ahead: its points are too far in the future")
	require.Equal(t, http.StatusBadRequest, send(time.UnixMilli(time.Now().UnixMicro())).status, "a wrong unit")
	require.Equal(t, 2, send(time.Now()).status/100)
	require.Equal(t, http.StatusBadRequest, send(future).status)
	stored := team{t, n.URL, "a"}.must("GET", fmt.Sprint("/api/v1/query?query=up[2h]&time=", future.Unix()+1), "")
	require.Equal(t, 1, strings.Count(stored.body, `,"1"]`), stored.body)
}

// With one node of three down, a wrong clock has only one other against it.
func TestAWrongClockBesideOneOtherHoldsNobodyOnceItIsRight(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 4})
	good, wrong, down := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	require.Equal(t, 2, call("PUT", good.URL+"/admin/tenants/a", `{"lateness_seconds": 2, "retry_horizon_seconds": 5}`).status/100)
	send := func(to *localcluster.Node) int { return post(to.URL, upAt(time.Now()), "X-Scope-OrgID", "a").status }
	lag := func() time.Duration {
		send(good)
		return time.Since(time.UnixMilli(int64(markOf(t, good, "a").Watermark * 1000)))
	}
	require.True(t, comesTrue(time.Minute, func() bool { return lag() < 5*time.Second }))

	down.Kill()
	restartWithClock(t, wrong, 2*time.Hour)
	time.Sleep(10 * time.Second)
	t.Logf("two hours ahead, /-/ready gives %d", call("GET", wrong.URL+"/-/ready", "").status)
	for range 5 {
		t.Logf("a write gets %d", send(wrong))
		time.Sleep(time.Second)
	}
	require.NoError(t, down.Start())
	require.NoError(t, down.WaitReady(patiently(t)))
	restartWithClock(t, wrong, 0)
	require.NoError(t, c.WaitReady(patiently(t)))
	assert.True(t, comesTrue(150*time.Second, func() bool { return lag() < 5*time.Second }),
		"all is well again, but the watermark is %v behind: %+v", lag().Round(time.Second), markOf(t, good, "a").HeldBy)
}

// To a machine that was suspended, no monotonic time has passed, and the wall clock and the senders are ahead. A step of both is the same to it.
// The sender met no answer for five minutes. Like vmagent, it tries again within a minute, and then delivers every point.
func TestAMachineThatWasSuspendedWaitsForItsSenders(t *testing.T) {
	t.Parallel()
	const asleep, backoff = 5 * time.Minute, 55 * time.Second
	c := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 2})
	n := c.Nodes[0]
	hook := startWebhook(t)
	m := team{t, n.URL, "a"}
	m.configure(hook.URL, true)
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 15}`)
	send := func(times ...time.Time) {
		a := post(n.URL, upAt(times...), "X-Scope-OrgID", "a")
		require.Equal(t, 2, a.status/100, a.body)
	}
	send(time.Now())
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 5s, rules: [{alert: Dead, expr: 'absent_over_time(up[30s])'}]}`)
	for range 25 {
		send(time.Now())
		time.Sleep(time.Second)
	}

	slept := time.Now()
	stepClock(t, n, asleep, time.Hour)
	time.Sleep(backoff)
	t.Logf("before the sender's retry, the watermark is %.0f s past the moment of the suspension", markOf(t, n, "a").Watermark-float64(slept.Unix()))
	var backlog []time.Time
	for at := slept; at.Before(time.Now().Add(asleep)); at = at.Add(time.Second) {
		backlog = append(backlog, at)
	}
	send(backlog...)
	assert.True(t, comesTrue(4*time.Minute, func() bool {
		send(time.Now().Add(asleep))
		return markOf(t, n, "a").Watermark > float64(slept.Add(asleep).Unix())
	}), "the watermark does not catch up")
	assert.NotContains(t, hook.history(), "firing Dead", "the sender has a point for every second")
}

// The step lasts for five seconds, and no watermark follows it.
func TestAStepExpiresNoToken(t *testing.T) {
	t.Parallel()
	n := startGuarded(t, 1).Nodes[0]
	create := func(life string) string {
		body := fmt.Sprintf(`{"tenant": "a", "scopes": ["write"], "expires_in": %q}`, life)
		return decode[issued](t, call("POST", n.URL+"/admin/tokens", body, bearer(adminToken)...)).Token
	}
	write := func(token string) answer { return post(n.URL, upAt(time.Now()), bearer(token)...) }
	good, expired := create("90d"), create("1s")
	time.Sleep(2 * time.Second)
	require.Equal(t, 2, write(good).status/100)
	require.Equal(t, http.StatusUnauthorized, write(expired).status)

	stepClock(t, n, 365*24*time.Hour, 5*time.Second, bearer(adminToken)...)
	a := write(good)
	assert.NotEqual(t, 4, a.status/100, a.body)
	stepClock(t, n, -time.Hour, 5*time.Second, bearer(adminToken)...)
	assert.NotEqual(t, 2, write(expired).status/100, "a token that had expired writes again")
}

// All clocks were a minute slow, or all machines were suspended for a minute. The senders know only the first node.
func TestACorrectionOfAllClocksDoesNotStopTheBusyIntake(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 4})
	for _, n := range c.Nodes {
		stepClock(t, n, time.Minute, time.Hour)
	}
	var longest time.Duration
	var last answer
	for began, taken := time.Now(), time.Now(); time.Since(began) < 150*time.Second; time.Sleep(time.Second) {
		if a := post(c.Nodes[0].URL, upAt(time.Now().Add(time.Minute))); a.status/100 == 2 {
			taken = time.Now()
		} else {
			last = a
		}
		longest = max(longest, time.Since(taken))
	}
	assert.Less(t, longest, 45*time.Second, "no write was taken for so long: %d %s", last.status, last.body)
}

// A machine boots with an old date, as one does whose battery is flat, and has the right one again after 15 seconds.
func TestAStartWithAnOldDateDoesNotSendRulesBackInTime(t *testing.T) {
	t.Parallel()
	for _, behind := range []time.Duration{2 * time.Hour, 20 * 365 * 24 * time.Hour} {
		t.Run(behind.String(), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 2})
			n := c.Nodes[0]
			hook := startWebhook(t)
			m := team{t, n.URL, "a"}
			m.configure(hook.URL, true)
			m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 2, "retry_horizon_seconds": 5}`)
			send := func(name string, at time.Time) {
				s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: name}}, Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: 1}}}
				a := post(n.URL, remoteWrite(s), "X-Scope-OrgID", "a")
				require.Equal(t, 2, a.status/100, a.body)
			}
			send("long_over", time.Now().Add(-time.Hour))
			m.must("POST", "/prometheus/config/v1/rules/n",
				`{name: g, interval: 10s, rules: [{alert: LongOver, expr: long_over > 0}, {alert: Real, expr: real > 0}]}`)
			time.Sleep(25 * time.Second)

			restartWithClock(t, n, -behind)
			time.Sleep(15 * time.Second)
			restartWithClock(t, n, 0)
			require.NoError(t, n.WaitReady(patiently(t)))
			paged := comesTrue(2*time.Minute, func() bool {
				send("real", time.Now())
				return slices.Contains(hook.history(), "firing Real")
			})
			assert.True(t, paged, "a real breach does not page: %s", m.call("GET", "/api/v1/rules", "").body)
			assert.NotContains(t, hook.history(), "firing LongOver", "a breach that was over before the rule was made")
		})
	}
}

// startSealingAlone returns a single node that seals every two seconds, and a function that restarts it with its clock so far ahead.
func startSealingAlone(t *testing.T) (*localcluster.Node, func(ahead time.Duration)) {
	c := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 2, Args: func(int) []string { return []string{"--block-duration", "2s"} }})
	return c.Nodes[0], func(ahead time.Duration) {
		restartWithClock(t, c.Nodes[0], ahead)
		require.NoError(t, c.WaitReady(patiently(t)))
	}
}

// writeAged writes a point of each age for a hundred hosts.
func writeAged(t *testing.T, n *localcluster.Node, ages ...time.Duration) {
	series := make([]prompb.TimeSeries, 100)
	for i := range series {
		series[i].Labels = []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "host", Value: fmt.Sprint(i)}}
		for _, age := range ages {
			series[i].Samples = append(series[i].Samples, prompb.Sample{Timestamp: time.Now().Add(-age).UnixMilli(), Value: 1})
		}
	}
	eventually(t, func(t *assert.CollectT) {
		a := post(n.URL, remoteWrite(series...), "X-Scope-OrgID", "a")
		require.Equal(t, 2, a.status/100, a.body)
	})
}

// The second start with the wrong date finds that date in the logs already.
func TestAStartWithAWrongDateExpiresNothing(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	n, restart := startSealingAlone(t)
	m := team{t, n.URL, "a"}
	m.configure(startWebhook(t).URL, true)
	m.silence("Muted")
	writeAged(t, n, 10*day, day, 0)
	awaitSealed(t, n)
	time.Sleep(5 * time.Second)
	stored := func() (points int) {
		eventually(t, func(t *assert.CollectT) {
			a := m.call("GET", "/api/v1/query?query=m[14d]", "")
			require.Equal(t, http.StatusOK, a.status, a.body)
			require.NotContains(t, a.body, "warnings")
			points = strings.Count(a.body, `,"1"]`)
		})
		return points
	}
	require.Equal(t, 300, stored())

	for range 2 {
		restart(31 * day)
		time.Sleep(20 * time.Second)
	}
	assert.NotEqual(t, 4, post(n.URL, upAt(time.Now()), "X-Scope-OrgID", "a").status/100, "a point of the true time")
	shown := m.must("GET", fmt.Sprint("/api/v1/query?query=m[14d]&time=", time.Now().Unix()), "")
	assert.Equal(t, 300, strings.Count(shown.body, `,"1"]`), "points that are shown under the wrong date")
	restart(0)
	assert.Equal(t, 300, stored())
	assert.Contains(t, m.must("GET", "/alertmanager/api/v2/silences", "").body, `"active"`)
}

func TestSealingGoesOnOnceAWrongDateIsSetBack(t *testing.T) {
	t.Parallel()
	n, restart := startSealingAlone(t)
	restart(24 * time.Hour)
	time.Sleep(8 * time.Second)
	// The period that this opens is nearly always still open at the kill, as one of an hour would be.
	writeAged(t, n, 0)
	n.Kill()
	restart(0)
	time.Sleep(10 * time.Second)
	assert.True(t, comesTrue(40*time.Second, func() bool {
		writeAged(t, n, 0)
		return ownMetric(n, "tidemark_shard_blocks") >= 6
	}), "%v blocks after 20 periods", ownMetric(n, "tidemark_shard_blocks"))
}

func TestANodeAloneWithAnOldDateRejectsNoGoodPoint(t *testing.T) {
	t.Parallel()
	n, restart := startSealingAlone(t)
	writeAged(t, n, 0)
	restart(-2 * time.Hour)
	for range 5 {
		a := post(n.URL, upAt(time.Now()))
		require.Equal(t, http.StatusServiceUnavailable, a.status, a.body)
		time.Sleep(time.Second)
	}
}

// The sender runs on the same machine, so its timestamps agree with the old date, and the partitions follow that.
func TestRulesGoOnFromWhereTheyWereWhenAnOldDateIsSetRight(t *testing.T) {
	t.Parallel()
	const behind = 20 * 365 * 24 * time.Hour
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 2}).Nodes[0]
	m := team{t, n.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 2, "retry_horizon_seconds": 5}`)
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: Up, expr: 'count_over_time(up[3s])'}]}`)
	firesFor := func(age time.Duration, name string) {
		t.Helper()
		require.True(t, comesTrue(time.Minute, func() bool {
			body := remoteWrite(prompb.TimeSeries{
				Labels:  []prompb.Label{{Name: "__name__", Value: "up"}, {Name: "run", Value: name}},
				Samples: []prompb.Sample{{Timestamp: time.Now().Add(-age).UnixMilli(), Value: 1}},
			})
			post(n.URL, body, "X-Scope-OrgID", "a")
			return strings.Contains(m.call("GET", "/api/v1/alerts", "").body, name)
		}), "the rule does not see the points of the %s run", name)
	}
	firesFor(0, "first")
	restartWithClock(t, n, -behind)
	firesFor(behind, "second")
	restartWithClock(t, n, 0)
	firesFor(0, "third")
}

// startAloneWithClock returns a single node that has never run with any other date.
func startAloneWithClock(t *testing.T, ahead time.Duration) *localcluster.Node {
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 2}).Nodes[0]
	n.Stop()
	require.NoError(t, os.RemoveAll(n.Data))
	require.NoError(t, n.StartWithClock(ahead))
	require.NoError(t, n.WaitReady(patiently(t)))
	return n
}

func TestANodeAloneWhoseClockHasAlwaysBeenSlowRejectsNoGoodPoint(t *testing.T) {
	t.Parallel()
	n := startAloneWithClock(t, -11*time.Minute)
	eventually(t, func(t *assert.CollectT) {
		require.NotEqual(t, http.StatusServiceUnavailable, post(n.URL, upAt(time.Now().Add(-time.Hour))).status)
	})
	a := post(n.URL, upAt(time.Now()))
	require.NotEqual(t, 4, a.status/100, a.body)
}

// The point is the first that the cluster gets after its restart.
func TestARestartedClusterRejectsAPointFromTheFutureOnlyBesideACurrentOne(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		c := clustertest.Start(t, localcluster.Config{Nodes: nodes, Partitions: 2})
		require.Equal(t, 2, post(c.Nodes[0].URL, upAt(time.Now())).status/100)
		c.Stop()
		for _, n := range c.Nodes {
			require.NoError(t, n.Start())
		}
		require.NoError(t, c.WaitReady(patiently(t)))
		for _, n := range c.Nodes {
			eventually(t, func(t *assert.CollectT) {
				a := post(n.URL, upAt(time.Now().Add(time.Hour)))
				require.Equal(t, http.StatusServiceUnavailable, a.status, a.body)
				require.Contains(t, a.body, "clock_ahead")
			})
		}
		for range 15 { // A sender has one such point in every request.
			lines := fmt.Sprint("up value=1 ", time.Now().Add(time.Hour).UnixNano(), "\nup value=1 ", time.Now().UnixNano())
			mixed := call("POST", c.Nodes[0].URL+"/api/v2/write", lines)
			require.Equal(t, http.StatusBadRequest, mixed.status, mixed.body)
		}
		c.Stop()
	}
}

// Its clock stood still for 20 minutes, and a sender delivers what it has kept since.
func TestARestartedNodeRejectsNoPointOfABacklogThatOutrunsItsClock(t *testing.T) {
	t.Parallel()
	n := startAloneWithClock(t, -20*time.Minute)
	restartWithClock(t, n, -20*time.Minute)
	require.NoError(t, n.WaitReady(patiently(t)))
	for age := 20 * time.Minute; age > 11*time.Minute; age -= 15 * time.Second {
		writeHostsAt(t, n, "a", "up", 1, millisAgo(age))
	}
	a := post(n.URL, upAt(time.Now()))
	assert.Equal(t, http.StatusServiceUnavailable, a.status, a.body)
	assert.Contains(t, a.body, "clock_ahead")
}

// A machine whose clock has no battery starts with such a date.
func TestANodeWhoseDateIsFromBeforeTheReleaseRejectsAndDatesNoPoint(t *testing.T) {
	t.Parallel()
	n := startAloneWithClock(t, -20*365*24*time.Hour)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 2, post(n.URL, upAt(time.Now().Add(-20*365*24*time.Hour))).status/100)
	})
	assert.Equal(t, http.StatusServiceUnavailable, post(n.URL, upAt(time.Now())).status)
	assert.Equal(t, http.StatusServiceUnavailable, call("POST", n.URL+"/api/v2/write", "undated value=1").status)
}

func TestAGroupThatWasMadeUnderAnOldDateGoesOnFromThePresent(t *testing.T) {
	t.Parallel()
	n := startAloneWithClock(t, -20*365*24*time.Hour)
	m := team{t, n.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 2, "retry_horizon_seconds": 5}`)
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: Real, expr: up}]}`)
	time.Sleep(5 * time.Second)
	restartWithClock(t, n, 0)
	require.True(t, comesTrue(40*time.Second, func() bool {
		post(n.URL, upAt(time.Now()), "X-Scope-OrgID", "a")
		return strings.Contains(m.call("GET", "/api/v1/alerts", "").body, "Real")
	}), "a real breach does not fire")
}
