package cluster

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A target was down from ten past the hour until a quarter to, four days ago. Programs read the warnings and "complete", and no infos.
func TestAnEstimateThatMissesAnOutageDoesNotPassForExact(t *testing.T) {
	t.Parallel()
	n, first := start(t, 1).Nodes[0], time.Now().Add(-96*time.Hour).Truncate(24*time.Hour)
	var up []prompb.Sample
	for at := time.Duration(0); at < 12*time.Hour; at += 15 * time.Second {
		value := 1.0
		if at > 5*time.Hour+10*time.Minute && at < 5*time.Hour+45*time.Minute {
			value = 0
		}
		up = append(up, prompb.Sample{Timestamp: first.Add(at + time.Second).UnixMilli(), Value: value})
	}
	storeSamples(t, n.URL, "up", up)
	m := team{t, n.URL, "default"}
	// Raw points are read until the period has been sealed.
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.instant("min_over_time(up[8d:1h])"), `"resolution":"1h"`)
	})
	body := m.instant("min_over_time(up[8d:20m])")
	require.Regexp(t, `"0"\]|"warnings"|"complete":false`, body, "the outage is missed in a complete answer without a warning")
}
