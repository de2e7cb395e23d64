//go:build slow

package cluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// A pulse is a host that measures twice a second without fail, and keeps each point until it is acknowledged.
type pulse struct {
	next  time.Time
	acked int
}

// beat sends through a node all that the host has measured, for some time.
func (p *pulse) beat(t *testing.T, n *localcluster.Node, lasts time.Duration) {
	t.Helper()
	for end := time.Now().Add(lasts); p.next.Before(end); p.next = p.next.Add(500 * time.Millisecond) {
		time.Sleep(time.Until(p.next))
		eventually(t, func(t *assert.CollectT) {
			a := call("POST", n.URL+"/api/v2/write", fmt.Sprintf("pulse,host=h value=1 %d", p.next.UnixNano()), "X-Scope-OrgID", "a")
			require.Equal(t, 2, a.status/100, a.body)
		})
		p.acked++
	}
}

// loseAPulse has one of three nodes down while a healthy host goes on writing. The other two are then lost.
// It returns once the rules have passed the recovery, with the alerts that they raised since the node went down.
func loseAPulse(t *testing.T, args ...string) (c *localcluster.Cluster, acked int, alerts string) {
	c = clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: func(int) []string { return args }})
	behind, lost := c.Nodes[0], c.Nodes[1:]
	m := team{t: t, id: "a", url: behind.URL}
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 2, "retry_horizon_seconds": 3}`)
	host := &pulse{next: time.Now()}
	host.beat(t, behind, 5*time.Second)
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
		{alert: Absent, expr: "absent_over_time(pulse_value[3s])"},
		{alert: Sparse, expr: "count_over_time(pulse_value[3s]) < 3"},
		{record: "window:passed", expr: "vector(1)"}]}`)
	host.beat(t, behind, 5*time.Second)
	stopped := time.Now()
	behind.Kill()
	host.beat(t, lost[0], 8*time.Second)
	c.Kill()

	recoverAndStart(t, lost, c.Nodes[:1])
	recovered := time.Now()
	// The lost nodes would hold the rules for minutes, in case a sender knew only them.
	host.beat(t, behind, 5*time.Second)
	m.must("POST", "/admin/tenants/a/release", "")
	passed := url.Values{"query": {"window:passed[2s]"}, "time": {fmt.Sprint(recovered.Unix() + 2)}}
	for deadline := time.Now().Add(waitLimit); ; host.beat(t, behind, time.Second) {
		if a := m.call("GET", "/api/v1/query?"+passed.Encode(), ""); a.status == http.StatusOK && len(decode[reading](t, a).Data.Result) > 0 {
			break
		}
		require.True(t, time.Now().Before(deadline), "the rules are held: %s", m.call("GET", "/api/v1/rules", "").body)
	}
	paged := url.Values{"query": {fmt.Sprintf("ALERTS[%ds]", recovered.Unix()-stopped.Unix())}, "time": {fmt.Sprint(recovered.Unix())}}
	return c, host.acked, m.must("GET", "/api/v1/query?"+paged.Encode(), "").body
}

func TestPointsThatARecoveryLostAreNotTakenForAnAbsence(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	fired := map[string]string{}
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []struct {
			Labels, Annotations map[string]string
			EndsAt              time.Time
		}
		_ = json.NewDecoder(r.Body).Decode(&alerts) // Its other requests have none.
		mu.Lock()
		defer mu.Unlock()
		for _, a := range alerts {
			if a.EndsAt.After(time.Now()) {
				fired[a.Labels["alertname"]] += a.Annotations["spells"]
			}
		}
	}))
	t.Cleanup(alertmanager.Close)
	_, _, alerts := loseAPulse(t, "--alertmanager", alertmanager.URL)
	require.Contains(t, alerts, "firing", "ALERTS keeps what the rules found")
	eventually(t, func(t *assert.CollectT) {
		mu.Lock()
		defer mu.Unlock()
		require.Contains(t, fired["TidemarkRecovered"], "Absent")
		require.Contains(t, fired["TidemarkRecovered"], "Sparse")
	})
	mu.Lock()
	defer mu.Unlock()
	for _, name := range []string{"Absent", "Sparse"} {
		assert.NotContains(t, fired, name, "a host that never missed a point is paged for")
	}
}

func TestAnAnswerThatARecoveryLeftShortSaysSo(t *testing.T) {
	t.Parallel()
	c, acked, _ := loseAPulse(t)
	behind, lost := c.Nodes[0], c.Nodes[1:]
	points, complete, _ := countOnce(behind, "a", "pulse_value[1h]")
	require.Less(t, points, acked, "the recovery must have lost some points")
	assert.False(t, complete, "a short answer calls itself complete")

	// The mark is part of the partition, so it reaches a new replica by a snapshot, and outlasts a restart.
	require.Equal(t, http.StatusOK, call("GET", behind.URL+"/admin/backup/partitions/0", "").status)
	behind.Stop()
	for _, n := range lost {
		require.NoError(t, n.Wipe())
	}
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.WaitReady(patiently(t)))
	settle(t, 3, c.Nodes...)
	awaitUp(t, c.Nodes...)
	behind.Kill()
	eventually(t, func(t *assert.CollectT) {
		_, complete, warnings := countOnce(lost[0], "a", "pulse_value[1h]")
		require.False(t, complete)
		require.Contains(t, warnings, "loss_accepted_until")
	})
	acceptLoss(t, lost[:1])
	require.Less(t, pointsIn(t, lost[0], "a", "pulse_value[1h]"), acked)
}

