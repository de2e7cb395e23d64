//go:build !linux

package unread

func backlog(listener int32) (length, capacity int) { return pollBacklog(listener) }
