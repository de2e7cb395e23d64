package cluster

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// Two people have read one version, and each saves an edit of it with If-Match, as they would a dashboard.
func TestTheSecondSaveOfOneVersionIsRefused(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "A73", "the second save has replaced the first") {
		return
	}
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	for _, c := range []struct{ savedAt, readAt, document string }{
		{"/prometheus/config/v1/rules/n", "/prometheus/config/v1/rules/n/g", `{name: g, rules: [{alert: %s, expr: up == 0}]}`},
		{"/alertmanager/config", "/alertmanager/config", `alertmanager_config: "{route: {receiver: %[1]s}, receivers: [{name: %[1]s}]}"`},
	} {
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
