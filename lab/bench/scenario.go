package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/panel"
)

// A scenario upsets the system for one phase, and puts things right in the next.
type scenario struct {
	name, help string
	needs      requirement
	// play does its harm until a.during ends. It may then take its time to undo it.
	play func(a *scenarioRun) error
}

type requirement uint16

const (
	fault     requirement = 1 << iota // it befalls the victim
	restarts                          // the benchmark must have started the nodes
	noisy                             // it is the noisy tenant's doing
	history                           // of the noisy tenant
	byHand                            // where the benchmark cannot reach the nodes, whoever runs it does the harm
	byCommand                         // where the benchmark has not started the nodes, it needs commands to kill and start one
	ownAPI                            // Tidemark's, for rules or for its members
	rate                              // it takes one, after "="
	backlog                           // it leaves one, and is over only when that has been sent
	lived                             // the cluster must have a --history
	zoned                             // it befalls the victim's zone
	untimed                           // its phase lasts until it is done
	seconds                           // it may take the length of its phase, after "="
	shared                            // all parts have the same noisy tenant
)

func scenarios() []scenario {
	return []scenario{
		{"kill", "a node is killed, and started again afterwards", fault | restarts | byHand | seconds, func(a *scenarioRun) error { return a.crash(scenarioOvertime, false) }},
		{"restart", "a node is killed, and started again after 10 s", fault | restarts, func(a *scenarioRun) error { return a.crash(10*time.Second, false) }},
		{"rejoin", "a node is killed, and returns after 10 s with an empty disk", fault | restarts, func(a *scenarioRun) error { return a.crash(10*time.Second, true) }},
		{"quick-restart", "a node is killed, and started again after 5 s", fault | byCommand, (*scenarioRun).quickRestart},
		{"crash-loop", "the same once a minute", fault | byCommand, (*scenarioRun).crashLoop},
		{"zone", "the victim's zone is killed, and started again afterwards", fault | restarts | zoned | byHand | seconds, (*scenarioRun).loseZone},
		{"surge", "the same, with twice the writes and four times the dashboards", fault | restarts | zoned, (*scenarioRun).surgeWithoutZone},
		{"rolling", "each node in turn is stopped cleanly and started again, however long that takes", restarts | untimed, (*scenarioRun).roll},
		{"balancer-down", "for a minute, no write or health check reaches any node", 0, (*scenarioRun).stopBalancer},
		{"lose", "a node is killed for good, and given up after 10 s", fault | byHand | ownAPI, (*scenarioRun).lose},
		{"add", "one more node joins", byHand | ownAPI, (*scenarioRun).add},
		{"upkeep", "a tenant of --history is deleted, so that all blocks are built again, while long queries run", lived, (*scenarioRun).upkeep},
		{"stall", "one partition stops on all its replicas, which must be built with TAGS=faults", seconds, (*scenarioRun).stall},
		{"reshard", "the largest tenant gets four times its partitions", 0, (*scenarioRun).reshard},
		{"refuse", "every tenant is over its limit of points", 0, (*scenarioRun).refuse},
		{"pause", "a node is frozen; with pause=6, for 6 s", fault | byHand | seconds, func(a *scenarioRun) error { return a.freeze(a.victim, a.upset, time.Second) }},
		{"stutter", "a node is frozen for 300 ms of every second", fault, func(a *scenarioRun) error { return a.freeze(a.victim, 300*time.Millisecond, 700*time.Millisecond) }},
		{"slow", "a node runs for only 5 ms of every 50; with slow=0.2, for 10", fault, (*scenarioRun).slow},
		{"slow-machines", "one node in six runs at half speed, and clients go on using it", restarts, (*scenarioRun).slowMachines},
		{"burst", "a tenant mints 3 million series (fewer below --scale 1) in a minute, against the default limits", noisy | shared, func(a *scenarioRun) error { return a.burst(ingestLimits(nil), 50) }},
		{"burst-one-host", "the same from one host, whose series go to two partitions at most", noisy | shared, func(a *scenarioRun) error { return a.burst(ingestLimits(nil), 1) }},
		{"burst-unlimited", "a burst with no limits", noisy | shared, func(a *scenarioRun) error { return a.burst(ingestLimits(0), 50) }},
		{"flood-points", "a tenant sends ten times the whole fleet's points, against the default limits", noisy, func(a *scenarioRun) error { return a.floodPoints(ingestLimits(nil)) }},
		{"flood-unlimited", "the same with no limits", noisy, func(a *scenarioRun) error { return a.floodPoints(ingestLimits(0)) }},
		{"flood-queries", "a tenant keeps 64 huge queries running", noisy | history, (*scenarioRun).floodQueries},
		{"flood-rules", "a tenant adds 1,000 huge rules", noisy | history | ownAPI, (*scenarioRun).floodRules},
		{"ingest", "50 more tenants without limits offer RATE points a second", rate, func(a *scenarioRun) error { return a.surge(a.during) }},
		{"overload", "the same, and afterwards they send all their backlog", rate | backlog, func(a *scenarioRun) error { return a.surge(a.ctx) }},
		{"agents", "like ingest, but each host sends its own small requests", rate, (*scenarioRun).surgeOfAgents},
		{"queries", "readers ask RATE queries a second in all", rate, func(a *scenarioRun) error {
			a.read(a.during, a.rate-a.qps, a.deck)
			return nil
		}},
		{"largest", "RATE more queries a second of 100,000 series each (times --scale)", rate, alsoRead(panel.Largest)},
		{"million", "RATE more queries a second of a million series each (likewise)", rate, alsoRead(panel.Million)},
	}
}

