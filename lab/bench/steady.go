package bench

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
)

// These scenarios are there to show that a cluster recovers by itself. recovery.go judges that.

const (
	defaultZones = 3
	// A surge has this many times the dashboards of the steady phase, and twice its writes.
	surgeOfDashboards = 4
)

func (a *scenarioRun) loseZone() error {
	if a.running() {
		return nil
	}
	err := a.killZone()
	end, _ := a.during.Deadline()
	a.phase.Figures["restart_seconds"] = round(time.Since(end).Seconds())
	return err
}

// killZone kills the victim's zone, and starts its nodes again together.
func (a *scenarioRun) killZone() error {
	var nodes errgroup.Group
	for _, node := range a.phase.victims {
		nodes.Go(func() error {
			a.servers.nodes()[node].Kill()
			<-a.during.Done()
			return a.restart(node)
		})
	}
	return nodes.Wait()
}

// surgeWithoutZone doubles the writes through other tenants, with as many requests again as the fleet makes.
func (a *scenarioRun) surgeWithoutZone() error {
	f := a.intruders("doubling", len(a.plan)+101, 50, len(a.fleet.Hosts)/5, fleet.PointsPerSecond(a.fleet.Hosts))
	if err := a.widen(f); err != nil {
		return err
	}
	var parts errgroup.Group
	parts.Go(a.killZone)
	parts.Go(func() error {
		a.read(a.during, (surgeOfDashboards-1)*a.qps, a.deck)
		return nil
	})
	a.pour(a.during, f, agents.Config{})
	return parts.Wait()
}

// roll restarts the nodes as docs/operating.md says: each cleanly, and the next as soon as it is ready.
func (a *scenarioRun) roll() error {
	for node, n := range a.servers.nodes() {
		readAgain := a.system.avoid(node)
		n.Stop()
		began := time.Now()
		if err := a.restart(node); err != nil {
			return err
		}
		readAgain()
		a.phase.Figures["restart_seconds"] = max(a.phase.Figures["restart_seconds"], round(time.Since(began).Seconds()))
	}
	return nil
}

func (a *scenarioRun) restart(node int) error {
	ctx, cancel := context.WithTimeout(a.ctx, 5*time.Minute)
	defer cancel()
	return a.servers.restart(ctx, node)
}

func (a *scenarioRun) slow() error {
	const period = 50 * time.Millisecond
	running := period / 10
	if a.rate > 0 {
		running = time.Duration(min(1, a.rate) * float64(period))
	}
	return a.freeze(a.victim, period-running, running)
}

// slowMachines stands for hosts that withhold half of some machines' time, a few milliseconds at once.
func (a *scenarioRun) slowMachines() error {
	const slice = 10 * time.Millisecond
	var nodes errgroup.Group
	for node := 0; node < a.nodes; node += 6 {
		nodes.Go(func() error { return a.freeze(node, slice, slice) })
	}
	return nodes.Wait()
}

// victimsOf returns the nodes that a scenario takes out or slows down for all of its phase.
func (r *run) victimsOf(s step) []int {
	switch {
	case s.needs&zoned != 0 && r.running():
		return r.servers.zoneOf(r.victim, len(r.urls))
	case s.needs&zoned != 0:
		return slices.DeleteFunc(r.servers.zoneOf(r.victim, r.nodes), func(node int) bool { return !r.servers.nodes()[node].Running() })
	case s.needs&fault != 0:
		return []int{r.victim}
	}
	return nil
}
