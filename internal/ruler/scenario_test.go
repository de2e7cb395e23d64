package ruler

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
)

// TestScenarios runs the scripts in testdata. Times are seconds since the start,
// lateness is 15 s, and node p begins as the leader of partition p. The commands:
//
//	agents             lines of "SERIES FROM-TO=VALUE ...": a point every second, then a stale marker
//	put owner=P        creates or replaces the group that follows
//	delete NAME        deletes a group
//	run to=T           lets time pass, and prints what changed at the Alertmanagers, a and b
//	fail WHAT...       puts out of order: agents, queries, sandbox and kernels (for queries of the metric costly), answers, writes, room, log, acks, posts, a, b; cut, for the last node's network;
//	                   or sender, which holds the tenant and keeps back the series with the label late="yes"
//	                   or speed, so that each query of a group's own windows takes 2 s
//	                   or bug-in-rule and bug-in-batch (for queries of the metric costly), bug-in-group and bug-in-delivery, which panic
//	                   or bug-in-engine, a panic in queries of the metric costly that the query engine recovers from
//	                   or suspicion, so that a rule which reads costly_too is left alone after a crash that may not be its own
//	mend WHAT...       the opposite
//	arrive             lets the requests through that hung while posts failed
//	elect p=P node=N   moves a leadership; with "unaware" the old leader is not told
//	step node=N by=S   sets a node's wall clock S seconds ahead of the truth
//	date by=S          does so for every node, and for the partitions' clocks
//	restart            restarts every node
//	status             prints what the last node reports of each group
//	limit max_series=N  sets that limit, before any group is put
//	queries            prints how many queries the rules have made since it last did, where a batch is one
//	points             prints the stored points of the selector that follows
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		bubble.Test(t, func(t *testing.T) {
			destinations := []string{"http://a"}
			if strings.Contains(path, "alertmanagers") {
				destinations = append(destinations, "http://b")
			}
			w := newWorld(t, destinations...)
			datadriven.RunTest(t, path, w.command)
		})
	})
}

func (w *world) command(t *testing.T, d *datadriven.TestData) string {
	number := func(key string) (n int) { d.MaybeScanArgs(t, key, &n); return n }
	switch d.Cmd {
	case "agents":
		w.send(d.Input)
	case "put":
		w.load(d.Input, number("owner"))
	case "delete":
		w.delete(d.CmdArgs[0].Key)
	case "run":
		return w.runTo(number("to"))
	case "fail", "mend":
		for _, arg := range d.CmdArgs {
			w.fail(arg.Key, d.Cmd == "fail")
		}
	case "limit":
		w.tenant.Settings.MaxSeries = number("max_series")
	case "queries":
		if n := w.confirming.Swap(0); n > 0 {
			return fmt.Sprintf("%d, and %d to confirm changes\n", w.queries.Swap(0), n)
		}
		return fmt.Sprintln(w.queries.Swap(0))
	case "arrive":
		w.arrive()
	case "elect":
		w.elect(number("p"), number("node"), d.HasArg("unaware"))
	case "step":
		w.nodes[number("node")].clock.step.Store(int64(number("by")) * int64(time.Second))
	case "date":
		for _, n := range w.nodes {
			n.clock.step.Store(int64(number("by")) * int64(time.Second))
		}
		now, by := time.Now().UnixMilli(), int64(number("by"))*1000
		w.leapt.Store(new(timeline.Timeline{Now: now + w.ahead.Swap(by)}.Then(now + by)))
	case "restart":
		for i := range nodes {
			w.restart(i)
		}
	case "status":
		return w.status()
	case "points":
		return w.points(d.Input)
	default:
		d.Fatalf(t, "unknown command %s", d.Cmd)
	}
	return ""
}

func (w *world) send(script string) {
	for line := range strings.Lines(script) {
		fields := strings.Fields(line)
		metric, err := query.Parser().ParseMetric(fields[0])
		require.NoError(w.t, err)
		ls := model.FromPrometheus(metric)
		var from, to int64
		for _, span := range fields[1:] {
			var v float64
			_, err := fmt.Sscanf(span, "%d-%d=%g", &from, &to, &v)
			require.NoError(w.t, err)
			for s := from; s < to; s++ {
				w.store(w.sent, ls, w.epoch+s*1000, v)
			}
		}
		w.store(w.sent, ls, w.epoch+to*1000, math.Float64frombits(value.StaleNaN))
	}
}

func (w *world) load(text string, owner int) {
	g, err := rules.Parse([]byte(text))
	require.NoError(w.t, err)
	w.put(g.Name, text, model.Partition(owner))
}

// runTo stops half a tick after the second, so that no command races with a scheduler.
func (w *world) runTo(second int) string {
	time.Sleep(time.Until(time.UnixMilli(w.epoch + int64(second)*1000).Add(tick / 2)))
	synctest.Wait()
	w.heardMu.Lock()
	defer w.heardMu.Unlock()
	slices.SortStableFunc(w.heard, func(a, b event) int { return cmp.Compare(a.alert, b.alert) })
	var out strings.Builder
	for _, e := range w.heard {
		fmt.Fprintln(&out, e.alert, e.text)
	}
	w.heard = nil
	return out.String()
}

