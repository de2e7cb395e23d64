//go:build e2e

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// gaps are conditions that hold on any gap in the exporter's points, and on nothing else.
var gaps = map[string]string{
	"NoData": "absent_over_time(load[8s])",
	"Count":  fmt.Sprintf("count(count_over_time(load[8s])) < %d", hosts),
	"Sum":    fmt.Sprintf("sum(last_over_time(load[8s])) < %d", hosts),
	"Ratio":  "count(last_over_time(load[8s])) / count(load) < 1",
}

func gapRules() string {
	group := "name: gaps\ninterval: 2s\nrules:\n"
	for name, expr := range gaps {
		group += fmt.Sprintf("  - {alert: %s, expr: %q}\n", name, expr)
	}
	return group
}

// A site is a stock Prometheus that writes through HAProxy into three nodes, which page through Alertmanager.
type site struct {
	*localcluster.Cluster
	t        *testing.T
	url      string
	exporter *exporter
	pager    *pager
	crowd    *crowd // nil without -crowd
}

func startSite(t *testing.T, groupInterval time.Duration) *site {
	s := &site{t: t, exporter: startExporter(t), pager: startPager(t, groupInterval)}
	if *crowdSeries > 0 {
		s.Cluster, s.crowd = startCrowdedCluster(t, s.pager.url)
	} else {
		s.Cluster = clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16, Alertmanagers: []string{s.pager.url}})
	}
	s.url = startHAProxy(t, s.Cluster)
	startPrometheus(t, "hosts", s.exporter, s.url)
	await(t, "the first points", func() bool { return len(s.query("count(load)")) > 0 })
	return s
}

func (s *site) get(path string, into any) bool {
	status, answer := call("GET", s.url+path, "")
	return status == http.StatusOK && json.Unmarshal([]byte(answer), into) == nil
}

type result struct{ Values [][2]any }

func (s *site) query(expr string) []result {
	var answer struct{ Data struct{ Result []result } }
	s.get("/api/v1/query?partial_response=false&query="+url.QueryEscape(expr), &answer)
	return answer.Data.Result
}

func putRules(t *testing.T, node, group string) {
	var status int
	var answer string
	await(t, "the catalog to answer", func() bool {
		status, answer = call("POST", node+"/prometheus/config/v1/rules/e2e", group)
		return status != http.StatusServiceUnavailable
	})
	require.Equal(t, http.StatusAccepted, status, answer)
}

type group struct {
	Name  string
	Rules []struct {
		Alerts []struct {
			State    string
			ActiveAt time.Time
		}
	}
	Tidemark struct {
		Partition        int
		EvaluatedThrough float64 `json:"evaluated_through"`
	}
}

func (s *site) awaitGroup(name, what string, done func(group) bool) (found group) {
	s.t.Helper()
	await(s.t, name+" to be "+what, func() bool {
		var answer struct{ Data struct{ Groups []group } }
		if !s.get("/api/v1/rules?rule_group[]="+name, &answer) || len(answer.Data.Groups) != 1 {
			return false
		}
		found = answer.Data.Groups[0]
		return done(found)
	})
	return found
}

// catchUp waits until the groups have been evaluated up to the present, and what came of that has had time to arrive.
func (s *site) catchUp(names ...string) {
	s.t.Helper()
	now := float64(time.Now().Unix())
	for _, name := range names {
		s.awaitGroup(name, "caught up", func(g group) bool { return g.Tidemark.EvaluatedThrough > now })
	}
}

func (s *site) leaderOf(partition int) (leader *localcluster.Node) {
	await(s.t, "a leader", func() bool {
		var partitions []struct {
			ID     int
			Leader string
		}
		s.get("/admin/partitions", &partitions)
		for _, p := range partitions {
			if i := slices.IndexFunc(s.Nodes, func(n *localcluster.Node) bool { return n.ID() == p.Leader }); p.ID == partition && i >= 0 {
				leader = s.Nodes[i]
			}
		}
		return leader != nil
	})
	return leader
}

func (s *site) startAll() {
	for _, n := range s.Nodes {
		require.NoError(s.t, n.Start())
	}
	require.NoError(s.t, s.WaitReady(s.t.Context()))
}

func (s *site) stall(partition int, d time.Duration) {
	s.crowd.expect(d)
	status, answer := call("POST", s.Nodes[0].URL+"/admin/faults", fmt.Sprintf(`{"stall_partition": %d, "seconds": %g}`, partition, d.Seconds()))
	require.Equal(s.t, 2, status/100, answer)
}

// startControl evaluates the gaps as other systems do, a fixed delay behind the clock on whatever a node has.
// The delay is the default lateness. The function that it returns stops it, and names the rules that fired.
func (s *site) startControl() (stop func() []string) {
	const delay = 15 * time.Second
	ctx, cancel := context.WithCancel(s.t.Context())
	fired, from := map[string]bool{}, time.Now()
	var running sync.WaitGroup
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			window := time.Now().Add(-delay)
			for name, expr := range gaps {
				var answer struct{ Data struct{ Result []result } }
				_, text := call("GET", fmt.Sprintf("%s/api/v1/query?time=%d&query=%s", s.Nodes[0].URL, window.Unix(), url.QueryEscape(expr)), "")
				if json.Unmarshal([]byte(text), &answer) == nil && len(answer.Data.Result) > 0 && window.After(from) {
					fired[name] = true
				}
			}
		}
	})
	return func() []string {
		cancel()
		running.Wait()
		return slices.Sorted(maps.Keys(fired))
	}
}

