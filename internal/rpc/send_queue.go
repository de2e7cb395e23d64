package rpc

import (
	"bufio"
	"context"
	"net"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/wakeup"
)

const (
	maxBacklog   = 64 << 20
	writeTimeout = 30 * time.Second
	// A node of a large cluster has thousands of connections, nearly all of them quiet. So each keeps only a
	// small read buffer, which large frames bypass, and takes a write buffer from a pool when it needs one.
	readBuffer, writeBuffer = 4 << 10, 32 << 10
)

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBuffer) }}

// A sendQueue holds the frames that wait to be written to one connection.
type sendQueue struct {
	wake wakeup.Signal

	mu     sync.Mutex
	frames []frame
	bytes  int
}

func newSendQueue() *sendQueue { return &sendQueue{wake: wakeup.New()} }

// offer queues f unless the backlog is at its limit.
func (o *sendQueue) offer(f frame) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bytes >= maxBacklog {
		return false
	}
	o.add(f)
	return true
}

// put queues an answer or a cancellation whatever the backlog. Their number is bounded by the calls that
// were accepted.
func (o *sendQueue) put(f frame) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.add(f)
}

func (o *sendQueue) add(f frame) {
	o.frames = append(o.frames, f)
	o.bytes += headerSize + len(f.body)
	o.wake.Send()
}

func (o *sendQueue) swap(spare []frame) []frame {
	o.mu.Lock()
	defer o.mu.Unlock()
	frames := o.frames
	o.frames, o.bytes = spare[:0], 0
	return frames
}

// drain writes frames to conn until ctx ends or a write fails.
func (o *sendQueue) drain(ctx context.Context, conn net.Conn) error {
	var frames []frame
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-o.wake:
		}
		if err := conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return err
		}
		frames = o.swap(frames)
		if err := writeFrames(conn, frames); err != nil {
			return err
		}
		clear(frames)
	}
}

func writeFrames(conn net.Conn, frames []frame) error {
	w := writers.Get().(*bufio.Writer)
	defer writers.Put(w)
	defer w.Reset(nil)
	w.Reset(conn)
	for _, f := range frames {
		f.writeTo(w)
	}
	return w.Flush()
}

// runConn reads and writes a connection until either direction fails or ctx ends, and then closes it.
func runConn(ctx context.Context, conn net.Conn, out *sendQueue, maxBody int, receive func(context.Context, frame)) error {
	ctx, stop := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { stop(out.drain(ctx, conn)) })
	r := bufio.NewReaderSize(conn, readBuffer)
	for {
		f, err := readFrame(r, maxBody)
		if err != nil {
			stop(err)
			return context.Cause(ctx)
		}
		receive(ctx, f)
	}
}
