package writeloop

import (
	"context"
	"io"
	"net/http"
	"runtime/debug"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/convoy"
)

// A Lane takes the place of the server's handler for the plain writes of a sweep. It returns nil, having changed nothing,
// for one that the handler must serve. It must not keep head.
type Lane func(ctx context.Context, head *rest.Head) Write

// A Write is a request that a Lane has taken.
type Write interface {
	// Tenant returns whom it is for.
	Tenant() string
	// Store reads the body and stores it. It may read all of it and then report a pause, and is called again once the task
	// has been woken.
	Store(body io.Reader, t *convoy.Task) (paused bool)
	// Answer follows the last call of Store.
	Answer(http.ResponseWriter)
}

// A stage is one step of a swept request. It leaves the next one in its loop, or nil if the request is over.
type stage func(*loop) convoy.Next

// Step implements convoy.Work, for a connection in which a sweep has found something.
func (l *loop) Step(t *convoy.Task) (next convoy.Next) {
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler {
			l.server.ErrorLog.Printf("http: panic serving %v: %v\n%s", l.conn.RemoteAddr(), cause, debug.Stack())
		}
		if l.task = nil; next == convoy.Done {
			l.write = nil
			l.endSwept()
		}
	}()
	l.task, l.usable = t, false
	return l.stage(l)
}

// read takes from the kernel what has come. Whatever is no small write is left to the connection's goroutine.
func (l *loop) read() convoy.Next {
	if l.usable = true; l.hasNothingIn(conntrack.ToKernel) {
		return convoy.Done
	}
	l.stage = (*loop).choosePath
	return convoy.Yield
}

// choosePath leaves the bytes in their buffer until the lane has taken the request, and CatchUp waits for either path alike.
func (l *loop) choosePath() convoy.Next {
	buffered, _ := l.buffers.Peek(l.buffers.Reader.Buffered())
	head := &l.head.forLane
	*head = rest.Head{RemoteAddr: l.blank.RemoteAddr}
	size, plain := l.head.parseForLane(buffered, head)
	if plain && l.server.Lane != nil && isSmall(head.Length) {
		l.write = l.server.Lane(l.ctx, head)
	}
	switch {
	case l.write != nil:
	case l.takeSmallWrite():
		l.usable = l.serve()
		return convoy.Done
	default:
		l.usable, l.untilParked = true, writesToPark
		return convoy.Done
	}
	_, _ = l.buffers.Discard(size)
	l.server.ConnState(l.conn, http.StateActive)
	if !conntrack.BeginWrite(l.accepted, l.write.Tenant(), size) {
		l.answer.header.Set("Connection", "close")
	}
	l.awaitBody(head.Length)
	l.stage = (*loop).store
	return convoy.Yield
}

func (l *loop) store() convoy.Next {
	if l.write.Store(&l.body, l.task) {
		return convoy.Pause
	}
	l.stage = (*loop).reply
	return convoy.Yield
}

func (l *loop) reply() convoy.Next {
	l.write.Answer(&l.answer)
	conntrack.EndWrite(l.accepted)
	l.usable = l.finish()
	return convoy.Done
}
