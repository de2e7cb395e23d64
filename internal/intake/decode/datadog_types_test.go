package decode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model/tally"
)

func TestAValueOfTheWrongTypeCostsOnlyItsSeries(t *testing.T) {
	const good = `{"metric": "good", "points": [[1, 1]]}`
	all := []string{`5`, `null`, `[]`, `"x"`}
	for _, field := range []string{
		`"tags": ["a:b", null]`, `"tags": "a:b"`, `"tags": [[1], {}]`, `"host": 5`, `"device": true`, `"unit": {}`,
		`"interval": "10"`, `"resources": [5]`, `"resources": [{"type": "host", "name": 5}]`, `"metric": ["a"]`,
	} {
		all = append(all, `{"metric": "odd", "points": [[1, 1]], `+field+`}`)
	}
	for _, points := range []string{`5`, `[5]`, `[[1, "1"]]`, `[["1", 1]]`, `[[1, 1e999]]`, `[{"timestamp": 1, "value": [1]}]`} {
		all = append(all, `{"metric": "odd", "points": `+points+`}`)
	}
	for _, odd := range all {
		var b Builder
		require.NoError(t, b.Decode(DatadogJSON, []byte(`{"series": [`+good+","+odd+","+good+`]}`), Rules{MaxT: 9000}), odd)
		require.Error(t, b.Invalid(), odd)
		require.Len(t, b.Series, 2, odd)
	}
	for _, body := range []string{`[]`, `5`, `{"series": {}}`, `{"series": [` + good + `,}]}`, `{"series": [{"host": ]}]}`, `{"series": [{"tags": [}`} {
		require.Error(t, new(Builder).Decode(DatadogJSON, []byte(body), Rules{MaxT: 9000}), body)
	}
}

func TestARateKeepsTheFractionOfItsInterval(t *testing.T) {
	for interval, want := range map[string]float64{"2.5": 10, "0.5": 2, "10": 40} {
		var b Builder
		body := `{"series": [{"metric": "n", "type": "rate", "interval": ` + interval + `, "points": [[1, 4]]}]}`
		require.NoError(t, b.Decode(DatadogJSON, []byte(body), Rules{MaxT: 9000}))
		require.Len(t, b.Series[0].Histograms, 1, interval)
		count, _, err := tally.Sum(t.Context(), b.Series[0].Histograms[0].Data)
		require.NoError(t, err)
		require.Equal(t, want, count, interval)
	}
}
