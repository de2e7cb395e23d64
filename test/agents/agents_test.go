//go:build agents

package agents

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// A sender is one kind of agent, in a tenant of its own.
type sender struct {
	start func(r *rig, token string)
	// gap is an alert that only a missing point can fire, and totals are what queries must come to.
	gap    string
	totals map[string]float64
}

func python(kind string, address func(*rig) string) func(*rig, string) {
	return func(r *rig, token string) {
		r.run(nil, filepath.Join(programs, "python/bin/python"), "testdata/senders.py", kind, address(r), token)
	}
}

func datadogURL(r *rig) string { return "http://" + r.http + "/datadog" }

func senders() map[string]sender {
	orders := map[string]float64{"increase(orders[1h])": 60}
	return map[string]sender{
		"datadog1":  {python("datadog1", datadogURL), "absent_over_time(alive[20s])", orders},
		"datadog2":  {python("datadog2", datadogURL), "absent_over_time(alive[20s])", orders},
		"sdk":       {python("sdk", func(r *rig) string { return r.grpc }), "absent_over_time(alive[1m])", map[string]float64{"orders": 60}},
		"collector": {startCollector, "absent_over_time(alive[10s])", orders},
		"forwarder": {startForwarders, "(sum(count_over_time(alive[10s])) or vector(0)) < 3", map[string]float64{
			"sum(increase(orders[1h]))":                                    3 * 15 * 7,
			"histogram_count(sum(increase(latency[1h])))":                  3 * 15 * 100,
			"histogram_sum(sum(increase(latency[1h])))":                    3 * 15 * 5050,
			"round(histogram_quantile(0.295, sum(increase(latency[1h]))))": 30,
			`{"cpu.load", host="a", region="eu", service="shop"}`:          0.7,
		}},
		"telegraf": {startRelay, "absent_over_time(system_load1[15s])", map[string]float64{
			`count_over_time({"servers.a.load_value"}[1h])`: 60,
			`sum_over_time({"servers.a.load_value"}[1h])`:   59 * 60 / 2,
		}},
	}
}

func startCollector(r *rig, token string) {
	address := localcluster.FreeAddress()
	r.run(nil, filepath.Join(programs, "collector"), "--config", r.file(`
receivers: {otlp: {protocols: {grpc: {endpoint: %q}}}}
exporters: {otlp_grpc: {endpoint: %q, tls: {insecure: true}, headers: {authorization: Bearer %s}}}
service:
  telemetry: {metrics: {level: none}}
  pipelines: {metrics: {receivers: [otlp], exporters: [otlp_grpc]}}
`, address, r.grpc, token))
	r.dial(address)
	r.run([]string{"OTEL_EXPORTER_OTLP_METRICS_TEMPORALITY_PREFERENCE=delta"},
		filepath.Join(programs, "python/bin/python"), "testdata/senders.py", "sdk", address, "none")
}

func startForwarders(r *rig, token string) {
	for _, host := range []string{"a", "b", "c"} {
		r.run(nil, filepath.Join(programs, "forwarder"), "-url", datadogURL(r), "-key", token, "-host", host, "-buckets", "15")
	}
}

// startRelay adds inputs.system to the relay, for its string.
func startRelay(r *rig, token string) {
	graphite := localcluster.FreeAddress()
	r.run([]string{"TIDEMARK_URL=http://" + r.http, "TIDEMARK_TOKEN=" + token, "GRAPHITE_ADDRESS=" + graphite},
		filepath.Join(programs, "telegraf"), "--config", "../../deploy/telegraf-relay.conf", "--config", r.file("[[inputs.system]]"))
	lines := r.dial(graphite)
	go func() {
		for i := range 60 {
			time.Sleep(time.Second)
			fmt.Fprintln(lines, "servers.a.load", i, time.Now().Unix())
		}
	}()
}

func TestANodeIsKilled(t *testing.T) {
	t.Parallel()
	play(t, slowChecks, senders(), func(r *rig) { r.cluster.Nodes[0].Kill() })
}

// A sender of gRPC has kept to the first node, and must not be awaited as if it knew no other.
func TestNodesAreRestartedInTurn(t *testing.T) {
	t.Parallel()
	t.Run("prompt", func(t *testing.T) { restartInTurn(t, promptChecks, "source_") })
	// This balancer lets nothing through for 13 s, so every source is silent for a while.
	t.Run("slow", func(t *testing.T) { restartInTurn(t, slowChecks, "the only node") })
}

func restartInTurn(t *testing.T, checks, unwanted string) {
	t.Parallel()
	play(t, checks, senders(), func(r *rig) {
		furthest := map[string]time.Duration{}
		watch := func(seconds int) {
			for range seconds {
				time.Sleep(time.Second)
				for _, tenant := range []string{"sdk", "collector", "datadog2"} {
					var answer map[string]any
					r.call(t, tenant, "GET", "/api/v1/watermark", "", &answer)
					assert.NotContains(t, fmt.Sprint(answer), unwanted, tenant)
					furthest[tenant] = max(furthest[tenant], time.Since(time.Unix(int64(answer["watermark"].(float64)), 0)))
				}
			}
		}
		for i, n := range r.cluster.Nodes {
			r.asked = r.cluster.Nodes[(i+1)%3]
			n.Stop()
			watch(15)
			require.NoError(t, n.Restart(t.Context()))
			watch(15)
		}
		t.Log("the watermarks were behind by at most", furthest)
	})
}

// Each agent reaches its longest backoff. An SDK keeps nothing for so long.
func TestAllNodesAreDownForMinutes(t *testing.T) {
	t.Parallel()
	all := senders()
	delete(all, "sdk")
	play(t, slowChecks, all, func(r *rig) {
		r.cluster.Kill()
		time.Sleep(150 * time.Second)
		for _, n := range r.cluster.Nodes {
			require.NoError(t, n.Start())
		}
	})
}

func play(t *testing.T, checks string, all map[string]sender, fault func(*rig)) {
	r := newRig(t, checks)
	for tenant, s := range all {
		var issued struct{ Token string }
		r.call(t, tenant, "POST", "/admin/tokens", fmt.Sprintf(`{"tenant": %q, "scopes": ["write"]}`, tenant), &issued)
		s.start(r, issued.Token)
	}
	// The rules judge the time from when all senders are surely running. Passed shows that they have judged the fault's.
	running := time.Now().Add(25 * time.Second).Unix()
	for tenant, s := range all {
		r.call(t, tenant, "POST", "/prometheus/config/v1/rules/agents", fmt.Sprintf(`{name: g, interval: 5s, rules: [
			{alert: Gap, expr: '(%s) and on() vector(time()) > %d', labels: {sender: %s}},
			{alert: Passed, expr: 'vector(time()) > %d unless on() (%[1]s)', labels: {sender: %[3]s}}]}`, s.gap, running, tenant, running+170), nil)
	}
	time.Sleep(40 * time.Second)
	fault(r)
	for tenant, s := range all {
		assert.EventuallyWithT(t, func(t *assert.CollectT) {
			require.True(t, r.hasPaged("Passed", tenant))
			for expr, want := range s.totals {
				assert.Equal(t, fmt.Sprint(want), r.value(t, tenant, expr), expr)
			}
		}, max(time.Until(time.Unix(running+600, 0)), 10*time.Second), time.Second, tenant)
		assert.False(t, r.hasPaged("Gap", tenant), "%s was paged for late data", tenant)
	}
}
