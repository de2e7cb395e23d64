package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/lab/fleet"
)

func execute(t *testing.T, args string) (report, error) {
	var out bytes.Buffer
	cmd := Command()
	cmd.SilenceUsage = true
	cmd.SetArgs(strings.Fields("--json --scale 0.0005 --qps 20 --warmup 0s --duration 2s " + args))
	cmd.SetOut(&out)
	cmd.SetErr(io.Discard)
	err := cmd.ExecuteContext(t.Context())
	var r report
	if out.Len() > 0 {
		require.NoError(t, json.Unmarshal(out.Bytes(), &r))
	}
	return r, err
}

func TestAWholeRun(t *testing.T) {
	r, err := execute(t, "--nodes 3 --partitions 16 --fill 10m --scenario restart,burst --scenario-duration 2s --recovery 1s"+
		" --binary "+clustertest.Binary(t)+" --data "+t.TempDir())
	require.NoError(t, err, r.Problems)
	require.Len(t, r.Phases, 6)
	require.Positive(t, r.Phases[1].Latencies[allQueries].Count)
	require.Positive(t, r.Phases[2].Figures["restart_seconds"])
	require.Positive(t, r.Phases[4].Figures["series_acknowledged"])
	require.Positive(t, r.Audits.Count)
	require.Positive(t, r.DiskBytes)

	var table strings.Builder
	r.print(&table)
	require.Contains(t, table.String(), "after restart")
	require.True(t, strings.HasSuffix(table.String(), "wrong=0 false=0 missed=0\n"))
}

func TestAZoneIsLostInASurgeAndEveryNodeRestarted(t *testing.T) {
	r, err := execute(t, "--nodes 3 --partitions 8 --fill 2m --scenario surge,rolling --scenario-duration 2s --recovery 1s"+
		" --binary "+clustertest.Binary(t)+" --data "+t.TempDir())
	require.NoError(t, err, r.Problems)
	require.Len(t, r.Recoveries, 2)
	require.Positive(t, r.Phases[2].Figures["offered_points_per_second"])
	require.Positive(t, r.Phases[4].Figures["restart_seconds"])
	require.Positive(t, r.Recoveries[1].Figures["query_p99"])
}

func TestEveryFormatGivesTheSameAnswers(t *testing.T) {
	for _, flags := range []string{"remote-write-2 --irregular", "otlp --irregular", "otlp-json", "influx", "otlp-grpc --tls --tokens", "datadog --interval 1s --tls"} {
		r, err := execute(t, "--nodes 1 --replicas 1 --partitions 8 --fill 5s --range 8s --interval 500ms --rules 0"+
			" --format "+flags+" --binary "+clustertest.Binary(t)+" --data "+t.TempDir())
		require.NoError(t, err, flags, r.Problems)
		require.Positive(t, r.Phases[1].PointsPerSecond, flags)
		require.Positive(t, r.Audits.Count, flags)
	}
}

func TestRecoveryEndsWithTheLastBadStretch(t *testing.T) {
	from, usual := time.Unix(1000, 0), latency{P99: 150}
	requests := func(spoil func(at time.Duration, e *event)) (events []event) {
		for at := time.Duration(0); at < time.Minute; at += 50 * time.Millisecond {
			e := event{at: from.Add(at).UnixNano(), took: 250 * time.Millisecond}
			spoil(at, &e)
			events = append(events, e)
		}
		return events
	}
	require.Zero(t, lastBadStretch(requests(func(at time.Duration, e *event) {
		if at%(5*time.Second) == 0 {
			e.took = time.Second
		}
	}), from, usual), "one in a hundred is slow in health too")
	require.Equal(t, from.Add(42*time.Second), lastBadStretch(requests(func(at time.Duration, e *event) {
		if at < 10*time.Second {
			e.took = time.Second
		} else if at > 41*time.Second && at <= 42*time.Second {
			e.outcome = refused
		}
	}), from, usual), "a relapse counts")
}

func TestPartsShareARunningClusterInStep(t *testing.T) {
	c := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8, Replicas: 1})
	var (
		reports [2]report
		parts   errgroup.Group
		dir     = t.TempDir()
	)
	for i, fill := range []string{"2m", "30m"} {
		parts.Go(func() (err error) {
			time.Sleep(time.Duration(i) * 3 * time.Second)
			reports[i], err = execute(t, fmt.Sprintf("--url %s --partitions 8 --fill %s --part %d/2 --timetable %s/%[3]d --audit-all"+
				" --scenario kill=1,zone=2 --victim 0 --zones 3 --recovery 1s", c.Nodes[0].URL, fill, i+1, dir))
			return err
		})
	}
	require.NoError(t, parts.Wait())
	require.True(t, reports[0].Phases[1].Began.After(reports[1].Phases[0].Began), "the first is measured only once the second has come")
	require.Positive(t, reports[0].Checked)
	require.Positive(t, reports[1].Checked)
	whole := fleet.New(fleet.StandIn(0.0005))
	require.Equal(t, whole.Series(), reports[0].Load.Series+reports[1].Load.Series)
	require.Equal(t, len(whole.Tenants), reports[0].Load.Tenants+reports[1].Load.Tenants)
	require.Equal(t, len(whole.Tenants), reports[0].Audits.Count+reports[1].Audits.Count)

	first, err := os.ReadFile(dir + "/1")
	require.NoError(t, err)
	second, err := os.ReadFile(dir + "/2")
	require.NoError(t, err)
	require.Equal(t, string(first), string(second))
	var from int64
	_, err = fmt.Sscan(string(first), &from)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("%d %d kill 0\n%d %d zone 0\n", from, from+1, from+2, from+4), string(first))
	for _, r := range reports {
		require.False(t, r.Phases[2].Began.Before(time.Unix(from-1, 0)), "the steady phase ends by the timetable")
		require.Len(t, r.Part.Phases, 6)
	}
}