func alsoRead(class panel.Class) func(*scenarioRun) error {
	return func(a *scenarioRun) error {
		a.read(a.during, a.rate, []uint8{uint8(slices.Index(panel.Classes(), class))})
		return nil
	}
}

func describeScenarios() string {
	var b strings.Builder
	for _, s := range scenarios() {
		if s.needs&rate != 0 {
			s.name += "=RATE"
		}
		fmt.Fprintf(&b, "  %-16s %s\n", s.name, s.help)
	}
	return strings.TrimRight(b.String(), "\n")
}

// A step is a scenario as --scenario names it.
type step struct {
	scenario
	rate   float64
	length time.Duration // of its phase
	// culprit numbers its noisy tenant. Each has its own, so that none starts at its limits,
	// except that those that need history share number 0.
	culprit int
}

func planScenarios(o options) (plan []step, err error) {
	all := scenarios()
	for _, word := range o.scenarios {
		name, arg, _ := strings.Cut(word, "=")
		i := slices.IndexFunc(all, func(s scenario) bool { return s.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no scenario %q; these are:\n%s", name, describeScenarios())
		}
		s := step{scenario: all[i]}
		s.name = word
		if s.needs&history == 0 {
			s.culprit = len(plan) + 1
		}
		s.rate, _ = strconv.ParseFloat(arg, 64)
		s.length = o.upset
		if s.needs&seconds != 0 && s.rate > 0 {
			s.length = milliseconds(1000 * s.rate)
		}
		victims := o.nodes
		if o.running() {
			victims = len(o.pids)
		}
		remote := s.needs&byHand != 0 && len(o.urls) > 0 && len(o.pids) == 0
		remote = remote || (s.needs&byCommand != 0 && o.running())
		switch {
		case s.needs&rate != 0 && !(s.rate > 0):
			return nil, fmt.Errorf("the scenario %s takes a rate, as in %[1]s=1000", name)
		case s.needs&lived != 0 && o.history == 0:
			return nil, fmt.Errorf("the scenario %s needs --history", name)
		case s.needs&restarts != 0 && o.running() && !remote:
			return nil, fmt.Errorf("the scenario %s needs nodes that the benchmark starts itself", name)
		case s.needs&byCommand != 0 && o.running() && (o.killCommand == "" || o.startCommand == ""):
			return nil, fmt.Errorf("on a system that is running, the scenario %s needs --kill-command and --start-command", name)
		case s.needs&zoned != 0 && o.zones < defaultZones:
			return nil, fmt.Errorf("the scenario %s needs three --zones or more", name)
		case s.needs&fault != 0 && !remote && (o.victim < 0 || o.victim >= victims):
			return nil, fmt.Errorf("the scenario %s needs a --victim among the nodes, or among --pids", name)
		case s.needs&backlog != 0 && o.timetable != "":
			return nil, fmt.Errorf("the scenario %s has no fixed length: leave out --timetable", name)
		case s.needs&ownAPI != 0 && len(o.writeURLs) > 0:
			return nil, fmt.Errorf("the scenario %s needs Tidemark's own API", name)
		}
		plan = append(plan, s)
	}
	return plan, nil
}

// An scenarioRun is a scenario being played.
type scenarioRun struct {
	*run
	ctx     context.Context // until the scenario is given up
	during  context.Context // of the scenario's phase
	rate    float64
	length  time.Duration // of the phase
	culprit int
	phase   *phase
}

// A played scenario is its phase, and the end of the last phase that followed from it.
type played struct {
	phase *phase
	until time.Time
}

// scenarioOvertime is how long a scenario may take to undo its harm, after the time of its two phases.
const scenarioOvertime = 30 * time.Minute

func (r *run) play(ctx context.Context, s step) (err error) {
	p := &phase{Name: s.name, victims: r.victimsOf(s), Figures: map[string]float64{}}
	if s.needs&noisy != 0 {
		culprit := r.noisyTenant(s.culprit)
		if s.needs&shared != 0 {
			culprit = r.sharedTenant(s.culprit)
		}
		p.sharing, err = r.neighbours(ctx, culprit.ID)
		if err != nil {
			return err
		}
	}
	if p.victims != nil && r.system.tidemark && r.part.of == 0 {
		// No system can answer through a frozen node. The question is what the others do. Parts have only the health checks.
		for _, node := range p.victims {
			defer r.system.avoid(node)()
		}
		agents.Sleep(ctx, time.Second)
	}
	during, cancel := context.WithTimeout(ctx, s.length)
	defer cancel()
	acting, done := context.WithTimeout(ctx, r.upset+r.recovery+scenarioOvertime)
	var actor errgroup.Group
	actor.Go(func() error {
		defer done()
		err := s.play(&scenarioRun{run: r, ctx: acting, during: during, rate: s.rate, length: s.length, culprit: s.culprit, phase: p})
		if errors.Is(acting.Err(), context.DeadlineExceeded) {
			return fmt.Errorf("it was not over %v after its phases", scenarioOvertime)
		}
		return err
	})

	if s.needs&untimed != 0 {
		r.passUntil(ctx, p, s.length, acting.Done())
	} else {
		r.pass(ctx, p, s.length)
	}
	r.phases = append(r.phases, p)
	if s.needs&backlog != 0 {
		catchingUp := &phase{Name: "backlog of " + s.name, from: p.to, Figures: map[string]float64{}}
		<-acting.Done()
		catchingUp.to, r.due = time.Now(), time.Time{}
		r.phases = append(r.phases, catchingUp)
	}
	after := r.pass(ctx, &phase{Name: "after " + s.name, sharing: p.sharing, Figures: map[string]float64{}}, r.recovery)
	err = actor.Wait()
	after.to = time.Now()
	r.phases = append(r.phases, after)
	r.played = append(r.played, played{p, after.to})
	return err
}

func (a *scenarioRun) crash(down time.Duration, wipe bool) error {
	if a.running() {
		return nil
	}
	if err := a.servers.kill(a.victim, wipe); err != nil {
		return err
	}
	agents.Sleep(a.during, down)
	began := time.Now()
	if err := a.restart(a.victim); err != nil {
		return err
	}
	a.phase.Figures["restart_seconds"] = round(time.Since(began).Seconds())
	return nil
}

func (a *scenarioRun) freeze(node int, frozen, running time.Duration) error {
	for a.during.Err() == nil && len(a.servers.pids()) > 0 {
		if err := a.servers.signal(node, syscall.SIGSTOP); err != nil {
			return err
		}
		agents.Sleep(a.during, frozen)
		if err := a.servers.signal(node, syscall.SIGCONT); err != nil {
			return err
		}
		agents.Sleep(a.during, running)
	}
	return nil
}
