package conntrack

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollHungUp is the event of a socket whose other end has been closed, whatever is left to read.
const pollHungUp = unix.POLLRDHUP

// backlog returns how many connections wait to be accepted, and how many the kernel lets wait.
func backlog(listener int32) (length, capacity int) {
	info, err := unix.GetsockoptTCPInfo(int(listener), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Sacked == 0 { // Some sandboxes leave the fields empty.
		return pollBacklog(listener)
	}
	// For a listening socket, Linux reports the two numbers in these fields.
	return int(info.Unacked), int(info.Sacked)
}

// sinceLastData returns how long ago a connection's latest bytes reached the machine, or 0 if there is no telling.
func sinceLastData(socket int32) time.Duration {
	// Each request asks, so the call is raw, as those in poller_linux.go are, and allocates nothing. If it fails, info stays empty.
	var info unix.TCPInfo
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(socket), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

// mayBeFull reports whether so much waits in a socket that its sender may have had to stop.
func mayBeFull(socket int32) bool {
	const leastSocketBytes = 16 << 10
	return unreadBytes(socket) >= leastSocketBytes
}

// unreadBytes returns how much waits in a socket, or 0 if there is no telling.
func unreadBytes(socket int32) int {
	unread, _ := unix.IoctlGetUint32(int(socket), unix.SIOCINQ)
	return int(unread)
}

// timeoutsInARow returns how often the kernel has sent a connection's oldest unacknowledged bytes again.
func timeoutsInARow(socket int32) int {
	info, err := unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int(info.Retransmits)
}

// hasUnacknowledged reports whether the other end has yet to acknowledge something that was written to a socket.
func hasUnacknowledged(socket int32) bool {
	bytes, err := unix.IoctlGetUint32(int(socket), unix.SIOCOUTQ)
	return err == nil && bytes > 0
}
