package watermark

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestAnUnevenSeriesHasDroppedPointsOnlyWhereItsStepIsUnlikeThoseBefore(t *testing.T) {
	o := Outlook{Outages: []Span{{From: 100_000, To: 200_000}}}
	e := Evidence{MayDrop: true, IsStale: func(int) bool { return false }}
	for at := int64(0); at < 300_000; at += 14_001 {
		if at < 150_000 || at > 160_000 {
			e.Times = append(e.Times, at, at+4000, at+8000)
		}
	}
	assert.Equal(t, []Span{{From: 148_011, To: 168_011}}, o.Dropped(e))
}

func TestOnlyRefusalsThatGoOnAreAnOutage(t *testing.T) {
	terms := Terms{Tenant: "a", Lateness: 15 * second, Horizon: 90 * second}
	for last, want := range map[int64]bool{101 * second: false, 140 * second: true} {
		refusals := &trouble{kind: Refused, until: last + terms.Horizon, origin: origin{since: 100 * second}}
		assert.Equal(t, want, (&State{version: versionSources}).isOutage(refusals, terms))
	}
}

func assertGapOfIdleDeltas(t *testing.T, before ...int64) {
	o := Outlook{Outages: []Span{{From: 100_000, To: 200_000}}}
	e := Evidence{MayDrop: true, Delta: true, Times: append(before, 260_000, 264_000, 268_000), IsStale: func(int) bool { return false }}
	assert.Equal(t, []Span{{From: 95_000, To: 205_000}}, JoinEdges(o.Dropped(e)), "the outage is not their gap")
}

func TestTheGapOfIdleDeltasIsThePartOfTheirSilenceInTheOutage(t *testing.T) {
	assertGapOfIdleDeltas(t, 40_000, 44_000, 48_000)
}

func TestDeltasThatWereLongIdleHaveAGapToo(t *testing.T) {
	if knownbug.Open(t, "T625", "the outage is not their gap") {
		return
	}
	assertGapOfIdleDeltas(t)
}

// outagesDuring lets time pass, and adds to some outages those that a rule would learn of.
func (r *rig) outagesDuring(t Terms, d int64, outages []Span) []Span {
	for range d / second {
		r.pass(second)
		o := r.outlook(t)
		outages = append(outages, o.OwnFailures()...)
	}
	return outages
}

// excuses reports whether outages explain the gap between two points of an SDK that exports every 15 s.
func excuses(outages []Span, last, next int64) bool {
	e := Evidence{MayDrop: true, IsStale: func(int) bool { return false }}
	for at := last - 2*minute; at <= last; at += 15 * second {
		e.Times = append(e.Times, at)
	}
	if next != never {
		e.Times = append(e.Times, next, next+15*second)
	}
	return len(JoinEdges((&Outlook{Outages: outages}).Dropped(e))) > 0
}

func newRigWithAChannel(t *testing.T) (*rig, Terms, []*host) {
	r, a := newCurrentRig(t)
	r.state.version = versionShortOutages
	hosts := r.add(a, "eu", 10)
	r.pass(3 * minute)
	r.beats[0].Holds = []Hold{{Terms: a, Kind: Channel, From: r.now, To: r.now, Seen: r.now, Until: r.now + ChannelNews}}
	r.pass(second)
	r.beats[0].Holds = nil
	return r, a, hosts[:1]
}

func TestTheLossOfAChannelsNodeIsAnOutageHoweverLongItLasts(t *testing.T) {
	for away := int64(20 * second); away <= 2*minute; away += 5 * second {
		r, a, stuck := newRigWithAChannel(t)
		lostAt := r.now
		stop(stuck, true)
		r.lose(0)
		outages := r.outagesDuring(a, away, nil)
		stop(stuck, false)
		r.restart(0)
		outages = r.outagesDuring(a, 5*minute, outages)
		assert.True(t, excuses(outages, lostAt-5*second, lostAt+away+14*second), "away for %d ms", away)
		assert.False(t, excuses(outages, lostAt-5*second, never), "it has died")
		assert.False(t, excuses(outages, lostAt-5*second, lostAt+2*away+minute), "it was down for far longer")
	}
}

func TestAChannelThatLeavesADarkNodeHasAGap(t *testing.T) {
	r, a, stuck := newRigWithAChannel(t)
	lostAt := r.now
	stop(stuck, true)
	r.lose(0)
	outages := r.outagesDuring(a, 10*minute, nil)
	assert.True(t, excuses(outages, lostAt-5*second, lostAt+70*second), "the gap pages")
	assert.False(t, excuses(outages, lostAt+4*minute, lostAt+5*minute), "a node that stays away excuses no later gap")
}

func TestAConnectionToADarkNodeCostsOneExport(t *testing.T) {
	for _, ended := range []bool{false, true} {
		r, a := newCurrentRig(t)
		r.state.version = versionShortOutages
		r.add(a, "eu", 10)
		r.pass(3 * minute)
		lostAt := r.now
		r.lose(0)
		outages := r.outagesDuring(a, 2*second, nil)
		if ended {
			r.next.Gone = append(r.next.Gone, r.beats[0].Intake)
		}
		outages = r.outagesDuring(a, 5*minute, outages)
		for last := lostAt - 15*second; last < lostAt; last += second {
			assert.Equal(t, !ended, excuses(outages, last, last+40*second), "a process that has ended keeps nobody waiting")
			assert.False(t, excuses(outages, last, last+minute))
		}
		assert.False(t, excuses(outages, lostAt+20*second, lostAt+50*second), "it has got through since")
	}
}
