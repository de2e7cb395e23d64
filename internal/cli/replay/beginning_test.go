package replay

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	common "github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/rules"
)

const minute, lastMinute = 60_000, 200

// clusterWith answers range queries with one series, in the minutes in which it is present.
func clusterWith(t *testing.T, isPresent func(minute int) bool) client.Cluster {
	return clusterWithSeries(t, func(minute int) common.Metric {
		if isPresent(minute) {
			return common.Metric{}
		}
		return nil
	})
}

// clusterWithSeries answers range queries with the series that each minute has, if that is not nil.
func clusterWithSeries(t *testing.T, seriesAt func(minute int) common.Metric) client.Cluster {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		start, _ := strconv.Atoi(r.FormValue("start"))
		end, err := strconv.Atoi(r.FormValue("end"))
		assert.NoError(t, err)
		var matrix common.Matrix
		for at := start; at <= end; at += 60 {
			if metric := seriesAt(at / 60); metric != nil {
				matrix = append(matrix, &common.SampleStream{Metric: metric, Values: []common.SamplePair{{Timestamp: common.TimeFromUnix(int64(at))}}})
			}
		}
		assert.NoError(t, json.NewEncoder(w).Encode(map[string]any{"data": map[string]any{"resultType": "matrix", "result": matrix}}))
	}))
	t.Cleanup(server.Close)
	return client.Cluster{URL: server.URL}
}

// firing says for each minute of a replay whether its alert fires.
func firing(t *testing.T, r *Replay, waits string) []bool {
	r.Watermark = r.To + minute
	g, err := rules.Parse(fmt.Appendf(nil, "{name: g, interval: 1m, rules: [{alert: A, expr: up, %s}]}", waits))
	require.NoError(t, err)
	spells, err := r.Alerts(t.Context(), Group{Group: g}, g.Rules[0])
	require.NoError(t, err)
	fires := make([]bool, (r.To-r.From)/minute+1)
	for _, s := range spells {
		for at := s.FiredAt.UnixMilli(); at <= r.To && at != s.ResolvedAt.UnixMilli(); at += minute {
			fires[(at-r.From)/minute] = true
		}
	}
	return fires
}

// The oracle is a replay that begins with the data.
func TestWhatFiresDoesNotDependOnWhereAReplayStarts(t *testing.T) {
	random, present := rand.New(rand.NewPCG(1, 2)), map[int]bool{}
	for at, on := 1, true; at <= lastMinute; on = !on {
		length := 1
		if at == 1 || random.IntN(8) == 0 {
			length = 2 + random.IntN(5)
		}
		for range length {
			present[at] = on
			at++
		}
	}
	cluster := clusterWith(t, func(at int) bool { return present[at] })
	for _, waits := range []string{"for: 3m, keep_firing_for: 3m", "for: 150s, keep_firing_for: 30s", "for: 90s", "keep_firing_for: 90s"} {
		want := firing(t, &Replay{Cluster: cluster, To: lastMinute * minute}, waits)
		require.Subset(t, want, []bool{true, false})
		for from := int64(1); from < lastMinute; from += 3 {
			r := &Replay{Cluster: cluster, From: from * minute, To: lastMinute * minute}
			require.Equal(t, want[from:], firing(t, r, waits), "%s, from minute %d", waits, from)
			require.Empty(t, r.Warnings)
		}
	}
}

func TestAReplayWarnsOfAnAlertThatHasAlwaysComeAndGone(t *testing.T) {
	const from = 1_000_000 * minute
	r := &Replay{Cluster: clusterWith(t, func(at int) bool { return at%2 == 0 }), From: from, To: from + lastMinute*minute}
	require.NotContains(t, firing(t, r, "for: 3m, keep_firing_for: 3m"), true)
	require.Len(t, r.Warnings, 1)
	require.Contains(t, r.Warnings[0], "may have been firing")
}
