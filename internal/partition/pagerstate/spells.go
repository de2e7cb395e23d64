package pagerstate

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
)

const (
	// MaxSpells bounds the spells of an alert, and fewSpells does once the tenant's alerts take half of their room.
	MaxSpells, fewSpells = 32, 2
	// KeepSpellsFor is for how long after the news of its end a spell may matter to late alerts. It is longer than the wait for a silent source.
	KeepSpellsFor = 6 * time.Hour
	// Punctuality is how long it may take to evaluate a window and post its pages, without those counting as late.
	Punctuality = 5 * time.Second
)

// Lag is how long after its time the start or the end of a spell is known, if nothing is late.
func Lag(s *Spell) int64 { return s.Lateness + s.Delay }

// IsLate reports whether news of some time of a spell is late if it comes at another.
func IsLate(s *Spell, of, at int64) bool { return at-Lag(s)-Punctuality.Milliseconds() > of }

func indexOf(spells []*Spell, s *Spell) int {
	return slices.IndexFunc(spells, func(other *Spell) bool {
		return other.Partition == s.Partition && other.Page == s.Page && other.StartsAt == s.StartsAt
	})
}

// mergeSpells returns an alert's spells, in the order of their starts, after a post that may have ended it.
func mergeSpells(old, posted *Alert, ended bool, at int64) []*Spell {
	spells := codec.Convert(old.GetSpells(), proto.CloneOf[*Spell])
	wasFiring := old != nil && Until(old) > at
	for n, news := range posted.Spells {
		i := indexOf(spells, news)
		if i < 0 {
			i, spells = len(spells), append(spells, proto.CloneOf(news))
		}
		s := spells[i]
		if news.EndsAt != 0 {
			s.EndsAt, s.EndReceivedAt = news.EndsAt, cmp.Or(s.EndReceivedAt, at)
		} else if !wasFiring {
			s.EndsAt, s.EndReceivedAt = 0, 0 // Another rule's resolution was taken for its end.
		}
		if n > 0 {
			continue
		}
		if wasFiring && len(old.Spells) == 0 {
			s.ReceivedAt = old.ReceivedAt
		}
		s.ReceivedAt, s.Resolved = cmp.Or(s.ReceivedAt, at), posted.Final
	}
	for _, s := range spells {
		// A rule that has left its resolution to another does not tell of its end.
		if ended && s.ReceivedAt != 0 && s.EndsAt == 0 {
			s.EndsAt, s.EndReceivedAt = posted.EndsAt, at
		}
	}
	spells = slices.DeleteFunc(spells, func(s *Spell) bool { return s.EndsAt != 0 && at-s.EndReceivedAt > KeepSpellsFor.Milliseconds() })
	slices.SortStableFunc(spells, func(a, b *Spell) int { return cmp.Compare(a.StartsAt, b.StartsAt) })
	return latestSpells(spells, MaxSpells)
}

// latestSpells drops the earliest spells that have ended, until only so many are left.
func latestSpells(spells []*Spell, most int) (kept []*Spell) {
	excess := len(spells) - most
	for _, s := range spells {
		if excess > 0 && s.EndsAt != 0 {
			excess--
		} else {
			kept = append(kept, s)
		}
	}
	return kept
}