func TestFromPrometheusToAPage(t *testing.T) {
	t.Parallel()
	pager, exporter := startPager(t, time.Second), startExporter(t)
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Alertmanagers: []string{pager.url}})
	startPrometheus(t, "steady", exporter, c.Nodes[0].URL)
	stopSender := startPrometheus(t, "doomed", exporter, c.Nodes[0].URL)

	promtool := program(t, "promtool")
	await(t, "promtool to read both senders' points", func() bool {
		out, _ := exec.Command(promtool, "query", "instant", c.Nodes[1].URL, "sum(load)").Output()
		return strings.HasPrefix(string(out), fmt.Sprintf("{} => %d @", 2*hosts))
	})
	putRules(t, c.Nodes[2].URL, `
name: senders
interval: 2s
rules:
  - alert: NoData
    expr: absent_over_time(up{job="steady"}[10s]) or absent_over_time(up{job="doomed"}[10s])
    annotations: {summary: "{{ $labels.job }} is silent"}
  - {alert: Evaluating, expr: vector(1)}
`)
	pager.await(t, "Evaluating firing")

	stopped := time.Now()
	stopSender()
	page := pager.await(t, "NoData firing")
	require.Equal(t, map[string]string{"alertname": "NoData", "job": "doomed", "tenant": "default"}, page.Labels)
	require.Equal(t, "doomed is silent", page.Annotations["summary"])
	require.True(t, page.StartsAt.After(stopped), "the alert is about a time when the sender still ran")
	require.Equal(t, []string{"Evaluating firing", "NoData firing"}, pager.history())
}

func TestAnOutagePagesOnlyForARealBreach(t *testing.T) {
	t.Parallel()
	const outage = 90 * time.Second
	for name, begin := range map[string]func(*site) (end func()){
		"every node is killed": func(s *site) func() { s.Kill(); return s.startAll },
		"one partition stalls": func(s *site) func() {
			var tenant struct {
				Partitions []int `json:"partition_ids"`
			}
			require.True(s.t, s.get("/admin/tenants/default", &tenant))
			s.stall(tenant.Partitions[0], outage)
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Always keeps Alertmanager's group open, so that a new alert has to last until the group's next turn.
			s := startSite(t, 15*time.Second)
			putRules(t, s.url, gapRules())
			putRules(t, s.url, "{name: real, interval: 2s, rules: [{alert: Always, expr: vector(1)}, {alert: High, expr: load > 5}]}")
			s.pager.await(t, "Always firing")
			control := s.startControl()

			end := begin(s)
			time.Sleep(outage / 3)
			breached := time.Now()
			s.exporter.extra.Store(9)
			time.Sleep(outage / 3)
			s.exporter.extra.Store(0)
			time.Sleep(outage / 3)
			end()
			ended := time.Now()

			page := s.pager.await(t, "High firing")
			t.Logf("paged %v after the outage", time.Since(ended).Round(time.Second))
			require.WithinRange(t, page.StartsAt, breached.Add(-time.Second), ended)
			s.pager.await(t, "High resolved")
			s.catchUp("gaps", "real")
			require.Equal(t, []string{"Always firing", "High firing", "High resolved"}, s.pager.history())
			falsePages := control()
			t.Logf("a fixed delay would have paged falsely for %v", falsePages)
			if name == "one partition stalls" { // A control that was down too races with the sender's next retry.
				require.NotEmpty(t, falsePages, "the outage would not have fooled a fixed delay, so it proves nothing")
			}
		})
	}
}

func TestAnAlertOutlivesItsNodeAndItsCluster(t *testing.T) {
	t.Parallel()
	s := startSite(t, time.Second)
	s.exporter.extra.Store(9)
	putRules(t, s.url, gapRules())
	putRules(t, s.url, "{name: slow, interval: 2s, rules: [{alert: High, expr: load > 5, for: 40s}]}")
	pending := s.awaitGroup("slow", "pending", func(g group) bool { return len(g.Rules[0].Alerts) > 0 })
	require.Equal(t, "pending", pending.Rules[0].Alerts[0].State)

	evaluator := s.leaderOf(pending.Tidemark.Partition)
	evaluator.Kill()
	page := s.pager.await(t, "High firing")
	require.Equal(t, 40*time.Second, page.StartsAt.Sub(pending.Rules[0].Alerts[0].ActiveAt), "the count of \"for\" was disturbed")

	s.Kill()
	s.startAll()
	s.catchUp("gaps", "slow")
	require.Equal(t, []string{"High firing"}, s.pager.history())

	s.exporter.extra.Store(0)
	s.pager.await(t, "High resolved")
	require.Equal(t, []string{"High firing", "High resolved"}, s.pager.history())
}

func TestAReaderOfARecordingRuleCatchesUpBehindIt(t *testing.T) {
	t.Parallel()
	s := startSite(t, time.Second)
	// The recorder has five times the windows to make up, and must write in each.
	putRules(t, s.url, "{name: recorder, interval: 1s, rules: [{record: 'load:sum', expr: 'sum(last_over_time(load[8s]))'}]}")
	names := []string{"recorder"}
	for i := range 4 {
		names = append(names, fmt.Sprint("reader", i))
		putRules(t, s.url, fmt.Sprintf(`{name: reader%d, interval: 5s, rules: [
			{alert: Gap, expr: "absent_over_time(load:sum[1s])"}, {alert: Short, expr: "load:sum < %d"}]}`, i, hosts))
	}
	s.catchUp(names...)

	s.Kill()
	time.Sleep(30 * time.Second)
	s.startAll()
	s.catchUp(names...)
	require.Empty(t, s.pager.history())

	recorded := s.query("load:sum[1h]")
	require.Len(t, recorded, 1)
	points := recorded[0].Values
	require.Greater(t, len(points), 30)
	for i := range points[1:] {
		require.InDelta(t, 1, points[i+1][0].(float64)-points[i][0].(float64), 0.0005, "a window was skipped or repeated")
	}
}