// runUntilHeard is runTo, but stops soon after the Alertmanagers have heard a text.
func (w *world) runUntilHeard(text string, second int) (pages string) {
	for at := int(time.Now().UnixMilli()-w.epoch) / 1000; at < second && !strings.Contains(pages, text); {
		at = min(at+10, second)
		pages += w.runTo(at)
	}
	return pages
}

func (w *world) status() string {
	var out strings.Builder
	for _, g := range w.nodes[nodes-1].scheduler.Status(w.t.Context(), w.RuleGroups("")) {
		fmt.Fprintf(&out, "%s: next window %s", g.Source.Name, w.format(g.Next))
		if g.Wait != nil {
			fmt.Fprintf(&out, ", waits for %v", g.Wait)
		}
		parsed, _ := rules.Parse(g.Source.YAML.Bytes())
		for _, r := range parsed.Rules {
			if text := g.Rules[r.Key].Error; text != "" {
				fmt.Fprintf(&out, "\n  %s fails: %s", r.Name, text)
			}
			for _, a := range g.Rules[r.Key].Alerts {
				fmt.Fprintf(&out, "\n  %s %s, active since %s, value %g", a.Labels, rules.State(a), w.format(a.ActiveAt), a.Value)
			}
		}
		out.WriteString("\n")
	}
	return out.String()
}

func (w *world) points(selector string) string {
	matchers, err := query.Parser().ParseMetricSelector(selector)
	require.NoError(w.t, err)
	var out strings.Builder
	for _, s := range w.find(matchers) {
		out.WriteString(s.Metric.String())
		for _, p := range s.Floats {
			text := strconv.FormatFloat(p.F, 'f', -1, 64)
			if value.IsStaleNaN(p.F) {
				text = "stale"
			}
			fmt.Fprintf(&out, " %s=%s", w.format(p.T), text)
		}
		out.WriteString("\n")
	}
	return out.String()
}

// Whatever goes wrong, and for however long, the same pages arrive and the same
// points are recorded as when nothing does.
func TestFaultsChangeOnlyWhenThingsHappen(t *testing.T) {
	history := func(t *testing.T, faults *rand.Rand) (text string) {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a", "http://b")
			w.send(`load{host="x"} 0-40=1 40-70=9 70-100=1 100-108=9 108-150=1 150-400=9` + "\n" + `load{host="y",late="yes"} 0-90=2 90-120=8`)
			w.load("{name: sums, interval: 3s, rules: [{record: total, expr: sum(load)}, {record: both, expr: total + sum(tally)}]}", 0)
			w.load("{name: loop, interval: 5s, rules: [{record: tally, expr: count(total) or vector(0)}]}", 1)
			w.load(`{name: pages, interval: 4s, rules: [
				{alert: High, expr: load > 5, for: 8s, keep_firing_for: 4s}, {alert: Gap, expr: "absent_over_time(total[4s])"},
				{alert: Sum, expr: both > 10}, {alert: Gone, expr: count(load) < 2}]}`, 1)
			w.load("{name: hosts, interval: 3s, rules: [{record: peak, expr: 'max by (host) (max_over_time(load[3s]))'}]}", 0)
			w.load("{name: peaks, interval: 2s, rules: [{alert: Peak, expr: peak > 5, for: 2s}, {alert: Calm, expr: 'avg by (host) (load) < 5'}]}", 1)
			w.load("{name: meta, interval: 2s, rules: [{alert: Many, expr: 'count(ALERTS{alertstate=\"firing\",alertname!~\"Calm|Peak\"}) > 1'}]}", 0)
			time.Sleep(time.Second)
			troubles := []string{"agents", "sender", "sender", "queries", "answers", "writes", "log", "acks", "a", "b"}
			for faults != nil && time.Now().UnixMilli() < w.epoch+200_000 {
				time.Sleep(time.Duration(faults.Int64N(int64(3 * time.Second))))
				switch faults.IntN(5) {
				case 0:
					w.elect(faults.IntN(partitions), faults.IntN(nodes), faults.IntN(2) == 0)
				case 1:
					w.restart(faults.IntN(nodes))
				default:
					w.fail(troubles[faults.IntN(len(troubles))], faults.IntN(4) == 0)
				}
			}
			for _, what := range troubles {
				w.fail(what, false)
			}
			text = w.runTo(360) + w.points(`{__name__=~"total|both|tally|peak|ALERTS"}`)
		})
		return text
	}
	want := history(t, nil)
	require.Contains(t, want, "Many{} resolved")
	require.NotContains(t, want, "Gap")
	for seed := range uint64(16) {
		require.Equal(t, want, history(t, rand.New(rand.NewPCG(seed, 0))), "seed %d", seed)
	}
}
