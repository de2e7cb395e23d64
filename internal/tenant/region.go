package tenant

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A Region says how a tenant stands to the tenant of its name in another cluster. It is zero if there is none, and is kept
// from cluster version 11. See journal/regions.md.
type Region struct {
	// Standby says that the tenant is a copy. It evaluates no rule, notifies nobody, and takes no write but the copy's.
	Standby bool `json:"standby,omitempty"`
	// Term counts the promotions. Of two clusters that both run the tenant, the one with the lower term yields.
	Term uint64 `json:"term,omitempty"`
	// Peer is the ID of the cluster that it is or was a copy of, and Generation that of the tenant there.
	Peer       uint64 `json:"peer,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	// Copied is how far the copy had come when it last stopped. While it is Current, the catalog has that by the tenant's share.
	Copied  Copied `json:"copied,omitzero"`
	Current bool   `json:"current,omitempty"`
	// Began is when the copy was made.
	Began int64 `json:"began,omitempty"`
	// Seed, unless it is 0, is that of the cluster where the tenant was made. See Tenant.Seed.
	Seed uint64 `json:"seed,omitempty"`
	// Sum is that of the document from which it has its settings.
	Sum uint64 `json:"sum,omitempty"`
	// Repeated is how far the peer's deletions have been repeated here.
	Repeated DeletionMark `json:"repeated,omitzero"`
	// LostAt is the time of the peer's latest recovery, whose mark the copy inherits.
	LostAt int64 `json:"lost_at,omitempty"`
	// PeerGapAt is the peer's PromotedAt, which marks the copy in the same way for as long as it is set.
	PeerGapAt int64 `json:"peer_gap_at,omitempty"`
	// PromotedAt is set from a promotion until the peer has yielded, and what was not Copied has been filled in.
	PromotedAt int64 `json:"promoted_at,omitempty"`
	// Handover is read through Tenant.Handover. A copy inherits it.
	Handover Handover `json:"handover,omitzero"`

	// Followed says that a standby has asked for the tenant. Deleted then lists its deletions of series, and LastEnded is the
	// ID of the last one that was made in this cluster.
	Followed  bool        `json:"followed,omitempty"`
	Deleted   DeletionLog `json:"deleted,omitzero"`
	LastEnded uint64      `json:"last_ended,omitempty"`
	// Retired is kept while the tenant is followed, and after it has yielded.
	Retired RetiredRules `json:"retired,omitempty"`

	// The rest are kept from cluster version 12.

	// Born tells the tenant from another of its name and generation, which a catalog that has gone back can make. It is the
	// time at which the first catalog made it, or for an older one, at which that was first asked for it. A copy has its original's.
	Born int64 `json:"born,omitempty"`
	// Epoch is read through Tenant.Epoch.
	Epoch uint64 `json:"epoch,omitempty"`
	// MayBeFilled is set from a promotion until the first deletion of its own, which shuts out the copies that are still on their way.
	MayBeFilled bool `json:"may_be_filled,omitempty"`
	// Mended is the time of this cluster's latest loss, after which the tenant's copy has begun again from nothing.
	Mended int64 `json:"mended,omitempty"`
	// PinsAcceptance says that its own loss_accepted_until only stands for the other cluster's default.
	PinsAcceptance bool `json:"pins_acceptance,omitempty"`
	// Kept is what a copy has, and the recovered catalog of the peer lacks.
	Kept Kept `json:"kept,omitzero"`
	// Edits are kept while the tenant is followed, and after it has yielded. A promotion begins them anew.
	Edits Edits `json:"edits,omitempty"`
}

// Epoch is the tenant's right to write, as this copy of the catalog knows it. A partition refuses the writes and deletions of an
// earlier one, once it has been told. It is 0 for most tenants.
//
// Epochs are times, so that a catalog that has gone back gets above all that it has forgotten by the time of its recovery.
func (t *Tenant) Epoch() uint64 { return max(t.Region.Epoch, t.RecoveryEpoch) }

// GapTerm is the tenant's term while the old cluster may yet bring a deletion, and otherwise 0. Its partitions note meanwhile how far
// back it is written.
func (t *Tenant) GapTerm() uint64 {
	if t.Region.MayBeFilled && t.Region.PromotedAt != 0 {
		return t.Region.Term
	}
	return 0
}

// Kept is what a standby holds on to while a recovery of the other cluster's catalog is open. Nobody has deleted any of it.
type Kept struct {
	// RecoveredAt is the time of that recovery.
	RecoveredAt int64 `json:"recovered_at,omitempty"`
	// Items are what that catalog lacked when it was first seen, and has lacked since, in order. It is immutable.
	Items []Item `json:"items,omitempty"`
}

// KeptFor returns how long the tenant's points stay on the disks. A standby keeps them longer than its retention by more than it lags,
// so that it hears of a longer retention in time.
func (t *Tenant) KeptFor() time.Duration {
	if retention := t.Settings.Retention(); t.Region.Standby && retention > 0 {
		return retention + time.Minute
	}
	return t.Settings.Retention()
}

// HasOpenLoss reports whether a loss of this cluster's, whose time may be 0 for none, has been neither accepted nor mended.
func (t *Tenant) HasOpenLoss(at int64) bool {
	return at != 0 && !t.IsMended(at) && !t.Settings.AcceptsLoss(at)
}

// IsMended reports whether a loss of this cluster's is made up for by copying the tenant again.
func (t *Tenant) IsMended(lostAt int64) bool { return lostAt <= t.Region.Mended }

// Copied says what a copy has. Both times are 0 until it has the history.
type Copied struct {
	// AsOf is a time of the other cluster's, by which it had acknowledged no point that the copy lacks.
	AsOf int64 `json:"as_of,omitempty"`
	// Through is the tenant's watermark there, as of then.
	Through int64 `json:"through,omitempty"`
}

// IsBehind reports whether the copy may lack a point that is promised to show by now.
func (c Copied) IsBehind(now time.Time) bool {
	const visibleWithin = 10 * time.Second
	return now.UnixMilli()-c.AsOf > visibleWithin.Milliseconds()
}

// A Handover spans the promotions whose loss had not been accepted at the latest, which was At. Between From and To the rules of
// either cluster may have lacked points that the other had.
type Handover struct {
	From int64 `json:"from,omitempty"`
	To   int64 `json:"to,omitempty"`
	At   int64 `json:"at,omitempty"`
	// Former has, by metric, how far back the rules reached that have been edited or deleted since, or that only the other cluster
	// had. An empty name stands for any metric. It is immutable.
	Former map[string]time.Duration `json:"former,omitempty"`
}

// mostFormerBytes bounds a Handover's Bytes.
const mostFormerBytes = 256 << 10

// Bytes is about what the former rules take in the catalog.
func (h Handover) Bytes() (bytes int) {
	for metric := range h.Former {
		bytes += formerBytes(metric)
	}
	return bytes
}

func formerBytes(metric string) int { return len(metric) + 24 }

// WithFormer adds to the former rules. Those for which there is no room lose their names, so that more is marked, and never less.
func (h Handover) WithFormer(reaches map[string]time.Duration) Handover {
	former, bytes := make(map[string]time.Duration, len(h.Former)), h.Bytes()
	maps.Copy(former, h.Former)
	for _, metric := range slices.Sorted(maps.Keys(reaches)) {
		name := metric
		if _, isListed := former[name]; !isListed && bytes+formerBytes(name) > mostFormerBytes {
			name = ""
		} else if !isListed {
			bytes += formerBytes(name)
		}
		former[name] = max(former[name], reaches[metric])
	}
	h.Former = former
	return h
}

// MarksRecords reports whether the tenant has been promoted, and what its rules lacked then has not been given up.
func (t *Tenant) MarksRecords() bool {
	return t.Region.Handover.At != 0 && !t.Settings.AcceptsLoss(t.Region.Handover.At)
}

// Handover is zero if the tenant has never been promoted.
func (t *Tenant) Handover() Handover {
	handover := t.Region.Handover
	if until, _ := t.AwaitedUntil(); t.Awaiting.Promoted {
		handover.To = max(handover.To, until)
	}
	return handover
}

// Seed returns that by which the tenant's series are hashed, given the cluster's. A copy keeps its original's, since that
// decides which half of an HA pair is preferred.
func (t *Tenant) Seed(cluster uint64) uint64 { return cmp.Or(t.Region.Seed, cluster) }

// HasGap reports whether the tenant was promoted, and lacks points that have been neither filled in nor given up.
func (t *Tenant) HasGap() bool {
	return t.Region.PromotedAt != 0 && !t.Settings.AcceptsLoss(t.Region.PromotedAt)
}

// StandbyError is the refusal of a write or an edit at a standby.
type StandbyError string

func (id StandbyError) Error() string {
	return "this cluster is a standby for tenant " + string(id) + "; use the cluster that it follows, or have an administrator run `tidemark promote`"
}
