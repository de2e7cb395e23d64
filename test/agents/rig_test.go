//go:build agents

package agents

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

const programs, adminToken = "../../bin/agents", "an-administrators-token-of-some-length"

// These say how soon HAProxy drops a node.
const promptChecks, slowChecks = "inter 1s fall 2", "inter 2s fall 8"

// A rig is three nodes with default settings, behind a load balancer that prefers the first.
type rig struct {
	t          *testing.T
	cluster    *localcluster.Cluster
	asked      *localcluster.Node
	http, grpc string
	paged      sync.Map
}

func newRig(t *testing.T, checks string) *rig {
	r := &rig{t: t, http: localcluster.FreeAddress(), grpc: localcluster.FreeAddress()}
	alertmanager := httptest.NewServer(http.HandlerFunc(r.notePages))
	t.Cleanup(alertmanager.Close)
	ports := []string{localcluster.FreeAddress(), localcluster.FreeAddress(), localcluster.FreeAddress()}
	r.cluster = clustertest.Start(t, localcluster.Config{
		Nodes: 3, Partitions: 16, Alertmanagers: []string{alertmanager.URL}, ExternalURL: "http://" + r.http,
		Args: func(i int) []string { return []string{"--grpc-listen", ports[i], "--admin-token", adminToken} },
	})
	r.asked = r.cluster.Nodes[2]
	var byHTTP, byTCP string
	for i, n := range r.cluster.Nodes {
		byHTTP += fmt.Sprintf("  server n%d %s check %s\n", i, strings.TrimPrefix(n.URL, "http://"), checks)
		byTCP += fmt.Sprintf("  server n%d %s track web/n%[1]d\n", i, ports[i])
	}
	r.run(nil, "haproxy", "-f", r.file(`global
  maxconn 500
defaults
  balance first
  retries 0
  timeout connect 5s
  timeout client 5m
  timeout server 5m
listen web
  mode http
  option forwardfor
  option httpchk GET /-/ready
  bind %s
%slisten grpc
  bind %s
%s`, r.http, byHTTP, r.grpc, byTCP))
	r.dial(r.http)
	return r
}

func (r *rig) notePages(_ http.ResponseWriter, req *http.Request) {
	var alerts []struct{ Labels map[string]string }
	_ = json.NewDecoder(req.Body).Decode(&alerts) // A request for the status has none.
	for _, a := range alerts {
		if _, known := r.paged.LoadOrStore([2]string{a.Labels["alertname"], a.Labels["sender"]}, true); !known {
			r.t.Log(time.Now().Format(time.TimeOnly), "paged", a.Labels)
		}
	}
}

func (r *rig) hasPaged(alert, sender string) bool {
	_, paged := r.paged.Load([2]string{alert, sender})
	return paged
}

func (r *rig) run(env []string, program string, args ...string) {
	cmd := exec.CommandContext(r.t.Context(), program, args...)
	cmd.Env, cmd.Stderr = append(env, "PATH="+os.Getenv("PATH")), r.t.Output()
	require.NoError(r.t, cmd.Start())
	r.t.Cleanup(func() { _ = cmd.Wait() })
}

func (r *rig) file(format string, args ...any) string {
	path := filepath.Join(r.t.TempDir(), "config")
	require.NoError(r.t, os.WriteFile(path, fmt.Appendf(nil, format, args...), 0o600))
	return path
}

func (r *rig) dial(address string) (c net.Conn) {
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		var err error
		c, err = net.Dial("tcp", address)
		require.NoError(t, err)
	}, time.Minute, 100*time.Millisecond)
	r.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (r *rig) call(t require.TestingT, tenant, method, path, body string, answer any) {
	req, err := http.NewRequest(method, r.asked.URL+path, strings.NewReader(body))
	require.NoError(t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + adminToken}, "X-Scope-Orgid": {tenant}}
	resp, err := http.DefaultClient.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	require.Equal(t, 2, resp.StatusCode/100, "%s", text)
	if answer != nil {
		require.NoError(t, json.Unmarshal(text, answer))
	}
}

func (r *rig) value(t require.TestingT, tenant, expr string) any {
	var answer struct {
		Data struct{ Result []struct{ Value [2]any } }
	}
	r.call(t, tenant, "GET", "/api/v1/query?partial_response=false&query="+url.QueryEscape(expr), "", &answer)
	require.Len(t, answer.Data.Result, 1, expr)
	return answer.Data.Result[0].Value[1]
}
