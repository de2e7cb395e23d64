package cluster

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// A door passes commands' requests on to a node, and can kill a command in place of an answer.
type door struct {
	t          *testing.T
	program    string
	url, cache string
	kills      *atomic.Pointer[func(*http.Request) bool]
}

func newDoor(t *testing.T, n *localcluster.Node) door {
	d := door{t: t, program: n.Command[0], cache: t.TempDir(), kills: new(atomic.Pointer[func(*http.Request) bool])}
	target, _ := url.Parse(n.URL)
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) },
		ModifyResponse: func(answer *http.Response) error {
			if (*d.kills.Load())(answer.Request) {
				return context.Canceled
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	})
	t.Cleanup(server.Close)
	d.url = server.URL
	return d
}

// run returns the exit code, which is -1 if the node has answered a request for which isLast holds.
func (d door) run(line string, isLast func(*http.Request) bool) (code int, out string) {
	ctx, kill := context.WithTimeout(d.t.Context(), waitLimit)
	defer kill()
	ended := make(chan struct{})
	d.kills.Store(new(func(r *http.Request) bool {
		if !isLast(r) && ctx.Err() == nil {
			return false
		}
		kill()
		<-ended // It must hear nothing more.
		return true
	}))
	cmd := exec.CommandContext(ctx, d.program, strings.Fields(line)...)
	cmd.Env = []string{"TIDEMARK_URL=" + d.url, "XDG_CACHE_HOME=" + d.cache}
	text, _ := cmd.CombinedOutput()
	close(ended)
	d.t.Logf("%s: exit %d\n%s", line, cmd.ProcessState.ExitCode(), text)
	require.NotErrorIs(d.t, ctx.Err(), context.DeadlineExceeded, "the command hangs")
	return cmd.ProcessState.ExitCode(), string(text)
}

func (d door) stop(line string, isLast func(*http.Request) bool) (out string) {
	code, out := d.run(line, isLast)
	require.Equal(d.t, -1, code, out)
	return out
}

func posts(path string) func(*http.Request) bool {
	return func(r *http.Request) bool { return r.Method == http.MethodPost && strings.Contains(r.URL.Path, path) }
}

// G341.
func TestANewerBackupReplacesWhatAStoppedRestoreHasLoadedAndNoEdit(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1, "--plain-secrets").Nodes[0], start(t, 1, "--plain-secrets").Nodes[0]
	source, target, place := account{t, from.URL, "a"}, account{t, to.URL, "a"}, t.TempDir()
	for _, day := range []string{"monday", "tuesday"} {
		source.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(`{name: g, rules: [{alert: %s, expr: "x > 5"}]}`, day))
		source.must("POST", "/alertmanager/config", fmt.Sprintf(`alertmanager_config: '{route: {receiver: %s}, receivers: [{name: %[1]s}]}'`, day))
		for _, id := range []string{"d", "edited"} {
			source.must("PUT", "/api/v1/dashboards/"+id, fmt.Sprintf(`{"title": %q}`, day))
		}
		shell{node: from}.run(t, "backup "+place+"/"+day, 0)
	}
	newDoor(t, to).stop("restore "+place+"/monday", posts("/rules/"))
	target.must("PUT", "/api/v1/dashboards/edited", `{"title": "by hand"}`)
	shell{node: to}.run(t, "restore "+place+"/tuesday", 0)
	for _, path := range []string{"/prometheus/config/v1/rules", "/alertmanager/config", "/api/v1/dashboards/d"} {
		require.Contains(t, target.must("GET", path, "").body, "tuesday", path)
	}
	require.Contains(t, target.must("GET", "/api/v1/dashboards/edited", "").body, "by hand")
}

// G343.
func TestATenantsAnswersAreMarkedUntilItsRestoreHasEnded(t *testing.T) {
	t.Parallel()
	from, to, place, at := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir(), time.Now().Add(-time.Hour)
	account{t, from.URL, "a"}.write(seriesAt(at, 1, "m"))
	shell{node: from}.run(t, "backup "+place, 0)
	target := account{t, to.URL, "a"}

	newDoor(t, to).stop("restore --no-gap "+place, posts("/admin/backup/senders"))
	eventually(t, func(t *assert.CollectT) {
		_, answer := target.ask(t, "m", at)
		require.False(t, answer.Tidemark.Complete)
		require.Contains(t, strings.Join(answer.Warnings, " "), "restore has not ended")
	})
	shell{node: to}.run(t, "restore --no-gap "+place, 0)
	target.awaitSame(account{t, from.URL, "a"}, at, "m")
}

// G375, G376.
func TestADeletedTenantsAnswersAndRulesWaitForItsRestore(t *testing.T) {
	t.Parallel()
	n, place, at := start(t, 1).Nodes[0], t.TempDir(), time.Now().Add(-time.Hour)
	a := account{t, n.URL, "a"}
	a.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1, "confirm_seconds": 0}`)
	a.write(seriesAt(at, 1, "m"))
	shell{node: n}.run(t, "backup "+place, 0)
	a.must("DELETE", "/admin/tenants/a", "")
	eventually(t, func(t *assert.CollectT) { // The name is free once the partitions have been told.
		require.Equal(t, http.StatusOK, a.call("PUT", "/admin/tenants/a", "{}").status)
	})

	newDoor(t, n).stop("restore --tenant a "+place, posts("/admin/backup/senders"))
	_, answer := a.ask(t, "m", at)
	require.Contains(t, strings.Join(answer.Warnings, " "), "restore has not ended")
	a.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{record: total, expr: "sum(sum_over_time(m[1d])) or vector(0)"}]}`)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, a.call("GET", "/api/v1/rules", "").body, "restore has not ended")
	})
	shell{node: n}.run(t, "restore --tenant a "+place, 0)
	eventually(t, func(t *assert.CollectT) {
		got, answer := a.ask(t, "min_over_time(total[1h]) == 1", time.Now())
		require.True(t, answer.Tidemark.Complete && len(got) == 1, "%v %v", got, answer.Warnings)
	})
}

// G345.
func TestAnImportFromATenantWithARetentionRuleCarriesOn(t *testing.T) {
	t.Parallel()
	n, now := start(t, 1).Nodes[0], time.Now()
	source := account{t, n.URL, "a"}
	source.must("PUT", "/admin/tenants/a", `{"retention_rules": [{"match": "{job=\"debug\"}", "hours": 2}]}`)
	for hours := 1; hours < 12; hours++ {
		source.write(seriesAt(now.Add(-time.Duration(hours)*time.Hour), 1, "m"))
	}
	line := fmt.Sprintf("import --tenant b --source-header X-Scope-OrgID:a --start %d --end %d %s/api/v1/read", now.Unix()-12*3600, now.Unix()-60, n.URL)
	d := newDoor(t, n)
	var writes atomic.Int64
	d.stop(line, func(r *http.Request) bool { return posts("/api/v1/write")(r) && writes.Add(1) == 5 })
	code, out := d.run(line, func(*http.Request) bool { return false })
	require.Zero(t, code, out)
	require.Contains(t, out, "passing over")
}
