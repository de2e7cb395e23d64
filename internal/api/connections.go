package api

import (
	"cmp"
	"container/list"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"
)

// connectionBytes is the resident memory of an open connection, as measured.
const connectionBytes = 32 << 10

// Connections bounds the clients' connections, so that they leave the node the files and memory that it needs.
//
// Near the bound each answer tells its client to close, so that any number can take turns. At the bound
// a new connection takes the place of the one that has been idle or busy for longest.
type Connections struct {
	// Descriptors is how many connections and files there may be together. Clients always have a sixth of it.
	Descriptors int
	// Files counts the node's open files.
	Files func() int
	// Memory is the node's. Connections may take as much of it as is Free, and a quarter is kept open at most.
	Memory int64
	Free   func() int64
	// Grace is how long a connection is safe from being replaced. If all are, the new one is closed.
	Grace time.Duration
	// TurnedAway is told of every client that could not be heard.
	TurnedAway func(how string)
}

// ConnectionsFor gives clients what the node's files leave of three quarters of its descriptors.
func ConnectionsFor(memory int64, free func() int64, files func() int, turnedAway func(how string)) Connections {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // If there is no telling, there is no bound.
	return Connections{
		Descriptors: int(min(limit.Cur, math.MaxInt32) / 4 * 3), Files: files,
		Memory: memory, Free: free, Grace: time.Second, TurnedAway: turnedAway,
	}
}

// bounds returns how many connections are kept open, and how many there may be.
func (c Connections) bounds() (kept, most int) {
	files := max(c.Descriptors-c.Files(), c.Descriptors/6)
	memory := int(min(max(c.Free(), c.Memory/32), c.Memory/3) / connectionBytes)
	return min(files*9/10, memory*3/4), min(files, memory)
}

// Serve is server.Serve within the bounds. It takes over server.ConnState.
func (c Connections) Serve(server *http.Server, listener net.Listener) error {
	open := crowd{places: map[net.Conn]*list.Element{}}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		open.note(conn, state)
		if state != http.StateNew {
			return
		}
		if _, most := c.bounds(); open.size() > most {
			c.TurnedAway("it has too many connections; raise its --memory, or its limit on open files")
			loser := cmp.Or(open.stalest(c.Grace), conn)
			open.note(loser, http.StateClosed)
			if secure, ok := loser.(*tls.Conn); ok {
				loser = secure.NetConn() // Its own Close may wait for the client.
			}
			_ = loser.Close()
		}
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if kept, _ := c.bounds(); open.size() > kept {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
	return server.Serve(watchedListener{listener, c.TurnedAway})
}

// A crowd is the open connections, in the order in which they last began or ended a request.
type crowd struct {
	mu     sync.Mutex
	order  list.List // of *member
	places map[net.Conn]*list.Element
}

type member struct {
	conn  net.Conn
	since time.Time
}

func (c *crowd) note(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch place := c.places[conn]; {
	case state == http.StateNew:
		c.places[conn] = c.order.PushBack(&member{conn, time.Now()})
	case place == nil:
	case state == http.StateClosed || state == http.StateHijacked:
		c.order.Remove(place)
		delete(c.places, conn)
	default:
		place.Value.(*member).since = time.Now()
		c.order.MoveToBack(place)
	}
}

func (c *crowd) size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.places)
}

// stalest returns the first connection, or nil if it has not been as it is for so long.
func (c *crowd) stalest(least time.Duration) net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if first := c.order.Front(); first != nil && time.Since(first.Value.(*member).since) >= least {
		return first.Value.(*member).conn
	}
	return nil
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
