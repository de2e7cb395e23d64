package heartbeat

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file is about an intake that is slow to read its requests. A heartbeat's time must not pass a request that lies
// unread, so such an intake has no new heartbeat to send. But if it fell silent, it would be lost and refuse every write,
// and the retries would keep it from ever catching up. So it repeats its last heartbeat, which is still true, and says
// how old that is. The partitions go on waiting for it, and their clocks stand still meanwhile.

const (
	// unreadPatience bounds that wait. An intake that has not caught up by then fares like one that is cut off.
	unreadPatience = 15 * time.Second
	// longestAge is how old a heartbeat may be without saying so, within the tolerance for clocks.
	longestAge = 3 * time.Second
)

// nextMessages makes the next heartbeat's messages, or returns nil if none may be sent. It calls repeat once a second
// while that takes its time.
func (s *Sender) nextMessages(ctx context.Context, repeat func()) map[rpc.NodeID]*message {
	s.noteAwake()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan map[rpc.NodeID]*message, 1)
	go func() {
		if hb, ok := s.next(); ok && s.catchUp(ctx) {
			result <- s.complete(hb)
		}
		close(result)
	}()
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case messages := <-result:
			if s.noteAwake() > longestAge {
				return nil
			}
			return messages
		case <-ticker.C:
		}
		// After a pause of the whole process the intake may have been lost, and what it has to say is a new epoch.
		if s.noteAwake() > longestAge {
			cancel()
			<-result
			return nil
		}
		repeat()
	}
}

// noteAwake records that the process is running, and returns for how long it may have stood still. It takes no lock,
// so that an intake which is only busy is not taken for paused: the new epoch would make work for every partition.
func (s *Sender) noteAwake() time.Duration {
	mono := s.mono()
	gap := mono - s.awake.Swap(mono)
	s.stoodStill.Store(max(gap, s.stoodStill.Load()))
	return time.Duration(gap) * time.Millisecond
}

// catchUp comes between a heartbeat's time and its holds, and reports whether the heartbeat may be sent.
func (s *Sender) catchUp(ctx context.Context) bool {
	within, cancel := context.WithTimeout(ctx, unreadPatience+time.Millisecond) // It does not race with a tick.
	defer cancel()
	began := s.mono()
	done := s.cfg.CatchUp(within)
	if ctx.Err() != nil {
		return false
	}
	// Health checks have lain unread too, and a load balancer may have turned senders away. As for a pause of the same
	// length, probes can tell that if it was short.
	if took := s.mono() - began; took > shortPause {
		s.Missed(lainUnread)
	} else if took > longPause {
		s.unreadSince.Store(began)
	}
	if !done && s.Ready() {
		s.cfg.Logger.Warn("requests lie unread, so this intake sends no heartbeat; it lacks processor time or file descriptors")
	}
	return done
}

// noteOverdue counts a second without a new heartbeat, and reports whether the last may be repeated.
func (s *Sender) noteOverdue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unanswered++
	s.repeated = s.now()
	if s.checkTouch(s.mono()) {
		s.missed = unheard
	}
	return !s.suspended
}

// withAge returns a message that says how old its heartbeat is, unless that is fresh. It returns nil for a heartbeat
// of an epoch that has ended.
func (s *Sender) withAge(m *message) *message {
	s.mu.Lock()
	defer s.mu.Unlock()
	age := s.now() - m.At
	switch {
	case m.Epoch != s.epoch:
		return nil
	case age < second:
		return m
	}
	aged := *m
	aged.age = age
	return &aged
}

// Pipelined reports that a request lies unread behind one of a tenant's writes, which has taken so long. Call it before
// each heartbeat. The hold outlasts the last call by the time that it takes to read the request.
func (s *Sender) Pipelined(t *tenant.Tenant, sender string, waited time.Duration) {
	f := &activeRequest{terms: watermark.TermsOf(t), partitions: t.Layout.Partitions(), sender: sender}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	s.tracker.add(f, watermark.Hold{
		Kind: watermark.InFlight, From: now - waited.Milliseconds() - f.terms.Lateness, To: now, Seen: now, Until: now + stuck,
	}, now)
}
