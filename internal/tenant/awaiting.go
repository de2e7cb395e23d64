package tenant

// Awaiting follows the senders of a tenant that has been restored into another cluster. That cluster has never heard
// them, so it cannot tell those that have yet to find it from those that are dead. The times are zero until they happen.
type Awaiting struct {
	// MissingFrom is when the backup began, after which the tenant lacks points.
	MissingFrom int64 `json:"missing_from,omitempty"`
	// Since is when the restore gave the tenant its settings.
	Since int64 `json:"since"`
	// Back is when its first live write was stored.
	Back int64 `json:"back,omitempty"`
	// Released is when somebody ended the wait.
	Released int64 `json:"released,omitempty"`
	// Marked, from cluster version 12, says that answers about the time since MissingFrom are marked. See GapSinceBackup.
	Marked bool `json:"marked,omitempty"`
	// Promoted says that the tenant was a standby until Since, so that its rules go on from about MissingFrom, with their alerts.
	Promoted bool `json:"promoted,omitempty"`
}

// AwaitedUntil returns when the wait for a restored tenant's senders ends, or 0 if there has been none. That is a
// retry horizon after the first of them is back, or else when the tenant's patience runs out.
func (t *Tenant) AwaitedUntil() (until int64, areBack bool) {
	a := t.Awaiting
	if a.Since == 0 {
		return 0, false
	}
	until = a.Since + t.Settings.Patience().Milliseconds()
	if areBack = a.Back != 0 && a.Back < until && (a.Released == 0 || a.Back < a.Released); areBack {
		until = a.Back + t.Settings.RetryHorizon().Milliseconds()
	}
	if a.Released != 0 {
		until = min(until, a.Released)
	}
	return until, areBack
}

// GapSinceBackup returns the span of which a restored tenant may lack points. Its source may have taken them from the
// backup's watermark until the senders had come over.
func (t *Tenant) GapSinceBackup() (_ Loss, exists bool) {
	a := t.Awaiting
	to := a.Since + t.Settings.Patience().Milliseconds()
	if a.Back != 0 {
		to = a.Back + t.Settings.RetryHorizon().Milliseconds()
	}
	return Loss{At: a.Since, From: a.MissingFrom - t.Settings.Lateness().Milliseconds(), To: to}, a.Marked && !a.Promoted
}
