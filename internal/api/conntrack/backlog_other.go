//go:build !linux

package conntrack

func backlog(listener int32) (length, capacity int) { return pollBacklog(listener) }
