package rules

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARecordReachesBackThroughTheRecordsThatItReads(t *testing.T) {
	g, err := Parse([]byte(`{name: g, rules: [
		{record: daily, expr: "sum_over_time(hourly[1d])"}, {record: hourly, expr: "increase(sold[1h])"},
		{record: picked, expr: 'sum({__name__=~"hour.*"} offset 1m)'}, {record: total, expr: "total + sold"},
		{record: pinned, expr: "sold @ 1000"}, {record: one, expr: "vector(1)"}]}`))
	require.NoError(t, err)
	require.Equal(t, map[string]time.Duration{
		"hourly": time.Hour + lookback, "daily": 25*time.Hour + 2*lookback, "picked": 61*time.Minute + 2*lookback,
		"total": longestReach, "pinned": longestReach,
	}, Reaches(slices.Values([]*Group{g})))
}
