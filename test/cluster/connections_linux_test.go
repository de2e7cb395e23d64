package cluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// An attack opens connections, sends the same text on each, and keeps them open.
type attack struct {
	name        string
	connections int
	text        string // TOKEN stands for a token of the attacker's own tenant
	hangUp      bool
	peerPort    bool
}

func attacks() []attack {
	var headers strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&headers, "%x:\r\n", i)
	}
	const write = "POST /api/v1/write HTTP/1.1\r\nHost: tidemark\r\n"
	const form = "POST /api/v1/query HTTP/1.1\r\nHost: tidemark\r\nContent-Type: application/x-www-form-urlencoded\r\n"
	const token = "Authorization: Bearer TOKEN\r\n"
	const ask = "GET /api/v1/status/buildinfo HTTP/1.1\r\nHost: tidemark\r\n" + token + "\r\n"
	return []attack{
		{name: "made-up tokens", connections: 200, text: write + "Authorization: Bearer tm_x_x\r\n\r\n", hangUp: true},
		{name: "unfinished headers", connections: 600, text: write + headers.String()},
		{name: "silence", connections: 3000},
		{name: "junk on the peer port", connections: 3000, text: "\x16\x03\x01\x40\x00", peerPort: true},
		{name: "a tenant's idle connections", connections: 3000, text: ask},
		{name: "a tenant's unfinished writes", connections: 3000, text: write + token + "Content-Length: 1000\r\n\r\nx"},
		{name: "a tenant's unfinished queries", connections: 300, text: form + token + "Content-Length: 1000000\r\n\r\n" + strings.Repeat("x", 900_000)},
	}
}

// run returns once every connection has been opened. They stay open until ctx ends.
func (a attack) run(ctx context.Context, n *localcluster.Node, token string) {
	address := strings.TrimPrefix(n.URL, "http://")
	if a.peerPort {
		address = n.Peer
	}
	text := strings.ReplaceAll(a.text, "TOKEN", token)
	const dialers = 20
	var all sync.WaitGroup
	for range dialers {
		all.Go(func() {
			for range a.connections / dialers {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				if err != nil {
					continue
				}
				context.AfterFunc(ctx, func() { _ = conn.Close() })
				_, _ = io.WriteString(conn, text) // The node may well have closed it.
				if a.hangUp {
					_ = conn.Close()
				}
			}
		})
	}
	all.Wait()
}

func TestHostileConnectionsCostOtherTenantsNothing(t *testing.T) {
	t.Parallel()
	const limit = 192 << 20
	args := func(int) []string {
		return []string{fmt.Sprintf("--memory=%dMiB", limit>>20), "--admin-token", adminToken, "--cluster-secret", "a-secret-shared-by-the-nodes"}
	}
	// The race detector's own memory would be most of what is resident.
	binary := clustertest.Build(t)
	for _, a := range attacks() {
		t.Run(a.name, func(t *testing.T) {
			n := clustertest.Start(t, localcluster.Config{Binary: binary, Nodes: 1, Partitions: 4, Args: args}).Nodes[0]
			honest := issue(t, n.URL, "honest", "write", "read").Token
			decode[any](t, call("PUT", n.URL+"/admin/tenants/honest", `{"lateness_seconds": 1}`, bearer(adminToken)...))
			hostile := issue(t, n.URL, "hostile", "write", "read").Token
			process, err := procfs.NewProc(n.PID())
			require.NoError(t, err)
			mostFiles := watchFiles(t.Context(), process)
			// A node reports nothing as missed in its first seconds, so one round would not do.
			for range 2 {
				a.run(t.Context(), n, hostile)
				requireServedOnNewConnections(t, n, honest)
			}
			status, err := process.NewStatus()
			require.NoError(t, err)
			t.Logf("at most %d open files, and %d MiB resident", mostFiles.Load(), status.VmHWM>>20)
			require.LessOrEqual(t, status.VmHWM, uint64(limit), "the most that was ever resident")
			require.Less(t, mostFiles.Load(), int64(2500))
			log, err := os.ReadFile(n.Log())
			require.NoError(t, err)
			for line := range strings.Lines(string(log)) {
				// A test machine that stands still is no fault of the attack.
				if strings.Contains(line, "watermarks will freeze") {
					require.Regexp(t, "it was paused|no partition records", line)
				}
			}
		})
	}
}

// watchFiles keeps the largest number of files that a process has had open.
func watchFiles(ctx context.Context, process procfs.Proc) *atomic.Int64 {
	most := new(atomic.Int64)
	go func() {
		for ctx.Err() == nil {
			files, _ := process.FileDescriptorsLen()
			most.Store(max(most.Load(), int64(files)))
			time.Sleep(20 * time.Millisecond)
		}
	}()
	return most
}

// requireServedOnNewConnections checks that a tenant can write, that its watermark moves on, and that the operator gets answers.
func requireServedOnNewConnections(t *testing.T, n *localcluster.Node, token string) {
	at := time.Now().UnixMilli()
	point := remoteWrite(prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "up"}}, Samples: []prompb.Sample{{Timestamp: at}}})
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, post(n.URL, point, bearer(token, "Connection", "close")...).status)
		for _, path := range []string{"/-/ready", "/metrics", "/admin/nodes"} {
			require.Equal(t, http.StatusOK, call("GET", n.URL+path, "", bearer(adminToken, "Connection", "close")...).status, path)
		}
	})
	eventually(t, func(t *assert.CollectT) {
		mark := decode[markStatus](t, call("GET", n.URL+"/api/v1/watermark", "", bearer(token, "Connection", "close")...))
		require.Greater(t, mark.Watermark, float64(at)/1000)
	})
}
