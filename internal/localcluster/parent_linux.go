package localcluster

import "syscall"

// dieWithParent also gives the node a process group of its own. In its parent's, it would
// get SIGHUP if it were paused at the moment when the shell that started them ended.
func dieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
