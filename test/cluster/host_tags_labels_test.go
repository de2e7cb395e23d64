package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheSidesOfARatioMatchWhetherASeriesOrItsHostHasATag(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	at := announceTags(t, n, "system", "env:prod")
	sendAsAgent(t, n, "/api/v1/series", fmt.Sprintf(`{"series": [{"metric": "errors", "host": "a", "tags": ["env:prod"], "points": [[%d, 5]]}]}`, at))
	flushOfHost(t, n, at)
	for _, expr := range []string{"errors / ignoring(env) queue", `errors{env="prod"} / queue`, "errors / on (env, host) queue"} {
		require.Equal(t, 0.1, instantValue(t, n.URL, expr), expr)
	}
}

func TestManyShortTagsOfAHostFitASmallLimitOnLabels(t *testing.T) {
	t.Parallel()
	n, tags := start(t, 1).Nodes[0], []string{"region:eu"}
	team{t, n.URL, "default"}.must("PUT", "/admin/tenants/default", `{"max_label_bytes": 128}`)
	for i := range 13 {
		tags = append(tags, fmt.Sprintf("attribute_%d:x", i))
	}
	announceTags(t, n, "system", tags...)
	requireTaggedLoad(t, n)
}
