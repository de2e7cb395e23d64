//go:build slow

package cluster

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// Each node gets a tenth of a core, while 3,000 senders return. It is stopped for the rest of the time, which takes nothing from the tests beside this one.
func TestAClusterThatStartsOnLittleProcessorTimeStoresAWriteItHasTaken(t *testing.T) {
	t.Parallel()
	if knownbug.OpenByChance(t, "C6", "the write was refused after the start") {
		return
	}
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 512, Env: []string{"GOMAXPROCS=1"}})
	small := &feed{tenant: "small"}
	small.write(t, c.Nodes[0].URL)
	for i := range 200 {
		(&feed{tenant: fmt.Sprint("tenant-", i)}).write(t, c.Nodes[i%3].URL)
	}
	c.Kill()

	ctx, cancel := context.WithCancel(t.Context())
	var starving sync.WaitGroup
	defer starving.Wait()
	defer cancel()
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
		starving.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				n.Pause()
				time.Sleep(90 * time.Millisecond)
				n.Resume()
			}
		})
	}
	client := floodClient(t)
	body := remoteWrite(pointOf("up"))
	wait := sendWithoutPause(ctx, 3000, func(i int) int {
		defer time.Sleep(time.Second)
		return statusOfRequest(ctx, client, "POST", c.Nodes[i%3].URL+"/api/v1/write", body, "X-Scope-OrgID", fmt.Sprint("tenant-", i%200))
	})
	defer wait()
	defer cancel()
	var a answer
	require.Eventually(t, func() bool {
		a = small.send(c.Nodes[0].URL, time.Now().UnixMilli())
		return a.status != 0 && !strings.Contains(a.body, "still looking for its cluster")
	}, waitLimit, 100*time.Millisecond)
	require.Equal(t, http.StatusNoContent, a.status, "the write was refused after the start: %s", a.body)
}
