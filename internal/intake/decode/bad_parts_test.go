package decode

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

const (
	soundMetric = `{"name": "sound", "gauge": {"dataPoints": [{"timeUnixNano": "1000000000", "asDouble": 1}]}}`
	// richMetrics have nearly every kind of field.
	richMetrics = `{"name": "calls", "description": "d", "unit": "1", "sum": {"aggregationTemporality": 2, "isMonotonic": true, "dataPoints": [
		{"timeUnixNano": "1000000000", "startTimeUnixNano": "1", "flags": 0, "asInt": "1", "exemplars": [{"asDouble": 1, "spanId": "0011223344556677"}],
		 "attributes": [{"key": "a", "value": {"stringValue": "s"}}, {"key": "b", "value": {"arrayValue": {"values": [{"intValue": 1}, {"bytesValue": "aGk="}]}}}]}]}},
		{"name": "waits", "histogram": {"aggregationTemporality": 2, "dataPoints": [
		{"timeUnixNano": "1000000000", "count": "3", "sum": 1, "bucketCounts": [1, 2], "explicitBounds": [0.5]}]}}`
)

var scalarsInJSON = regexp.MustCompile(`(?:: |\[|1, )("[^"]*"|[0-9.]+|true)`)

func TestNoValueInJSONCostsAnotherMetricItsPoints(t *testing.T) {
	deep := strings.Repeat(`{"arrayValue": {"values": [`, 50) + strings.Repeat(`]}}`, 50)
	odd := []string{`"sale \ud83d"`, `"\udc00\ud83d"`, "\"\xff\"", `1e21`, `"18446744073709551616"`, `-1`, `0.5`, `1e999`, `"1e999999999"`,
		`null`, `false`, `"?"`, `[]`, `[null]`, `{}`, deep}
	rng := rand.New(rand.NewPCG(1, 2))
	for _, at := range scalarsInJSON.FindAllStringSubmatchIndex(richMetrics, -1) {
		for _, value := range odd {
			// What only an unusual exporter writes must make no difference.
			unusual := oneOf(rng, "", `"later": 1, `, `"schema_url": "", `, `"scope": null, `)
			body := fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{%s"metrics": [%s, %s, %s]}]}]}`,
				unusual, soundMetric, richMetrics[:at[2]]+value+richMetrics[at[3]:], strings.Replace(soundMetric, "sound", "last", 1))
			got := show(t, OTLPJSON, []byte(body))
			require.Contains(t, got, `"sound"} 1 @1000`, body)
			require.Contains(t, got, `"last"} 1 @1000`, body)
			isShort := !strings.Contains(got, `="calls"`) || !strings.Contains(got, `="waits_count"`)
			isRenamed := strings.HasSuffix(richMetrics[:at[2]], `"name": `)
			require.True(t, !isShort || isRenamed || strings.Contains(got, "invalid:"), "a loss is not reported: %s", body)
		}
	}
}

func TestABadPointInJSONCostsOnlyItself(t *testing.T) {
	body := `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "m", "description": "\ud83d", "gauge": {"dataPoints": [
		{"timeUnixNano": 1e9, "asInt": 1e21},
		{"timeUnixNano": 2e9, "asInt": 2, "attributes": [{"key": "title", "value": {"stringValue": "sale \ud83d"}}]}]}}]}]}]}`
	require.Equal(t, "# m gauge \"\" \"\ufffd\"\n{__name__=\"m\", title=\"sale \ufffd\"} 2 @2000\n"+
		`invalid: metric "m": a point has "asInt" twice, out of range, too deep or of the wrong type`+"\n", show(t, OTLPJSON, []byte(body)))
}

func TestAnAttributeThatCannotBeALabelCostsOnlyItsSeries(t *testing.T) {
	deep := embed(1, []byte("x"))
	for range 2 * maxValueDepth {
		deep = embed(5, embed(1, deep))
	}
	export := func(name string, ofResource, ofScope, ofPoint []byte) []byte {
		point := embed(1, ofPoint, []byte{3<<3 | wireFixed64, 0, 0xca, 0x9a, 0x3b, 0, 0, 0, 0, 4<<3 | wireFixed64, 0, 0, 0, 0, 0, 0, 0, 0})
		return embed(1, embed(1, ofResource), embed(2, embed(1, ofScope), embed(2, embed(1, []byte(name)), embed(otlpGauge, point))))
	}
	for _, value := range [][]byte{deep, embed(7, make([]byte, maxValueBytes))} {
		key, value := embed(1, []byte("a")), embed(2, value)
		for _, bad := range [][]byte{
			export("bad", embed(1, key, value), nil, nil), export("bad", nil, embed(3, key, value), nil), export("bad", nil, nil, embed(7, key, value)),
		} {
			var b Builder
			require.NoError(t, b.Decode(OTLP, append(bad, export("sound", nil, nil, nil)...), Rules{MaxT: 9000, ScopeLabels: true}))
			require.Equal(t, 1, b.Points)
			require.Equal(t, `{__name__="sound"}`, b.Series[0].Labels.String())
			require.ErrorContains(t, b.Invalid(), "series bad{")
		}
	}
}

func TestAQuoteInACommentOpensNoString(t *testing.T) {
	var b Builder
	body := "# quote=\"\nair,city=Zürich station=\"\",note=\"S\xfcd\",temp=3 1000\n"
	require.NoError(t, b.Decode(lineProtocol(t, "ms"), []byte(body), Rules{MaxT: 9000}))
	require.NoError(t, b.Invalid())
	require.Len(t, b.Series, 1)
	require.Equal(t, `{__name__="air_temp", city="Zürich"}`, b.Series[0].Labels.String())
}

func TestAStringThatIsNotUTF8CostsItsLineNothing(t *testing.T) {
	body := " e,t=\"é\" f=1,s=\"\xff\" 1000\na,t=é f=1,s=\"\xff\" 1000\nb s=\"\\\xe9\n\xc3\",f=2 1000\nc,t=\xff f=3,s=\"\xff\" 1000\nd f=4 1000\n"
	var b Builder
	require.NoError(t, b.Decode(lineProtocol(t, "ms"), []byte(body), Rules{MaxT: 9000}))
	var names []string
	for _, s := range b.Series {
		names = append(names, s.Labels.String())
	}
	require.Equal(t, []string{`{__name__="e_f", t="\"é\""}`, `{__name__="a_f", t="é"}`, `{__name__="b_f"}`, `{__name__="d_f"}`}, names)
	require.Error(t, b.Invalid(), "a tag that is not UTF-8")
}

func TestAnIntegerIsStoredAsItWasSentOrRefused(t *testing.T) {
	if knownbug.Open(t, "E534", "it is rounded in silence") {
		return
	}
	const sent = 1<<53 + 1
	var b Builder
	require.NoError(t, b.Decode(lineProtocol(t, "ms"), fmt.Appendf(nil, "a f=%di 1000", sent), Rules{MaxT: 9000}))
	require.True(t, b.Invalid() != nil || int64(b.Series[0].Points[0].V) == sent, "it is rounded in silence")
}
