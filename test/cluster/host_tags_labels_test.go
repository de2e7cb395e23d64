package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATagIsTheSameLabelWhetherASeriesOrItsHostHasIt(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	at := announceTags(t, n, "system", "env:prod")
	sendAsAgent(t, n, "/api/v1/series", fmt.Sprintf(`{"series": [
		{"metric": "queue", "host": "a", "tags": ["env:prod"], "points": [[%d, 50]]},
		{"metric": "errors", "host": "a", "tags": ["env:prod"], "points": [[%[1]d, 5]]}]}`, at))
	flushOfHost(t, n, at+1)
	then := fmt.Sprint("time=", at+1)
	require.Equal(t, 50.0, instantValue(t, n.URL, `sum(queue{env="prod"})`, then))
	require.Equal(t, 0.1, instantValue(t, n.URL, "errors / ignoring(env) queue", then))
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
