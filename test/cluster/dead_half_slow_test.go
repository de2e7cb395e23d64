//go:build slow

package cluster

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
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
		values := map[string]float64{"load": 1, "beat": 1}
		if beatIsGone.Load() {
			values["beat"] = math.Float64frombits(value.StaleNaN)
		}
		for _, half := range []string{"a", "b"} {
			var scraped []prompb.TimeSeries
			for metric, v := range values {
				for _, instance := range []string{"i", "j", "k"} {
					scraped = append(scraped, prompb.TimeSeries{
						Labels:  []prompb.Label{{Name: "__name__", Value: metric}, {Name: "__replica__", Value: half}, {Name: "instance", Value: instance}},
						Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: v}},
					})
				}
			}
			if half == "b" || !halfIsDead.Load() {
				call("POST", url+"/api/v1/write", string(remoteWrite(scraped...)), "Content-Encoding", "snappy", "X-Tidemark-Source", half)
			}
		}
	})
	time.Sleep(20 * time.Second) // A source is missed only once it has written for so long.
	halfIsDead.Store(true)
	time.Sleep(15 * time.Second)
	beatIsGone.Store(true)
	time.Sleep(35 * time.Second)
	team.mu.Lock()
	defer team.mu.Unlock()
	require.Contains(t, team.posts.String(), `"alertname":"Gone"`, "the absence that the other half shows has not paged")
}
