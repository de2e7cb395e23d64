package decode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/model/timeseries"
)

func TestOnlyARestoreMaySendATally(t *testing.T) {
	request := func(data []byte) []byte {
		var list timeseries.List
		list.Begin(model.FromStrings("__name__", "orders"))
		list.AddTally(1000, data)
		return list.Take()
	}
	sound := tally.AppendNumber(nil, 7, tally.Origin{Start: 1, Time: 1e9})
	var b Builder
	require.ErrorIs(t, b.Decode(RemoteWrite1, request(sound), formatRules), errProtobuf)

	verbatim := formatRules
	verbatim.Verbatim = true
	require.NoError(t, b.Decode(RemoteWrite1, request(sound), verbatim))
	require.Equal(t, []model.Histogram{{T: 1000, Data: sound}}, b.Series[0].Histograms)
	require.NoError(t, b.Decode(RemoteWrite1, request(sound[:len(sound)-1]), verbatim))
	require.ErrorContains(t, b.Invalid(), "are invalid")
}

// G143
func TestNoBucketOfADeltaPassesForARetryOfAnothers(t *testing.T) {
	tallies := func(points ...string) (all [][]byte) {
		body := `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "wait", "histogram": {"aggregationTemporality": 1, "dataPoints": [`
		for _, point := range points {
			body += `{"timeUnixNano": "1000000000", "count": 10, "explicitBounds": [1, 5], ` + point + "},"
		}
		var b Builder
		require.NoError(t, b.Decode(OTLPJSON, []byte(body+`{}]}}]}]}]}`), Rules{MinT: 1, MaxT: 9000}))
		for _, s := range b.Series {
			all = append(all, s.Histograms[0].Data)
		}
		return all
	}
	sums := func(first, second [][]byte) (all []float64) {
		for i := range first {
			v, _, err := tally.Sum(t.Context(), tally.Join([][]byte{first[i], second[i]}))
			require.NoError(t, err)
			all = append(all, v)
		}
		return all
	}
	const fast, slow = `"bucketCounts": [10, 0, 0], "sum": 1`, `"bucketCounts": [0, 0, 10], "sum": 70`
	require.Equal(t, []float64{10, 10, 20, 20, 71}, sums(tallies(fast), tallies(slow)))
	require.Equal(t, []float64{20, 20, 30, 30, 72}, sums(tallies(fast, slow, fast), tallies(slow)), "a retry counts once")
}
