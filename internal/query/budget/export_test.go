package budget

import "time"

// SetThreadTime replaces the clock of a thread's own running, before the first turn.
func (c *Cores) SetThreadTime(f func() time.Duration) { c.threadTime = f }
