package conntrack

import (
	"math"
	"net"
	"time"
)

// A connection that is served takes eight times the memory of one that rests, and all may send at once, as they seem to
// after a pause. So their requests stay in the kernel until the budget has room for them, as new connections do.
//
// CatchUp waits for those requests, so slow clients must not be able to keep the room. A few connections are therefore
// roused beyond it at short intervals. That has others evicted, no faster than the node can let go of them.

const (
	overdraftEvery = 20 * time.Millisecond
	// An overdraft is one part in so many of the budget, and at least leastOverdraft connections.
	overdraftsPerBudget, leastOverdraft = 32, 32
)

// Room returns how many members may be roused now. Only the set's owner may call it, once after Readable has found any.
func (q *QuietSet) Room() int {
	in := q.listener.Load()
	b := in.limits.allowance()
	each := b.perConnection - b.perResting
	if in.secure.Load() {
		each += tlsBytes - restingTLSBytes
	}
	if each == 0 {
		return math.MaxInt
	}
	room, overdraft := (b.bytes-in.used(b))/each, max(b.bytes/overdraftsPerBudget/each, leastOverdraft)
	if now := in.now(); room < overdraft && now >= q.nextOverdraft {
		room, q.nextOverdraft = overdraft, now+overdraftEvery
	}
	return int(max(room, 0))
}

// Rouse charges a member of a QuietSet for being served, ahead of its first read. Only its reader may call it.
func Rouse(accepted net.Conn) {
	c := unwrap(accepted)
	if c.stir(); c.secure {
		c.charge(tlsBytes - c.charged.Load())
	}
}
