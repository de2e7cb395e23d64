package scheduler

import (
	"math"
	"time"
)

// This file is the admission controller. It goes by the Machine's delay, and keeps no state, so a node forgets
// an overload as soon as its run queues are short again, and nodes that share processors agree on whose turn it is.
//
// Each class of work has a window: how much of it may be under way. Invariants:
//   - A window is never below its class's guarantee, so no class starves.
//   - It is above the guarantee only while the delay is within the class's patience, and the wider, the shorter the delay.
//   - Patience falls from each class to the next by half or more. So by the time that a class is held to less than one unit,
//     every later class is down to its guarantee.
//
// Work that the node cannot do lengthens the delay, which closes windows from the last class up, until what is left fits.

// A Class is a kind of work. A node that cannot do everything does the classes in this order. Heartbeats and the logs
// have no class: they go before all of these, and never wait.
type Class uint8

const (
	// LiveWrite is a write of current points.
	LiveWrite Class = iota
	// SurgingWrite is a LiveWrite of a tenant that sends far more than usual.
	SurgingWrite
	// CurrentWindow is a rule group's window that became due within about an interval.
	CurrentWindow
	// Dashboard is a query for which somebody is waiting.
	Dashboard
	// Bulk is backfill, and the turns of large rules.
	Bulk
	// EarlyPass is an evaluation of windows that the watermark has yet to pass.
	EarlyPass
	// OldWindow is a window of a group that is catching up.
	OldWindow
	// CatchUp is the work of a replica that has been away, while the others serve its partition. It stands outside the
	// order, beside EarlyPass: its node's return is often what ends the need for those.
	CatchUp
)

// widest is the window of an idle node, in units. Early passes and old windows come due by the thousand, and all that
// start before the delay has had time to rise stand in the way of dashboards.
func (c Class) widest() float64 {
	if c == EarlyPass || c == OldWindow {
		return 4
	}
	return 256
}

// terms shape a class's window, in units. A unit is about what keeps all of a node's processors busy.
type terms struct {
	// patience is the delay at which the window is down to the guarantee.
	patience  time.Duration
	guarantee float64
	// atHalf is the window at half of that delay. The longer each turn waits, the more work has to be under way to keep
	// the processors busy, and a class that could not do so would leave them to a later one.
	atHalf float64
}

func (c Class) terms() terms {
	const ms = time.Millisecond
	return [...]terms{
		LiveWrite:     {400 * ms, 1, 1},
		SurgingWrite:  {128 * ms, 1.0 / 4, 1},
		CurrentWindow: {64 * ms, 1, 8},
		Dashboard:     {32 * ms, 1.0 / 4, 4},
		Bulk:          {16 * ms, 1.0 / 4, 1},
		EarlyPass:     {8 * ms, 1.0 / 8, 1},
		OldWindow:     {4 * ms, 1.0 / 8, 1},
		CatchUp:       {8 * ms, 1.0 / 4, 1.0 / 2},
	}[c]
}

// Window is how much work of the class may be under way at a delay, on a node that may use so many processors and has
// lately had so many. The guarantee goes by the second number, or the guarantees of nodes that share a machine would
// add up to more than it has.
func (c Class) Window(delay time.Duration, cores, had float64) float64 {
	t := c.terms()
	units := min(t.atHalf*(float64(t.patience)/float64(max(delay, 1))-1), c.widest())
	return max(units*cores, t.guarantee*min(had, cores))
}

// window is a class's just now, in processors. Each number of them counts as at least least.
func (s *Scheduler) window(c Class, least float64) float64 {
	return c.Window(s.machine.Delay(), max(least, float64(s.Cores())), max(least, s.machine.Had()))
}

// places is a class's window for work of which one at a time keeps a processor busy.
func (s *Scheduler) places(c Class) int64 {
	places := int64(math.Ceil(s.window(c, 2)))
	if c == Dashboard && s.machine.Delay() < CurrentWindow.terms().patience {
		return max(places, leastDashboards)
	}
	return places
}

// leastDashboards may be under way until current windows, too, are down to their guarantee. On a small node that is full
// for a moment, a query spends nearly all its time waiting for other nodes, and one at a time would make a queue.
const leastDashboards = 4

// Overloaded reports whether dashboards, and all that comes after them, have only their guarantees.
func (s *Scheduler) Overloaded() bool { return s.machine.Delay() >= Dashboard.terms().patience }

// ClassOfWindow returns the class of a window that the watermark has passed by so much. A window is current until the
// group's next one is due as well.
func ClassOfWindow(passedBy, interval time.Duration) Class {
	if passedBy > interval {
		return OldWindow
	}
	return CurrentWindow
}
