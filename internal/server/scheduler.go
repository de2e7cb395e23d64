package server

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/server/worktime"
	"github.com/harborlight/tidemark/internal/shard"
)

// A node measures its memory every measureEvery, and less often while no client asks anything of it.
const measureEvery, measureIdleEvery = 100 * time.Millisecond, 500 * time.Millisecond

// assembleScheduler creates what shares the node's processors and memory between writes, queries and rules.
func (n *node) assembleScheduler() {
	machine := scheduler.NewProcess()
	n.machine = machine
	n.budget = budget.New(n.env.clock, n.cfg.MemoryBytes, func() int64 { return n.cfg.MemoryBytes - n.memory.Used() })
	n.scheduler = scheduler.New(n.env.clock, machine, n.budget.Writes.Size)
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_processor_pressure",
		Help: "The fraction of the time, lately, in which runnable work had to wait for a processor. Floods are slowed as it rises.",
	}, machine.LastPressure)
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_processor_delay_seconds",
		Help: "How long runnable work has lately had to wait for a processor. As it rises, the less urgent classes of work are held back.",
	}, func() float64 { return machine.Delay().Seconds() })
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_processor_speed",
		Help: "The fraction of its processors' time that this node has lately been able to get. Its host or other programs took the rest.",
	}, machine.Speed)
	n.workTime = worktime.New(n.metrics, machine.Used)
	n.tasks = append(n.tasks, machine.Run, machine.RunSpeed, n.workTime.Run, func(ctx context.Context) error {
		for interval := measureEvery; clock.Poll(ctx, interval); {
			n.memory.SetPressure(machine.LastingPressure())
			n.memory.Measure()
			interval = measureIdleEvery
			if machine.InUse() {
				interval = measureEvery
			}
		}
		return nil
	})
}

// weight is how much of a node's usual work this one should be given. It is 1 unless the node is slow beside its peers.
func (n *node) weight() float64 { return cmp.Or(n.host.Weights()[n.self.ID], 1) }

// weightForClients is what the node asks of a load balancer. Any node can take a request, so a full one asks for less too.
func (n *node) weightForClients() float64 { return n.weight() * n.machine.Headroom() }

// overloaded reports whether the node has had more work than it can do, for some seconds.
func (n *node) overloaded() bool { return n.machine.Overloaded() || n.scheduler.Writes().Stands() }

// chargeSeriesEvery is how often the budget learns what the series in memory cost.
const chargeSeriesEvery = time.Second

// chargeSeries keeps the budget told of that. It is apart from measuring the memory, which must not wait for a shard's lock.
func (n *node) chargeSeries(store *shard.Store) {
	n.store = store
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		for clock.Poll(ctx, chargeSeriesEvery) {
			n.chargeOwed()
			store.KeepSpare(!n.budget.NeedsHoldings())
			if n.budget.NeedsHoldings() {
				n.budget.SetHoldings(store.Holdings())
			} else {
				n.budget.SetHoldings(nil)
			}
		}
		return nil
	})
}
