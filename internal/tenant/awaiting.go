package tenant

import "cmp"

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
	// Loading, from cluster version 12, is when a restore last began that has yet to load all of the backup's points.
	Loading int64 `json:"loading,omitempty"`
	// Source is kept from cluster version 12. AllBack is when as many of its Sites had been heard here.
	Source  SourceState `json:"source,omitzero"`
	AllBack int64       `json:"all_back,omitempty"`
}

// A SourceState is what a backup shows of a tenant's senders.
type SourceState struct {
	// Through is the tenant's watermark, or 0 if that is not known.
	Through int64 `json:"through,omitempty"`
	// Sites is as in watermark.State.Sites, if there were several. For one, the first write says that it is back.
	Sites int `json:"sites,omitempty"`
}

// With returns what two partitions show together.
func (s SourceState) With(other SourceState) SourceState {
	return SourceState{Through: min(cmp.Or(s.Through, other.Through), cmp.Or(other.Through, s.Through)), Sites: max(s.Sites, other.Sites)}
}

// LacksSites reports whether fewer have been heard than the backup knew.
func (a Awaiting) LacksSites() bool { return a.Source.Sites > 0 && a.AllBack == 0 }

// AwaitedUntil returns when the wait for a restored tenant's senders ends, or 0 if there has been none. That is a
// retry horizon after all its sites are back, or else when the tenant's patience runs out. areBack says that the first sender was in time.
func (t *Tenant) AwaitedUntil() (until int64, areBack bool) {
	a := t.Awaiting
	if a.Since == 0 {
		return 0, false
	}
	until = a.Since + t.Settings.Patience().Milliseconds()
	if areBack = a.Back != 0 && a.Back < until && (a.Released == 0 || a.Back < a.Released); areBack && !a.LacksSites() {
		until = max(a.Back, min(a.AllBack, until)) + t.Settings.RetryHorizon().Milliseconds()
	}
	if a.Released != 0 {
		until = min(until, a.Released)
	}
	return until, areBack
}

// IsHalfRestored reports whether the tenant lacks points of its backup that have been neither loaded nor given up.
func (t *Tenant) IsHalfRestored() bool {
	return t.Awaiting.Loading != 0 && !t.Settings.AcceptsLoss(t.Awaiting.Loading)
}

// GapSinceBackup returns the span of which a restored tenant may lack points. Its source may have taken them from the
// backup's watermark until the senders had come over.
func (t *Tenant) GapSinceBackup() (_ Loss, exists bool) {
	a := t.Awaiting
	to := a.Since + t.Settings.Patience().Milliseconds()
	if lastBack := max(a.Back, a.AllBack) + t.Settings.RetryHorizon().Milliseconds(); a.LacksSites() {
		to = max(to, lastBack)
	} else if a.Back != 0 {
		to = lastBack
	}
	from := a.MissingFrom - t.Settings.Lateness().Milliseconds()
	return Loss{At: a.Since, From: min(from, cmp.Or(a.Source.Through, from)), To: to}, a.Marked && !a.Promoted
}
