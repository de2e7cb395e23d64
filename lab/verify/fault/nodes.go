package fault

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
)

// longestLateCall is long enough for a call to be repeated another way, and too short for its first connection to be given up.
const longestLateCall = 4 * time.Second

// onNodes inflicts a fault on the first of the victims, or on as many as its kind needs.
func (in *Injector) onNodes(ctx context.Context, s Step, victims []int) error {
	s.For = max(s.For.Round(time.Second), 2*time.Second)
	if s.Kind == LateCalls {
		s.For = min(s.For, longestLateCall)
	}
	switch s.Kind {
	case Kill, KillMajority, KillAll, Restart, RestartAll, Pause, Stutter, Starve:
		return in.onProcesses(ctx, s, victims)
	case RollingRestart:
		return in.roll(ctx, s, victims)
	case Upgrade:
		return in.rollTo(ctx, s, victims, in.NewBinary)
	case RollBack:
		return in.rollTo(ctx, s, victims, in.OldBinary)
	case FullStop:
		return in.fullStop(ctx, s, victims)
	case Finalize:
		return in.finalize(ctx, s)
	case LateRollBack:
		return in.lateRollBack(ctx, s, victims[0])
	case WrongDate, WrongDateAndKill:
		return in.wrongDate(ctx, s, victims)
	case ZoneDown:
		return in.zoneDown(ctx, s, victims)
	case CatalogDown:
		return in.catalogDown(ctx, s, victims)
	case Outstay:
		return in.outstay(ctx, s, victims)
	case Wipe, Amnesia, OldDisk, Relapse, HiddenRelapse, LateMount, BitRot:
		return in.onDisk(ctx, s, victims)
	}
	o, nodes, err := in.order(ctx, s, victims)
	if err != nil {
		return err
	}
	f := record.Fault{Nodes: nodes}
	lasts := wait(ctx, s.For)
	switch s.Kind {
	case CutLink, LateCalls:
		f.Nodes = victims[:2]
	case Shatter, StalledDisks:
		lasts = in.withoutQuorum(ctx, in.Recorder.Now()+s.For)
	}
	return in.during(ctx, s, f, func() error {
		if err := in.ask(ctx, o, nodes...)(); err != nil { // those that did take the order are still under it
			return errors.Join(err, wait(ctx, s.For)())
		}
		return lasts()
	})
}

// order is what the fault endpoint must be told, and at which nodes.
func (in *Injector) order(ctx context.Context, s Step, victims []int) (order, []int, error) {
	o := order{"seconds": s.For.Seconds()}
	nodes := victims[:1]
	switch s.Kind {
	case Shatter, StalledDisks, FullDisks:
		nodes = victims
	}
	cut := func(direction string, from []int) (order, []int, error) {
		ids, err := in.nodeIDs(ctx, from)
		maps.Copy(o, order{"cut_peers": ids, "direction": direction})
		return o, nodes, err
	}
	switch s.Kind {
	case Isolate, Shatter:
		o = order{"isolate_seconds": s.For.Seconds()}
	case Deaf:
		return cut("in", victims[1:])
	case Mute:
		return cut("out", victims[1:])
	case CutLink:
		return cut("both", victims[1:2])
	case LateCalls:
		return cut("in", victims[1:2])
	case OldCatalog:
		o["cut_catalog"] = true
	case Lossy:
		maps.Copy(o, order{"peer_delay_ms": 20 + s.Pick>>8%400, "peer_loss_percent": 1 + s.Pick>>20%30})
	case SlowDisk:
		o["disk"] = "slow"
	case SlowReads:
		o["disk"] = "slow-reads"
	case StalledDisk, StalledDisks:
		o["disk"] = "stalled"
	case FullDisk, FullDisks:
		o["disk"] = "full"
	case ClockAhead:
		o["clock_step_seconds"] = []int{600, 40}[s.Pick>>8%2]
	case ClockBehind:
		o["clock_step_seconds"] = []int{-900, -40}[s.Pick>>8%2]
	default:
		return nil, nil, fmt.Errorf("there is no fault called %q", s.Kind)
	}
	return o, nodes, nil
}

// withoutQuorum waits out a fault that has taken hold and can't lift before
// the given time, and notes that nothing new can be acknowledged meanwhile.
func (in *Injector) withoutQuorum(ctx context.Context, until time.Duration) func() error {
	const margin = 500 * time.Millisecond // for the nodes' clocks and the record's queue
	return func() error {
		if in.Machines != nil && in.Replicas > 1 { // a restart from outside would lift it early
			in.Recorder.Note(record.Event{NoQuorum: &record.NoQuorum{Until: until - margin}})
		}
		return wait(ctx, until+margin-in.Recorder.Now())()
	}
}

func (in *Injector) onProcesses(ctx context.Context, s Step, victims []int) error {
	nodes := victims[:1]
	switch s.Kind {
	case KillMajority:
		nodes = victims[:len(victims)/2+1]
	case KillAll, RestartAll:
		nodes = victims
	}
	f := record.Fault{Nodes: nodes}
	switch s.Kind {
	case Pause:
		return in.during(ctx, s, f, in.pause(nodes...), wait(ctx, s.For), in.resume(nodes...))
	case Restart, RestartAll:
		return in.during(ctx, s, f, in.stop(nodes...), wait(ctx, s.For), in.start(nodes...))
	case Stutter, Starve:
		var actions []func() error
		rnd := rand.New(rand.NewPCG(s.Pick, 5))
		for left := s.For; left > 0; {
			stopped := time.Duration(50+rnd.IntN(2500)) * time.Millisecond
			running := time.Duration(20+rnd.IntN(600)) * time.Millisecond
			if s.Kind == Starve { // often enough to seem alive, too briefly to keep up
				stopped = stopped / 8
				running = running / (100 << (s.Pick >> 8 % 3))
			}
			actions = append(actions, in.pause(nodes...), wait(ctx, stopped), in.resume(nodes...), wait(ctx, running))
			left -= stopped + running
		}
		return in.during(ctx, s, f, actions...)
	}
	return in.during(ctx, s, f, in.kill(nodes...), wait(ctx, s.For), in.start(nodes...))
}
