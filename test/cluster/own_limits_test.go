package cluster

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestATeamsLimitStaysItsOwn(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "T372", "the team's limit") {
		return
	}
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	const administrators, own = "/admin/tenants/a", "/api/v1/settings"
	m.must("PUT", administrators, `{"max_series": 1000}`)
	m.must("PUT", own, `{"max_series": 1000}`)
	m.must("PUT", administrators, `{"max_series": 5000}`)
	assert.Contains(t, m.must("GET", own, "").body, `"max_series":1000,`, "the team's limit is gone")

	m.must("PUT", own, `{"max_series": 1000}`)
	m.must("PUT", administrators, m.must("GET", administrators, "").body)
	assert.Contains(t, m.must("PUT", own, `{"max_series": null}`).body, `"max_series":5000,`, "the team's limit is the administrator's")
}
