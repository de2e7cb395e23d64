//go:build slow

package cluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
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

// missSettings cuts one node of three off for some seconds, and meanwhile changes tenant a's settings at another.
func missSettings(t *testing.T, settings string) (behind, current team) {
	c := start(t, 3)
	behind, current = team{t, c.Nodes[2].URL, "a"}, team{t, c.Nodes[0].URL, "a"}
	behind.must("PUT", "/admin/tenants/a", `{"max_series": 1000}`)
	require.Equal(t, 2, behind.call("POST", "/admin/faults", `{"isolate_seconds": 15}`).status/100)
	current.must("PUT", "/admin/tenants/a", settings)
	return behind, current
}

// A script reads a tenant, changes one limit, and sends the answer back, which adminapi.configure provides for.
func TestSettingsThatAreReadAndSentBackUndoNoEarlierChange(t *testing.T) {
	t.Parallel()
	behind, current := missSettings(t, `{"retention_days": 400}`)
	old := time.Now().AddDate(0, 0, -100).UnixMilli()
	series := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "load"}}, Samples: []prompb.Sample{{Timestamp: old, Value: 1}}}
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 2, post(current.url, remoteWrite(series), "X-Scope-OrgID", "a").status/100)
	})

	read := behind.call("GET", "/admin/tenants/a", "")
	if read.status == http.StatusServiceUnavailable {
		return
	}
	settings := decode[map[string]any](t, read)
	settings["max_series"] = 5000
	edited, _ := json.Marshal(settings)
	assert.Contains(t, current.must("PUT", "/admin/tenants/a", string(edited)).body, `"retention_days":400`)
	points := decode[reading](t, current.must("GET", "/api/v1/query?partial_response=false&query=load[200d]", ""))
	assert.Len(t, points.Data.Result, 1, "the history is gone")
}

// A restore must leave a tenant the longer of two retentions. It asks a node that is cut off for a few more seconds.
func TestARestoreLowersNoRetention(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	behind, current := team{t, c.Nodes[2].URL, "a"}, team{t, c.Nodes[0].URL, "a"}
	tidemark := func(args ...string) {
		out, err := exec.Command(c.Nodes[0].Command[0], append(args, "--url", behind.url, "--tenant", "a")...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	behind.must("PUT", "/admin/tenants/a", `{"retention_days": 30}`)
	folder := filepath.Join(t.TempDir(), "backup")
	tidemark("backup", folder)

	require.Equal(t, 2, behind.call("POST", "/admin/faults", `{"isolate_seconds": 7}`).status/100)
	current.must("PUT", "/admin/tenants/a", `{"retention_days": 400}`)
	tidemark("restore", folder)
	assert.Contains(t, current.must("GET", "/admin/tenants/a", "").body, `"retention_days":400`)
}

// A sender drops what gets a 400. These points are within the tenant's settings when they are first sent.
func TestAWriteThatTheSettingsAllowGetsNo400(t *testing.T) {
	t.Parallel()
	behind, _ := missSettings(t, `{"retention_days": 400, "max_label_bytes": 16384}`)
	named := []prompb.Label{{Name: "__name__", Value: "load"}}
	for name, series := range map[string]prompb.TimeSeries{
		"an old point": {Labels: named, Samples: []prompb.Sample{{Timestamp: time.Now().AddDate(0, 0, -100).UnixMilli(), Value: 1}}},
		"a long label": {
			Labels:  append(named, prompb.Label{Name: "query", Value: string(make([]byte, 8000))}),
			Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}},
		},
	} {
		a := post(behind.url, remoteWrite(series), "X-Scope-OrgID", "a")
		assert.NotEqual(t, 4, a.status/100, "%s: %.200s", name, a.body)
	}
}

