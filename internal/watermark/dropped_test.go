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
