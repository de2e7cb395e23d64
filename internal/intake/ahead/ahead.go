// Package ahead decides whether points from the future are rejected for good, or are to be sent again.
//
// Such a point shows that one of two clocks is wrong, but not which. If it is the node's, a 400 would have the sender
// drop a good point. If it is that of one agent behind a relay, a 503 would stop the queue that the others share.
//
// The invariant: a sender that has one clock, and whose points reach this node in order and without a gap of many
// minutes, has none rejected, however wrong the node's clock is, unless it has waited for LongestWait. A point is
// rejected once its own sender has shown a second clock, by points that are not ahead.
package ahead

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborlight/tidemark/internal/model"
)

const (
	// LongestWait is how long a sender is kept waiting before the first flushSpan of its points is rejected, so that
	// the requests behind those can show their clocks. Prometheus keeps its points for twice as long.
	LongestWait, flushSpan = time.Hour, time.Minute
	// tolerance is how far a point may be ahead of the node's time, and maxAge how far behind, and still be current.
	tolerance, maxAge = 30 * time.Second, 5 * time.Minute
	// witnessLasts is how long a sender's current points speak against its points from the future.
	witnessLasts = 2 * time.Minute
	// longestBackoff is the longest pause between two tries of a sender that is still waiting.
	longestBackoff = 10 * time.Minute
	// maxSenders bounds the memory. Relays send often, so they are the last to be forgotten.
	maxSenders = 1 << 15
)

// A Sender stands for one queue of requests, as well as a node can tell them apart.
type Sender struct {
	Tenant string
	Source uint32
	// Tag stands for the address that a load balancer has given. If it is zero, Host is the connection's.
	Tag  model.SenderTag
	Host string
}

// A Request says how far the oldest and the newest of its points are ahead of the node's time.
type Request struct {
	Oldest, Newest time.Duration
	// TooNew says that the newest is too far ahead to be stored.
	TooNew bool
}

// A history is what is known of one sender. Its times are monotonic.
type history struct {
	// witnessUntil is until when the sender counts as having a second clock.
	witnessUntil time.Duration
	// wasTooNew says that it has sent a point from the future. Any later point that is not ahead is then out of order,
	// and so a witness, however long it has waited in the queue.
	wasTooNew             bool
	waiting               bool
	waitingSince, lastTry time.Duration
	// givenUpTo is the latest timestamp that is rejected for a LongestWait, as the monotonic time at which it is due.
	givenUpTo time.Duration
}

// A Judge remembers the latest senders of one intake. It is safe for concurrent use.
type Judge struct {
	mu      sync.Mutex
	senders *simplelru.LRU[Sender, history]
}

// NewJudge returns a Judge that knows no sender.
func NewJudge() *Judge {
	senders, _ := simplelru.NewLRU[Sender, history](maxSenders, nil) // It fails only for a size below one.
	return &Judge{senders: senders}
}

// MustWait reports whether a request is to be sent again for its points from the future. It must be told of every
// request that has points. now is monotonic.
func (j *Judge) MustWait(s Sender, r Request, now time.Duration) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	h, _ := j.senders.Get(s)
	h = h.after(r, now)
	j.senders.Add(s, h)
	return h.waiting
}

func (h history) after(r Request, now time.Duration) history {
	next := h
	next.wasTooNew = h.wasTooNew || r.TooNew
	next.waiting, next.waitingSince, next.lastTry = false, now, now
	switch {
	case r.Oldest <= tolerance:
		if r.Newest >= -maxAge || h.wasTooNew {
			next.witnessUntil = now + witnessLasts
		}
	case !r.TooNew:
		// A backlog that runs past a slow clock comes through here, so its earlier points were no second clock.
		next.witnessUntil = 0
	case h.witnessUntil <= now:
		if h.waiting && now-h.lastTry <= longestBackoff {
			next.waitingSince = h.waitingSince
		}
		if now-next.waitingSince >= LongestWait {
			next.givenUpTo = now + r.Oldest + flushSpan
		}
		next.waiting = now+r.Oldest >= next.givenUpTo
	}
	return next
}
