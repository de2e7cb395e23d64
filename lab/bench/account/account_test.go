package account

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergedPercentilesAreThoseOfAllDurations(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var all []time.Duration
	var merged Histogram
	for part := range 12 {
		// Each part has its own count and its own scale, so that no mean of percentiles would do.
		var h Histogram
		for range 100 << (part % 5) {
			d := time.Millisecond + time.Duration(rng.ExpFloat64()*float64(time.Millisecond<<part))
			h.Add(d, part == 0)
			all = append(all, d)
		}
		merged.merge(h)
	}
	slices.Sort(all)
	for _, percent := range []int64{50, 90, 99, 100} {
		exact := all[(int64(len(all))*percent+99)/100-1]
		require.GreaterOrEqual(t, merged.percentile(percent)+time.Microsecond, exact)
		require.LessOrEqual(t, float64(merged.percentile(percent)), growth*float64(exact))
	}
	require.EqualValues(t, 100, merged.Bad)
}

func TestAQueryIsDividedAlongItsLastCall(t *testing.T) {
	slow, err := WaitOf(130*time.Millisecond, json.RawMessage(`{
		"timings": {"execTotalTime": 0.12, "execQueueTime": 0.005, "probeTime": 0.01, "fetchTime": 0.1, "innerEvalTime": 0.005},
		"calls": [
			{"node": "stalled", "outcome": "cancelled", "start": 0.015, "took": 0.101},
			{"node": "quick", "outcome": "answered", "start": 0.015, "took": 0.002},
			{"node": "second", "outcome": "answered", "start": 0.055, "took": 0.06, "behind": 0.02, "queued": 0.04, "busy": 0.12}]}`))
	require.NoError(t, err)
	require.Equal(t, "second", slow.LastNode)
	var waits, other Waits
	for range 50 {
		waits.Add(Wait{Took: time.Millisecond, seconds: [waitKinds]float32{waitScan: 0.001}})
	}
	other.Add(slow)
	waits.merge(other)
	typical, slowest := waits.between(40, 60), waits.between(99, 100)
	require.InDeltaSlice(t, []float64{0, 0, 0, 0, 0, 0, 1, 0, 0}, typical[:], 0.01)
	require.InDeltaSlice(t, []float64{10, 10, 5, 40, 20, 10, 30, 0, 5}, slowest[:], 0.01)
}

// writeRun makes the files of a minute on four nodes. Node 2's host withholds half its cores, and its writes are slow for
// 20 s. Node 3 is back after a fault, answers from the 6th second, and is ready from the 36th, and has
// applied its log by the 46th. Node 1 evaluates no window for 30 s.
func writeRun(t *testing.T) (paths []string) {
	began, urls := time.Unix(1000, 0), []string{"http://a", "http://b", "http://c", "http://d"}
	write := func(name string, text []byte) {
		paths = append(paths, filepath.Join(t.TempDir(), name))
		require.NoError(t, os.WriteFile(paths[len(paths)-1], text, 0o644))
	}
	for node, url := range urls {
		var file bytes.Buffer
		packed := gzip.NewWriter(&file)
		for s := -2.0; s < 60; s += 2 {
			up := s + 1000
			v := map[string]float64{
				cpuBusy: 3 * up, cpuIdle: 5 * up, yardstick: 0.001, ready: 1, nodeStarted: 1, nodeCPU: 2 * up,
				nodeWork + `writes"}`: 3 * up, nodeWork + `network"}`: up,
				writeSeconds + `_bucket{le="+Inf"}`: 100 * up, writeSeconds + `_bucket{le="0.5"}`: 100 * up,
			}
			v["tidemark_rule_groups"], v[windowSeconds+"_count"] = 300, 10*up
			switch {
			case node == 1:
				v[windowSeconds+"_count"] -= 10 * min(s+2, 30)
			case node == 2:
				v[cpuWithheld], v[cpuIdle] = 4*up, up
				v[writeSeconds+`_bucket{le="0.5"}`] -= 50 * min(s, 18)
			case node == 3 && s >= 6:
				v[nodeStarted], v[nodeCPU] = 2, 2*(s+2)
				if s < 36 {
					delete(v, ready)
				}
				if s < 46 {
					v["tidemark_raft_unapplied_entries"] = 50_000
				}
			case node == 3 && s >= 0:
				v = map[string]float64{cpuBusy: 3 * up, cpuIdle: 5 * up}
			}
			require.NoError(t, json.NewEncoder(packed).Encode(sample{began.Add(time.Duration(s) * time.Second), url, v}))
		}
		require.NoError(t, packed.Flush()) // It was killed.
		write(fmt.Sprint(node, ".gz"), file.Bytes())
	}
	for number, took := range []time.Duration{10 * time.Millisecond, time.Second} {
		p := Phase{Name: "after kill", Span: Span{From: began, To: began.Add(time.Minute), Points: 600}, Returned: []int{3}}
		for range 1000 - 980*number {
			p.Add(Writes, took, false)
		}
		text, err := json.Marshal(map[string]Part{"part": {
			Number: number + 1, Of: 2, Nodes: urls, Totals: map[string]float64{"answers wrong": 2, OfferedPoints: 10},
			Phases:    []Phase{{Name: "fill", Span: Span{From: began.Add(-time.Minute), To: began}}, p},
			Stretches: []Span{{From: began.Add(20 * time.Second), To: began.Add(30 * time.Second), Backlog: float64(40 * number)}},
		}})
		require.NoError(t, err)
		write("part.json", text)
	}
	return paths
}

