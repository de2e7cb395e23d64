package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
)

// This file says how late a window may be in a rolling restart.
//
// That is a horizon and one evaluation, unless a host of its tenant stopped with a restart and has left no stale marker.
// Such a host looks like a sender whose every try meets a restart, so the wait begins anew with each that finds it silent.

// A host has stopped with a restart if its last scrape was from stoppedBefore before that until stoppedAfter after it.
const stoppedBefore, stoppedAfter = 62 * time.Second, 8 * time.Second

// A restart is a gentle fault of a node. While it lasts, ended is zero.
type restart struct {
	id           int
	began, ended time.Duration
}

func (fs *faults) noteRestart(f record.Fault, now time.Duration) {
	if f.Gentle && len(f.Nodes) > 0 && !f.Over {
		fs.restarts = append(fs.restarts, restart{id: f.ID, began: now})
	} else if i := slices.IndexFunc(fs.restarts, func(r restart) bool { return r.id == f.ID && r.ended == 0 }); f.Over && i >= 0 {
		fs.restarts[i].ended = now
	}
}

// owedInRestarts returns the time by which a tenant's window must have been evaluated.
func (c *Checker) owedInRestarts(tenant int, window int64) time.Duration {
	due := c.w.Offset(window) + c.w.Lateness
	from, run := due, c.runOfRestarts(due)
	for _, r := range run {
		if c.hasStrandedHost(tenant, run, due, r.began) {
			from = max(from, cmp.Or(r.ended, c.now))
		}
	}
	return from + c.w.Horizon + c.w.Interval + heartbeatAndDelivery
}

// runOfRestarts returns the last restarts in a row that began before a time. Each began within a horizon of the end of the one before.
func (c *Checker) runOfRestarts(before time.Duration) (run []restart) {
	for _, r := range c.faults.restarts {
		switch {
		case len(run) > 0 && r.began < cmp.Or(run[len(run)-1].ended, c.now)+c.w.Horizon:
			run = append(run, r)
		case r.began < before:
			run = []restart{r}
		}
	}
	return run
}

// hasStrandedHost reports whether one of a tenant's hosts has been silent until a time, ever since it stopped with a restart of the run that began before another.
func (c *Checker) hasStrandedHost(tenant int, run []restart, before, until time.Duration) bool {
	for _, rack := range c.w.Tenants[tenant].Racks {
		for host := c.w.Racks[rack].From; host < c.w.Racks[rack].To; host++ {
			last, silent := c.w.SilentSince(host, c.w.Clock(until))
			stopped := c.w.Offset(last)
			if silent && slices.ContainsFunc(run, func(r restart) bool {
				return r.began < before && r.began-stoppedBefore <= stopped && stopped <= cmp.Or(r.ended, c.now)+stoppedAfter
			}) {
				return true
			}
		}
	}
	return false
}
