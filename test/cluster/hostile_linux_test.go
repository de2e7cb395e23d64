package cluster

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

var (
	hostileSeed    = flag.Uint64("hostile.seed", 1, "the first seed of TestRandomHostileQueries")
	hostileQueries = flag.Int("hostile.queries", 200, "how many queries it asks")
	hostileOverrun = flag.Duration("hostile.overrun", 0, "on a quiet machine, how long a query may outlive its timeout; 0 is not checked")
)

const hostileMemory = 384 << 20

// target is one node under attack. It is killed if it passes its --memory, so that it can't take the machine with it.
type target struct {
	*localcluster.Node
	peak atomic.Uint64
}

func startTarget(t *testing.T, args ...string) *target {
	args = append(args, fmt.Sprintf("--memory=%dMiB", hostileMemory>>20))
	// The race detector's own memory would be most of what is resident.
	c := clustertest.Start(t, localcluster.Config{Binary: clustertest.Build(t), Nodes: 1, Partitions: 4, Args: func(int) []string { return args }})
	n := &target{Node: c.Nodes[0]}
	pid := n.PID()
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ; t.Context().Err() == nil && n.peak.Load() <= hostileMemory; time.Sleep(5 * time.Millisecond) {
			n.peak.Store(max(n.peak.Load(), residentWithChildren(pid)))
		}
		if n.peak.Load() > hostileMemory {
			t.Errorf("the node and its children had %d MiB resident", n.peak.Load()>>20)
			n.Kill()
		}
	})
	t.Cleanup(func() {
		watcher.Wait()
		t.Logf("at most %d of %d MiB were resident", n.peak.Load()>>20, hostileMemory>>20)
	})
	return n
}

func childrenOf(pid int) (children []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		for field := range strings.FieldsSeq(string(text)) {
			child, _ := strconv.Atoi(field)
			children = append(children, child)
		}
	}
	return children
}

func statusOf(pid int) procfs.ProcStatus {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStatus{}
	}
	status, _ := process.NewStatus()
	return status
}

func cpuSecondsOf(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return stat.CPUTime()
}

// residentWithChildren counts the program's text once, since they all share it.
func residentWithChildren(pid int) uint64 {
	total := statusOf(pid).VmRSS
	for _, child := range childrenOf(pid) {
		// Until it has replaced its program, a child shows its parent's memory.
		if command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", child)); strings.Contains(string(command), "--sandbox") {
			total += statusOf(child).RssAnon
		}
	}
	return total
}

func (n *target) query(tenant string, form url.Values) answer {
	path := "/api/v1/query"
	if form.Has("step") {
		path += "_range"
	}
	return call("POST", n.URL+path, form.Encode(), "X-Scope-OrgID", tenant, "Content-Type", "application/x-www-form-urlencoded")
}

func (n *target) log(t require.TestingT) string {
	text, err := os.ReadFile(n.Log())
	require.NoError(t, err)
	return string(text)
}

var (
	longName = `count(last_over_time(count_values("` + strings.Repeat("x", 100_000) + `", vector(time()))[1d:1s]))`
	longJoin = `count(last_over_time(label_join(count_values("v", vector(time())), "j", "` + strings.Repeat("x", 200_000) + `", "v", "v")[1d:1s]))`
	// endless takes hours, and so much memory that a tenant's share of a target has room for only one.
	endless = `max_over_time(mad_over_time(vector(time())[100s:1ms])[100s:1ms])`
	// endlessAndSmall takes minutes, and that share has room for two.
	endlessAndSmall = `max_over_time(mad_over_time(sin(vector(time() * 1000))[10s:1ms])[40s:1ms])`
)

