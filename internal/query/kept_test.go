package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The other random tests select too few series for a selection to be kept.
func TestQueriesOfKeptSelectionsMatchPrometheus(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		d := dice{rand.New(rand.NewPCG(seed, 9))}
		cluster := querytest.New(t, querytest.Config{Nodes: 1, Partitions: 2, DeferAbove: 2})
		cluster.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 1 + int(seed) })
		var fleet []model.Series
		for host := range 300 {
			of := func(name string) model.Labels {
				return model.FromStrings(model.MetricName, name, "host", fmt.Sprint("h", host), "Zone", fmt.Sprint("z", host%3), "rack", fmt.Sprint(host/2))
			}
			fleet = append(fleet, d.floats(of("requests_total"), true, false), d.floats(of("cpu.load"), false, false))
		}
		compareFleet(t, cluster, fleet, d, 60, dice.ofKeptSelections)
	}
}

func (d dice) ofKeptSelections() question {
	q := d.question()
	series := d.of("cpu.load", "cpu.load offset 1m", "rate(requests_total[3m])", "cpu.load * 2", "max_over_time(cpu.load[5m:1m])", `{__name__=~"cpu.load|requests_total"}`)
	joined := d.of("", "", "", ` and on (rack) cpu.load{Zone="z1"}`, ` unless on (host) cpu.load{rack=~"1.*"}`,
		` * on (host, Zone) cpu.load{rack=~"1.?"}`, ` > on (rack) max by (rack) (cpu.load{rack="7"})`)
	q.expr = fmt.Sprintf("%s %s (%s%s)", d.of("sum", "count", "max"), d.of("", "by (Zone)", "by (host)"), series, joined)
	return q
}