// The node hears nothing from the catalog for two seconds, as in an election. Other writes wait that out.
func TestAnElectionInTheCatalogRefusesNoWriteAndMarksNoSettings(t *testing.T) {
	t.Parallel()
	node := start(t, 3).Nodes[0]
	m := team{t, node.URL, "a"}
	m.must("POST", "/api/v2/write", "load value=1")

	cutFromCatalog(t, node, 2)
	a := m.call("POST", "/api/v2/write", "load value=2\nload value=3 1")
	assert.Equal(t, http.StatusBadRequest, a.status, "a write with a point beyond the retention: %s", a.body)

	cutFromCatalog(t, node, 2)
	assert.Empty(t, m.must("GET", "/api/v1/status/tenant", "").header.Get("X-Tidemark-Stale"), "the settings are marked")
}

// The fault is that of the test above.
func TestAnElectionInTheCatalogMarksNoListOfRules(t *testing.T) {
	t.Parallel()
	node := start(t, 3).Nodes[0]
	m := team{t, node.URL, "a"}
	m.must("POST", "/api/v2/write", "load value=1")

	cutFromCatalog(t, node, 2)
	assert.NotContains(t, m.must("GET", "/api/v1/rules", "").body, "incomplete:", "the list of rules is marked")
}

// The token is first used after its revocation's 204. The node takes it while it is cut off, and makes the change once it is back.
func TestARevokedTokenChangesNothingOnceTheNodeIsBack(t *testing.T) {
	t.Parallel()
	const root = "an-administrators-token-0123456789"
	c := start(t, 3, "--admin-token", root, "--cluster-secret", "a-secret-of-the-cluster-0123456789")
	behind, current := c.Nodes[2].URL, c.Nodes[0].URL
	as := func(token, method, url, body string) answer {
		return call(method, url, body, "Authorization", "Bearer "+token)
	}
	leaked := decode[issued](t, as(root, "POST", behind+"/admin/tokens", `{"name": "leaked", "scopes": ["admin"]}`))

	require.Equal(t, 2, as(root, "POST", behind+"/admin/faults", `{"isolate_seconds": 6}`).status/100)
	require.Equal(t, http.StatusNoContent, as(root, "DELETE", current+"/admin/tokens/"+leaked.ID, "").status)
	require.Equal(t, http.StatusUnauthorized, as(leaked.Token, "GET", current+"/admin/tenants", "").status)

	a := as(leaked.Token, "POST", behind+"/admin/tokens", `{"name": "for good", "scopes": ["admin"]}`)
	if a.status/100 == 2 {
		assert.Failf(t, "a revoked token has made a new administrator's token", "the other nodes answer it with %d",
			as(decode[issued](t, a).Token, "GET", current+"/admin/tenants", "").status)
	}
}

// A pair begins to send after its tenant has been given its label. Its first requests reach a node that is cut off for seconds.
func TestAPairCountsOnceFromWhenItsLabelIsSet(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	behind, current := team{t, c.Nodes[2].URL, "a"}, team{t, c.Nodes[0].URL, "a"}
	behind.must("PUT", "/admin/tenants/a", `{}`)
	send := func(base string, at time.Time) {
		var both []prompb.TimeSeries
		for _, half := range []string{"a", "b"} {
			both = append(both, prompb.TimeSeries{
				Labels:  []prompb.Label{{Name: "__name__", Value: "up"}, {Name: "replica", Value: half}},
				Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: 1}},
			})
		}
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, 2, post(base, remoteWrite(both...), "X-Scope-OrgID", "a").status/100)
		})
	}
	require.Equal(t, 2, behind.call("POST", "/admin/faults", `{"isolate_seconds": 4}`).status/100)
	healed := time.Now().Add(4 * time.Second)
	current.must("PUT", "/admin/tenants/a", `{"ha_replica_label": "replica"}`)
	time.Sleep(time.Until(healed) - time.Second)
	send(behind.url, time.Now())
	send(current.url, time.Now())
	assert.Contains(t, current.must("GET", "/api/v1/query?partial_response=false&query=sum(up)", "").body, `,"1"]`)
}

