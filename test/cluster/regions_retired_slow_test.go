//go:build slow

package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// W2101: neither cluster had the rule any more when the old one yielded.
func TestRecordsOfARuleThatCameAndWentDuringACutAreMarked(t *testing.T) {
	t.Parallel()
	r := startTwoRegions(t)
	r.follow()
	r.cut()
	r.nextShell.run(t, "promote", 0)
	r.next.write(seriesAt(time.Now(), 5, "sold"))
	r.old.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{record: passing, expr: "sum(sold) or vector(0)"}]}`)
	eventually(t, func(t *assert.CollectT) {
		got, _ := r.old.ask(t, "passing", time.Now())
		require.Len(t, got, 1)
	})
	r.old.must("DELETE", "/prometheus/config/v1/rules/n/g", "")
	at := time.Now()
	r.heal()
	r.next.awaitFilled()

	records, got := r.next.ask(t, "min_over_time(passing[5m])", at)
	require.Len(t, records, 1)
	assert.False(t, got.Tidemark.Complete, "a sum that lacks the other cluster's points is not marked")
	assert.Contains(t, fmt.Sprint(got.Warnings), "rules may have recorded passing")
	_, got = r.next.ask(t, "sold", at)
	assert.NotContains(t, fmt.Sprint(got.Warnings), "rules may have recorded")
}
