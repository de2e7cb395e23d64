//go:build !linux

package sandbox

import (
	"os"
	"time"
)

func executable() string {
	path, _ := os.Executable() // Without one, starting the child fails.
	return path
}

// limitMemory does nothing, since only Linux is known to enforce a limit on address space.
func limitMemory(int64) (ballast [][]byte, err error) { return nil, nil }

// cpuTime is the child's age, for want of a way to read another process's clock.
func (c *child) cpuTime() time.Duration { return time.Since(c.started) }
