package cluster

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestATeamsLimitStaysItsOwn(t *testing.T) {
	t.Parallel()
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

func TestSettingsThatAreSentBackChangeOnlyWhatWasEdited(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	const administrators, own = "/admin/tenants/a", "/api/v1/settings"
	read := func(path string) string { return m.must("GET", path, "").body }
	edit := func(path, from, to string) { m.must("PUT", path, strings.Replace(read(path), from, to, 1)) }

	m.must("PUT", administrators, `{"max_series": 1000, "blocked_queries": ["theirs"]}`)
	edit(own, `"blocked_queries":[`, `"blocked_queries":["ours",`)
	m.must("PUT", administrators, `{"max_series": 5000, "blocked_queries": null}`)
	assert.Contains(t, read(own), `"max_series":5000,`)
	assert.Contains(t, read(own), `"blocked_queries":[{"pattern":"ours"}]`)
	assert.NotContains(t, read(own), "theirs")

	m.must("PUT", own, `{"max_series": 100}`)
	old := read(administrators)
	edit(own, `"max_series":100,`, `"max_series":200,`)
	assert.Equal(t, http.StatusConflict, m.call("PUT", administrators, old).status)
	edit(administrators, `"max_series":200,`, `"max_series":7000,`)
	assert.Contains(t, read(own), `"max_series":200,`)
	m.must("PUT", own, `{"max_series": null, "blocked_queries": null}`)
	assert.Contains(t, read(own), `"max_series":7000,`)
	assert.NotContains(t, read(own), `"ours"`)

	m.must("PUT", administrators, `{"blocked_queries": ["both"]}`)
	old = read(administrators)
	m.must("PUT", own, `{"max_series": 300, "blocked_queries": ["both"]}`)
	m.must("PUT", administrators, old)
	m.must("PUT", administrators, `{"blocked_queries": null}`)
	assert.Contains(t, read(own), `"max_series":300,`)
	assert.Contains(t, read(own), `"both"`)
}

func TestARepeatedPutDoesNotMakeTheTeamsLimitsTheAdministrators(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	const administrators, own = "/admin/tenants/a", "/api/v1/settings"
	m.must("PUT", administrators, `{"max_series": 5000}`)
	m.must("PUT", own, `{"max_series": 1000}`)
	emptied := strings.Replace(m.must("GET", administrators, "").body, `"own_limits":{"max_series":1000}`, `"own_limits":{}`, 1)
	m.must("PUT", administrators, emptied)
	assert.Equal(t, http.StatusConflict, m.call("PUT", administrators, emptied).status)

	// A document that is read afterwards can be sent any number of times.
	for _, change := range []string{`{"max_series": 5000}`, `{"own_limits": {}}`} {
		assert.Contains(t, m.must("GET", own, "").body, `"max_series":5000,`)
		m.must("PUT", administrators, change)
		fresh := m.must("GET", administrators, "").body
		m.must("PUT", administrators, fresh)
		m.must("PUT", administrators, fresh)
	}
}
