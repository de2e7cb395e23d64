package rpc

import (
	"net"

	"golang.org/x/sys/unix"
)

// setUserTimeout makes the kernel give up on unacknowledged data within seconds.
// Left alone it backs off for minutes, and a healed network stays unused that long.
func setUserTimeout(conn net.Conn) { setOption(conn, unix.TCP_USER_TIMEOUT, 5000) }

// setMinRetransmitTimeout makes a lost packet cost 25 ms more than a round trip, instead of 200 ms. Most
// frames are a single packet, whose loss only the timeout reveals, and a wide query sends a thousand of
// them. It needs Linux 6.15.
func setMinRetransmitTimeout(conn net.Conn) { setOption(conn, unix.TCP_RTO_MIN_US, 25_000) }

// setOption ignores failure, since a connection works without.
func setOption(conn net.Conn, option, value int) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
		}
	}
}