func TestAPartitionThatWasResetMarksItsAnswers(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
	writeHosts(t, n, "a", "m", 10, time.Now().Add(-time.Hour))
	n.Stop()
	shell{node: n}.run(t, "recover --accept-loss --reset 0 --data "+n.Data, 0, "loss_accepted_until", "Done")
	require.NoError(t, n.Restart(patiently(t)))
	eventually(t, func(t *assert.CollectT) {
		_, complete, warnings := countOnce(n, "a", "m[1h] offset 30m")
		require.False(t, complete, "a short answer calls itself complete")
		require.Contains(t, warnings, "loss_accepted_until")
	})
}

// resetWithALoss returns a node whose tenant has lost 10 points in a reset, and has written 5 since.
func resetWithALoss(t *testing.T, args ...string) *localcluster.Node {
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: func(int) []string { return args }}).Nodes[0]
	writeHosts(t, n, "a", "m", 10, time.Now().Add(-time.Minute))
	n.Stop()
	shell{node: n}.run(t, "recover --accept-loss --reset 0 --data "+n.Data, 0, "Done")
	require.NoError(t, n.Restart(patiently(t)))
	writeHosts(t, n, "a", "m", 5, time.Now())
	return n
}

// restoreMarked restores into a node, requires the mark of a recovery there, and returns how many points the answer has.
func restoreMarked(t *testing.T, into *localcluster.Node, from string) (points int) {
	t.Helper()
	shell{node: into}.run(t, "restore "+from, 0)
	eventually(t, func(t *assert.CollectT) {
		n, complete, warnings := countOnce(into, "a", "m[1h]")
		require.False(t, complete, "a short answer calls itself complete")
		require.Contains(t, warnings, "loss_accepted_until")
		points = n
	})
	return points
}

func TestABackupKeepsTheMarkOfALossThatNobodyHasAccepted(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	shell{node: resetWithALoss(t)}.run(t, "backup "+first, 0)
	fresh := start(t, 1).Nodes[0]
	require.Equal(t, 5, restoreMarked(t, fresh, first))

	shell{node: fresh}.run(t, "backup "+second, 0)
	require.Equal(t, 5, restoreMarked(t, start(t, 1).Nodes[0], second))
	acceptLoss(t, []*localcluster.Node{fresh})
	require.Equal(t, 5, pointsIn(t, fresh, "a", "m[1h]"))
}

func TestABackupOfOneTenantKeepsItsMarkInAClusterThatHasAcceptedItsOwnLosses(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	shell{node: resetWithALoss(t)}.run(t, "backup --tenant a "+place, 0)
	fresh := start(t, 1).Nodes
	acceptLoss(t, fresh)
	require.Equal(t, 5, restoreMarked(t, fresh[0], place))
}

func TestTheBucketKeepsTheMarkOfALossThatNobodyHasAccepted(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	resetWithALoss(t, "--bucket", "file://"+root)
	awaitObject(t, root+"/*/documents/0000", "recovered_at")
	awaitObject(t, root+"/catalogs/*", `"a":`)
	restoreMarked(t, start(t, 1).Nodes[0], "--from-bucket file://"+root)
}

// The documents are saved every ten seconds, so the cluster may be lost with only those from before the reset in the bucket.
func TestPointsThatWereSealedAfterALossBringItsMark(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: func(int) []string { return []string{"--bucket", "file://" + root} }}).Nodes[0]
	writeHosts(t, n, "a", "m", 10, time.Now().Add(-time.Minute))
	awaitObject(t, root+"/catalogs/*", `"a":`)
	documents := awaitObject(t, root+"/*/documents/0000", "format")
	n.Stop()
	shell{node: n}.run(t, "recover --accept-loss --reset 0 --data "+n.Data, 0, "Done")
	n.Command = append(n.Command, "--block-duration", "2s")
	require.NoError(t, n.Restart(patiently(t)))
	writeHosts(t, n, "a", "m", 5, time.Now())
	awaitObject(t, root+"/*/0000/head", ".block")
	n.Kill()

	names, _ := filepath.Glob(root + "/*/documents/0000")
	require.NoError(t, os.WriteFile(names[0], []byte(documents), 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(names[0]), "../versions/documents")))
	require.Equal(t, 5, restoreMarked(t, start(t, 1).Nodes[0], "--from-bucket file://"+root))
}
