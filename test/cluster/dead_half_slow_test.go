//go:build slow

package cluster

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	promvalue "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestADeadHalfWithItsOwnSourceHoldsNoAbsence(t *testing.T) {
	t.Parallel()
	if knownbug.OpenByChance(t, "T630", "the absence that the other half shows has not paged") {
		return
	}
	var halfIsDead, beatIsGone atomic.Bool
	team := startWatchedTeam(t, 1, "beat", func(url string, at time.Time) {
		for _, half := range []string{"a", "b"} {
			for _, metric := range []string{"load", "beat"} {
				if half != "a" || !halfIsDead.Load() {
					value := 1.0
					if metric == "beat" && beatIsGone.Load() {
						value = math.Float64frombits(promvalue.StaleNaN)
					}
					body := remoteWrite(prompb.TimeSeries{
						Labels:  []prompb.Label{{Name: "__name__", Value: metric}, {Name: "__replica__", Value: half}, {Name: "instance", Value: "i"}},
						Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: value}},
					})
					call("POST", url+"/api/v1/write", string(body), "Content-Encoding", "snappy", "X-Tidemark-Source", half)
				}
			}
		}
	})
	time.Sleep(20 * time.Second) // A source is missed only once it has written for so long.
	halfIsDead.Store(true)
	time.Sleep(5 * time.Second)
	beatIsGone.Store(true)
	time.Sleep(35 * time.Second)
	team.mu.Lock()
	defer team.mu.Unlock()
	require.Contains(t, team.posts.String(), `"alertname":"Gone"`, "the absence that the other half shows has not paged")
}
