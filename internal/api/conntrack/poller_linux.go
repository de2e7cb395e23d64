package conntrack

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls that every request makes are raw, since none of them waits. An ordinary call wakes the runtime's monitor
// thread, which then polls every 20 µs.

// A poller is a level-triggered epoll instance that no thread waits on.
type poller struct {
	fd int
	// interest is what it reports, besides errors and resets.
	interest uint32
	events   []unix.EpollEvent
}

// What a poller may be asked to report.
const bytesOrHangUp, hangUp = unix.EPOLLIN, unix.EPOLLRDHUP

func (p *poller) open(interest uint32) (err error) {
	p.interest = interest
	p.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return err
}

func (p *poller) close() { _ = unix.Close(p.fd) }

func (p *poller) add(fd int32) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: p.interest, Fd: fd})
}

// remove cannot fail for an open descriptor that has been added.
func (p *poller) remove(fd int32) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, int(fd), nil) }

// ready visits the sockets that have something to report, and reports false if it cannot tell.
func (p *poller) ready(visit func(fd int32)) bool {
	for size := max(len(p.events), 64); ; size *= 2 {
		p.events = slices.Grow(p.events[:0], size)[:size]
		n, ok := takeEvents(p.fd, p.events)
		if !ok {
			return false
		}
		if n < size {
			for _, e := range p.events[:n] {
				visit(e.Fd)
			}
			return true
		}
	}
}

// A bell lets a goroutine wait for a poller. It is an epoll instance that Go's poller watches, and that watches the other
// only during a wait. Blocking in a system call would do, but keeps the runtime's monitor thread busy for 10 ms each time.
type bell struct {
	file *os.File
	raw  syscall.RawConn
	fd   int32
}

func (b *bell) open(p *poller) error {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, p.fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	b.file = os.NewFile(uintptr(fd), "epoll")
	b.raw, b.fd = descriptor(b.file)
	return errors.Join(err, b.file.SetReadDeadline(time.Time{}))
}

func (b *bell) close() { _ = b.file.Close() }

// await returns once p has something to report, or after so long. Nothing in it can fail while both are open.
func (b *bell) await(ctx context.Context, p *poller, longest time.Duration) {
	_ = b.file.SetReadDeadline(time.Now().Add(longest))
	defer context.AfterFunc(ctx, func() { _ = b.file.SetReadDeadline(time.Now()) })()
	_ = unix.EpollCtl(int(b.fd), unix.EPOLL_CTL_MOD, p.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
	_ = b.raw.Read(func(fd uintptr) bool {
		var rung [1]unix.EpollEvent
		n, _ := takeEvents(int(fd), rung[:])
		return n > 0
	})
	_ = unix.EpollCtl(int(b.fd), unix.EPOLL_CTL_MOD, p.fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT})
}

func takeEvents(epoll int, events []unix.EpollEvent) (_ int, ok bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return int(n), errno == 0
}

func receive(fd int32, p []byte, flags int) (int, error) {
	return transfer(unix.SYS_RECVFROM, fd, p, flags)
}

func transmit(fd int32, p []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL)
}

func transfer(call uintptr, fd int32, p []byte, flags int) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(flags), 0, 0)
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}
