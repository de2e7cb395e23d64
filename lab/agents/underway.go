package agents

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/lab/fleet"
)

// An openAttempt is an attempt that Config.Observe has not been told of yet. A request of no Sender has none.
type openAttempt struct {
	node    atomic.Int64
	began   time.Time
	scrapes []fleet.Scrape
	sent    atomic.Int64 // Reply.Sent in Unix nanoseconds, or zero
	queued  atomic.Bool  // it has had to wait for a connection
}

func (a *openAttempt) noteSent(at time.Time) {
	if a != nil {
		a.sent.Store(at.UnixNano())
	}
}

func (a *openAttempt) noteNode(node int) {
	if a != nil {
		a.node.Store(int64(node))
	}
}

func (a *openAttempt) noteQueued() {
	if a != nil {
		a.queued.Store(true)
	}
}

func (s *Sender) beginAttempt(scrapes []fleet.Scrape) *openAttempt {
	a := &openAttempt{began: time.Now(), scrapes: scrapes}
	a.noteNode(s.Node)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay = append(s.underWay, a)
	return a
}

func (s *Sender) endAttempt(a *openAttempt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay = slices.DeleteFunc(s.underWay, func(other *openAttempt) bool { return other == a })
}

// UnderWay returns the attempts that have not ended. Their replies have only Node, Began, Sent and Queued.
func (s *Sender) UnderWay() (attempts []Attempt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range s.underWay {
		reply := Reply{Node: int(a.node.Load()), Began: a.began}
		if sent := a.sent.Load(); sent != 0 {
			reply.Sent = time.Unix(0, sent)
		}
		if a.queued.Load() {
			reply.Queued = cmp.Or(reply.Sent, time.Now()).Sub(a.began)
		}
		attempts = append(attempts, Attempt{Reply: reply, Sender: s, Scrapes: a.scrapes})
	}
	return attempts
}

// Buffered returns the times [from, to) of the scrapes that wait for a request. There are none unless from is before to.
func (s *Sender) Buffered() (from, to int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cursor, s.released
}
