package conntrack

import (
	"maps"
	"slices"
)

// Nearly all of a fleet's connections wait between two writes, in a QuietSet, and hold no buffer. Such a one rests. It is
// charged little, and CatchUp does not look at it: the set's poller says which of them have anything to read.
//
// The Listener keeps a list of the other connections, which are the stirred ones. A connection joins it before it reads or
// leaves its set, and only CatchUp takes it off again. So one that is not listed has been in its set, unread, since
// before that CatchUp asked the poller.

// rest is called with the socket's lock held.
func (c *conn) rest() {
	in := c.listener
	if c.secure {
		c.charge(min(tlsBytes, restingTLSBytes+int64(c.largestRead)) - c.charged.Load())
	}
	if c.restsBefore.Swap(in.round.Load()+1) == 0 {
		in.resting.Add(1)
	}
}

func (c *conn) rests() bool { return c.restsBefore.Load() != 0 }

// stir ends a connection's rest, if it has one.
func (c *conn) stir() {
	in := c.listener
	if !c.rests() || c.restsBefore.Swap(0) == 0 {
		return
	}
	if in.resting.Add(-1); c.listed.Load() {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if _, open := in.conns[c]; open {
		in.list(c)
	}
}

// list adds a connection to the stirred ones. The caller holds mu.
func (in *Listener) list(c *conn) {
	in.stirred[c] = struct{}{}
	c.listed.Store(true)
}

func (in *Listener) stirredConns() []*conn {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.AppendSeq(make([]*conn, 0, len(in.stirred)), maps.Keys(in.stirred))
}

// unlistResting takes off the list those of some connections that rest, and whose answers are known to have arrived.
func (in *Listener) unlistResting(conns []*conn) {
	in.listing.Lock()
	defer in.listing.Unlock()
	conns = slices.DeleteFunc(conns, func(c *conn) bool { return !c.rests() || c.answers.anyDueBy(in.now()) })
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, c := range conns {
		// If it is stirring just now, either it sees the flag or this sees it.
		if c.listed.Store(false); c.rests() && !c.answers.anyDueBy(in.now()) {
			delete(in.stirred, c)
		} else {
			c.listed.Store(true)
		}
	}
}

// unsettled returns all connections that may have an unseen request from before a round, which must have begun.
func (in *Listener) unsettled(round uint64) (conns []*conn) {
	in.listing.Lock()
	defer in.listing.Unlock()
	if set := in.quiet.Load(); set != nil && !set.visitReadable(func(c *conn, _ Member) { conns = append(conns, c) }) {
		return in.openConns()
	}
	for _, c := range in.stirredConns() {
		if before := c.restsBefore.Load(); before == 0 || before > round {
			conns = append(conns, c)
		}
	}
	return conns
}