func TestQueriesThatWouldFillANodeAreRefused(t *testing.T) {
	t.Parallel()
	n := startTarget(t)
	var attackers sync.WaitGroup
	for i := range 12 {
		attackers.Go(func() {
			a := n.query(fmt.Sprint("culprit", i%2), url.Values{"query": {[]string{longName, longJoin, "max_over_time(vector(1)[1y:1ms])"}[i%3]}})
			assert.Equal(t, http.StatusUnprocessableEntity, a.status, a.body)
			assert.Contains(t, a.body, "limit memory:")
		})
	}
	attackers.Wait()
	require.Contains(t, n.log(t), "tenant=culprit0")
	require.Contains(t, n.query("culprit0", url.Values{"query": {`count(count_values("v", vector(1)))`}}).body, `"success"`)
}

func TestQueriesThatNeverEndHoldUpNoOtherTenantAndDieWithTheNode(t *testing.T) {
	t.Parallel()
	n := startTarget(t)
	a := n.query("culprit", url.Values{"query": {endless}, "timeout": {"0.2"}})
	require.Contains(t, a.body, "limit timeout:")
	require.Empty(t, childrenOf(n.PID()))

	var ended atomic.Int64
	for range 20 {
		go func() {
			n.query("culprit", url.Values{"query": {endlessAndSmall}})
			ended.Add(1)
		}()
	}
	eventually(t, func(t *assert.CollectT) {
		busy := slices.DeleteFunc(childrenOf(n.PID()), func(pid int) bool { return cpuSecondsOf(pid) < 0.3 })
		require.GreaterOrEqual(t, len(busy), 2)
	})
	require.Contains(t, n.query("neighbour", url.Values{"query": {`count_values("v", vector(1))`}}).body, `"success"`)
	require.Zero(t, ended.Load())

	children := childrenOf(n.PID())
	n.Kill()
	eventually(t, func(t *assert.CollectT) {
		for _, child := range children {
			require.Zero(t, statusOf(child).VmRSS)
		}
	})
}

func TestARuleThatWouldFillANodeIsSetAside(t *testing.T) {
	t.Parallel()
	var heard sync.Map
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		for _, name := range []string{"TidemarkRuleSetAside", "Innocent"} {
			if strings.Contains(string(body), name) {
				heard.Store(name, true)
			}
		}
	}))
	defer alertmanager.Close()
	n := startTarget(t, "--alertmanager", alertmanager.URL)
	decode[any](t, call("PUT", n.URL+"/admin/tenants/culprit", `{"max_query_seconds": 3, "lateness_seconds": 1}`))
	group := fmt.Sprintf("name: g\ninterval: 1s\nrules:\n- {alert: Large, expr: '%s'}\n- {alert: Slow, expr: '%s'}\n- {alert: Innocent, expr: 'vector(1)'}\n", longName, endless)
	a := call("POST", n.URL+"/prometheus/config/v1/rules/ns", group, "X-Scope-OrgID", "culprit")
	require.Equal(t, 2, a.status/100, a.body)

	eventually(t, func(t *assert.CollectT) {
		for _, name := range []string{"TidemarkRuleSetAside", "Innocent"} {
			_, ok := heard.Load(name)
			require.True(t, ok || !n.Running(), name)
		}
	})
	rules := call("GET", n.URL+"/api/v1/rules", "", "X-Scope-OrgID", "culprit").body
	require.Contains(t, rules, "set aside: query over the limit memory:")
	require.Contains(t, rules, "set aside: query over the limit max_query_seconds:")
	require.Contains(t, call("GET", n.URL+"/metrics", "").body, `tidemark_rules_set_aside_total{tenant="culprit"} 2`)
	require.Equal(t, 2, strings.Count(n.log(t), `"a rule was set aside" tenant=culprit`))
}