func TestASystemThatForgetsFails(t *testing.T) {
	for answer, broken := range map[string]bool{
		`{"status":"success","data":{"result":[]}}`:                              true,
		`{"status":"success","data":{"result":[]},"warnings":["incomplete: 1"]}`: false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, answer) }))
		defer server.Close()
		r, err := execute(t, "--rules 0 --fill 10m --write-url "+server.URL+" --query-url "+server.URL)
		require.Equal(t, broken, err != nil, answer)
		require.Equal(t, broken, r.Audits.Wrong > 0)
		require.EqualValues(t, queryTimeout.Milliseconds(), r.Phases[1].Latencies[allQueries].P50)
	}
}

func TestAScenarioThatFailsStillLeavesAReport(t *testing.T) {
	c := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8, Replicas: 1})
	target, err := url.Parse(c.Nodes[0].URL)
	require.NoError(t, err)
	node := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/admin/tenants/") {
			_, _ = io.WriteString(w, "not JSON")
			return
		}
		node.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	r, err := execute(t, "--rules 0 --fill 1m --scenario burst --url "+proxy.URL)
	require.ErrorContains(t, err, "did not finish: scenario burst")
	require.Positive(t, r.Phases[1].Latencies[allQueries].Count)
	require.Positive(t, r.Audits.Count)
}

func TestARuleThatFailsIsReported(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"data":{"groups":[{"rules":[{"name":"Fine"},{"labels":{"window":"1"},"lastError":"max_series"},`+
			`{"name":"Large","query":"up","lastError":"too many series"}]}]}}`)
	}))
	defer node.Close()
	r := &run{options: options{rules: 2}, system: newSystem(options{}, []string{node.URL})}
	r.auditRules(t.Context(), &fleet.Tenant{ID: "a"})
	require.Len(t, r.failingRules.all(), 1)
	require.Contains(t, r.failingRules.problems()[0], "rule Large of a fails: too many series")
}

func TestAPartRestoresTheDefaultLimitsAfterThoseOfLargeTenants(t *testing.T) {
	calls := make(chan string, 10)
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		calls <- r.URL.Path + " " + string(body)
	}))
	defer node.Close()
	r := &run{options: options{scale: 30, part: part{1, 1}}, system: newSystem(options{}, []string{node.URL})}
	r.fleet = fleet.New(fleet.Config{Tenants: 1, Hosts: 50_000, Interval: 15 * time.Second})
	require.NoError(t, r.restoreLimits(t.Context()))
	require.Len(t, calls, 2)
	require.Equal(t, `/admin/tenants/team-0000 {"max_new_series_per_second":30000,"max_points_per_second":540000}`, <-calls)
	require.Contains(t, <-calls, `/admin/tenants/_default {"max_new_series_per_second":null`)
}

func TestTheBenchmarkSaysWhenItIsTheLimit(t *testing.T) {
	require.Empty(t, benchmarkLimit([]reading{{late: time.Millisecond, queued: 5}, {late: 15 * time.Millisecond, queued: 5}}))
	require.Contains(t, benchmarkLimit([]reading{{late: 20 * time.Millisecond}, {late: 40 * time.Millisecond}}), "waited 30ms for a core")
	require.Contains(t, benchmarkLimit([]reading{{queued: 5}, {queued: 12}}), "7 writes waited")
	starved := make([]reading, 360)
	for i := range starved {
		starved[i] = reading{at: time.UnixMilli(500 * int64(i)), withheld: 0.25 * float64(min(i, 20))}
	}
	require.Contains(t, benchmarkLimit(starved), "withheld 50%")
	require.Empty(t, benchmarkLimit(starved[10:]))
}

func TestBadFlagsAreExplained(t *testing.T) {
	for args, want := range map[string]string{
		"--scenario quake":                 "there is no scenario",
		"--scenario ingest":                "takes a rate",
		"--scenario rejoin --url http://a": "starts itself",
		"--scenario zone --zones 2":        "three --zones",
		"--scenario pause --nodes 1":       "--victim",
		"--part 3/2":                       "1/3, 2/3 and 3/3",
		"--part 1/2":                       "give --url",
		"--timetable t":                    "needs --part",
		"--mix galaxy=1":                   "--mix takes",
		"--write-url http://a/write":       "go together",
		"--rule-mix few":                   "the mixes are",
		"--fill 10s":                       "longer --fill",
	} {
		_, err := execute(t, args)
		require.ErrorContains(t, err, want, args)
	}
}

func TestPercentilesAreByNearestRank(t *testing.T) {
	var durations []time.Duration
	for ms := range time.Duration(200) {
		durations = append(durations, (200-ms)*time.Millisecond)
	}
	require.Equal(t, latency{Count: 200, P50: 100, P99: 198, Max: 200}, spread(durations))
	require.Equal(t, latency{Count: 3, P50: 2, P99: 3, Max: 3}, spread(durations[:3]))
}
