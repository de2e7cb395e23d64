package rules

import (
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
	}, Reaches([]Sources{g.Sources()}, nil))
}

func TestARecordReachesAsFarAsItsFormerRulesDid(t *testing.T) {
	before, err := Parse([]byte(`{name: g, rules: [{record: gone, expr: "a"}, {record: shortened, expr: "rate(a[1h])"},
		{record: reader, expr: "shortened"}, {alert: A, expr: "a"}]}`))
	require.NoError(t, err)
	after, err := Parse([]byte(`{name: g, rules: [{record: shortened, expr: "rate(a[1m])"}, {record: reader, expr: "shortened"}, {record: late, expr: "gone"}]}`))
	require.NoError(t, err)
	require.Equal(t, []string{"ALERTS", "ALERTS_FOR_STATE", "gone", "shortened"}, before.ChangedBy(after))
	require.Equal(t, map[string]time.Duration{
		"gone": time.Minute, "late": time.Minute + lookback, "shortened": time.Hour, "reader": time.Hour + lookback,
	}, Reaches([]Sources{after.Sources()}, map[string]time.Duration{"gone": time.Minute, "shortened": time.Hour}))
	require.Equal(t, time.Hour+lookback, Reaches([]Sources{after.Sources()}, map[string]time.Duration{"": time.Hour})["late"])
}
