package ahead

import (
	"slices"
	"time"
)

// A Testimony is what the recent requests of some intakes say of the date. Each time in it is when a witness ceases to
// count. Joining those of all intakes gives what one would have seen that had got every request. It is sent between nodes.
type Testimony struct {
	// Current is for the last request that agreed with the date, and KeptPace for the last that was in no backlog either.
	Current, KeptPace time.Duration
	// Ahead is for the last witnesses against the date, by the minutes that they were beyond the tolerance.
	Ahead [minutesAhead]time.Duration
	// NotAhead is for the last other request that could be stored.
	NotAhead time.Duration
	// Swept is for the last time that a backlog was found to have run past the date. The next one agrees with it in passing.
	Swept time.Duration
	// Glance is the end of the last glance.
	Glance time.Duration
	// Senders says whose requests those were.
	Senders Count
}

// Join returns the testimony of both, which must be by one clock.
func (t Testimony) Join(other Testimony) Testimony {
	for m, until := range other.Ahead {
		t.Ahead[m] = max(t.Ahead[m], until)
	}
	return Testimony{
		Current: max(t.Current, other.Current), KeptPace: max(t.KeptPace, other.KeptPace), Ahead: t.Ahead,
		NotAhead: max(t.NotAhead, other.NotAhead), Swept: max(t.Swept, other.Swept), Glance: max(t.Glance, other.Glance),
		Senders: t.Senders.join(other.Senders),
	}
}

// Shift returns the testimony by a clock that shows so much more.
func (t Testimony) Shift(by time.Duration) Testimony {
	for m := range t.Ahead {
		t.Ahead[m] += by
	}
	return Testimony{t.Current + by, t.KeptPace + by, t.Ahead, t.NotAhead + by, t.Swept + by, t.Glance + by, t.Senders.shift(by)}
}

// A word sums up a Testimony.
type word int

const (
	// none means that no request could be stored. Points wait.
	none word = iota
	// current means that no request that could be stored was ahead. Points are rejected.
	current
	// ahead means that some were, as when a backlog has run past a slow clock. Points wait.
	ahead
	// glancing means that points are rejected, to see whether witnesses are queued behind them.
	glancing
	// keptPace means that a request has agreed with the date which was no backlog passing by. Points are rejected.
	keptPace
)

// showsSweep reports whether the requests since the last that was not ahead are a backlog that has run past the date.
func (t Testimony) showsSweep(now time.Duration) bool {
	minutes := 0
	for _, until := range t.Ahead {
		if until > t.NotAhead {
			minutes++
		}
	}
	return minutes >= sweep && now < slices.Max(t.Ahead[:])
}

func (t Testimony) word(now time.Duration) word {
	switch {
	case now < t.KeptPace && now >= t.Swept && !t.showsSweep(now):
		return keptPace
	case now < t.Glance:
		return glancing
	case now < max(slices.Max(t.Ahead[:]), t.Swept):
		return ahead
	case now < t.Current:
		return current
	}
	return none
}
