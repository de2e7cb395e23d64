package heartbeat

// Times and durations without a type are milliseconds.
const (
	second = 1000
	minute = 60 * second

	// tolerance is how far apart two clocks may be and still count as agreeing.
	tolerance = 5 * second
	// A stepped wall clock is believed once senders have agreed with it for
	// stepTrial, or after stepTrialAlone if there are none to ask.
	stepTrial      = 30 * second
	stepTrialAlone = 10 * minute
	// slewDivisor limits a small correction to one part in so many of the time that passes.
	slewDivisor = 100
)

// steadyClock is an intake's time: the wall clock at its start, plus monotonic time.
// A step of the wall clock therefore moves no watermark, until it proves to have
// been a correction.
type steadyClock struct {
	offset   int64 // time less monotonic time
	followed int64 // monotonic time of the last follow

	step               int64 // how far the wall clock is ahead, if beyond tolerance
	steppedAt, trialAt int64 // monotonic
	forWall, forSteady int   // senders' timestamps that were nearer to each
}

func (s *steadyClock) at(mono int64) int64 { return mono + s.offset }

func (s *steadyClock) adopt(wall, mono int64) { *s = steadyClock{offset: wall - mono, followed: mono} }

// vote takes the newest timestamp of a request as a vote on what time it is.
func (s *steadyClock) vote(timestamp, mono int64) {
	switch ahead := timestamp - s.at(mono); {
	case s.step == 0:
	case abs(ahead-s.step) < abs(ahead):
		s.forWall++
	default:
		s.forSteady++
	}
}

// follow moves towards the wall clock, and reports whether it did so by a jump.
// outvoted says that the cluster disagrees with this intake's time.
func (s *steadyClock) follow(wall, mono int64, outvoted bool) (jumped bool) {
	ahead := wall - s.at(mono)
	limit := (mono - s.followed) / slewDivisor
	s.followed = mono
	if abs(ahead) <= tolerance {
		s.offset += min(max(ahead, -limit), limit)
		s.step = 0
		return false
	}
	if s.step == 0 || abs(ahead-s.step) > tolerance {
		s.steppedAt = mono
		s.trialAt = mono
		s.forWall = 0
		s.forSteady = 0
	}
	s.step = ahead
	believed := outvoted
	if mono-s.trialAt >= stepTrial {
		if s.forSteady > 0 {
			s.steppedAt = mono
		}
		believed = believed || s.forWall > 2*s.forSteady || mono-s.steppedAt >= stepTrialAlone
		s.trialAt = mono
		s.forWall = 0
		s.forSteady = 0
	}
	if believed {
		s.adopt(wall, mono)
	}
	return believed
}

func abs(x int64) int64 { return max(x, -x) }
