package scheduler

import (
	"sync"
	"time"
)

// This file bounds the work that exists only because tenants are held: early passes (early.go), and the checks of panels for
// late series. A failure holds all tenants just when the nodes that are left have least to spare. Invariants:
//   - Over any time, each kind takes at most its share of the cores, and its burst for each core besides.
//   - Both shrink as the node fills up. On a full node they are half as large, and go by the processors that it really gets.
//   - They never shrink further, so neither kind starves.

const (
	checkShare, checkBurst = 0.02, time.Second
	// leastHad keeps a node that does little on a crowded machine from having no allowance at all.
	leastHad = 2
)

// An allowance is a token bucket of processor time. It refills at the rate of an idle node, and work costs more on a full
// one. If the bucket itself shrank, a debt from a calm moment would stop all work for minutes.
type allowance struct {
	share                float64
	burst                time.Duration // for each core
	debt, limit, updated time.Duration
	price                float64
}

// advance precedes each use.
func (a *allowance) advance(now time.Duration, m Machine) {
	cores, pressure := float64(m.Cores()), m.Pressure()
	a.debt = max(0, a.debt-time.Duration(float64(now-a.updated)*a.share*cores))
	a.updated, a.limit = now, a.burst*time.Duration(cores)
	gets := min(max(m.Had(), leastHad, cores*(1-pressure)), cores)
	a.price = cores / gets / (1 - pressure/2)
}

func (a *allowance) charge(cost time.Duration) { a.debt += time.Duration(float64(cost) * a.price) }

func (a *allowance) isSpent() bool { return a.debt >= a.limit }

// checks is the allowance for panels.
type checks struct {
	mu sync.Mutex
	allowance
}

// MayCheckPanel reports whether the node can afford to check a panel's series for late ones.
func (s *Scheduler) MayCheckPanel() bool {
	s.checks.mu.Lock()
	defer s.checks.mu.Unlock()
	s.checks.advance(s.clock.Mono(), s.machine)
	return !s.checks.isSpent()
}

// ChargePanelCheck counts what such a check has taken.
func (s *Scheduler) ChargePanelCheck(cost time.Duration) {
	s.checks.mu.Lock()
	defer s.checks.mu.Unlock()
	s.checks.advance(s.clock.Mono(), s.machine)
	s.checks.charge(cost)
}
