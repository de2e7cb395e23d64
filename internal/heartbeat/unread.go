package heartbeat

import (
	"context"
	"time"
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

// catchUp comes between a heartbeat's time and its holds, and reports whether the heartbeat may be sent. It calls
// repeat once a second while it waits.
func (s *Sender) catchUp(ctx context.Context, repeat func()) bool {
	patience := unreadPatience
	if s.cfg.WritesV8() {
		patience = longestAge // Its nodes know nothing of ages.
	}
	within, cancel := context.WithTimeout(ctx, patience+time.Millisecond) // It does not race with a tick.
	result := make(chan bool, 1)
	go func() { result <- s.cfg.CatchUp(within) }()
	defer cancel()
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for awake := s.cfg.Clock.Mono(); ; awake = s.cfg.Clock.Mono() {
		select {
		case done := <-result:
			if !done && ctx.Err() == nil && s.Ready() {
				s.cfg.Logger.Warn("requests lie unread, so this intake sends no heartbeat; it lacks processor time or file descriptors")
			}
			return done && s.cfg.Clock.Mono()-awake <= longestAge
		case <-ticker.C:
		}
		// After a pause of the whole process the intake may have been lost, and what it has to say is a new epoch.
		if s.cfg.Clock.Mono()-awake > longestAge {
			cancel()
			<-result
			return false
		}
		if s.noteUnread() {
			repeat()
		}
	}
}

// noteUnread counts a second without a new heartbeat, and reports whether the last may be repeated.
func (s *Sender) noteUnread() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unanswered++
	if s.cfg.WritesV8() {
		return false
	}
	s.repeated = s.now()
	if s.checkTouch(s.mono()) {
		s.missed = unheard
	} else if s.repeated-s.last > longPause-second {
		// Its health checks lie unread too, so a load balancer may be turning senders away.
		s.missed = "requests have lain unread for seconds"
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
	case age < second || s.cfg.WritesV8():
		return m
	}
	aged := *m
	aged.age = age
	return &aged
}
