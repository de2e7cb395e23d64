//go:build !linux

package footprint

func preferHugePages(int64) {}