func merge(paths ...string) (string, error) {
	var out strings.Builder
	cmd := MergeCommand()
	cmd.SetArgs(paths)
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	err := cmd.Execute()
	return out.String(), err
}

func TestTheReportSaysWhoWasLastAndWhy(t *testing.T) {
	text, err := merge(writeRun(t)...)
	require.NoError(t, err)
	for _, line := range []string{
		"# 2 of 2 parts, and samples of 4 of 4 nodes",
		"| answers wrong | 4 |",
		"| writes | 1020 | 10.2 | 1006.7 | 1006.7 | 0 |",
		"| parts: senders within 10 s | 0 | 30 | 30 | part 2, with 50% of the points |",
		"| nodes: ready, and every replica led | 0 | 40 | 40 | node 3: the fault's victim |",
		"| nodes: 99% of writes within 500 ms | 0 | 20 | 20 | node 2: 4.0 cores withheld against 0.0",
		"| nodes: 99% of windows within 30 s | 0 | 30 | 30 | node 1: like the others, so it waited for them",
		"| nodes: under 10,000 entries to apply | 0 | 50 | 50 | node 3: the fault's victim |",
		"| Computing | 6.0 | 18.8 | writes 6.0 |",
		"| Other programs | 4.0 | 12.5 |",
		"| Withheld by the hosts | 4.0 | 12.5 |",
	} {
		require.Contains(t, text, line)
	}
}

func TestFilesThatDoNotBelongAreRefused(t *testing.T) {
	paths := writeRun(t)
	alone := filepath.Join(t.TempDir(), "alone.json")
	require.NoError(t, os.WriteFile(alone, []byte(`{"phases": []}`), 0o644))
	for want, args := range map[string][]string{
		"repeats a part":    append(paths, paths[4]),
		"at least one part": paths[:4],
		"which may be 1/1":  {alone},
	} {
		_, err := merge(args...)
		require.ErrorContains(t, err, want)
	}
}

func TestASampleHasTheMachineAndItsNode(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/-/ready" {
			stop()
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, "# HELP up 3\ntidemark_a{b=\"c d\"} 1.5e+03\n")
	}))
	defer node.Close()
	cmd, path := SampleCommand(), filepath.Join(t.TempDir(), "samples.gz")
	cmd.SetArgs([]string{"--url", node.URL, "--peer", node.Listener.Addr().String(), path})
	require.NoError(t, cmd.ExecuteContext(ctx))
	m, err := readSamples(path)
	require.NoError(t, err)
	last := m[len(m)-1]
	require.Equal(t, node.URL, last.Name)
	require.Equal(t, 1500.0, last.Values[`tidemark_a{b="c d"}`])
	require.Positive(t, last.Values[cpuBusy])
	require.Positive(t, last.Values[roundTrip])
	require.NotContains(t, last.Values, ready)
	require.NotContains(t, last.Values, "# HELP up")
}
