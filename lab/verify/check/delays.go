package check

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/delay"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// judgeDelays measures how late the real pages around the faults were, or all of them if there was no fault.
// Only a run at true speed is held to its scenario's target, since Tidemark's own waits do not shrink with the rest.
func (c *Checker) judgeDelays() {
	speed := time.Duration(c.w.Speed)
	delays := map[delay.Class][]time.Duration{}
	for e, p := range c.alerts.pages {
		window := c.w.Offset(e.Fires)
		nearFaults := c.faults.first-delay.Before/speed <= window && window <= c.faults.changed+delay.After/speed
		if e.Rule != world.Metronome && (nearFaults || c.faults.first == 0) {
			class := c.class(e)
			from := window
			if class == delay.Doubtful {
				from = max(window, c.strangersArrived(e))
			}
			took := p.since - from
			if confirmed := c.confirmedAt(e); confirmed != 0 && p.since <= confirmed+delay.InHealth {
				took = min(took, c.w.Lateness+delay.InHealth) // It has waited for its gap, and for nothing else.
			}
			delays[class] = append(delays[class], took)
		}
	}
	c.report.Delays = map[delay.Class]delay.Summary{}
	for class, all := range delays {
		c.report.Delays[class] = delay.Summarize(all)
	}
	if c.w.Speed != 1 {
		return
	}
	for _, miss := range delay.TargetOf(c.scenario).Misses(c.report.Delays) {
		c.broke(LatePage, "%s", miss)
	}
}

// confirmedAt returns when the last gap is confirmed for which a page must wait, or 0. An alert about a host's values
// waits only if its episode before has ended for lack of points.
func (c *Checker) confirmedAt(e world.Episode) (at time.Duration) {
	reach, readBy := (c.w.Lateness + c.w.Horizon).Milliseconds(), e.Fires
	if e.Rule == world.Breach || e.Rule == world.Sustained {
		for readBy >= e.Fires-reach && (c.w.Holds(e.Alert, readBy) || !c.w.Holds(e.Alert, readBy-c.w.Interval.Milliseconds())) {
			readBy -= c.w.Interval.Milliseconds()
		}
	}
	for _, host := range c.w.Covered(world.Question{Rack: e.Rack, Host: e.Host}) {
		from, to := c.w.Scrapes(host, e.Fires-reach, readBy)
		for s := max(from, 1); s < to && !c.w.Unconfirmed; s++ {
			isMarked := s == c.w.Hosts[host].Ends && c.w.MarksStale(host)
			if c.w.Alive(host, s-1) && !c.w.Alive(host, s) && !isMarked {
				due := c.w.Timestamp(host, s) + 2*c.w.Hosts[host].Jitter
				at = max(at, c.w.Offset(min(due, readBy)+reach))
			}
		}
	}
	return at
}

// class says what a page had to wait for.
func (c *Checker) class(e world.Episode) delay.Class {
	rack := c.w.Racks[e.Rack]
	if c.w.Mishap.Confined() && rack.Tenant != 0 {
		return delay.Arrived
	}
	reads := c.w.Covered(world.Question{Rack: e.Rack, Host: e.Host})
	if slices.ContainsFunc(reads, func(host int) bool { return c.blocks(host, e.Fires) }) {
		return delay.Blocked
	}
	if e.Rule != world.Breach && e.Rule != world.Sustained {
		return delay.Doubtful
	}
	_, next := c.w.Scrapes(e.Host, e.Fires, e.Fires)
	if c.w.Hosts[e.Host].Regular() && c.w.Alive(e.Host, next-1) && c.delivered(e.Host, e.Fires) {
		return delay.Arrived
	}
	return delay.Doubtful
}

// strangersArrived returns when the failing senders had got a lateness past an episode's first window, if its alert is an
// aggregate over several hosts. That may have to wait so long, since they may be holding new series.
func (c *Checker) strangersArrived(e world.Episode) (at time.Duration) {
	if len(c.w.Covered(world.Question{Rack: e.Rack, Host: e.Host})) < 2 {
		return 0
	}
	past := e.Fires + c.w.Lateness.Milliseconds()
	for host := range c.w.Hosts {
		if c.blocks(host, past) {
			_, scrapes := c.w.Scrapes(host, past, past)
			for s := range scrapes {
				at = max(at, time.Duration(c.state(host, s)))
			}
		}
	}
	return at
}

func (c *Checker) blocks(host int, window int64) bool {
	return c.w.Hosts[host].Faulty && !c.delivered(host, window)
}

// delivered reports whether all that a host measured up to a window's end was acknowledged within the lateness.
func (c *Checker) delivered(host int, window int64) bool {
	_, scrapes := c.w.Scrapes(host, window, window)
	for s := range scrapes {
		if c.w.Alive(host, s) && !c.state(host, s).ackedBefore(c.w.Offset(window)+c.w.Lateness) {
			return false
		}
	}
	return true
}
