package seriestable

import (
	"math"

	"github.com/harborlight/tidemark/internal/model"
)

// A Record is all that is kept about a series but its labels and points.
type Record struct {
	ID  model.SeriesID
	Key Key
	Trail
}

// NewRecord returns that of a series which has not been written.
func NewRecord(tenant uint32, id model.SeriesID, key Key) Record {
	rec := Record{ID: id, Key: key, Trail: Trail{Tenant: tenant, Lifetime: EmptyLifetime()}}
	rec.flags = flagsOf(id)
	return rec
}

// A Trail is the part of a Record that series have in common if they have had the same writes.
type Trail struct {
	Lifetime Lifetime
	Tenant   uint32
	Via      uint32 // the intake that last wrote it, or Ended
	At       uint32 // when, in Unix seconds
	flags    uint8
	// Lag is the age in seconds of the oldest point written lately, as of At. It falls by one each second.
	Lag    uint8
	Habits Habits
	// beforeEnd is how long before the end of its lifetime's last tick the newest point is.
	beforeEnd uint16
}

// The flags of a Trail.
const (
	forgotten = 1 << iota
	shared
	history
	// delta repeats a bit of the ID, so that series in one row react alike to a write.
	delta
)

func flagsOf(id model.SeriesID) uint8 {
	if id.IsDelta() {
		return delta
	}
	return 0
}

// Forgotten reports whether the series can't be found by its ID. Queries still find it in memory until it is evicted.
func (rec *Trail) Forgotten() bool { return rec.flags&forgotten != 0 }

// Forget makes the series Forgotten.
func (rec *Trail) Forget() { rec.flags |= forgotten }

// Shared reports whether the series is a delta to which more than one source has added. Unlike the roaming score this
// never fades, since it matters most when one of the sources has been silent for long.
func (rec *Trail) Shared() bool { return rec.flags&shared != 0 }

// Share makes the series Shared.
func (rec *Trail) Share() { rec.flags |= shared }

// IsHistory reports whether only backfill has written the series, and only old points.
func (rec *Trail) IsHistory() bool { return rec.flags&history != 0 }

// SetHistory changes that.
func (rec *Trail) SetHistory(is bool) {
	if rec.flags &^= history; is {
		rec.flags |= history
	}
}

// IsActive reports whether the series counts towards its tenant's limits.
func (rec *Trail) IsActive() bool { return rec.flags&(forgotten|history) == 0 }

// Ended takes the place of the intake in a series whose last point is a stale marker, since nobody need wait for it.
const Ended = math.MaxUint32

// Habits are a sender's tag and a roaming score, packed into two bytes.
type Habits uint16

// MaxRoaming bounds the roaming score.
const MaxRoaming = 1<<(16-model.SenderTagBits) - 1

const roamingStep = 4

// NewHabits packs them.
func NewHabits(sender model.SenderTag, roaming int) Habits {
	return Habits(sender)*(MaxRoaming+1) + Habits(roaming)
}

// Sender is what the series' writes have had in common.
func (h Habits) Sender() model.SenderTag { return model.SenderTag(h / (MaxRoaming + 1)) }

// Roaming starts at four, rises by four with each write through another intake than the last, and falls by one with any other.
func (h Habits) Roaming() int { return int(h % (MaxRoaming + 1)) }

// Note records a write through an intake.
func (rec *Trail) Note(via, at uint32) {
	if rec.flags&delta != 0 && rec.Via != 0 && !model.SameSource(via, rec.Via) {
		rec.Share()
	}
	roaming := max(rec.Habits.Roaming()-1, 0)
	switch {
	case via == 0 || via == rec.Via || rec.Via == Ended:
	case rec.Via != 0:
		roaming = min(rec.Habits.Roaming()+roamingStep, MaxRoaming)
	default: // Its first few writes may all come through one intake by chance.
		roaming = max(roaming, roamingStep)
	}
	rec.Habits = NewHabits(rec.Habits.Sender(), roaming)
	rec.Via, rec.At = via, at
}

// NoteAmongSites is Note for a log in which sources may be sites. One sender's series changes site when that is found,
// or moves. So within a common source, only a habit of changing shows that a delta is shared.
func (rec *Trail) NoteAmongSites(via, at uint32) {
	mayBeOneSender := !rec.Shared() && model.WithSites(via) == model.WithSites(rec.Via) && !rec.Roams()
	if rec.Note(via, at); mayBeOneSender {
		rec.flags &^= shared
	}
}

// NoteSender takes the tag of a write through an intake. It must come before that write's Note.
func (rec *Trail) NoteSender(sender model.SenderTag) {
	if rec.Via != 0 {
		sender = sender.Common(rec.Habits.Sender())
	}
	rec.Habits = NewHabits(sender, rec.Habits.Roaming())
}

// NoteLag takes the age of a write's oldest point. It must come before that write's Note.
func (rec *Trail) NoteLag(at uint32, ageSeconds int64) {
	left := int64(rec.Lag) - (int64(at) - int64(rec.At))
	rec.Lag = uint8(min(max(left, ageSeconds, 0), math.MaxUint8))
}

// Roams reports whether the series' sender goes from intake to intake as a habit. It
// takes more than one change, since a sender with one address sees one whenever it is pointed at another node.
func (rec *Trail) Roams() bool { return rec.Habits.Roaming() > 2*roamingStep }

// MayRoam is the first sign of that habit: a change within the series' first four writes, or two within any four.
func (rec *Trail) MayRoam() bool { return rec.Habits.Roaming() > roamingStep }

// Running reports whether the series was last written through an intake, and has not ended.
func (rec *Trail) Running() bool { return rec.Via != 0 && rec.Via != Ended }

// A Tally counts one tenant's series that were last written through one intake.
type Tally struct {
	Through int
	// Oldest is the earliest At among them.
	Oldest uint32
	// Of those, notRoaming lack the habit of changing intakes, and unmoved have not changed lately at all.
	notRoaming, unmoved int
	// all and roaming count the tenant's series through any intake.
	all, roaming int
}

// Add counts a series of the tenant, which may be one of those that came through the intake.
func (t *Tally) Add(rec *Record, through bool) { t.AddRun(&rec.Trail, 1, through) }

// AddRun is Add for n series that were written alike.
func (t *Tally) AddRun(rec *Trail, n int, through bool) {
	if rec.Via != 0 {
		t.all += n
		if rec.Roams() {
			t.roaming += n
		}
	}
	if !through {
		return
	}
	if t.Through == 0 || rec.At < t.Oldest {
		t.Oldest = rec.At
	}
	t.Through += n
	if !rec.Roams() {
		t.notRoaming += n
	}
	if rec.Habits.Roaming() == 0 {
		t.unmoved += n
	}
}

// Sticky returns the number of series whose senders seem to know no other intake. Where most series roam there
// is a load balancer, and one recent change is taken as proof, since a young series may by chance have had no more.
func (t *Tally) Sticky() int { return t.StickyAmong(t) }

// StickyAmong is Sticky, where another tally has been given all of the tenant's series.
func (t *Tally) StickyAmong(whole *Tally) int {
	if 2*whole.roaming > whole.all {
		return t.unmoved
	}
	return t.notRoaming
}