// TestRandomHostileQueries asks well-formed queries with extreme arguments, four at a time, of awkward data.
// Each must be answered or refused, and the node must stay within its memory.
func TestRandomHostileQueries(t *testing.T) {
	t.Parallel()
	const timeout = 300 * time.Millisecond
	n, now := startTarget(t), time.Now()
	tenants := []string{"a", "b"}
	for _, tenant := range tenants {
		body := remoteWrite(awkwardSeries(now)...)
		eventually(t, func(t *assert.CollectT) {
			a := post(n.URL, body, "X-Scope-OrgID", tenant)
			require.Equal(t, 2, a.status/100, a.body)
		})
	}

	var mu sync.Mutex
	outcomes, slowest := map[string]int{}, time.Duration(0)
	var next atomic.Uint64
	var attackers sync.WaitGroup
	for attacker := range 4 {
		attackers.Go(func() {
			for i := next.Add(1) - 1; i < uint64(*hostileQueries) && !t.Failed(); i = next.Add(1) - 1 {
				seed := *hostileSeed + i
				form := grammar{rand.New(rand.NewPCG(seed, 0))}.request(now)
				form.Set("timeout", fmt.Sprint(timeout.Seconds()))
				began := time.Now()
				a := n.query(tenants[attacker%2], form)
				took := time.Since(began)

				blame := fmt.Sprintf("seed %d took %v: %.300s: %.300s", seed, took, form.Get("query"), a.body)
				assert.Contains(t, []int{200, 400, 422, 503}, a.status, blame)
				assert.NotContains(t, a.body[:min(len(a.body), 300)], "process", blame)
				assert.True(t, *hostileOverrun == 0 || took < timeout+*hostileOverrun, blame)
				_, limit, _ := strings.Cut(a.body, "over the limit ")
				limit, _, _ = strings.Cut(limit, ":")
				mu.Lock()
				outcomes[strings.TrimSpace(fmt.Sprint(a.status, " ", limit))]++
				slowest = max(slowest, took)
				mu.Unlock()
			}
		})
	}
	attackers.Wait()
	t.Logf("outcomes: %v; the slowest took %v", outcomes, slowest)
	require.Positive(t, outcomes["200"])
	require.NotContains(t, n.log(t), "a query met a bug")
}

func awkwardSeries(now time.Time) (all []prompb.TimeSeries) {
	add := func(name string, count, points, labelBytes int) {
		for i := range count {
			s := prompb.TimeSeries{Labels: []prompb.Label{
				{Name: "__name__", Value: name}, {Name: "instance", Value: fmt.Sprintf("%0*d", labelBytes, i)},
				{Name: "job", Value: "j"}, {Name: "le", Value: fmt.Sprint(i % 10)},
			}}
			for p := range points {
				at := now.UnixMilli() - int64(points-p)*100
				if name != "native" {
					s.Samples = append(s.Samples, prompb.Sample{Timestamp: at, Value: float64(i*points + p)})
					continue
				}
				deltas := make([]int64, 100)
				deltas[0] = int64(p + 1)
				s.Histograms = append(s.Histograms, prompb.Histogram{
					Timestamp: at, Schema: 8, Count: &prompb.Histogram_CountInt{CountInt: uint64(100 * (p + 1))},
					PositiveSpans: []prompb.BucketSpan{{Offset: int32(i * 100), Length: 100}}, PositiveDeltas: deltas,
				})
			}
			all = append(all, s)
		}
	}
	add("many", 1000, 2, 1)
	add("dense", 3, 2000, 1)
	add("wide", 100, 5, 2000)
	add("native", 20, 10, 1)
	add("target_info", 10, 2, 1)
	return all
}

// grammar makes expressions from the parser's own list of functions, so that it covers those that Prometheus adds.
type grammar struct{ *rand.Rand }

func (g grammar) oneOf(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g grammar) request(now time.Time) url.Values {
	form := url.Values{"query": {g.vector(1 + g.IntN(5))}, "time": {fmt.Sprint(now.Unix())}}
	if g.IntN(2) == 0 {
		step, steps := []float64{0.001, 1, 60}[g.IntN(3)], []float64{2, 240, 10_000}[g.IntN(3)]
		form.Set("start", fmt.Sprintf("%.3f", float64(now.Unix())-step*steps))
		form.Set("end", fmt.Sprint(now.Unix()))
		form.Set("step", fmt.Sprint(step))
	}
	if g.IntN(4) == 0 {
		form.Set("lookback_delta", "1y")
	}
	return form
}

