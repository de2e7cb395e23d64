//go:build linux && !race

package conntrack

import (
	"syscall"
	"unsafe"
)

// A socket's system calls never wait, so these do not tell Go's scheduler of them. If they did, each request to a quiet
// node would wake the runtime's monitor thread, which would then poll every 20 µs.

func read(fd uintptr, p []byte) (int, error)  { return transfer(syscall.SYS_READ, fd, p, 0) }
func write(fd uintptr, p []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, p, 0) }
func peek(fd uintptr, p []byte) (int, error) {
	return transfer(syscall.SYS_RECVFROM, fd, p, syscall.MSG_PEEK)
}

func transfer(call, fd uintptr, p []byte, flags uintptr) (int, error) {
	n, _, errno := syscall.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
