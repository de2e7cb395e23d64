package scheduler

import "time"

// A Class is a kind of work. A node that cannot do everything does the classes in this order. Heartbeats and the logs
// have no class: they go before all of these, and never wait.
type Class uint8

const (
	// LiveWrite is a write of current points.
	LiveWrite Class = iota
	// CurrentWindow is a rule group's window that became due within about an interval.
	CurrentWindow
	// Dashboard is a query for which somebody is waiting.
	Dashboard
	// EarlyPass is an evaluation of windows that the watermark has yet to pass.
	EarlyPass
	// OldWindow is a window of a group that is catching up.
	OldWindow
)

// ClassOfWindow returns the class of a window that the watermark has passed by so much. A window is current until the
// group's next one is due as well.
func ClassOfWindow(passedBy, interval time.Duration) Class {
	if passedBy > interval {
		return OldWindow
	}
	return CurrentWindow
}
