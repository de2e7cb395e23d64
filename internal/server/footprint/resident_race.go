//go:build race

package footprint

// resident cannot be told from the race detector's own memory, which is several times the program's.
func resident() int64 { return 0 }
