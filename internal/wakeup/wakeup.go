// Package wakeup tells a goroutine that it has work to look at.
//
// A signal is never lost, and sending one never blocks. Several that are sent while the goroutine is busy wake it once.
package wakeup

// A Signal is received from by the goroutine that it wakes.
type Signal chan struct{}

// New returns a Signal that has not been sent.
func New() Signal { return make(Signal, 1) }

// Send wakes the goroutine, now or when it next waits.
func (s Signal) Send() {
	select {
	case s <- struct{}{}:
	default:
	}
}
