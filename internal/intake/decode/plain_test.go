package decode

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

// plainMessage encodes a TimeSeries that has one sample and nothing else.
func plainMessage(t testing.TB, point model.Point, labels ...string) []byte {
	series := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: point.T, Value: point.V}}}
	for pair := range slices.Chunk(labels, 2) {
		series.Labels = append(series.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
	}
	message, err := series.Marshal()
	require.NoError(t, err)
	return message
}

// tryShortcut offers a series to plainSeries1, and requires that it either changes nothing or does what timeSeries1
// does. Another series comes before and after, to show any state that is left behind.
func tryShortcut(t *testing.T, message []byte) (taken bool) {
	rules := Rules{MinT: 10, MaxT: 9000, MaxLabels: 3, MaxLabelBytes: 40}
	other := plainMessage(t, model.Point{T: 500, V: 1}, "__name__", "other")
	var got, want Builder
	require.NoError(t, got.Decode(func(_ []byte, b *Builder) error {
		require.NoError(t, timeSeries1(other, b))
		if taken = plainSeries1(message, b); taken {
			b.Series[1].Origin = 0
		}
		return timeSeries1(other, b)
	}, nil, rules))
	require.NoError(t, want.Decode(func(_ []byte, b *Builder) error {
		require.NoError(t, timeSeries1(other, b))
		if taken {
			require.NoError(t, timeSeries1(message, b))
		}
		return timeSeries1(other, b)
	}, nil, rules))
	require.NoError(t, want.Invalid())
	describe := func(b *Builder) string { return fmt.Sprint(b.Series, b.Points, b.Oldest, b.Newest, b.Size()) }
	require.Equal(t, describe(&want), describe(&got))
	return taken
}

func TestTheShortcutTakesOnlyPlainValidSeries(t *testing.T) {
	point := model.Point{T: 1000, V: 1.5}
	require.True(t, tryShortcut(t, plainMessage(t, point, "A", "1", "__name__", "m", "b", "2")))
	require.True(t, tryShortcut(t, plainMessage(t, model.Point{T: 9000}, "__name__", "m")), "a value of zero")
	for why, message := range map[string][]byte{
		"too old":         plainMessage(t, model.Point{T: 9, V: 1}, "__name__", "m"),
		"too new":         plainMessage(t, model.Point{T: 9001, V: 1}, "__name__", "m"),
		"no metric":       plainMessage(t, point, "a", "1"),
		"out of order":    plainMessage(t, point, "__name__", "m", "ab", "1", "aa", "2"),
		"a name twice":    plainMessage(t, point, "__name__", "m", "a", "1", "a", "2"),
		"an empty value":  plainMessage(t, point, "__name__", "m", "a", ""),
		"an empty name":   plainMessage(t, point, "", "1", "__name__", "m"),
		"too many labels": plainMessage(t, point, "__name__", "m", "a", "1", "b", "2", "c", "3"),
		"too long":        plainMessage(t, point, "__name__", strings.Repeat("m", 41)),
		"not UTF-8":       plainMessage(t, point, "__name__", "m\xff"),
	} {
		require.False(t, tryShortcut(t, message), why)
	}
}

func FuzzShortcut(f *testing.F) {
	f.Add(plainMessage(f, model.Point{T: 1000, V: 1.5}, "A", "1", "__name__", "m", "b", "2"))
	f.Fuzz(func(t *testing.T, message []byte) { tryShortcut(t, message) })
}

func BenchmarkShortcut(b *testing.B) {
	var messages [][]byte
	for _, s := range agentRequest(1) {
		messages = append(messages, plainMessage(b, s.samples[0], s.labels...))
	}
	for _, shortcut := range []bool{false, true} {
		b.Run(fmt.Sprint(shortcut), func(b *testing.B) {
			var builder Builder
			for b.Loop() {
				builder.Reset(Rules{MaxT: 1 << 50, MaxLabels: 64, MaxLabelBytes: 4096})
				for _, message := range messages {
					if !shortcut || !plainSeries1(message, &builder) {
						_ = timeSeries1(message, &builder)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(messages)), "ns/point")
		})
	}
}
