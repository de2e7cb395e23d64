//go:build !linux

package inbox

func backlog(listener int32) (length, capacity int) { return pollBacklog(listener) }
