//go:build slow

package cluster

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// A watchedCluster is a cluster with authentication, whose nodes have two processors each.
type watchedCluster struct {
	nodes  []*localcluster.Node
	memory uint64
	peak   atomic.Uint64
}

// startWatched kills a node at three times its --memory, so that it can't take the machine with it.
func startWatched(t *testing.T, nodes int, memoryMiB uint64) *watchedCluster {
	args := []string{fmt.Sprintf("--memory=%dMiB", memoryMiB), "--admin-token", adminToken, "--cluster-secret", "a-secret-shared-by-the-nodes"}
	started := clustertest.Start(t, localcluster.Config{
		Nodes: nodes, Partitions: 8, Env: []string{"GOMAXPROCS=2"}, Args: func(int) []string { return args },
	})
	c := &watchedCluster{nodes: started.Nodes, memory: memoryMiB << 20}
	var watchers sync.WaitGroup
	for _, n := range c.nodes {
		pid := n.PID()
		watchers.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				resident := statusOf(pid).VmHWM
				if resident > c.peak.Load() {
					c.peak.Store(resident)
				}
				if resident > 3*c.memory {
					n.Kill()
					return
				}
			}
		})
	}
	t.Cleanup(watchers.Wait)
	return c
}

func (c *watchedCluster) url() string     { return c.nodes[0].URL }
func (c *watchedCluster) address() string { return strings.TrimPrefix(c.url(), "http://") }

// tenant makes a tenant with the default limits, and returns its token.
func (c *watchedCluster) tenant(t *testing.T, id string, scopes ...string) string {
	token := issue(t, c.url(), id, scopes...).Token
	decode[any](t, call("PUT", c.url()+"/admin/tenants/"+id, `{}`, bearer(adminToken)...))
	return token
}

func (c *watchedCluster) requireWithinMemory(t *testing.T) {
	peak := c.peak.Load()
	for _, n := range c.nodes {
		peak = max(peak, statusOf(n.PID()).VmHWM)
	}
	t.Logf("at most %d MiB were resident, with --memory %d MiB", peak>>20, c.memory>>20)
	require.LessOrEqual(t, peak>>20, c.memory>>20, "the node passed its --memory (in MiB)")
}

// dialUntilEnd opens a connection that is closed when the test ends.
func dialUntilEnd(t *testing.T, address string) net.Conn {
	conn, err := net.DialTimeout("tcp", address, 20*time.Second)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func gzipText(plain []byte) string {
	var zipped bytes.Buffer
	w, _ := gzip.NewWriterLevel(&zipped, gzip.BestCompression)
	_, _ = w.Write(plain)
	_ = w.Close()
	return zipped.String()
}

// sendWithoutPause has so many clients each call send without pause until ctx ends, and returns a function that waits for them.
func sendWithoutPause(ctx context.Context, clients int, send func(client int) int) (wait func() map[int]int) {
	var mu sync.Mutex
	var all sync.WaitGroup
	statuses := map[int]int{}
	for i := range clients {
		all.Go(func() {
			for ctx.Err() == nil {
				status := send(i)
				mu.Lock()
				statuses[status]++
				mu.Unlock()
				if status == 0 {
					time.Sleep(50 * time.Millisecond)
				}
			}
		})
	}
	return func() map[int]int {
		all.Wait()
		return statuses
	}
}

// statusOfRequest makes a request, and returns its status, or 0 if there was none.
func statusOfRequest(ctx context.Context, client *http.Client, method, url, body string, headers ...string) int {
	req, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := client.Do(req)
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body)
	return resp.StatusCode
}

func floodClient(t *testing.T) *http.Client {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4000, DisableCompression: true}}
	t.Cleanup(client.CloseIdleConnections)
	return client
}
