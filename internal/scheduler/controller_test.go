package scheduler_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/scheduler"
)

func TestAClassIsShortOnlyOnceAllLaterOnesAreDownToTheirGuarantees(t *testing.T) {
	for delay := time.Microsecond; delay < time.Minute; delay += delay/50 + 1 {
		for c := scheduler.LiveWrite; c <= scheduler.CatchUp; c++ {
			require.Positive(t, c.Window(delay, 1, 1))
			require.LessOrEqual(t, c.Window(2*delay, 1, 1), c.Window(delay, 1, 1))
			for later := c + 1; later < scheduler.CatchUp && c.Window(delay, 1, 1) < 1; later++ {
				require.Equal(t, later.Window(time.Hour, 1, 1), later.Window(delay, 1, 1), "classes %d and %d at %v", c, later, delay)
			}
		}
	}
}

// The model is a few nodes that share processors with one run queue. A piece of work takes several turns there, and a
// write also waits for a flush. The controller is the real one, and so is its average of the probe's waits.
const (
	modelCores          = 4
	turnsOfWork, turnOf = 4, time.Millisecond
	modelWriteBytes     = 1 << 20
)

type model struct {
	ctx   context.Context
	cores chan struct{}
	nodes []*scheduler.Scheduler
	done  [scheduler.CatchUp]atomic.Int64
	all   sync.WaitGroup
}

type modelMachine struct {
	scheduler.Idle
	probed *scheduler.Process
	nodes  int
}

func (m modelMachine) Had() float64 { return modelCores / float64(m.nodes) }

func (m modelMachine) Delay() time.Duration { return m.probed.Delay() }

func (m *model) run(d time.Duration) {
	m.cores <- struct{}{}
	time.Sleep(d)
	<-m.cores
}

func (m *model) addNode(of int) {
	machine := modelMachine{modelCores - 1, scheduler.NewProcess(), of}
	m.nodes = append(m.nodes, scheduler.New(clock.System(), machine, func() int64 { return 16 << 30 }))
	m.all.Go(func() {
		const every = 11 * time.Millisecond
		for clock.Sleep(m.ctx, every) {
			began := time.Now()
			m.run(0)
			machine.probed.NoteDelay(time.Since(began), every+time.Since(began))
		}
	})
}

func (m *model) do(ctx context.Context, s *scheduler.Scheduler, c scheduler.Class, tenant string) {
	var leave func()
	var err error
	switch c {
	case scheduler.LiveWrite:
		var permit scheduler.Permit
		permit, err = s.AdmitWrite(ctx, scheduler.Writer{Tenant: tenant}, modelWriteBytes)
		leave = permit.Release
	case scheduler.Dashboard:
		leave, err = s.AdmitQuery(ctx, tenant)
	default:
		leave, err = s.AdmitRules(ctx, tenant, c)
	}
	if err != nil {
		return
	}
	defer leave()
	for turn := range turnsOfWork {
		m.run(turnOf)
		if c == scheduler.LiveWrite && turn == 0 {
			const flush = time.Second / 16
			time.Sleep(time.Until(time.Now().Truncate(flush).Add(flush)))
		}
	}
	m.done[c].Add(1)
}

var modelClasses = []scheduler.Class{scheduler.LiveWrite, scheduler.CurrentWindow, scheduler.Dashboard, scheduler.EarlyPass, scheduler.OldWindow}

// offer asks for so much of the processors for each class, and returns how much each got once that had settled.
// Whatever still waits at the end is given up.
func (m *model) offer(seed uint64, demand []float64) (got []float64) {
	const settling, measured = time.Second, 4 * time.Second
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	capacity := modelCores / (turnsOfWork * turnOf).Seconds()
	for i, c := range modelClasses {
		rng := rand.New(rand.NewPCG(seed, uint64(c)))
		m.all.Go(func() {
			for clock.Sleep(ctx, time.Duration(rng.ExpFloat64()/(demand[i]*capacity)*float64(time.Second))) {
				node, tenant := m.nodes[rng.IntN(len(m.nodes))], fmt.Sprint(rng.IntN(50))
				m.all.Go(func() { m.do(ctx, node, c, tenant) })
			}
		})
	}
	time.Sleep(settling)
	for _, c := range modelClasses {
		m.done[c].Store(0)
	}
	time.Sleep(measured)
	for _, c := range modelClasses {
		got = append(got, float64(m.done[c].Load())/capacity/measured.Seconds())
	}
	return got
}

// The oracle gives dashboards their assured starts, and then each class in turn all that it asks for of what is left. The
// controller may fall short of that by the guarantees of the later classes. Each node's loads follow each other, so the test also shows that none outlasts its cause.
func TestTheProcessorsGoToTheClassesInOrder(t *testing.T) {
	const slack = 0.2
	for nodes := 1; nodes <= 3; nodes++ {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			m := &model{ctx: ctx, cores: make(chan struct{}, modelCores)}
			defer m.all.Wait()
			defer cancel()
			for range nodes {
				m.addNode(nodes)
			}
			// Each class in turn is the one that does not fit. The last load fits as a whole.
			for short := range len(modelClasses) + 1 {
				rng := rand.New(rand.NewPCG(uint64(nodes), uint64(short)))
				var demand []float64
				for i := range modelClasses {
					demand = append(demand, (0.4+0.4*rng.Float64())/float64(max(short, 1)))
					if i >= short {
						demand[i] = 1 + rng.Float64()/2
					}
				}
				got := m.offer(uint64(short), demand)
				t.Logf("%d nodes: asked %.2f, got %.2f", nodes, demand, got)
				asked, served := 0.0, 0.0
				assured := min(demand[2], float64(min(nodes*(modelCores-1), modelCores))*40*(turnsOfWork*turnOf).Seconds()/modelCores)
				require.Greater(t, got[2], 0.8*assured, "dashboards")
				for i := range modelClasses {
					asked, served = asked+demand[i], served+got[i]
					left := 1.0
					if modelClasses[i] < scheduler.Dashboard {
						left -= assured
					}
					require.Greater(t, served, min(asked, left)-slack, "the first %d classes", i+1)
					require.Positive(t, got[i], "class %d starves", modelClasses[i])
					if i < short {
						require.Greater(t, got[i], 0.8*demand[i], "class %d fits", modelClasses[i])
					}
				}
				require.Greater(t, served, 0.9*min(asked, 1), "processors were idle while work waited")
			}
		})
	}
}
