package api

import (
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
	// Beyond Kept, each answer tells its client to close the connection. Beyond Most, new ones are closed at once.
	Kept, Most int
}

// ConnectionsFor gives clients three quarters of the files that this process may open, and a quarter of its memory.
func ConnectionsFor(memory int64) Connections {
	files := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // If there is no telling, there is no bound.
	most := int64(min(files.Cur, math.MaxInt32)) / 4 * 3
	return Connections{Kept: int(min(most/10*9, memory/4/connectionBytes)), Most: int(most)}
}

// Serve is server.Serve within the bounds. It takes over server.ConnState.
func (c Connections) Serve(server *http.Server, listener net.Listener) error {
	var open atomic.Int64
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			if open.Add(1) > int64(c.Most) {
				_ = conn.Close()
			}
		case http.StateClosed, http.StateHijacked:
			open.Add(-1)
		}
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if open.Load() > int64(c.Kept) {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
	return server.Serve(listener)
}
