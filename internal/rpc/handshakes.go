package rpc

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// maxHandshakes bounds the accepted connections that have yet to say who they are.
	maxHandshakes = 256
	// handshakeGrace is how long one of them is safe from being closed to make room for another.
	handshakeGrace = 50 * time.Millisecond
	// maxHandshakeBytes is several times what a peer sends for TLS and its hello. TLS itself would buffer 256 KiB.
	maxHandshakeBytes = 12 << 10
)

// handshakes tracks the accepted connections that have not yet identified themselves, so that unknown
// clients on the peer port cannot use up the node's file descriptors and memory. Refusing new connections
// at the limit would lock real peers out. Instead, the oldest handshake of the address that has the most
// is closed.
type handshakes struct {
	mu        sync.Mutex
	pending   []*handshake // oldest first
	byAddress map[string]int
}

// A handshake is an accepted connection. It reads only so much until it has ended.
type handshake struct {
	net.Conn
	address string
	began   time.Time
	read    int
	ended   bool
}

func (h *handshake) Read(p []byte) (int, error) {
	if h.ended {
		return h.Conn.Read(p)
	}
	if h.read == maxHandshakeBytes {
		return 0, errors.New("the handshake is too long to be a peer's")
	}
	n, err := h.Conn.Read(p[:min(len(p), maxHandshakeBytes-h.read)])
	h.read += n
	return n, err
}

// begin must have one caller at a time. It waits for one handshakeGrace at most.
func (s *handshakes) begin(ctx context.Context, conn net.Conn) *handshake {
	for victim := s.victim(); victim != nil; victim = s.victim() {
		if time.Since(victim.began) < handshakeGrace && clock.Sleep(ctx, time.Millisecond) {
			continue
		}
		if s.remove(victim) {
			_ = victim.Close()
		}
	}
	h := &handshake{Conn: conn, began: time.Now()}
	h.address, _, _ = net.SplitHostPort(conn.RemoteAddr().String()) // Those without a host count as one.
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byAddress == nil {
		s.byAddress = map[string]int{}
	}
	s.pending = append(s.pending, h)
	s.byAddress[h.address]++
	return h
}

// end is called by the connection's reader, whether or not the handshake succeeded.
func (s *handshakes) end(h *handshake) {
	h.ended = true
	s.remove(h)
}

// victim returns the handshake that must make room for another, or nil if there is room.
func (s *handshakes) victim() *handshake {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.pending) < maxHandshakes {
		return nil
	}
	return slices.MaxFunc(s.pending, func(a, b *handshake) int { return s.byAddress[a.address] - s.byAddress[b.address] })
}

func (s *handshakes) remove(h *handshake) (found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.pending, h)
	if i < 0 {
		return false
	}
	s.pending = slices.Delete(s.pending, i, i+1)
	s.byAddress[h.address]--
	if s.byAddress[h.address] == 0 {
		delete(s.byAddress, h.address)
	}
	return true
}
