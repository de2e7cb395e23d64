//go:build slow

package cluster

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// One node has only the fast agent's requests, and another has all the witnesses.
func TestAnIntakeJudgesTheDateByTheOthersSenders(t *testing.T) {
	t.Parallel()
	for ahead, status := range map[time.Duration]int{0: http.StatusBadRequest, 9 * time.Minute: http.StatusServiceUnavailable} {
		t.Run(ahead.String(), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 2})
			if ahead > 0 { // The start of a backlog, whose next minutes go elsewhere.
				require.Equal(t, 2, post(c.Nodes[0].URL, upAt(time.Now())).status/100)
			}
			require.Equal(t, 2, post(c.Nodes[1].URL, upAt(time.Now().Add(ahead))).status/100)
			eventually(t, func(t *assert.CollectT) {
				a := post(c.Nodes[0].URL, upAt(time.Now().Add(time.Hour)))
				require.Equal(t, status, a.status, a.body)
				require.Contains(t, a.body, "too far in the future")
			})
		})
	}
}
