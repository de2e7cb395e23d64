//go:build !linux

package conntrack

import (
	"time"

	"golang.org/x/sys/unix"
)

const pollHungUp = unix.POLLHUP

func backlog(listener int32) (length, capacity int) { return pollBacklog(listener) }

func sinceLastData(int32) time.Duration { return 0 }

func mayBeFull(int32) bool { return false }

func timeoutsInARow(int32) int { return 0 }

func hasUnacknowledged(int32) bool { return false }

func unreadBytes(int32) int { return 0 }
