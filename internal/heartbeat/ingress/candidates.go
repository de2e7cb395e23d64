package ingress

import (
	"math"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// The table takes 2 MiB. While 16,000 addresses keep checking, one other in 500 seems to have checked too.
	candidateCells  = 1 << 18
	cellsPerAddress = 4
)

// candidates remember which addresses have checked lately, so that those which write too can become routes.
//
// A check needs no token, so strangers could push any address out of a list. This table forgets no check. Each address has a few
// cells, which it may share with others. So strangers can make an address seem to have checked, but never hide that it has.
type candidates struct {
	seed  uint64
	cells []checkRun
}

// A checkRun says in which interval some checks began, and in which the last came. It is zero if none has.
type checkRun struct{ first, last int32 }

func intervalsIn(d time.Duration) int32 { return int32(d / interval) }

func (r checkRun) goesOn(now time.Duration) bool {
	return r.last != 0 && intervalsIn(now)-r.last <= intervalsIn(longestBackoff)
}

// isRegular tells a load balancer from a host that has only waited for the node to be ready.
func (r checkRun) isRegular() bool { return r.last-r.first >= intervalsIn(leastSpan) }

func newCandidates(seed uint64) *candidates {
	return &candidates{seed: seed, cells: make([]checkRun, candidateCells)}
}

func (c *candidates) cellsOf(address string) (cells [cellsPerAddress]*checkRun) {
	hash := xxh3.HashString128Seed(address, c.seed)
	for i := range cells {
		cells[i] = &c.cells[(hash.Lo+uint64(i)*hash.Hi)%candidateCells]
	}
	return cells
}

func (c *candidates) checked(address string, now time.Duration) {
	for _, run := range c.cellsOf(address) {
		if !run.goesOn(now) {
			run.first = intervalsIn(now)
		}
		run.last = intervalsIn(now)
	}
}

// checksOf returns what an address's cells have in common, which includes its own checks for as long as those go on.
func (c *candidates) checksOf(address string) checkRun {
	common := checkRun{last: math.MaxInt32}
	for _, run := range c.cellsOf(address) {
		common = checkRun{first: max(common.first, run.first), last: min(common.last, run.last)}
	}
	return common
}
