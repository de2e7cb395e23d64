package heartbeat

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file finds the cluster's time from the clocks that one node hears. It alone says whose word counts:
//
//   - Each member's clock has one vote. That of a node without an intake counts elsewhere only for the running time (canvass.go).
//   - A majority of clocks sets the time back by over a minute only if the senders do not contradict it.

// A voice is one node's opinion of the time.
type voice struct {
	node    rpc.NodeID
	time    int64
	senders testimony
}

// A verdict is what a node makes of the voices that it hears.
type verdict struct {
	now int64
	// disputed says that nothing shows the clocks which are ahead of now to be wrong.
	disputed bool
	// setBack says that now is far behind the partitions' clocks, and that nothing shows those to be wrong.
	setBack bool
}

// outvotes reports whether the heartbeats of a clock that is so far ahead are to be ignored.
func (v verdict) outvotes(skew int64) bool {
	return skew < -tolerance || (skew > tolerance && !v.disputed)
}

// An agreement is what a node remembers of the cluster's time from one round to the next.
type agreement struct {
	// offset is that time less monotonic time, when two clocks last agreed on it. It is zero if none have.
	offset int64
	// behind says that the time is far behind the partitions' clocks, and behindSince since when, in monotonic time.
	behind      bool
	behindSince int64
}

// decide finds the time. line is the timeline that the node's partitions have recorded.
//
// A majority decides. Without one, the voices that carry on an earlier
// agreement do, and then those that are not behind what has been recorded. If that leaves several times, the earliest is taken,
// since it expires nothing and pages nobody.
func (a *agreement) decide(voices []voice, mono int64, line timeline.Timeline) verdict {
	recorded := line.Now
	slices.SortFunc(voices, func(x, y voice) int { return cmp.Compare(x.time, y.time) })
	possible := slices.DeleteFunc(slices.Clone(voices), func(v voice) bool { return v.time < recorded-tolerance })
	now, settled := majority(voices)
	if !settled && a.offset != 0 {
		now, settled = majority(near(voices, mono+a.offset))
	}
	if !settled {
		now, settled = majority(possible)
	}
	if !settled {
		now = append(possible, voices...)[0].time
	}
	if settled && (len(near(voices, now)) > 1 || (a.offset != 0 && abs(now-mono-a.offset) <= tolerance)) {
		a.offset = now - mono
	}
	behind := now < recorded-watermark.MaxClockLead
	if !behind || !a.behind {
		a.behind, a.behindSince = behind, mono
	}
	// A time that only takes back a leap need not wait for senders.
	plausible := line.IsUndoneBy(now) || mono-a.behindSince >= stepTrialAlone
	return verdict{now: now, disputed: !settled, setBack: behind && !(settled && isVouchedFor(voices, now, plausible))}
}

// isChallenged reports whether most of the voices have left the running time, other than on the word of their senders.
func (a *agreement) isChallenged(voices []voice, mono int64) bool {
	staying := near(voices, mono+a.offset)
	led := testifying(voices, sendersAgree) - testifying(staying, sendersAgree)
	return a.offset != 0 && 2*len(staying) < len(voices) && 2*led <= len(voices)-len(staying)
}

// testifying counts the voices whose senders say so.
func testifying(voices []voice, word testimony) (n int) {
	for _, v := range voices {
		if v.senders == word {
			n++
		}
	}
	return n
}

// majority returns the median of some sorted voices, and whether most of them agree with it.
func majority(voices []voice) (median int64, ok bool) {
	if len(voices) == 0 {
		return 0, false
	}
	median = voices[(len(voices)-1)/2].time
	return median, 2*len(near(voices, median)) > len(voices)
}

func near(voices []voice, t int64) []voice {
	return slices.DeleteFunc(slices.Clone(voices), func(v voice) bool { return abs(v.time-t) > tolerance })
}

// isVouchedFor reports whether an earlier time is a correction rather than a mistake. The senders tell. If
// there are none to ask, it is enough that it is plausible.
func isVouchedFor(voices []voice, now int64, plausible bool) bool {
	pro, contra := 0, 0
	for _, v := range voices {
		agrees := abs(v.time-now) <= tolerance
		switch {
		case v.senders == sendersAgree && agrees:
			pro++
		case v.senders == sendersAhead && agrees, v.senders == sendersAgree && v.time > now:
			contra++
		}
	}
	return pro > contra || (contra == 0 && plausible)
}

// confirmedOther returns how far ahead of a time is that of an intake whose senders agree with it, or zero if no such intake is far from it.
func confirmedOther(voices []voice, t int64) int64 {
	for _, v := range voices {
		if v.senders == sendersAgree && abs(v.time-t) > tolerance {
			return v.time - t
		}
	}
	return 0
}

// followIntakes moves the time of a node without an intake. The intakes that it hears stand in for senders.
func (s *steadyClock) followIntakes(voices []voice, wall, mono int64) {
	forSteady, forWall := near(voices, s.at(mono)), near(voices, wall)
	if len(forSteady) > 0 {
		s.vote(s.at(mono), mono)
	}
	confirmed := slices.ContainsFunc(forWall, func(v voice) bool { return v.senders == sendersAgree })
	s.follow(wall, mono, len(forWall) > len(forSteady) || (confirmed && len(forWall) == len(forSteady)))
}
