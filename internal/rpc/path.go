package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

// A cut link is routed round after silentTicks, pingTimeout and directTimeout, which is 2.5 s in all.
// That must stay under 3 s, because a partition takes an intake for lost when it misses a fourth heartbeat.
const (
	tick          = 250 * time.Millisecond
	silentTicks   = 4
	pingTimeout   = 500 * time.Millisecond
	directTimeout = time.Second

	// relayTimeout is how long relayCandidates nodes are given, all at once, to make a connection.
	relayTimeout    = 2 * time.Second
	relayCandidates = 3
	// A peer that answers by no path is checked again after a pause, which doubles up to longestPause.
	longestPause = 5 * time.Second
	// returnAfter is how often a relayed peer is tried directly. Until that works, a stall of the relay cuts the peer off too.
	returnAfter = time.Second
	// Each change of path fails the calls under way. So a link that has failed again within flapsWithin of a return is
	// first tried after returnAfterFlap.
	flapsWithin, returnAfterFlap = 10 * time.Second, 10 * time.Second

	methodPing Method = "path.ping"
)

var errRerouted = errors.New("the connection was closed to take another path")

// A path is how all of this node's connections to one peer are made, and whether they work.
//
// A peer that has been sent something and stays silent is pinged. If that fails too, the connections move to
// a relay, but only once one has been made that way and a direct one has then failed. So a peer that is
// dead, paused or merely slow keeps its connections.
type path struct {
	// silence is zero if something has come from the peer since anything was last sent. Otherwise it counts ticks.
	silence atomic.Int32
	// heard says that something has come since the last check began.
	heard    atomic.Bool
	lifeline lifeline

	// These are guarded by Network.mu.
	relay     NodeID // zero for a direct path
	called    bool   // this node has called the peer, and has not only been called by it
	checking  bool
	failed    bool // the last check found no path
	unheard   int  // ticks of silence, which a failed check does not reset
	pause     time.Duration
	checkedAt time.Time
	// returning says that a relayed peer is being tried directly, which is next due at returnAt.
	returning            bool
	returnAt, returnedAt time.Time
}

func (p *path) noteSent() { p.silence.CompareAndSwap(0, 1) }

func (p *path) noteHeard() {
	p.silence.Store(0)
	p.heard.Store(true)
	p.lifeline.alive.Store(true)
}

// A watchedConn notes each read, so that a large answer on a slow network does not count as silence.
type watchedConn struct {
	net.Conn
	path *path
}

func (c watchedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.path.noteHeard()
	}
	return n, err
}

// pathTo must be called with n.mu held.
func (n *Network) pathTo(id NodeID) *path {
	p := n.paths[id]
	if p == nil {
		p = &path{}
		n.paths[id] = p
	}
	return p
}

