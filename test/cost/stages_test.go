package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/pprof/profile"
	"github.com/stretchr/testify/require"
)

func TestTheCoresOfAllNodesAreDividedAsTheProfileIs(t *testing.T) {
	sampled := &profile.Profile{SampleType: []*profile.ValueType{{Type: "samples"}}}
	add := func(count int64, stack ...string) {
		sample := &profile.Sample{Value: []int64{count}}
		for _, name := range stack {
			f := &profile.Function{ID: uint64(len(sampled.Function) + 1), Name: "github.com/harborlight/tidemark/internal/" + name}
			at := &profile.Location{ID: f.ID, Line: []profile.Line{{Function: f}}}
			sampled.Function, sampled.Location, sample.Location = append(sampled.Function, f), append(sampled.Location, at), append(sample.Location, at)
		}
		sampled.Sample = append(sampled.Sample, sample)
	}
	add(3, "intake/decode.RemoteWrite1", "api/writeapi.handlers.accept")
	add(1, "api/writeapi.handlers.accept")
	dir := t.TempDir()
	var encoded strings.Builder
	require.NoError(t, sampled.Write(&encoded))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "steady.cpu.pprof"), []byte(encoded.String()), 0o600))
	const report = `{"phases": [{"name": "fill", "cores": 9}, {"name": "steady", "cores": 4, "latencies": {"queries": {"p99_ms": 30}}}]}`
	require.NoError(t, os.WriteFile(filepath.Join(dir, "report.json"), []byte(report), 0o600))

	before, err := readMeasurement(dir)
	require.NoError(t, err)
	after := before
	after.Cores = 2
	var table strings.Builder
	require.NoError(t, printTable(&table, before, after))
	for _, row := range []string{`Decoding and hashing +3.00 +1.50 +0.50`, `HTTP and admission +1.00 +0.50`, `Dashboard p99, ms +30.00 +30.00 +1.00`} {
		require.Regexp(t, row, table.String())
	}
}
