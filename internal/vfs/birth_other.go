//go:build !linux

package vfs

// Birth returns "", since only Linux is asked when a file was made.
func Birth(string) string { return "" }
