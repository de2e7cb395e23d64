//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// The third node is outvoted, and the fourth has only the query role.
func TestAQueryThatNamesNoTimeIsNotAnsweredByAWrongClock(t *testing.T) {
	t.Parallel()
	roles := func(i int) []string { return [][]string{nil, nil, nil, {"--roles", "query"}}[i] }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 2, Args: roles})
	reader, err := c.Add(patiently(t))
	require.NoError(t, err)
	require.Equal(t, 2, post(c.Nodes[0].URL, upAt(time.Now().Add(-10*time.Second))).status/100)
	for _, n := range []*localcluster.Node{c.Nodes[2], reader} {
		restartWithClock(t, n, 2*time.Hour)
		eventually(t, func(t *assert.CollectT) {
			require.Contains(t, call("GET", n.URL+"/api/v1/query?query=up", "").body, `"__name__":"up"`)
		})
	}
}

// The node dates such a line itself, so the line is no witness to the date.
func TestALineWithoutATimestampConfirmsNoOldDate(t *testing.T) {
	t.Parallel()
	n, restart := startSealingAlone(t)
	writeAged(t, n, 0)
	restart(-20 * 365 * 24 * time.Hour)
	for range 8 {
		a := call("POST", n.URL+"/write", "up value=1")
		assert.Equal(t, http.StatusServiceUnavailable, a.status, "a point that would be dated beyond its retention: %s", a.body)
		time.Sleep(time.Second)
	}
	a := post(n.URL, upAt(time.Now()))
	assert.Equal(t, http.StatusServiceUnavailable, a.status, a.body)
}

func TestAnOldDateRevivesNoToken(t *testing.T) {
	t.Parallel()
	n := startGuarded(t, 1).Nodes[0]
	made := call("POST", n.URL+"/admin/tokens", `{"tenant": "a", "scopes": ["read"], "expires_in": "1s"}`, bearer(adminToken)...)
	read := func() answer {
		return call("GET", n.URL+"/api/v1/labels", "", bearer(decode[issued](t, made).Token)...)
	}
	time.Sleep(4 * time.Second)
	require.Equal(t, http.StatusUnauthorized, read().status)
	restartWithClock(t, n, -2*time.Hour)
	require.NoError(t, n.WaitReady(patiently(t)))
	require.Equal(t, http.StatusServiceUnavailable, read().status)
}

// That a later date turns the token away, and an earlier one revives it, are limits that K19 leaves.
func TestATokenGoesByAWrongDateButGetsNo401ForIt(t *testing.T) {
	t.Parallel()
	n := startGuarded(t, 1).Nodes[0]
	const grant = `{"tenant": "a", "scopes": ["write"], "expires_in": "1d"}`
	token := decode[issued](t, call("POST", n.URL+"/admin/tokens", grant, bearer(adminToken)...)).Token
	write := func() answer { return post(n.URL, upAt(time.Now()), bearer(token)...) }
	require.Equal(t, 2, write().status/100)
	restartWithClock(t, n, 48*time.Hour)
	require.NoError(t, n.WaitReady(patiently(t)))
	refused := write()
	require.Equal(t, http.StatusServiceUnavailable, refused.status, refused.body)
	require.Contains(t, refused.body, "the token expired at")
	restartWithClock(t, n, 0)
	eventually(t, func(t *assert.CollectT) { require.Equal(t, 2, write().status/100) })
}

// The pager is the node's only client, so no sender vouches for the right date.
func TestPagersGoOnAtOnceWhenALeapIsTakenBack(t *testing.T) {
	t.Parallel()
	n, restart := startSealingAlone(t)
	hook := startWebhook(t)
	m := team{t, n.URL, "a"}
	m.configure(hook.URL, true)
	restart(24 * time.Hour)
	time.Sleep(5 * time.Second)
	restart(0)
	m.post("Real", time.Hour)
	eventually(t, func(t *assert.CollectT) { require.Contains(t, hook.history(), "firing Real") })
}

// Only the logs say when the node last ran.
func TestAWrongDateExpiresNothingInAFolderWithoutARecordOfTheTime(t *testing.T) {
	t.Parallel()
	n, restart := startSealingAlone(t)
	writeAged(t, n, 24*time.Hour, 0)
	awaitSealed(t, n)
	n.Stop()
	for range 2 {
		restart(31 * 24 * time.Hour)
		time.Sleep(10 * time.Second)
	}
	restart(0)
	require.Equal(t, 200, pointsIn(t, n, "a", "m[14d]"))
}

// It would have expired by the time that the date is set right, and its senders would drop their points.
func TestNoTokenIsDatedByATimeInDoubt(t *testing.T) {
	t.Parallel()
	n := startGuarded(t, 1).Nodes[0]
	restartWithClock(t, n, -20*365*24*time.Hour)
	require.NoError(t, n.WaitReady(patiently(t)))
	a := call("POST", n.URL+"/admin/tokens", `{"tenant": "a", "scopes": ["write"], "expires_in": "90d"}`, bearer(adminToken)...)
	require.Equal(t, http.StatusServiceUnavailable, a.status, a.body)
}

