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
	// senderTolerance is how far a request's newest timestamp may be from a time and still agree with it.
	senderTolerance = 30 * second
	// longBacklog is how far behind a request must be to count against the senders that agree with a time.
	longBacklog = 15 * minute
	// A date that was set back by over farBack rejects no point as too new for laterDateLasts.
	farBack, laterDateLasts = 10 * minute, 60 * minute
)

// A testimony is what an intake's senders say of its time, by their timestamps. Those that are behind do not
// contradict it, since they may have a backlog. But a few that agree do not speak for many that are far behind.
type testimony uint32

const (
	noTestimony testimony = iota // the cluster version allows none yet
	sendersAgree
	sendersSilent
	sendersAhead
)

// steadyClock is a node's own time: the wall clock at its start, plus monotonic time.
// A step of the wall clock therefore moves no watermark, until it proves to have
// been a correction.
type steadyClock struct {
	offset   int64 // time less monotonic time
	followed int64 // monotonic time of the last follow

	step               int64 // how far the wall clock is ahead, if beyond tolerance
	steppedAt, trialAt int64 // monotonic
	forWall, forSteady int   // senders' timestamps that were nearer to each

	agreeing, ahead, farBehind int // senders' timestamps, since the clock was last set or stepped
}

func (s *steadyClock) at(mono int64) int64 { return mono + s.offset }

func (s *steadyClock) adopt(wall, mono int64) { *s = steadyClock{offset: wall - mono, followed: mono} }

// vote takes the newest timestamp of a request as a vote on what time it is.
func (s *steadyClock) vote(timestamp, mono int64) {
	ahead := timestamp - s.at(mono)
	switch {
	case ahead > senderTolerance:
		s.ahead++
	case ahead >= -senderTolerance:
		s.agreeing++
	case ahead < -longBacklog:
		s.farBehind++
	}
	switch {
	case s.step == 0:
	case abs(ahead-s.step) < abs(ahead):
		s.forWall++
	default:
		s.forSteady++
	}
}

func (s *steadyClock) testimony() testimony {
	switch {
	case s.agreeing > max(s.ahead, s.farBehind):
		return sendersAgree
	case s.ahead > 0 && s.ahead >= s.agreeing:
		return sendersAhead
	}
	return sendersSilent
}

// isSeconded reports whether a step has had its trial without any sender to ask, and has led to the time of another
// intake that had some. That one is so far ahead.
func (s *steadyClock) isSeconded(ahead, mono int64) bool {
	return s.step != 0 && ahead != 0 && abs(ahead-s.step) <= tolerance && mono-s.steppedAt >= stepTrial && s.forSteady == 0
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
		s.agreeing, s.ahead, s.farBehind = 0, 0, 0
	}
	s.step = ahead
	believed, confirmed := outvoted, false
	if mono-s.trialAt >= stepTrial {
		if s.forSteady > 0 {
			s.steppedAt = mono
		}
		confirmed = s.forWall > 2*s.forSteady
		believed = believed || confirmed || mono-s.steppedAt >= stepTrialAlone
		s.trialAt = mono
		s.forWall = 0
		s.forSteady = 0
	}
	if believed {
		s.adopt(wall, mono)
	}
	if confirmed {
		s.agreeing++
	}
	return believed
}

func abs(x int64) int64 { return max(x, -x) }
