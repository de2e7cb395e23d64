package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// heardUntil gives a host ten minutes of samples, which end so long ago.
func (m team) heardUntil(host string, ago time.Duration) {
	var lines strings.Builder
	for i := range 40 {
		fmt.Fprintf(&lines, "node,instance=%s load1=1 %d\n", host, time.Now().Add(-ago).Unix()-15*int64(39-i))
	}
	eventually(m.t, func(t *assert.CollectT) {
		a := call("POST", m.url+"/api/v2/write?precision=s", lines.String(), "X-Scope-OrgID", m.id, "X-Tidemark-Backfill", "true")
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	})
}

func TestADeadHostPagesUntilItIsRetired(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m, hook := team{t, c.Nodes[0].URL, "a"}, startWebhook(t)
	sh := shell{node: c.Nodes[1], env: []string{"TIDEMARK_TENANT=a"}}
	eventually(t, func(t *assert.CollectT) { sh.run(t, "hosts", 0, "0 dead, 0 awaited, 0 alive") })
	m.configure(hook.URL, false)
	eventually(t, func(t *assert.CollectT) { sh.run(t, "pager test --receiver hook", 3, "receivers_may_be_private") })
	m.configure(hook.URL, true)
	eventually(t, func(t *assert.CollectT) { sh.run(t, "pager test --receiver hook", 0, "took the test") })
	require.Contains(t, hook.history(), "firing TidemarkTest")
	require.Equal(t, http.StatusNotFound, m.settled("POST", "/alertmanager/api/v2/receivers/test?receiver=other", "").status)

	m.heardUntil("db.1", time.Hour)
	m.heardUntil("old", 25*time.Hour)
	eventually(t, func(t *assert.CollectT) { sh.run(t, "starter install", 0, "rules starter/hosts-down") })
	m.must("PUT", "/api/v1/dashboards/starter-hosts", `{"title": "Edited"}`)
	eventually(t, func(t *assert.CollectT) { require.Regexp(t, "kept +dashboard", sh.run(t, "starter install", 0)) })
	hook.await(t, "firing HostDown")
	eventually(t, func(t *assert.CollectT) { sh.run(t, "hosts", 3, "db.1", "1 dead, 0 awaited, 0 alive") })

	eventually(t, func(t *assert.CollectT) { sh.run(t, "hosts retire db.1 db.2", 1, `no host "db.2"`) })
	eventually(t, func(t *assert.CollectT) { sh.run(t, "hosts retire db.1", 0) })
	hook.await(t, "resolved HostDown")
	eventually(t, func(t *assert.CollectT) { sh.run(t, "hosts", 0, "1 retired") })

	// Once it is back, its next silence counts again. The alert's expression is asked for a time to come.
	m.must("POST", "/api/v2/write", "node,instance=db.1 load1=1")
	eventually(t, func(t *assert.CollectT) { sh.run(t, "hosts", 0, "1 alive, 0 retired") })
	type listing struct {
		Data struct {
			Groups []struct{ Rules []struct{ Query string } }
		}
	}
	down := decode[listing](t, m.must("GET", "/api/v1/rules?rule_name[]=HostDown", "")).Data.Groups[0].Rules[0].Query
	require.Contains(t, m.must("GET", fmt.Sprintf("/api/v1/query?time=%d&query=%s", time.Now().Unix()+100, url.QueryEscape(down)), "").body, "db.1")
}
