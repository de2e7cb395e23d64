package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Birth returns when a file was made, or "" if its file system does not say.
func Birth(path string) string {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &s) != nil || s.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%09d", s.Btime.Sec, s.Btime.Nsec)
}
