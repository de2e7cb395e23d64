package pair

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// scrapesOfUp returns a half that scrapes at each character: 1 succeeds, 0 fails, and a dot is missed.
func scrapesOfUp(first, interval int64, results string) (half chunk.Points) {
	for i, result := range results {
		if result != '.' {
			half.AddFloat(first+int64(i)*interval, float64(result-'0'))
		}
	}
	return half
}

// secondsDown is for how long a rule finds up == 0.
func secondsDown(halves ...chunk.Points) (seconds int) {
	const step = 10
	for now := int64(0); now < 8*3600*second; now += step * second {
		minT := now - History + 1
		if seen := instantsOf(read(UpMetric, halves, minT, now), minT, now).V; len(seen) > 0 && seen[len(seen)-1] == 0 {
			seconds += step
		}
	}
	return seconds
}

// A query finds a 0 for five minutes, or until a half has reached the target again.
func TestASlowPairPagesForOneScrapeThatBothHalvesFail(t *testing.T) {
	for _, interval := range []int64{600 * second, 900 * second, 1800 * second, 3600 * second} {
		for offset := int64(20 * second); offset < interval; offset += interval / 7 {
			halves := []chunk.Points{scrapesOfUp(0, interval, "111110111"), scrapesOfUp(offset, interval, "111110111")}
			for range 2 {
				require.GreaterOrEqual(t, secondsDown(halves...), int(min(220, (interval-offset)/second-10)),
					"every %d ms, %d ms apart", interval, offset)
				slices.Reverse(halves)
			}
		}
	}
}

func TestASlowHalfThatStartsWithAFailurePagesNobody(t *testing.T) {
	for _, interval := range []int64{900 * second, 1800 * second, 3600 * second} {
		for _, results := range []string{"....00111", "111..0111"} {
			for offset := int64(20 * second); offset < interval; offset += interval / 7 {
				halves := []chunk.Points{scrapesOfUp(0, interval, results), scrapesOfUp(offset, interval, "111111111")}
				for range 2 {
					require.Zero(t, secondsDown(halves...), "%s every %d ms, %d ms apart", results, interval, offset)
					slices.Reverse(halves)
				}
			}
		}
	}
}

// The other half scraped every minute, and died twenty minutes before the failure.
func TestAFastHalfThatHasDiedDoesNotExcuseASlowOne(t *testing.T) {
	slow, fast := scrapesOfUp(0, 1800*second, "1101"), scrapesOfUp(1800*second, 60*second, "11111111111")
	require.Equal(t, 300, secondsDown(slow, fast))
	require.Equal(t, 300, secondsDown(fast, slow))
}

// A new scrape interval has been given to one server, and not yet to the other.
func TestAHalfExcusesTheFailuresOfOneThatScrapesMoreOften(t *testing.T) {
	for _, interval := range []int64{30 * second, 60 * second, 300 * second} {
		fast := scrapesOfUp(0, 15*second, strings.Repeat("1", 100)+strings.Repeat("0", 100)+"1")
		slow := scrapesOfUp(4*second, interval, strings.Repeat("1", 120))
		require.Zero(t, secondsDown(fast, slow), "every %d ms", interval)
		require.Zero(t, secondsDown(slow, fast), "every %d ms", interval)
	}
}

// The first half misses two scrapes of its last five, and dies. The second has lost the target.
func TestAHalfThatMissesScrapesIsNotTakenForASlowerOne(t *testing.T) {
	for _, interval := range []int64{15 * second, 60 * second, 120 * second} {
		failing := scrapesOfUp(interval/2, interval, "1111"+strings.Repeat("0", 20))
		steady, flaky := scrapesOfUp(0, interval, "111111111111"), scrapesOfUp(0, interval, "1111111.11.1")
		last := 11 * interval
		for _, dying := range []chunk.Points{steady, flaky} {
			after := instantsOf(pairOf(UpMetric, dying, failing), last+1, math.MaxInt64)
			require.Equal(t, last+interval*3/2, after.T[0], "the first failure that is shown, at an interval of %d ms",
				interval)
		}
	}
}

// The points are the same whether the target was down between the slow half's scrapes, or only the fast half lost it.
func TestAMuchSlowerHalfExcusesFailuresForFiveMinutes(t *testing.T) {
	slow := scrapesOfUp(0, 600*second, strings.Repeat("1", 60))
	for failures, want := range map[int]int{21: 0, 29: 120} {
		fast := scrapesOfUp(0, 15*second, strings.Repeat("1", 200)+strings.Repeat("0", failures)+"1")
		require.Equal(t, want, secondsDown(fast, slow))
		require.Equal(t, want, secondsDown(slow, fast))
	}
}

// A server that restarts under another name scrapes at other moments, so one of its gaps is short.
func TestOneShortGapDoesNotEndASlowHalfsExcuseForLong(t *testing.T) {
	for _, interval := range []int64{60 * second, 120 * second, 300 * second} {
		fast := scrapesOfUp(0, 15*second, strings.Repeat("1", 100)+strings.Repeat("0", 300)+"1")
		slow := scrapesOfUp(4*second, interval, strings.Repeat("1", int(3000*second/interval)))
		restart := slow.T[slow.Len()-1] + interval*31/100
		slow.Add(new(scrapesOfUp(restart, interval, strings.Repeat("1", 100))), 0, 100)
		require.Less(t, secondsDown(fast, slow), int(2*interval/second), "every %d ms", interval)
	}
}

// One sender's own targets are taken for halves, and one of them is down.
func TestAFailureBesideASuccessOfTheSameTimeIsDisputed(t *testing.T) {
	down, up := scrapesOfUp(second, second, "0"), scrapesOfUp(second, second, "1")
	for _, halves := range [][]chunk.Points{{down, up}, {up, down}, {up, up, down}} {
		p := pairOf(UpMetric, halves...)
		require.Equal(t, up, instantsOf(p, 0, second))
		require.True(t, p.Disputed(0), halves)
	}
	require.False(t, pairOf(UpMetric, scrapesOfUp(0, second, "0"), up).Disputed(0),
		"a real pair scrapes at different times")
}
