package api

import (
	"errors"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
)

// connectionBytes is the resident memory of an open connection, as measured.
const connectionBytes = 32 << 10

// Connections bounds the clients' connections, so that they leave the node the files and memory that it needs.
type Connections struct {
	// Descriptors is how many connections and files there may be together. Beyond
	// it, new connections are closed at once, but clients always have a sixth of it.
	Descriptors int
	// Beyond Kept connections, or nine tenths of their descriptors, each answer tells its client to close.
	Kept int
	// Files counts the node's open files.
	Files func() int
	// TurnedAway is told of every client that could not be heard.
	TurnedAway func(how string)
}

// ConnectionsFor gives clients a quarter of the memory, and what the node's files leave of three quarters of its descriptors.
func ConnectionsFor(memory int64, files func() int, turnedAway func(how string)) Connections {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // If there is no telling, there is no bound.
	return Connections{
		Descriptors: int(min(limit.Cur, math.MaxInt32) / 4 * 3), Kept: int(memory / 4 / connectionBytes),
		Files: files, TurnedAway: turnedAway,
	}
}

func (c Connections) most() int64 { return int64(max(c.Descriptors-c.Files(), c.Descriptors/6)) }

// Serve is server.Serve within the bounds. It takes over server.ConnState.
func (c Connections) Serve(server *http.Server, listener net.Listener) error {
	var open atomic.Int64
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			if open.Add(1) > c.most() {
				c.TurnedAway("it has too many connections; raise its limit on open files")
				_ = conn.Close()
			}
		case http.StateClosed, http.StateHijacked:
			open.Add(-1)
		}
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if open.Load() > min(int64(c.Kept), c.most()*9/10) {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
	return server.Serve(watchedListener{listener, c.TurnedAway})
}

type watchedListener struct {
	net.Listener
	failed func(how string)
}

func (l watchedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil && !errors.Is(err, net.ErrClosed) {
		l.failed(err.Error())
	}
	return conn, err
}
