package peer

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// tuneSocket makes the kernel give up on unacknowledged data within seconds.
// Left alone it backs off for minutes, and a healed network stays unused that long.
func tuneSocket(_, _ string, c syscall.RawConn) error {
	const timeoutMillis = 5000
	return c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, timeoutMillis) // Only an optimisation.
	})
}
