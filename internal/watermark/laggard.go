package watermark

import "maps"

const (
	// maxLaggards bounds the streams that are remembered for one tenant. Others hold as any backlog does.
	maxLaggards = 4096
	// laggardMemory is how long a stream is remembered after it was last seen late, unless its tenant is held.
	laggardMemory = 3 * minute
)

// A Stream stands for the series that one sender sends together, and says how old their points were on arrival.
type Stream struct {
	ID  uint32
	Age int64
}

// A laggard is a stream that has come behind the watermark. If it keeps coming
// at one age, its clock is slow or its path long: a backlog would gain. Such
// points hold nothing in good health, so they hold nothing after an outage
// either, or the watermark would never get past them. At any other age they do.
type laggard struct {
	usual        int64 // the age that has proved steady, or zero
	trial, since int64 // another age at which it has been coming, or zero, and since when
	seen         int64 // to within a minute
}

// alike allows for the time that a sender spends filling a batch.
func (t Terms) alike(age, known int64) bool {
	return known != 0 && max(age-known, known-age) <= t.Lateness/3
}

// behind errs towards no, since a hold is seen no earlier than any of its streams.
func (h *Hold) behind(s Stream, mark int64) bool { return h.Seen-s.Age <= mark }

// excused reports whether all of a hold's points are as late as usual, or too late already.
func (s *State) excused(h *Hold, mark int64) bool {
	known := s.laggards[h.Tenant]
	for _, stream := range h.Streams {
		if !h.alike(stream.Age, known[stream.ID].usual) && !h.behind(stream, mark) {
			return false
		}
	}
	return len(h.Streams) > 0
}

// lesson returns what a sighting makes of a stream's record, and whether that is news.
// Only points behind the watermark give a stream an age, so a backlog that was waited for never gets one.
func (s *State) lesson(h *Hold, stream Stream, mark int64) (laggard, bool) {
	known := s.laggards[h.Tenant]
	was, ok := known[stream.ID]
	l := was
	switch {
	case h.Kind != Backlog, !ok && len(known) >= maxLaggards:
		return was, false
	case h.alike(stream.Age, l.usual):
	case !h.behind(stream, mark):
		return was, false
	case !h.alike(stream.Age, l.trial):
		l.trial = stream.Age
		l.since = h.Seen
	case h.Seen-l.since >= max(h.Lateness*3/2, second):
		l.usual = l.trial
		l.trial = 0
		l.since = 0
	}
	if l == was && h.Seen-l.seen < minute {
		return was, false
	}
	l.seen = h.Seen
	return l, true
}

func (s *State) teaches(h *Hold, mark int64) bool {
	for _, stream := range h.Streams {
		if _, news := s.lesson(h, stream, mark); news {
			return true
		}
	}
	return false
}

func (s *State) learn(h *Hold, mark int64) {
	for _, stream := range h.Streams {
		if l, news := s.lesson(h, stream, mark); news {
			if s.laggards[h.Tenant] == nil {
				s.laggards[h.Tenant] = map[uint32]laggard{}
			}
			s.laggards[h.Tenant][stream.ID] = l
		}
	}
}

// forgetLaggards spares those that an outage may have kept away, or given a backlog.
func (s *State) forgetLaggards() {
	clock := s.Clock()
	lastLoss := int64(0)
	for _, l := range s.losses {
		lastLoss = max(lastLoss, l.last)
		if l.calling() {
			lastLoss = clock
		}
	}
	for id, known := range s.laggards {
		old := clock - laggardMemory
		if len(s.troubles[id]) > 0 || lastLoss > old {
			old = clock - memory
		}
		maps.DeleteFunc(known, func(_ uint32, l laggard) bool { return l.seen < old })
		if len(known) == 0 {
			delete(s.laggards, id)
		}
	}
}