func (g grammar) selector() string {
	return g.oneOf("many", "dense", "wide", "native", "none", `{job="j"}`)
}

func (g grammar) modifier() string {
	return g.oneOf("", "", "", "", " @ end()", " offset 1s", " offset -1h")
}

func (g grammar) labels() string {
	return g.oneOf("()", "(job)", "(instance)", "(le, job)", "(v)", "("+strings.Repeat("x", 20_000)+")")
}

func (g grammar) text() string {
	long := g.oneOf("x", "$1", "$0", "(.*)", "a?")
	return strconv.Quote(g.oneOf("v", "instance", "instance", "le", "(.*)", strings.Repeat(long, 100), strings.Repeat(long, 15_000)))
}

func (g grammar) scalar(depth int) string {
	if depth > 0 && g.IntN(4) == 0 {
		return "scalar(" + g.vector(depth-1) + ")"
	}
	return g.oneOf("0.5", "0.5", "2", "-1", "1e9", "1e308", "NaN", "Inf", "time()")
}

func (g grammar) matrix(depth int) string {
	window := g.oneOf("1s", "5m", "5m", "1h", "1d", "100y")
	if depth <= 0 || g.IntN(4) == 0 {
		return g.selector() + "[" + window + "]" + g.modifier()
	}
	return "(" + g.vector(depth-1) + ")[" + window + ":" + g.oneOf("1ms", "100ms", "1s", "1m", "") + "]" + g.modifier()
}

func (g grammar) vector(depth int) string {
	if depth <= 0 {
		return g.oneOf(g.selector()+g.modifier(), g.selector(), "vector(time())")
	}
	inner := g.vector(depth - 1)
	switch g.IntN(10) {
	case 0:
		return g.oneOf("sum", "avg", "stddev", "count", "max") + g.oneOf(" by ", " without ") + g.labels() + " (" + inner + ")"
	case 1:
		return g.oneOf("topk", "quantile", "limitk", "limit_ratio") + " by " + g.labels() + " (" + g.scalar(depth-1) + ", " + inner + ")"
	case 2:
		return "count_values(" + g.text() + ", " + inner + ")"
	case 3:
		matching := g.oneOf("", " on "+g.labels(), " ignoring "+g.labels()+" group_left (instance)", " on () group_right (v)", " fill(0)")
		return "(" + inner + ") " + g.oneOf("+", "*", ">", "== bool") + matching + " (" + g.vector(depth-1) + ")"
	case 4:
		// A chain repeats its operand, as a few bytes of text can.
		operator := " " + g.oneOf("or", "unless", "+") + " "
		return "(" + strings.Repeat("("+inner+")"+operator, min(g.IntN(60), 20_000/len(inner))) + "(" + inner + "))"
	case 5:
		return g.call(parser.Functions[g.oneOf("label_replace", "label_join", "info", "sort", "last_over_time", "quantile_over_time")], depth)
	}
	f := parser.Functions[g.oneOf(slices.Sorted(maps.Keys(parser.Functions))...)]
	if f.ReturnType == parser.ValueTypeScalar {
		return "vector(" + g.call(f, depth) + ")"
	}
	return g.call(f, depth)
}

func (g grammar) call(f *parser.Function, depth int) string {
	kinds := slices.Clone(f.ArgTypes)
	if f.Name == "info" {
		kinds = kinds[:1]
	}
	for extra := g.IntN(8); f.Variadic < 0 && extra > 0; extra-- {
		kinds = append(kinds, kinds[len(kinds)-1])
	}
	args := make([]string, len(kinds))
	for i, kind := range kinds {
		switch kind {
		case parser.ValueTypeVector:
			args[i] = g.vector(depth - 1)
		case parser.ValueTypeMatrix:
			args[i] = g.matrix(depth)
		case parser.ValueTypeScalar:
			args[i] = g.scalar(depth - 1)
		default:
			args[i] = g.text()
		}
	}
	return f.Name + "(" + strings.Join(args, ", ") + ")"
}