// The group is posted to a node with only the query role, as soon as that answers after a start two hours behind.
func TestNoGroupIsDatedByAClockThatHasYetToBeCompared(t *testing.T) {
	t.Parallel()
	roles := func(i int) []string { return [][]string{nil, {"--roles", "query"}}[i] }
	c := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 2, Args: roles})
	reader, err := c.Add(patiently(t))
	require.NoError(t, err)
	m := team{t, c.Nodes[0].URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	reader.Kill()
	began := time.Now()
	require.NoError(t, reader.StartWithClock(-2*time.Hour))
	require.Eventually(t, func() bool {
		const group = "{name: g, interval: 5s, rules: [{alert: Gone, expr: absent(up)}]}"
		return team{t, reader.URL, "a"}.call("POST", "/prometheus/config/v1/rules/n", group).status == http.StatusAccepted
	}, waitLimit, time.Millisecond)

	type listing struct {
		Data struct {
			Alerts []struct{ ActiveAt time.Time }
		}
	}
	var listed listing
	eventually(t, func(t *assert.CollectT) {
		listed = decode[listing](t, m.call("GET", "/api/v1/alerts", ""))
		require.Len(t, listed.Data.Alerts, 1)
	})
	require.False(t, listed.Data.Alerts[0].ActiveAt.Before(began.Add(-time.Second)), "it pages for %v, before it was made", listed.Data.Alerts[0].ActiveAt)
}

// Each node is asked over and over from the moment that it starts two hours ahead.
func TestNoQueryIsAnsweredByAClockThatHasYetToBeCompared(t *testing.T) {
	t.Parallel()
	roles := func(i int) []string { return [][]string{nil, nil, nil, {"--roles", "query"}}[i] }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 2, Args: roles})
	reader, err := c.Add(patiently(t))
	require.NoError(t, err)
	for _, n := range []*localcluster.Node{reader, c.Nodes[2]} {
		writeHosts(t, c.Nodes[0], "a", "m", 1, time.Now().Add(-10*time.Second))
		n.Kill()
		require.NoError(t, n.StartWithClock(2*time.Hour))
		var first answer
		require.Eventually(t, func() bool {
			first = team{t, n.URL, "a"}.call("GET", "/api/v1/query?query=m", "")
			return strings.Contains(first.body, `"complete":true`)
		}, waitLimit, time.Millisecond)
		require.Contains(t, first.body, `"__name__":"m"`)
	}
}

func TestAQueryByADateThatIsBehindTheLogsIsMarked(t *testing.T) {
	t.Parallel()
	n, restart := startSealingAlone(t)
	writeAged(t, n, 0)
	restart(-2 * time.Hour)
	m := team{t, n.URL, "a"}
	eventually(t, func(t *assert.CollectT) {
		named := fmt.Sprint("/api/v1/query?query=m&time=", time.Now().Unix())
		require.True(t, decode[reading](t, m.call("GET", named, "")).Tidemark.Complete)
	})
	r := decode[reading](t, m.call("GET", "/api/v1/query?query=m", ""))
	require.False(t, r.Tidemark.Complete)
	require.Regexp(t, "^incomplete: the query names no time", r.Warnings[0])
	require.Equal(t, http.StatusServiceUnavailable, m.call("GET", "/api/v1/query?query=m&partial_response=false", "").status)
}

// The deletion would reach back over the windows that the group still owes.
func TestNoDeletionOfRulesIsDatedByATimeInDoubt(t *testing.T) {
	t.Parallel()
	n, restart := startSealingAlone(t)
	writeAged(t, n, 0)
	m := team{t, n.URL, "a"}
	m.must("POST", "/prometheus/config/v1/rules/n", "{name: g, rules: [{alert: High, expr: m > 0}]}")
	restart(-2 * time.Hour)
	a := m.call("DELETE", "/prometheus/config/v1/rules/n/g", "")
	require.Equal(t, http.StatusServiceUnavailable, a.status, a.body)
}

// The machines were suspended for a minute, and so was the sender's.
func TestAfterAStepOfAllClocksNoAnswerIsShortAndARestartedNodeBecomesReady(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 2})
	for _, n := range c.Nodes {
		stepClock(t, n, time.Minute, time.Hour)
	}
	writeHostsAt(t, c.Nodes[0], "a", "m", 1, millisAgo(-time.Minute))
	for _, n := range c.Nodes {
		if points, complete, _ := countOnce(n, "a", "m[5m]"); complete {
			assert.Equal(t, 1, points, "points in a complete answer from %s", n.Name)
		}
	}
	restartWithClock(t, c.Nodes[1], time.Minute)
	require.NoError(t, c.Nodes[1].WaitReady(patiently(t)))
}
