package timeline

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

var seeds = flag.Uint64("seeds", 200, "how many histories to replay")

const (
	minute = 60_000
	day    = 24 * 60 * minute
	start  = 1_800_000_000_000
)

// randomStep returns a step of a clock, of between two minutes and a few years. Some steps set it right.
func randomStep(random *rand.Rand, wrongBy int64) int64 {
	if random.IntN(3) == 0 && max(wrongBy, -wrongBy) > 2*minute {
		return -wrongBy
	}
	size := int64(2 * minute * math.Pow(2, 19*math.Pow(random.Float64(), 3)))
	return size * []int64{1, 1, -1}[random.IntN(3)]
}

// The oracle is the true time, which the timeline never sees.
func TestNoStepsExpireAPointEarly(t *testing.T) {
	type point struct{ dated, written int64 }
	for seed := range *seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		retention := time.Duration(20+random.IntN(600)) * time.Minute
		owed := retention.Milliseconds()
		stepEvery := 2 + random.IntN(1+int(seed%8)*30)
		var truth, wrongBy int64 = start, 0
		var line Timeline
		var kept []point
		for range 1000 {
			truth += 1 + random.Int64N(minute)
			switch random.IntN(stepEvery) {
			case 0:
				wrongBy += randomStep(random, wrongBy)
			case 1:
				truth += random.Int64N(30 * minute) // A true stop.
			}
			line = line.Then(truth + wrongBy)
			kept = append(kept, point{line.Now, truth})
			for truth-kept[0].written >= owed {
				kept = kept[1:]
			}
			cutoff := line.Ago(retention)
			for _, p := range kept {
				if p.dated < cutoff {
					t.Fatalf("seed %d: a point expires after %d ms of %v", seed, truth-p.written, retention)
				}
			}
		}
		require.LessOrEqual(t, len(line.Leaps), maxLeaps)
		for range retention / time.Minute {
			line = line.Then(line.Now + minute)
		}
		require.Equal(t, line.Now-retention.Milliseconds(), line.Ago(retention), "seed %d: it is exact again", seed)
	}
}

func TestAPointOfTheTrueTimeIsKeptUntilTheDateHasBeenWrongForARetention(t *testing.T) {
	const retention = 10 * time.Hour
	for seed := range *seeds {
		random := rand.New(rand.NewPCG(seed, 1))
		line, wrongBy := Timeline{Now: start}, int64(0)
		for truth := int64(start + minute); truth <= start+retention.Milliseconds(); truth += minute {
			if random.IntN(20) == 0 {
				wrongBy += randomStep(random, wrongBy)
			}
			line = line.Then(truth + wrongBy)
			require.LessOrEqual(t, line.Ago(retention), truth-retention.Milliseconds(), "seed %d", seed)
		}
	}
}

// This is the limit that K19 leaves. After a true stop, the same history must expire the same points.
func TestADateThatStaysForAWholeRetentionIsBelieved(t *testing.T) {
	line := Timeline{Now: start}.Then(start + 31*day)
	for range 24 * 60 {
		line = line.Then(line.Now + minute)
	}
	require.EqualValues(t, start+31*day, line.Ago(24*time.Hour))
}

func TestADateThatIsAheadFromTheStartExpiresNoCurrentPoint(t *testing.T) {
	if knownbug.Open(t, "E525", "a current point has expired") {
		return
	}
	line := Timeline{}.Then(start + 31*day).Then(start + 31*day + minute)
	require.Less(t, line.Ago(15*24*time.Hour), int64(start), "a current point has expired")
}

func TestNoOutageCountsTowardsAnAge(t *testing.T) {
	line := Timeline{Now: start}.Then(start + 10*minute)
	require.Equal(t, line.Now-day-10*minute, line.Ago(24*time.Hour))
	line = line.Then(line.Now + 2*minute)
	require.Equal(t, line.Now-day-12*minute, line.Ago(24*time.Hour))
}

func TestAMergedTimelineHasEveryLeap(t *testing.T) {
	lines := []Timeline{{90, []Leap{{10, 20}, {50, 60}}}, {}, {100, []Leap{{15, 30}, {52, 55}}}}
	require.Equal(t, Timeline{100, []Leap{{10, 30}, {50, 60}}}, Merge(lines))
	require.Equal(t, Leap{10, 20}, lines[0].Leaps[0])
	require.EqualValues(t, math.MinInt64, Merge(nil).Ago(time.Hour))
}

func TestASetBackIsToldFromTheUndoingOfALeap(t *testing.T) {
	line := Timeline{Now: start}.Then(start + day).Then(start + day + 2*minute)
	require.True(t, line.IsUndoneBy(start+3*minute))
	require.True(t, line.Then(start+3*minute).LeaptOver(start+4*minute))
	require.False(t, line.IsUndoneBy(start-day))
	require.False(t, line.Then(start-day).LeaptOver(start-day))
}
