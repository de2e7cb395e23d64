package conntrack

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls that every request makes are raw, since none of them waits. An ordinary call wakes the runtime's monitor
// thread, which then polls every 20 µs.

// A poller is a level-triggered epoll instance that nobody waits on.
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
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events[0])), uintptr(size), 0, 0, 0)
		if errno != 0 {
			return false
		}
		if int(n) < size {
			for _, e := range p.events[:n] {
				visit(e.Fd)
			}
			return true
		}
	}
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
