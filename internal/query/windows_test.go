package query_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

var ruleSeeds = flag.Uint64("rule-seeds", 2, "how many histories TestARulesAnswersKeepTheirBits tries")

var longRules = []string{
	`rate(n[20m])`,
	`sum by (zone) (rate(n{host=~"1.*"}[20m])) / sum by (zone) (rate(n[20m]))`,
	`increase(n[10m] offset 3m)`,
	`resets(n[20m])`,
	`rate(n[2m]) + rate(n[5m])`,
	`changes(level[15m])`,
	`delta(n[15m])`,
	`count_over_time(n[15m])`,
	`ts_of_last_over_time(n[15m])`,
	`first_over_time(n[15m]) + last_over_time(n[15m])`,
	`absent_over_time(n{host="3"}[6m])`,
	`max_over_time(rate(n[10m])[2m:30s])`,
	`rate(paired[10m])`,
	`increase(n[20m]) > 4500 and increase(n[1m]) > 250`,
	`(resets(n[20m]) > 1 and on (zone) max by (zone) (level) > 2) or (changes(level[15m]) > 2 and resets(n[2m]) > 0)`,
}

// ruleHistory writes what longRules read.
type ruleHistory struct {
	world
	rng            *rand.Rand
	totals, levels [12]float64
}

func (h *ruleHistory) scrape(now int64) {
	var batch []model.Series
	for host := range h.totals {
		h.totals[host] += math.Round(h.rng.Float64()*10_000) / 100
		at, v := now-h.rng.Int64N(50), h.totals[host]
		switch n := h.rng.IntN(1000); {
		case n < 5:
			h.totals[host] = 0
		case n < 10:
			h.levels[host]++
		case n < 20:
			v = math.Float64frombits(value.StaleNaN)
		case n < 25:
			at -= h.rng.Int64N(1_200_000)
		case n < 60 || (host == 3 && now/480_000%3 == 0):
			continue
		}
		add := func(metric string, v float64, more ...string) {
			l := model.FromStrings(append(more, "__name__", metric, "host", fmt.Sprint(host), "zone", fmt.Sprint(host%3))...)
			batch = append(batch, model.Series{Labels: l, Points: []model.Point{{T: at, V: v}}})
		}
		add("n", v)
		add("level", h.levels[host])
		if add("paired", v, model.HalfLabel, "a"); now > epoch+900_000 && host < 3 {
			add("paired", v+1, model.HalfLabel, "b")
		}
	}
	h.WriteFrom(shard.Origin{At: now}, "t", batch...)
}

// upset returns the node that leads the group from now on.
func (h *ruleHistory) upset(now int64, leader int) int {
	switch n := h.rng.IntN(100); {
	case n < 5:
		h.Forget(now - 120_000)
		h.Snapshot()
	case n < 7:
		from := now - h.rng.Int64N(1_200_000)
		host := labels.MustNewMatcher(labels.MatchEqual, "host", fmt.Sprint(h.rng.IntN(len(h.totals))))
		h.Delete(shard.Deletion{ID: h.rng.Uint64(), Tenant: "t", Selectors: [][]*labels.Matcher{{host}}, MinT: from, MaxT: from + 100_000})
	case n < 10:
		p := model.Partition(h.rng.IntN(partitions))
		h.Holders(p)[h.rng.IntN(3)].Reopen(p)
	case n < 20:
		for _, node := range h.Nodes {
			node.Set(querytest.Healthy)
		}
		leader = []int{leader, h.rng.IntN(len(h.Nodes))}[n%2]
		faults := []querytest.Fault{querytest.Healthy, querytest.Killed, querytest.Paused, querytest.Behind, querytest.Unaware}
		h.Nodes[(leader+1+h.rng.IntN(5))%6].Set(faults[h.rng.IntN(len(faults))])
	}
	return leader
}

func prepareAll(t *testing.T, exprs []string) (all []*query.Prepared) {
	for _, expr := range exprs {
		p, err := query.Prepare(expr)
		require.NoError(t, err)
		all = append(all, p)
	}
	return all
}

// evaluateGroup does as the ruler does.
func (w world) evaluateGroup(n *querytest.Node, group []*query.Prepared, start, end time.Time) []*query.Answer {
	o := query.Options{Background: true, Group: 1}
	var requests []query.Request
	for _, p := range group {
		requests = append(requests, query.Request{Expr: p, Start: start, End: end, Step: min(end.Sub(start), 30*time.Second)})
	}
	answers := n.EvaluateBatch(w.Context(), "t", requests, o)
	for i, q := range requests {
		if answers[i] == nil {
			var err error
			answers[i], err = n.EvaluateRange(w.Context(), "t", q.Expr, start, end, q.Step, o)
			require.NoError(w, err)
		}
	}
	return answers
}

func TestARulesAnswersKeepTheirBits(t *testing.T) {
	for seed := range *ruleSeeds {
		simulate(t, func(w world) {
			h := &ruleHistory{world: w, rng: rand.New(rand.NewPCG(seed, 5))}
			group, plain := prepareAll(t, longRules), prepareAll(t, longRules)
			leader, next := 0, int64(epoch+600_000)
			var read, kept int64
			for now := int64(epoch); now < epoch+50*60_000; now += 15_000 {
				h.scrape(now)
				leader = h.upset(now, leader)
				time.Sleep(15 * time.Second)
				if now < next+15_000 || h.rng.IntN(3) == 0 {
					continue
				}
				start, end := time.UnixMilli(next), time.UnixMilli(next+(now-15_000-next)/30_000*30_000)
				next = end.UnixMilli() + 30_000
				for i, got := range w.evaluateGroup(w.Nodes[leader], group, start, end) {
					want, err := w.Nodes[leader].EvaluateRange(w.Context(), "t", plain[i], start, end, min(end.Sub(start), 30*time.Second), query.Options{NoCache: true})
					require.NoError(w, err)
					require.True(w, want.Complete && got.Complete)
					require.Equal(w, bitsOf(&promql.Result{Value: want.Value}), bitsOf(&promql.Result{Value: got.Value}), "seed %d: %s at %d", seed, longRules[i], now-epoch)
				}
				alone, err := w.Nodes[leader].Evaluate(w.Context(), "t", group[0], end, query.Options{Background: true, Group: 1})
				require.NoError(w, err)
				read, kept = read+alone.Stats.Points, kept+alone.Stats.KeptPoints
			}
			require.Greater(w, kept, read/2)
		})
	}
}

func TestKeptWindowsCountAgainstTheLimitOnPoints(t *testing.T) {
	simulateWith(t, 0, func(s *tenant.Settings) { s.MaxQueryPoints = 100 * hosts }, func(w world) {
		rule := prepareAll(t, []string{"sum(rate(n[1h]))"})[0]
		for i := range int64(101) {
			w.writeAll("n", epoch+i*15_000, float64(i))
			at, o := time.UnixMilli(epoch+i*15_000), query.Options{Background: true, Group: 1}
			inBatch := w.Nodes[0].EvaluateBatch(w.Context(), "t", []query.Request{{Expr: rule, Start: at, End: at}}, o)[0]
			_, err := w.Nodes[0].Evaluate(w.Context(), "t", rule, at, o)
			require.Equal(w, i == 100, err != nil, "%d: %v", i, err)
			require.Equal(w, i == 100, inBatch == nil)
		}
	})
}
