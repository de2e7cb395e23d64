package variant

// A sender may work out its start anew for each point, as the present less its uptime. Such starts *wobble*: they are close, and
// either seldom recur or are whole seconds apart. Those of processes that were deployed together are close too, but each recurs.

const (
	// mostWobble and jitter are in milliseconds.
	mostWobble, jitter = 61_000, 50
	// mostStarts shows each of some dozens of processes twice.
	mostStarts = 96
)

// starts has those of a gauge's latest points. Their low bits tell them apart within mostWobble.
type starts []uint16

func (s *starts) note(p point) {
	if p.start > 0 && p.variant.Kind() == Gauge {
		*s = append((*s)[max(0, len(*s)+1-mostStarts):], uint16(p.start))
	}
}

// mayWobble reports whether a point's start and a later one may be the same sender's. A counter needs no such excuse, since its values tell.
func (s starts) mayWobble(p point, later int64) bool {
	between := later - p.start
	if p.variant.Kind() != Gauge || between > mostWobble {
		return false
	}
	if (between+jitter)%1000 <= 2*jitter || !s.recurs(uint16(p.start)) || !s.recurs(uint16(later)) {
		return true
	}
	// Among many that wobble, some recur by chance.
	single := 0
	for _, start := range s {
		if !s.recurs(start) {
			single++
		}
	}
	return single > len(s)/8
}

func (s starts) recurs(start uint16) bool {
	count := 0
	for i := 0; i < len(s) && count < 2; i++ {
		if s[i] == start {
			count++
		}
	}
	return count == 2
}
