package replay

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/rules"
)

func TestAReplayRecordsNothingThatWouldHideARejection(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := map[string]any{"data": map[string]any{"resultType": "matrix", "result": []any{}}}
		if expr := r.FormValue("query"); strings.Contains(expr, "load") || strings.Contains(expr, "known") {
			answer["warnings"] = []string{"rejected: new series of load may be missing"}
		}
		assert.NoError(t, json.NewEncoder(w).Encode(answer))
	}))
	defer server.Close()
	g, err := rules.Parse([]byte("{name: g, rules: [{record: new, expr: sum(load)}, {record: known, expr: sum(load)}, {record: other, expr: sum(up)}]}"))
	require.NoError(t, err)
	for _, rule := range g.Rules {
		r := &Replay{Cluster: client.Cluster{URL: server.URL}}
		_, err := r.evaluateRecorded(t.Context(), Member{Group: Group{Group: g}, Rule: rule}, grid{minute, 2 * minute, minute})
		assert.Equal(t, rule.Name == "new", err != nil, "%s: %v", rule.Name, err)
	}
}