func TestAListFromAnOldCatalogSaysSo(t *testing.T) {
	t.Parallel()
	c := startGuarded(t, 3)
	env := []string{"TIDEMARK_TOKEN=" + adminToken}
	c.Nodes[2].Stop()
	eventually(t, func(t *assert.CollectT) {
		shell{node: c.Nodes[0], env: env}.run(t, "token create --tenant team-a --scopes read --name leaked", 0)
		shell{node: c.Nodes[0], env: env}.run(t, "tenant set team-a max_series=5", 0)
	})
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	require.NoError(t, c.Nodes[2].Start())
	eventually(t, func(t *assert.CollectT) { shell{node: c.Nodes[2], env: env}.run(t, "node list", 0) })
	for _, line := range []string{"token list", "tenant list", "tenant usage"} {
		cmd := exec.Command(c.Nodes[2].Command[0], append(strings.Fields(line), "--url", c.Nodes[2].URL, "--token", adminToken)...)
		if out, err := cmd.CombinedOutput(); err == nil {
			assert.Contains(t, string(out), "team-a", "%s exits with 0", line)
		}
	}
}

// A pager is deleted and made again while a node without replicas is cut off. That node then reaches the pager's
// partition again, but none of the catalog's replicas.
func TestWhatIsAcknowledgedAfterAPagerWasMadeAgainIsKept(t *testing.T) {
	t.Parallel()
	g := startGateway(t)
	hook := startWebhook(t)
	current, behind := team{t, g.holder.URL, g.tenant}, team{t, g.front.URL, g.tenant}
	behind.configure(hook.URL, true)
	g.isolate(t)
	current.must("DELETE", "/alertmanager/config", "")
	current.configure(hook.URL, true)
	current.silence("Later")
	g.reconnectWithoutCatalog(t)

	ends := time.Now().Add(time.Hour).Format(time.RFC3339)
	for range 2 {
		for path, body := range map[string]string{
			"/alertmanager/api/v2/silences": fmt.Sprintf(`{"matchers": [{"name": "alertname", "value": "Down"}], "endsAt": %q}`, ends),
			"/alertmanager/api/v2/alerts":   fmt.Sprintf(`[{"labels": {"alertname": "Down"}, "endsAt": %q}]`, ends),
		} {
			if a := behind.call("POST", path, body); a.status != http.StatusServiceUnavailable {
				require.Equal(t, http.StatusOK, a.status, a.body)
				assert.Contains(t, current.must("GET", path, "").body, "Down", "it was acknowledged and dropped")
			}
		}
	}
}

// Both nodes that keep the pager's partition are split from the catalog, so only the partition's log can know of the deletion.
func TestADeletedPagerTakesNothingOnTheSmallerSideOfASplit(t *testing.T) {
	t.Parallel()
	smaller, larger, split := startSplittable(t)
	hook := startWebhook(t)
	current, behind := team{t, larger[0].URL, "a"}, team{t, smaller[0].URL, "a"}
	behind.configure(hook.URL, true)
	healed := split(30)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, current.call("GET", "/alertmanager/config", "").status)
	})
	current.must("DELETE", "/alertmanager/config", "")
	current.configure(hook.URL, true)
	behind.silence("Down")

	time.Sleep(time.Until(healed) + 8*time.Second)
	assert.Contains(t, current.must("GET", "/alertmanager/api/v2/silences", "").body, "Down", "it was acknowledged and dropped")
}

// startSplittable starts five nodes with one partition. split cuts the partition's leader and one follower off from the other three.
func startSplittable(t *testing.T) (smaller, larger []*localcluster.Node, split func(seconds int) (healed time.Time)) {
	c := clustertest.Start(t, localcluster.Config{Nodes: 5, Partitions: 1})
	time.Sleep(6 * time.Second) // The preferred leader takes over.
	p := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0]
	follower := p.Replicas[slices.IndexFunc(p.Replicas, func(id string) bool { return id != p.Leader })]
	var others []string
	for _, n := range c.Nodes {
		if n.ID() == p.Leader || n.ID() == follower {
			smaller = append(smaller, n)
		} else {
			larger, others = append(larger, n), append(others, n.ID())
		}
	}
	return smaller, larger, func(seconds int) time.Time {
		ids, _ := json.Marshal(others)
		for _, n := range smaller {
			require.Equal(t, 200, call("GET", n.URL+"/admin/tenants", "").status) // Its copy is current when the split begins.
		}
		for _, n := range smaller {
			require.Equal(t, 2, call("POST", n.URL+"/admin/faults", fmt.Sprintf(`{"cut_peers": %s, "seconds": %d}`, ids, seconds)).status/100)
		}
		return time.Now().Add(time.Duration(seconds) * time.Second)
	}
}

