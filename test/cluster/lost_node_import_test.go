//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A sender knows only one node, which dies. Its alerts must wait for it. meanwhile is given the folder of its history.
func requireNoPageForASenderOfALostNode(t *testing.T, meanwhile func(sh shell, folder string)) {
	const hosts = 20
	c := start(t, 3)
	base, pinned := c.Nodes[0].URL, c.Nodes[2]
	require.Equal(t, http.StatusOK, call("PUT", base+"/admin/tenants/default", `{"lateness_seconds": 3, "retry_horizon_seconds": 10}`).status)

	folder := t.TempDir()
	db, err := tsdb.Open(folder, nil, nil, tsdb.DefaultOptions(), nil)
	require.NoError(t, err)
	a := db.Appender(t.Context())
	for h := range hosts {
		_, err = a.Append(0, labels.FromStrings("__name__", "load_value", "host", fmt.Sprint(h)), time.Now().Add(-72*time.Hour).UnixMilli(), 1)
		require.NoError(t, err)
	}
	require.NoError(t, a.Commit())
	require.NoError(t, db.Close())

	var sender sync.WaitGroup
	done := make(chan struct{})
	defer sender.Wait()
	defer close(done)
	sender.Go(func() {
		for at := time.Now().UnixMilli(); ; {
			lines := ""
			for h := range hosts {
				lines += fmt.Sprintf("load,host=%d value=1 %d\n", h, at)
			}
			if at <= time.Now().UnixMilli() && call("POST", pinned.URL+"/api/v2/write?precision=ms", lines).status == http.StatusNoContent {
				at += 1000
				continue
			}
			select {
			case <-done:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	})
	time.Sleep(15 * time.Second)
	made := call("POST", base+"/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: NoData, expr: 'absent_over_time(load_value[5s])'}]}`)
	require.Equal(t, http.StatusAccepted, made.status, made.body)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, call("GET", base+"/api/v1/rules", "").body, `"health":"ok"`)
	})

	pinned.Kill()
	killed := time.Now()
	meanwhile(shell{node: c.Nodes[0], env: []string{"XDG_CACHE_HOME=" + t.TempDir()}}, folder)
	for ; time.Since(killed) < time.Minute; time.Sleep(250 * time.Millisecond) {
		require.NotContains(t, call("GET", base+"/api/v1/alerts", "").body, "NoData", "a false page, %v after the node was lost", time.Since(killed))
	}
}

func TestAnImportDoesNotEndTheWaitForASenderOfALostNode(t *testing.T) {
	t.Parallel()
	requireNoPageForASenderOfALostNode(t, func(sh shell, folder string) { sh.run(t, "import "+folder, 0, "20 points") })
}

func TestASenderOfALostNodeIsAwaited(t *testing.T) {
	t.Parallel()
	requireNoPageForASenderOfALostNode(t, func(shell, string) {})
}
