//go:build !linux

package conntrack

import "golang.org/x/sys/unix"

const pollHungUp = unix.POLLHUP

func backlog(listener int32) (length, capacity int) { return pollBacklog(listener) }
