package decode

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheOrderOfAMapsKeysSplitsNoSeries(t *testing.T) {
	label := func(first, second string, oldLabels bool) string {
		body := fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "m", "gauge": {"dataPoints": [{
			"timeUnixNano": "1000000", "asInt": 1, "attributes": [{"key": "map", "value": {"kvlistValue": {"values": [
			{"key": %q, "value": {"intValue": "1"}}, {"key": %q, "value": {"intValue": "1"}}]}}}]}]}}]}]}]}`, first, second)
		var b Builder
		require.NoError(t, b.Decode(OTLPJSON, []byte(body), Rules{MaxT: 9, Translation: Translation{OldLabels: oldLabels}}))
		return string(b.Series[0].Labels.Get("map"))
	}
	require.Equal(t, label("a", "b", false), label("b", "a", false))
	require.Equal(t, `{"b":1,"a":1}`, label("b", "a", true), "an older tenant's series keep their names")
}