// The tenant changes its webhook's URL on the larger side of a split, and then an alert is posted on the smaller.
// To page the old URL is better than nothing, but is not enough.
func TestAReceiverThatWasSetBeforeAnAlertHearsOfIt(t *testing.T) {
	t.Parallel()
	smaller, larger, split := startSplittable(t)
	old, replacement := startWebhook(t), startWebhook(t)
	m := team{t, smaller[0].URL, "a"}
	m.configure(old.URL, true)

	healed := split(15)
	team{t, larger[0].URL, "a"}.routeTo(replacement.URL + "/s3cret")
	m.post("Down", time.Hour)
	old.await(t, "firing Down")

	time.Sleep(time.Until(healed) + 20*time.Second)
	assert.Contains(t, replacement.history(), "firing Down")
}

// During a split, lateness_seconds is raised for a sender that is about to be restarted. It is then 12 s late, of the 600 that it may be.
// The horizon is short only so that the wait for the lost nodes is.
func TestASenderWithinItsLatenessPagesNobody(t *testing.T) {
	t.Parallel()
	smaller, larger, split := startSplittable(t)
	hook := startWebhook(t)
	m := team{t, smaller[0].URL, "a"}
	m.configure(hook.URL, true)
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 2, "retry_horizon_seconds": 5}`)
	f := &feed{tenant: "a"}
	sendUntil := func(done func() bool) {
		for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(500 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the watermark is still held: %v", markOf(t, smaller[0], "a"))
			f.write(t, m.url)
		}
	}
	f.write(t, m.url)
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: Silent, expr: "absent_over_time(cpu.load[5s])"}]}`)
	sendUntil(func() bool { return len(f.acked) > 4 })

	split(120)
	began := float64(time.Now().Unix())
	sendUntil(func() bool { return markOf(t, smaller[0], "a").Watermark > began+5 })
	require.Empty(t, hook.history())
	// The sender is paused only once the change is reported as done, which may take until the split has healed.
	raised := make(chan struct{})
	go func() {
		defer close(raised)
		for t.Context().Err() == nil && call("PUT", larger[0].URL+"/admin/tenants/a", `{"lateness_seconds": 600}`).status != http.StatusOK {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	isRaised := func() bool {
		select {
		case <-raised:
			return true
		default:
			return false
		}
	}
	healing := time.Now().Add(20 * time.Second)
	sendUntil(func() bool { return isRaised() || time.Now().After(healing) })
	if !isRaised() {
		for _, n := range smaller {
			require.Equal(t, 2, call("POST", n.URL+"/admin/faults", `{"cut_peers": [], "seconds": 0}`).status/100)
		}
		sendUntil(isRaised)
	}

	time.Sleep(12 * time.Second)
	assert.Empty(t, hook.history(), "a false page")
}

// As above, but the configuration is changed once more after the page, before the pager has heard of either change.
func TestAReceiverHearsOfAnAlertThoughItsConfigurationChangesAgain(t *testing.T) {
	t.Parallel()
	leader, follower, _ := startOnePartition(t)
	old, replacement := startWebhook(t), startWebhook(t)
	m := team{t, follower.URL, "a"}
	m.configure(old.URL, true)
	team{t, leader.URL, "a"}.must("GET", "/alertmanager/config", "")
	cutFromCatalog(t, leader, 600)
	m.routeTo(replacement.URL + "/s3cret")
	m.post("Down", time.Hour)
	old.await(t, "firing Down")
	m.routeTo(replacement.URL + "/s3cret?again")
	cutFromCatalog(t, leader, 0)
	replacement.await(t, "firing Down")
}

// routeTo is configure without the change of settings, which would wait for the tenant's partitions.
func (m team) routeTo(url string) {
	m.must("POST", "/alertmanager/config", `
alertmanager_config: |
  route: {receiver: hook, group_by: [alertname], group_wait: 1s, group_interval: 1s}
  receivers: [{name: hook, webhook_configs: [{url: "`+url+`"}]}]
`)
}

func cutFromCatalog(t *testing.T, n *localcluster.Node, seconds int) {
	require.Equal(t, http.StatusOK, call("POST", n.URL+"/admin/faults", fmt.Sprintf(`{"cut_catalog": true, "seconds": %d}`, seconds)).status)
}

func TestAnIntakeWithAnOldLimitEvictsNoExemplars(t *testing.T) {
	t.Parallel()
	leader, behind, _ := startOnePartition(t)
	team{t, behind.URL, "a"}.must("PUT", "/admin/tenants/a", `{"exemplar_bytes": 1000}`)
	cutFromCatalog(t, behind, 600)
	m := team{t, leader.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"exemplar_bytes": 1000000}`)
	sendExemplars(t, leader, 0, 100)
	kept := func() int { return strings.Count(m.must("GET", "/api/v1/query_exemplars?query=load", "").body, "kept") }
	last := withExemplars(100, 101)
	require.Equal(t, http.StatusServiceUnavailable, post(behind.URL, last, "X-Scope-OrgID", "a").status)
	require.GreaterOrEqual(t, kept(), 100)
	cutFromCatalog(t, behind, 0)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 2, post(behind.URL, last, "X-Scope-OrgID", "a").status/100)
	})
	assert.Equal(t, 101, kept())
}

// The change is repeated until it is done, and the split heals after a refusal.
func TestALeaderWithAnOldLimitEvictsNoExemplars(t *testing.T) {
	t.Parallel()
	leader, other, _ := startOnePartition(t)
	team{t, leader.URL, "a"}.must("PUT", "/admin/tenants/a", `{"exemplar_bytes": 1000}`)
	cutFromCatalog(t, leader, 600)
	m := team{t, other.URL, "a"}
	if m.call("PUT", "/admin/tenants/a", `{"exemplar_bytes": 1000000}`).status != http.StatusOK {
		cutFromCatalog(t, leader, 0)
		m.must("PUT", "/admin/tenants/a", `{"exemplar_bytes": 1000000}`)
	}
	sendExemplars(t, other, 0, 100)
	sendExemplars(t, leader, 100, 110)
	assert.Equal(t, 110, strings.Count(m.must("GET", "/api/v1/query_exemplars?query=load", "").body, "kept"))
}

func sendExemplars(t *testing.T, n *localcluster.Node, from, to int) {
	require.Equal(t, 2, post(n.URL, withExemplars(from, to), "X-Scope-OrgID", "a").status/100)
}

func withExemplars(from, to int) string {
	series := loadOfTargets(from, to, time.Now().UnixMilli())
	for i := range series {
		series[i].Exemplars = []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: "kept"}}, Timestamp: series[i].Samples[0].Timestamp}}
	}
	return remoteWrite(series...)
}

// The node hears nothing from the catalog for four seconds, which is longer than it waits to look a token up.
func TestRevokingATokenThatNeverExistedIsNoSuccess(t *testing.T) {
	t.Parallel()
	const root = "an-administrators-token-0123456789"
	node := start(t, 3, "--admin-token", root, "--cluster-secret", "a-secret-of-the-cluster-0123456789").Nodes[0]
	as := func(method, path, body string) int {
		return call(method, node.URL+path, body, "Authorization", "Bearer "+root).status
	}
	require.Equal(t, http.StatusOK, as("POST", "/admin/faults", `{"cut_catalog": true, "seconds": 4}`))
	assert.Contains(t, []int{http.StatusNotFound, http.StatusServiceUnavailable}, as("DELETE", "/admin/tokens/typo", ""))
}