// Reachable reports false if the peer was last found to answer by no path. Asking has it checked again, unless it is heard from.
func (n *Network) Reachable(id NodeID) bool {
	if id == n.cfg.Self {
		return true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.pathTo(id)
	p.noteSent()
	return !p.failed
}

// SilentFor returns for how long a peer has been silent. That leaves out the second before it is pinged, since not every message
// gets an answer. Asking has it checked, as Reachable does.
func (n *Network) SilentFor(id NodeID) time.Duration {
	if id == n.cfg.Self {
		return 0
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.pathTo(id)
	p.noteSent()
	if p.heard.Load() {
		return 0
	}
	return time.Duration(max(0, p.unheard-silentTicks)) * tick
}

// Relays gives, for each peer that this node cannot reach directly, the node through which it does.
func (n *Network) Relays() map[NodeID]NodeID {
	n.mu.RLock()
	defer n.mu.RUnlock()
	relays := map[NodeID]NodeID{}
	for id, p := range n.paths {
		if p.relay != 0 {
			relays[id] = p.relay
		}
	}
	return relays
}

// watchPaths starts a check of each peer that is silent, and tries directly each that is relayed.
func (n *Network) watchPaths() {
	for clock.Sleep(n.ctx, tick) {
		n.mu.Lock()
		for id, p := range n.paths {
			n.renewLifeline(id, p)
			if p.heard.Load() {
				p.failed = false
				p.pause = 0
			}
			silence := p.silence.Load()
			if silence > 0 {
				p.silence.CompareAndSwap(silence, silence+1)
			}
			if p.unheard++; silence <= 1 && !p.failed {
				p.unheard = 0
			}
			if !p.checking && silence >= silentTicks && time.Since(p.checkedAt) >= p.pause {
				p.checking = true
				p.heard.Store(false)
				relay := p.relay
				n.running.Go(func() { n.checkPath(id, p, relay) })
			}
			if p.relay != 0 && !p.returning && !time.Now().Before(p.returnAt) {
				p.returning, p.returnAt = true, time.Now().Add(returnAfter)
				n.running.Go(func() { n.tryReturn(id, p) })
			}
		}
		n.mu.Unlock()
	}
}

// tryReturn runs beside checkPath, so that a link that is still cut does not put off the search for another relay.
func (n *Network) tryReturn(to NodeID, p *path) {
	mended := n.connects(n.ctx, to, 0, directTimeout)
	n.mu.Lock()
	defer n.mu.Unlock()
	p.returning = false
	if mended && p.relay != 0 {
		p.silence.Store(0)
		n.reroute(to, p, 0)
	}
}

func (n *Network) checkPath(to NodeID, p *path, current NodeID) {
	relay, found := n.findPath(to, p, current)
	n.mu.Lock()
	defer n.mu.Unlock()
	p.checking = false
	if p.relay != current {
		return // The peer has answered directly meanwhile.
	}
	p.failed = !found
	p.silence.Store(0)
	if !found || relay != current {
		p.checkedAt = time.Now()
	}
	if !found {
		p.pause = min(max(2*p.pause, time.Second), longestPause)
	}
	if relay != current {
		n.reroute(to, p, relay)
	}
}

// reroute moves a peer's connections to another path. n.mu must be held.
func (n *Network) reroute(to NodeID, p *path, relay NodeID) {
	switch {
	case relay == 0:
		p.returnedAt = time.Now()
	case time.Since(p.returnedAt) < flapsWithin:
		p.returnAt = time.Now().Add(returnAfterFlap)
	default:
		p.returnAt = time.Now().Add(returnAfter)
	}
	p.relay = relay
	for r, l := range n.clientConns {
		if r.to == to {
			l.stop(errRerouted)
		}
	}
	if relay != 0 {
		n.cfg.Logger.Warn("a node cannot be reached directly, so another relays the connections to it; check the network between them",
			"node", to, "relay", relay)
	} else if !p.failed {
		n.cfg.Logger.Info("a node can be reached directly again", "node", to)
	}
}

// findPath returns the relay to use from now on, or zero for none, and whether the peer answers that way.
func (n *Network) findPath(to NodeID, p *path, current NodeID) (relay NodeID, found bool) {
	ctx, cancel := context.WithTimeout(n.ctx, pingTimeout)
	defer cancel()
	if _, err := n.Call(ctx, to, Control, methodPing, nil); err == nil || p.heard.Load() {
		return current, true
	}
	relay = n.findRelay(to)
	// The direct attempt comes last, since the peer may have started or woken just as the relay called.
	direct := n.connects(n.ctx, to, 0, directTimeout)
	switch {
	case p.heard.Load():
		return current, true
	case direct:
		return 0, true
	}
	return relay, relay != 0
}

// findRelay tries a few of the peers that answer directly, and returns the first that connects this node to the given one.
func (n *Network) findRelay(to NodeID) NodeID {
	var candidates []NodeID
	n.mu.RLock()
	for id, p := range n.paths {
		if id != to && p.called && p.relay == 0 && !p.failed {
			candidates = append(candidates, id)
		}
	}
	n.mu.RUnlock()
	// A path outlives its node's membership, and a former member must not take the place of a node that could relay.
	candidates = slices.DeleteFunc(candidates, func(id NodeID) bool {
		_, known := n.addressOf(id)
		return !known
	})
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })

	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	var first atomic.Uint64
	var attempts sync.WaitGroup
	for _, relay := range candidates[:min(len(candidates), relayCandidates)] {
		attempts.Go(func() {
			if n.connects(ctx, to, relay, relayTimeout) {
				first.CompareAndSwap(0, uint64(relay))
				cancel()
			}
		})
	}
	attempts.Wait()
	return NodeID(first.Load())
}

// connects reports whether the peer answers a ping on a new connection, which is made through relay unless that is zero.
func (n *Network) connects(ctx context.Context, to, relay NodeID, timeout time.Duration) bool {
	address, known := n.addressOf(to)
	if !known {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := n.dial(ctx, address, hello{cluster: n.cluster.Load(), from: n.cfg.Self, to: to, via: relay, address: n.cfg.Address})
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := writeHandshakeFrame(conn, frame{kind: kindCall, method: methodPing}); err != nil {
		return false
	}
	_, err = readHandshakeFrame(conn)
	return err == nil
}
