package pagerstate

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"
)

// ID identifies an alert among its tenant's.
func ID(a *Alert) uint64 { return xxh3.Hash(a.Labels) }

// Until is when an alert stops firing as far as the pager is concerned: when it lapses, or when its resolution arrived.
// A late alert may have ended long before that.
func Until(a *Alert) int64 { return max(a.EndsAt, a.UpdatedAt) }

// merge returns what is to be stored when an alert is posted in a change. That is old itself, which may be nil, if nothing changes.
func merge(old, posted *Alert, c *Change) *Alert {
	if len(posted.Spells) == 0 {
		return mergeWord(old, posted, c)
	}
	if i := indexOf(old.GetSpells(), posted.Spells[0]); i >= 0 && old.Spells[i].Resolved {
		return old
	}
	merged := mergeWord(old, posted, c)
	if merged == nil || (merged == old && Until(old) <= c.At) {
		return old
	}
	spells := mergeSpells(old, posted, merged.Final, c.At)
	if merged == old {
		if slices.EqualFunc(spells, old.Spells, func(a, b *Spell) bool { return proto.Equal(a, b) }) {
			return old
		}
		merged = proto.CloneOf(old)
	}
	merged.Spells = spells
	return merged
}

// mergeWord is merge for all but the spells.
func mergeWord(old, posted *Alert, c *Change) *Alert {
	at := c.At
	firing := old != nil && Until(old) > at
	resolves := posted.EndsAt <= at || posted.Final
	merged := &Alert{
		Labels: posted.Labels, Annotations: posted.Annotations, GeneratorUrl: posted.GeneratorUrl,
		StartsAt: posted.StartsAt, EndsAt: posted.EndsAt, ReceivedAt: at, UpdatedAt: at, Final: posted.Final, OverAt: posted.OverAt,
		ExplicitEnd: posted.ExplicitEnd,
	}
	switch {
	case !firing && resolves:
		return old
	case !firing && old.GetFinal() && posted.StartsAt == old.StartsAt && min(len(old.Spells), len(posted.Spells)) == 0:
		return old // It was on its way when it was resolved.
	case !firing:
		return merged
	case posted.Final && posted.EndsAt < old.StartsAt && old.StartsAt <= at:
		return old // It resolves an earlier spell of firing.
	}
	merged.ReceivedAt = old.ReceivedAt
	// After a rule has moved, two groups can have late pages for one alert. It is judged by the time that both together fired.
	if c.JoinsSpells && old.OverAt != 0 && (posted.OverAt != 0 || posted.Final) {
		merged.StartsAt, merged.OverAt = min(old.StartsAt, posted.StartsAt), max(old.OverAt, posted.OverAt)
	}
	if resolves {
		merged.EndsAt = min(posted.EndsAt, at)
		if !posted.Final {
			merged.StartsAt = min(old.StartsAt, merged.EndsAt)
		}
		return merged
	}
	merged.StartsAt = min(old.StartsAt, posted.StartsAt)
	if old.ExplicitEnd { // As in Alertmanager, only a resolution cuts such an alert short.
		merged.EndsAt = max(old.EndsAt, posted.EndsAt)
	}
	sameEnd := merged.EndsAt == old.EndsAt && merged.OverAt == old.OverAt && merged.ExplicitEnd == old.ExplicitEnd
	if merged.StartsAt == old.StartsAt && sameEnd &&
		bytes.Equal(merged.Annotations, old.Annotations) && bytes.Equal(merged.GeneratorUrl, old.GeneratorUrl) {
		return old
	}
	return merged
}
