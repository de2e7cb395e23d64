package scheduler

import "time"

// NoteDelay lets a model of the processors stand in for the probe.
func (p *Process) NoteDelay(wait, took time.Duration) { p.noteDelay(wait, took) }
