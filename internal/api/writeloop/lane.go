package writeloop

import (
	"io"
	"net/http"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/convoy"
	"github.com/harborlight/tidemark/internal/prefetch"
)

// A Lane takes the place of the server's handler for the plain writes of a sweep. It returns nil, having changed nothing,
// for one that the handler must serve. It must not keep head.
type Lane func(ctx conntrack.Context, head *rest.Head) Write

// A Write is a request that a Lane has taken.
type Write interface {
	// Tenant returns whom it is for.
	Tenant() string
	// Store reads the body and stores it. Once, when it has read all of it, it may report a pause. It is called again
	// when the task has been woken.
	Store(body io.Reader, t *convoy.Task) (paused bool)
	// Prefetch is as in convoy.Prefetcher, for what the Write refers to.
	Prefetch()
	// Answer follows the last call of Store.
	Answer(http.ResponseWriter)
}

// A stage is one step of a swept request. It leaves the next one in its loop, or nil if the request is over.
type stage func(*loop) convoy.Next

// Step implements convoy.Work, for a connection in which a sweep has found something.
func (l *loop) Step(t *convoy.Task) (next convoy.Next) {
	defer func() {
		l.report(recover())
		if l.task = nil; next == convoy.Done {
			l.write = nil
			l.endSwept()
		}
	}()
	l.task, l.usable = t, false
	return l.stage(l)
}

// Prefetch implements convoy.Prefetcher.
func (l *loop) Prefetch(depth int) {
	if depth == 1 {
		prefetch.Pointee(l.conn.Conn)
		prefetch.Pointee(l.write)
		l.ctx.Prefetch()
	} else if l.write != nil {
		l.write.Prefetch()
	}
}

// read takes from the kernel what has come. Whatever is no small write is left to the connection's goroutine.
func (l *loop) read() convoy.Next {
	if l.borrowDesk(); l.hasNothingIn(conntrack.ToKernel) {
		l.usable = true
		return convoy.Done
	}
	l.stage = (*loop).choosePath
	return convoy.Yield
}

// choosePath leaves the bytes in their buffer until the lane has taken the request, and CatchUp waits for either path alike.
func (l *loop) choosePath() convoy.Next {
	buffered, _ := l.reader.Peek(l.reader.Buffered())
	head := &l.head.forLane
	*head = rest.Head{RemoteAddr: l.remote}
	size, plain := l.head.parseForLane(buffered, head)
	if plain && l.server.Lane != nil && isSmall(head.Length) {
		l.write = l.server.Lane(l.ctx, head)
	}
	if l.write == nil {
		if r := l.takeSmallWrite(); r != nil {
			l.usable = l.serve(r)
		} else {
			l.usable, l.untilParked = true, writesToPark
		}
		return convoy.Done
	}
	_, _ = l.reader.Discard(size)
	l.server.ConnState(l.conn.Conn, http.StateActive)
	l.isLast = !conntrack.BeginWrite(l.conn.Conn, l.write.Tenant(), size)
	l.awaitBody(head.Length)
	l.stage = (*loop).store
	return convoy.Yield
}

func (l *loop) store() convoy.Next {
	if !l.write.Store(&l.body, l.task) {
		l.stage = (*loop).reply
		return convoy.Yield
	}
	if l.reader.Buffered() == 0 { // The next sweep will find it still in the processor's cache.
		l.returnDesk()
	}
	return convoy.Pause
}

func (l *loop) reply() convoy.Next {
	l.borrowDesk()
	l.write.Answer(&l.answer)
	conntrack.EndWrite(l.conn.Conn)
	l.usable = l.finish()
	return convoy.Done
}
