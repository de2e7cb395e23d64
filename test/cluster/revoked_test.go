//go:build slow

package cluster

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// A node misses a revocation, and then runs alone. It starts without the token lease, which spares the test two minutes.
func TestANodeThatCannotKnowOfRevocationsRefusesTokensAndAwaitsTheirSenders(t *testing.T) {
	t.Parallel()
	c, hook, f := startGuarded(t, 3), startWebhook(t), &feed{tenant: "a"}
	as := func(token string, n *localcluster.Node) string {
		return strings.Replace(n.URL, "//", "//anyone:"+token+"@", 1)
	}
	behind, admin := c.Nodes[2], team{t, as(adminToken, c.Nodes[0]), "a"}
	leaked, kept := issueForAll(t, behind.URL, "a"), issueForAll(t, behind.URL, "a")
	admin.configure(hook.URL, true)
	admin.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 5}`)
	// The sender has a point for each second, and keeps those that were refused.
	next := time.Now().Add(-time.Minute).UnixMilli()
	send := func(n *localcluster.Node) answer {
		times := []int64{next}
		for at := next + 1000; at < time.Now().UnixMilli(); at += 1000 {
			times = append(times, at)
		}
		a := f.send(as(kept.Token, n), times...)
		if a.status/100 == 2 {
			next = times[len(times)-1]
		}
		return a
	}
	whileSendingTo := func(n *localcluster.Node, work func()) {
		stop := make(chan struct{})
		defer func() { stop <- struct{}{} }()
		go func() {
			for {
				send(n)
				select {
				case <-stop:
					return
				case <-time.After(300 * time.Millisecond):
				}
			}
		}()
		work()
	}

	whileSendingTo(c.Nodes[0], func() {
		admin.must("POST", "/prometheus/config/v1/rules/n", silentRule)
		behind.Stop()
		admin.must("DELETE", "/admin/tokens/"+leaked.ID, "")
		c.Nodes[1].Pause()
		c.Nodes[0].Kill()
	})
	whileSendingTo(behind, func() {
		require.NoError(t, behind.Start())
		eventually(t, func(t *assert.CollectT) {
			require.Contains(t, f.ask(as(leaked.Token, behind), "").body, "whether the token has been revoked")
		})
		for _, r := range changesWith("planted") {
			assert.Equal(t, http.StatusServiceUnavailable, call(r.method, as(leaked.Token, behind)+r.path, r.body).status, r.path)
			assert.Equal(t, http.StatusServiceUnavailable, call("GET", as(leaked.Token, behind)+r.listedAt, "").status, r.listedAt)
		}

		c.Nodes[1].Resume()
		require.NoError(t, c.Nodes[0].Start())
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusOK, f.ask(as(kept.Token, behind), "").status)
		})
		require.Equal(t, http.StatusUnauthorized, f.ask(as(leaked.Token, behind), "").status)
		assert.Never(t, func() bool { return slices.Contains(hook.history(), "firing Silent") }, 15*time.Second, time.Second, "a false page")
	})
}
