package scheduler

import "syscall"

// yieldThread is no raw call, so that Go can do without the thread while it waits.
func yieldThread() { _, _, _ = syscall.Syscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
