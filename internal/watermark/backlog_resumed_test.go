package watermark

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
)

// A backlogger is a tenant's only source, which has kept back the points of an outage.
type backlogger struct {
	*rig
	terms       Terms
	hosts       []*host
	began, back int64
}

func newBacklogger(t *testing.T, outage func(*rig, Terms, []*host)) *backlogger {
	b := &backlogger{rig: newRig(t), terms: usual("a")}
	b.state.version, b.written = versionResumedBacklogs, map[model.SeriesID]int64{}
	b.hosts = b.add(b.terms, "eu", 5)
	b.pass(3 * minute)
	b.began = b.now
	outage(b.rig, b.terms, b.hosts)
	b.back = b.now
	return b
}

func (b *backlogger) report(h Hold) {
	h.Terms, h.Seen = b.terms, b.now
	b.beats[1].Holds = []Hold{h}
	b.pass(second)
	b.beats[1].Holds = nil
}

// store plays a request with the points of one time, as its intake reports it.
func (b *backlogger) store(at int64) {
	series := model.SeriesID{Lo: 1}
	b.written[series] = b.state.Heard()
	b.report(Hold{Kind: Backlog, From: at, To: at, Until: b.now + 10*second, BacklogSeries: series, Longest: b.now + b.terms.Horizon/2})
}

// interrupt keeps the request with the points of one time from being stored for a while.
func (b *backlogger) interrupt(rng *rand.Rand, at int64) string {
	switch kind := []Kind{Backlog, InFlight, Refused, Failed}[rng.IntN(4)]; kind {
	case Backlog:
		b.pass(rng.Int64N(b.terms.Horizon/2 - 2*second))
		return "a backoff"
	case InFlight:
		stop(b.hosts, true)
		b.pass(10*second + rng.Int64N(20*minute))
		stop(b.hosts, false)
		b.pass(rng.Int64N(b.terms.Horizon - 2*second))
		return "a cut"
	default:
		for range 1 + rng.IntN(12) {
			b.report(Hold{Kind: kind, From: at, To: at, Until: b.now + b.terms.Horizon})
			b.pass(rng.Int64N(b.terms.Horizon - 2*second))
		}
		return "failed tries"
	}
}

// The oldest points come last, so the watermark must not pass the outage's start until then.
func TestABacklogThatIsInterruptedKeepsTheWatermarkAtItsStart(t *testing.T) {
	for seed := range 3 * *histories {
		rng, all := rand.New(rand.NewPCG(seed, 510)), outages()
		b := newBacklogger(t, all[slices.Sorted(maps.Keys(all))[seed%3]])
		var history []string
		for at := b.back - minute; at >= b.began; at -= 2 * second {
			if at < b.back-minute && rng.IntN(40) == 0 {
				history = append(history, b.interrupt(rng, at))
				b.restoreTwin()
			}
			require.Less(t, b.state.MarkFor(b.terms), b.began, "seed %d, after %q", seed, history)
			b.store(at)
		}
		b.pass(b.terms.Horizon + 15*second)
		require.Zero(t, b.delay(b.terms), "seed %d, after %q", seed, history)
	}
}

func TestABacklogEndsSoonAfterItsSenderHasCaughtUp(t *testing.T) {
	for name, outage := range outages() {
		b := newBacklogger(t, outage)
		for at := b.began; at < b.back; at += 2 * second {
			b.store(at)
		}
		b.pass(second)
		b.written[model.SeriesID{Lo: 1}] = b.now
		b.pass(10 * second)
		require.Zero(t, b.delay(b.terms), name)
	}
}

// The series that the backlog is followed by has ended, so it is never written again.
func TestOtherSendersFailuresDoNotProlongABacklog(t *testing.T) {
	b := newBacklogger(t, outages()["a cut"])
	others := b.add(b.terms, "us", 5)
	for at := b.began; at < b.back; at += 2 * second {
		b.store(at)
	}
	b.pass(30 * second)
	stop(others, true)
	for range 10 {
		b.report(Hold{Kind: Failed, From: b.now, To: b.now, Until: b.now + b.terms.Horizon})
		b.pass(30 * second)
	}
	require.Greater(t, b.state.MarkFor(b.terms), b.began+minute)
}

func TestASourceThatEndsWithItsBacklogHoldsNoMoreThanAnySilentOne(t *testing.T) {
	b := newBacklogger(t, outages()["a cut"])
	b.add(b.terms, "us", 5)
	for at := b.began; at < b.back; at += 2 * second {
		b.store(at)
	}
	stop(b.hosts, true)
	b.pass(10 * minute)
	for _, awaited := range b.outlook(b.terms).Troubles {
		require.Equal(t, model.SourceID("eu"), awaited.Via, "other sources' series are awaited")
	}
}

func TestABacklogIsAwaitedThroughABackoffOfAWholeHorizon(t *testing.T) {
	const symptom = "the watermark has passed the rest of the backlog"
	if knownbug.Open(t, "E510", symptom) {
		return
	}
	b := newBacklogger(t, outages()["a cut"])
	for at := b.began; at < b.began+4*minute; at += 2 * second {
		b.store(at)
	}
	b.pass(b.terms.Horizon - 2*second)
	require.Less(t, b.state.MarkFor(b.terms), b.began+4*minute, symptom)
}
