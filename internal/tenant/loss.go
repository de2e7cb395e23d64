package tenant

// A Loss says that acknowledged points, or what was known about them, may be gone. Answers that reach into its span are
// marked until Settings.AcceptsLoss.
type Loss struct {
	// At is when it was found.
	At int64 `json:"at"`
	// From and To bound the timestamps of the points. Both are 0 if those may be any that were allowed at At.
	From int64 `json:"from,omitempty"`
	To   int64 `json:"to,omitempty"`
}

// LatestLoss returns the time of the latest of the tenant's Losses, or 0.
func (t *Tenant) LatestLoss() (at int64) {
	for _, loss := range t.Losses {
		at = max(at, loss.At)
	}
	return at
}
