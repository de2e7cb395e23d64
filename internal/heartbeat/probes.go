package heartbeat

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file sends probes the way that senders' requests go. A request that fails before it reaches an intake leaves no
// record, but a probe that fails there does.

const (
	probeEvery = 500 * time.Millisecond
	// probeTimeout outlasts a pause in which an intake misses no request.
	probeTimeout = shortPause * time.Millisecond
	hangsAfter   = 2 * second
	// probeMemory is how long the outcome of a probe counts.
	probeMemory = 5 * second
	// mendedAfter is how long a failure is news. It spans the time between two heartbeats.
	mendedAfter = 3 * second / 2
	// blindAfter is how long an intake goes without an answer before its probes say more about itself than about
	// senders.
	blindAfter = 10 * second
	// leastFailures is how many probes must fail together not to be chance.
	leastFailures = 3
)

// A Probe calls the external URL, on a new connection or a kept one. It returns the node that has answered that it
// would admit a write, or zero.
type Probe func(ctx context.Context, keptConnection bool) rpc.NodeID

// probeLog has an intake's recent probes. Its times are monotonic.
type probeLog struct {
	outcomes []probeOutcome
	underWay []int64 // when each was sent
	// answeredAt is when the last was answered, and relayedAt when a write last came through a load balancer. Zero is
	// never.
	answeredAt, relayedAt int64
}

func (l *probeLog) isBlind(now int64) bool { return l.answeredAt == 0 || now > l.answeredAt+blindAfter }

type probeOutcome struct {
	at     int64
	failed bool
	// suspect is the node that answered, if that was beyond this one's reach.
	suspect rpc.NodeID
}

// A probeCount is what a heartbeat says of its intake's probes.
type probeCount struct {
	sent                      bool
	answered, failed, hanging int
	// bypassed says that writes come through the load balancer although the intake is blind.
	blind, bypassed bool
	// mended says that no failure is news any more.
	mended bool
}

// RunProbes probes the external URL until ctx ends. New connections show whether the load balancer listens, and a
// kept one whether it leaves senders with a node that has failed.
func (s *Sender) RunProbes(ctx context.Context) error {
	var probes sync.WaitGroup
	defer probes.Wait()
	for round := 0; s.cfg.Probe != nil && clock.Sleep(ctx, probeEvery); round++ {
		probes.Go(func() { s.probe(ctx, false) })
		if round%2 == 0 {
			probes.Go(func() { s.probe(ctx, true) })
		}
	}
	<-ctx.Done()
	return nil
}

func (s *Sender) probe(ctx context.Context, keptConnection bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	sent := s.mono()
	s.mu.Lock()
	s.probes.underWay = append(s.probes.underWay, sent)
	s.mu.Unlock()
	node := s.cfg.Probe(ctx, keptConnection)
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.probes.underWay, sent)
	s.probes.underWay = slices.Delete(s.probes.underWay, i, i+1)
	outcome := probeOutcome{at: s.mono(), failed: node == 0}
	if s.cannotReach(node) {
		outcome.suspect = node
	}
	if !outcome.failed {
		if s.probes.isBlind(outcome.at) {
			s.probes.outcomes = nil // Those failures did not count then, and must not now.
		}
		s.probes.answeredAt = outcome.at
	}
	isOld := func(o probeOutcome) bool { return o.at < outcome.at-probeMemory }
	s.probes.outcomes = append(slices.DeleteFunc(s.probes.outcomes, isOld), outcome)
}

func (s *Sender) cannotReach(node rpc.NodeID) bool {
	_, refuses := s.refusing[node]
	return (s.silent[node] || refuses) && s.peers[node] == nil
}

// countProbes takes an answer from beyond a split for a failure, since this side would not hear of what that node
// refuses.
func (s *Sender) countProbes() probeCount {
	now, log := s.mono(), &s.probes
	count := probeCount{sent: s.cfg.Probe != nil, blind: log.isBlind(now), mended: true}
	count.bypassed = count.blind && log.relayedAt > max(log.answeredAt, s.startedAt)+blindAfter
	for _, sent := range log.underWay {
		if now-sent > hangsAfter {
			count.hanging++
		}
	}
	for _, o := range log.outcomes {
		switch {
		case o.at < now-probeMemory:
		case o.failed || (now-o.at > sendTimeout.Milliseconds() && s.cannotReach(o.suspect)):
			count.failed++
			count.mended = count.mended && o.failed && now-o.at > mendedAfter
		default:
			count.answered++
		}
	}
	return count
}

// balancerDown is for the gauge.
func (s *Sender) balancerDown() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	count := s.countProbes()
	return count.failed >= leastFailures && !count.bypassed
}

// judgeWay weighs the probes of all intakes. One that gets no answer while others do has a fault of its own.
func judgeWay(counts []probeCount) watermark.Way {
	var answered, failed, hanging int
	var sent, bypassed, sighted, failing bool
	for _, c := range counts {
		sent, bypassed = sent || c.sent, bypassed || c.bypassed
		if c.sent && !c.blind {
			sighted, answered, failed = true, answered+c.answered, failed+c.failed
			hanging += c.hanging
			failing = failing || c.hanging > 0 || !c.mended
		}
	}
	switch {
	case len(counts) == 0:
		return watermark.WayUnknown
	case !sent || (!sighted && bypassed):
		return watermark.WayUnprobed
	case !sighted:
		return watermark.WayClosed
	case failed+hanging < leastFailures:
		return watermark.WayOpen
	case failed < leastFailures:
		return watermark.WaySlow
	case !failing:
		return watermark.WayMended
	case 10*failed > answered+failed:
		return watermark.WayShut
	}
	return watermark.WayRough
}
