package rules

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func flowCases(t testing.TB) map[uint64]Flow {
	return map[uint64]Flow{
		1: mustParse(t, `{record: a, expr: load}, {alert: High, expr: 'a > 1'}, {record: b, expr: load}`).Flow(),
		2: mustParse(t, `{alert: Low, expr: 'rate(a[5m] offset 1m) < 1'}`).Flow(),
		3: mustParse(t, `{record: c, expr: '{__name__=~"b|x.+"}'}`).Flow(),
		4: mustParse(t, `{alert: Many, expr: 'count(ALERTS{alertname!="High"}) > 1'}`).Flow(),
		5: mustParse(t, ``).Flow(),
	}
}

func TestFlowsFromTheCatalogMakeTheSameGraph(t *testing.T) {
	flows := flowCases(t)
	decoded := map[uint64]Flow{}
	for id, f := range flows {
		got, err := DecodeFlow(f.Encode())
		require.NoError(t, err)
		require.Equal(t, f.Interval, got.Interval)
		require.Equal(t, f.keys, got.keys)
		decoded[id] = got
	}
	graph := NewGraph(decoded)
	for id, want := range map[uint64][]Dependency{1: nil, 2: {{ID: 1, Named: true}}, 3: {{ID: 1}}, 4: {{ID: 2}}, 5: nil} {
		require.Equal(t, want, NewGraph(flows).Dependencies(id))
		require.Equal(t, want, graph.Dependencies(id))
	}
}

func FuzzDecodeFlow(f *testing.F) {
	for _, flow := range flowCases(f) {
		f.Add(flow.Encode())
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if flow, err := DecodeFlow(b); err == nil {
			NewGraph(map[uint64]Flow{1: flow, 2: flow}).Dependencies(1)
		}
	})
}
