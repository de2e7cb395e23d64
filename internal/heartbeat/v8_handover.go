package heartbeat

import (
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/watermark"
)

// Version 9 knows no source when a cluster is finalized. So an intake goes on reporting version 8's signs of an outage
// until the partitions have learned the sources, and then until the outage that it is reporting has ended.

const (
	// handoverTime lets a sender with an interval of two minutes write twice.
	handoverTime = 5 * minute
	// longestHandover is the default patience. A sign can be wrong for good, as when most tenants have left.
	longestHandover = 120 * minute
	// signMemory bridges the time between two reports of one sign.
	signMemory = 10 * second
)

// A handover says how long an intake heeds version 8's signs. Its times are monotonic.
type handover struct {
	lastAtV8, lastSign int64
	lasts              atomic.Bool
}

// HeedsIngress reports whether SenderConfig.Ingress and the calls of Await are still of use.
func (s *Sender) HeedsIngress() bool { return s.cfg.WritesV8() || s.handover.lasts.Load() }

// nextIngress returns the signs for a heartbeat, and ends the handover when it is due.
func (s *Sender) nextIngress() watermark.Ingress {
	if !s.HeedsIngress() {
		return watermark.Ingress{}
	}
	h, now, signs := &s.handover, s.mono(), s.ingress()
	if s.cfg.WritesV8() {
		h.lastAtV8 = now
	}
	if signs.Unreachable && !signs.Unvisited {
		h.lastSign = now
	}
	h.lasts.Store(now < min(max(h.lastAtV8+handoverTime, h.lastSign+signMemory), h.lastAtV8+longestHandover))
	return signs
}

func (s *Sender) ingress() watermark.Ingress {
	if s.cfg.Ingress == nil {
		return watermark.Ingress{}
	}
	return s.cfg.Ingress()
}
