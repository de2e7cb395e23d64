//go:build e2e

package e2e

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/ruler/notify"
)

func TestARealAlertmanagerCarriesATestimonyFromOneNodeToAnother(t *testing.T) {
	t.Parallel()
	url := startPager(t, time.Second).url
	ours, theirs := notify.NewClient(notify.Config{Cluster: 1}), notify.NewClient(notify.Config{Cluster: 2})
	testify := func(late string) {
		await(t, "the testimony to be taken", func() bool {
			return ours.Testify(t.Context(), url, "shop", "a node", notify.Testimony{RulesVersion: 7, Late: []string{late}, At: time.Now()}) == nil
		})
	}
	testify("bank")
	await(t, "the testimony", func() bool { return ours.IsVouchedFor(t.Context(), url, "shop", 7) })
	assert.False(t, ours.IsVouchedFor(t.Context(), url, "bank", 7), "a late tenant")
	assert.False(t, theirs.IsVouchedFor(t.Context(), url, "shop", 7), "another cluster")

	testify("shop")
	await(t, "the second testimony", func() bool { return ours.IsVouchedFor(t.Context(), url, "bank", 7) })
	var kept []any
	_, answer := call("GET", url+"/api/v2/silences", "")
	require.NoError(t, json.Unmarshal([]byte(answer), &kept))
	assert.Len(t, kept, 1, "the second did not replace the first")
}
