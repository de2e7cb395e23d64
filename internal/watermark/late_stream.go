package watermark

import (
	"maps"
	"slices"
)

const (
	// maxLateStreams bounds the streams that are remembered for one tenant. Others hold as any backlog does.
	maxLateStreams = 4096
	// lateStreamRetention is how long a stream is remembered after it was last seen late, unless its tenant is held.
	lateStreamRetention = 3 * minute
)

// A Stream stands for the series that one sender sends together, and says how old their points were on arrival.
type Stream struct {
	ID  uint32
	Age int64
}

// A lateStream is a stream that has come behind the watermark. If it keeps coming
// at one age, its clock is slow or its path long: a backlog would gain.
//
// Its next points will be as late, so the watermark waits for them if they are within the retry horizon, however their age wanders.
// Older ones hold nothing, in good health or after an outage, or one wrong clock would stop its tenant's alerts. At any other age they do.
type lateStream struct {
	usual            int64 // the age that has proved steady, or zero
	candidate, since int64 // another age at which it has been coming, or zero, and since when
	seen             int64 // to within a minute
}

// sameAge allows for the time that a sender spends filling a batch.
func (t Terms) sameAge(age, known int64) bool {
	return known != 0 && max(age-known, known-age) <= t.Lateness/3
}

// asLateAs reports whether a stream's age is like one that it has had. Any two will do if the watermark can wait for both.
func (s *State) asLateAs(t Terms, age, known int64) bool {
	return t.sameAge(age, known) || (s.version >= versionTrailingWatermarks && known != 0 && max(age, known) <= t.Horizon)
}

// behind errs towards no, since a hold is seen no earlier than any of its streams.
func (h *Hold) behind(s Stream, mark int64) bool { return h.Seen-s.Age <= mark }

// isUsuallyLate reports whether all of a hold's points are as late as usual, or too late already.
func (s *State) isUsuallyLate(h *Hold, mark int64) bool {
	known := s.lateStreams[h.Tenant]
	for _, stream := range h.Streams {
		if !h.sameAge(stream.Age, known[stream.ID].usual) && !h.behind(stream, mark) {
			return false
		}
	}
	return len(h.Streams) > 0
}

// trails reports whether the watermark is to stay behind a hold's points, because some always come late, but within a horizon.
func (s *State) trails(h *Hold) bool {
	known := s.lateStreams[h.Tenant]
	return s.version >= versionTrailingWatermarks && slices.ContainsFunc(h.Streams, func(stream Stream) bool {
		usual := known[stream.ID].usual
		return usual <= h.Horizon && s.asLateAs(h.Terms, stream.Age, usual)
	})
}

// observeStream returns what a sighting makes of a stream's record, and whether that is news.
// Only points behind the watermark give a stream an age, so a backlog that was waited for never gets one.
func (s *State) observeStream(h *Hold, stream Stream, mark int64) (lateStream, bool) {
	known := s.lateStreams[h.Tenant]
	was, ok := known[stream.ID]
	l := was
	switch {
	case h.Kind != Backlog, !ok && len(known) >= maxLateStreams:
		return was, false
	case s.asLateAs(h.Terms, stream.Age, l.usual):
	case !h.behind(stream, mark):
		return was, false
	case !s.asLateAs(h.Terms, stream.Age, l.candidate):
		l.candidate = stream.Age
		l.since = h.Seen
	case h.Seen-l.since >= max(h.Lateness*3/2, second):
		l.usual = l.candidate
		l.candidate = 0
		l.since = 0
	}
	if l == was && h.Seen-l.seen < minute {
		return was, false
	}
	l.seen = h.Seen
	return l, true
}

func (s *State) changesLateStreams(h *Hold, mark int64) bool {
	for _, stream := range h.Streams {
		if _, changed := s.observeStream(h, stream, mark); changed {
			return true
		}
	}
	return false
}

func (s *State) recordLateStreams(h *Hold, mark int64) {
	for _, stream := range h.Streams {
		if l, changed := s.observeStream(h, stream, mark); changed {
			s.putLateStream(h.Tenant, stream.ID, l)
		}
	}
}

func (s *State) putLateStream(tenant string, id uint32, l lateStream) {
	if s.lateStreams[tenant] == nil {
		s.lateStreams[tenant] = map[uint32]lateStream{}
	}
	s.lateStreams[tenant][id] = l
}

// expireLateStreams spares those that an outage may have kept away, or given a backlog.
func (s *State) expireLateStreams() {
	clock := s.Clock()
	lastLoss := s.hindered.at
	for _, l := range s.losses {
		lastLoss = max(lastLoss, l.last)
		if l.hasOpenRolls() {
			lastLoss = clock
		}
	}
	for id, known := range s.lateStreams {
		old := clock - lateStreamRetention
		if len(s.troubles[id])+len(s.doubtsOf(id)) > 0 || lastLoss > old {
			old = clock - retention
		}
		maps.DeleteFunc(known, func(_ uint32, l lateStream) bool { return l.seen < old })
		if len(known) == 0 {
			delete(s.lateStreams, id)
		}
	}
}
