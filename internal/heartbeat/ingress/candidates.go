package ingress

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// maxCheckers bounds the addresses that are known only for their checks, which need no token. The latest are kept.
	maxCheckers = 4096
	// maxWriters bounds the addresses that one tenant's writes can add in a writersPeriod, after which all begin afresh.
	maxWriters    = 4096
	writersPeriod = 3 * longestBackoff
)

// candidates remember which addresses have checked, until they become routes.
//
// Strangers can push any address out of the list of checkers. While that happens, the addresses
// that write are remembered too, in places that take a token, and their checks are noted there.
type candidates struct {
	checkers *simplelru.LRU[string, *checkRun]
	// crowdedUntil is a while after a checker was last pushed out.
	crowdedUntil time.Duration
	writers      map[string]*checkRun
	// added counts the writers by the tenant whose write added them.
	added map[uint64]int
}

// A checkRun says when an address's checks began, and when the last came. It is zero if none has.
type checkRun struct{ first, last time.Duration }

// isRegular tells a load balancer from a host that has only waited for the node to be ready.
func (r checkRun) isRegular(now time.Duration) bool {
	return r.last-r.first >= leastSpan && now-r.last <= longestBackoff
}

func newCandidates() *candidates {
	checkers, _ := simplelru.NewLRU[string, *checkRun](maxCheckers, nil) // It fails only for a size that is not positive.
	return &candidates{checkers: checkers, writers: map[string]*checkRun{}, added: map[uint64]int{}}
}

func (c *candidates) find(address string) *checkRun {
	run, _ := c.checkers.Get(address)
	if run == nil {
		return c.writers[address]
	}
	return run
}

func (c *candidates) checked(address string, now time.Duration) {
	run := c.find(address)
	if run == nil {
		run = &checkRun{}
		if c.checkers.Add(address, run) {
			c.crowdedUntil = now + longestBackoff
		}
	}
	if run.last == 0 || now-run.last > longestBackoff {
		run.first = now
	}
	run.last = now
}

// written returns the checks that have come from an address.
func (c *candidates) written(address string, tenant uint64, now time.Duration) checkRun {
	run := c.find(address)
	if now < c.crowdedUntil && c.writers[address] == nil && c.added[tenant] < maxWriters {
		if run == nil {
			run = &checkRun{}
		}
		c.writers[address] = run
		c.added[tenant]++
	}
	if run == nil {
		return checkRun{}
	}
	return *run
}

func (c *candidates) remove(address string) {
	c.checkers.Remove(address)
	delete(c.writers, address)
}

func (c *candidates) advance(now time.Duration) {
	if now%writersPeriod == 0 {
		c.writers, c.added = map[string]*checkRun{}, map[uint64]int{}
	}
}
