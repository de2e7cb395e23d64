package cluster

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var savedDocuments = []struct{ savedAt, readAt, document string }{
	{"/prometheus/config/v1/rules/n", "/prometheus/config/v1/rules/n/g", `{name: g, rules: [{alert: %s, expr: up == 0}]}`},
	{"/alertmanager/config", "/alertmanager/config", `alertmanager_config: "{route: {receiver: %[1]s}, receivers: [{name: %[1]s}]}"`},
}

// Two people have read one version, and each saves an edit of it with If-Match, as they would a dashboard.
func TestTheSecondSaveOfOneVersionIsRefused(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	for _, c := range savedDocuments {
		m.must("POST", c.savedAt, fmt.Sprintf(c.document, "original"))
		version := m.must("GET", c.readAt, "").header.Get("ETag")
		save := func(name string) int {
			return postUntilFinal(t, m.url+c.savedAt, fmt.Sprintf(c.document, name), "X-Scope-OrgID", m.id, "If-Match", version).status
		}
		require.Equal(t, 2, save("first")/100)
		assert.Equal(t, http.StatusPreconditionFailed, save("second"), c.savedAt)
		assert.Contains(t, m.must("GET", c.readAt, "").body, "first", "the second save has replaced the first")
	}
}

func TestOfSavesAtOneMomentOnSeveralNodesOneSucceeds(t *testing.T) {
	t.Parallel()
	nodes := start(t, 3).Nodes
	m := team{t, nodes[0].URL, "a"}
	for _, c := range savedDocuments {
		condition := []string{"X-Scope-OrgID", m.id, "If-None-Match", "*"}
		for round := range 5 {
			var savers sync.WaitGroup
			winners := make(chan string, len(nodes))
			for i, node := range nodes {
				savers.Go(func() {
					name := fmt.Sprintf("round%dnode%d", round, i)
					if postUntilFinal(t, node.URL+c.savedAt, fmt.Sprintf(c.document, name), condition...).status != http.StatusPreconditionFailed {
						winners <- name
					}
				})
			}
			savers.Wait()
			require.Len(t, winners, 1, c.savedAt)
			winner := <-winners
			require.Equal(t, 2, postUntilFinal(t, m.url+c.savedAt, fmt.Sprintf(c.document, winner), condition...).status/100, "a repeat")
			eventually(t, func(t *assert.CollectT) {
				require.Equal(t, http.StatusPreconditionFailed, call("DELETE", m.url+c.readAt, "", condition...).status)
			})
			stored := m.must("GET", c.readAt, "")
			require.Contains(t, stored.body, winner)
			condition = []string{"X-Scope-OrgID", m.id, "If-Match", "W/" + stored.header.Get("ETag")}
		}
		eventually(t, func(t *assert.CollectT) {
			call("DELETE", m.url+c.readAt, "", condition...)
			require.Equal(t, http.StatusNotFound, m.call("GET", c.readAt, "").status)
		})
		require.Equal(t, http.StatusPreconditionFailed, postUntilFinal(t, m.url+c.savedAt, fmt.Sprintf(c.document, "deleted"), condition...).status)
	}
}
