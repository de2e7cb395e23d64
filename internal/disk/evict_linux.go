package disk

import "golang.org/x/sys/unix"

func (f osFile) Evict(size int64) {
	if conn, err := f.SyscallConn(); err == nil && size > 0 {
		_ = conn.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), 0, size, unix.FADV_DONTNEED) })
	}
}
