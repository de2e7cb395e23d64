package pair

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// scrapesOfUp returns a half that scrapes at each character: 1 succeeds, 0 fails, and a dot is missed.
func scrapesOfUp(half int, first, interval int64, results string) (s Series) {
	for i, result := range results {
		if result != '.' {
			s.Points = append(s.Points, Point{T: first + int64(i)*interval, V: float64(result - '0'), Index: half})
		}
	}
	return s
}

// secondsDown is for how long a rule finds up == 0. It sees only the points that have been scraped by then.
func secondsDown(halves ...Series) (seconds int) {
	const step, lookback = 10, 300 * second
	for now := int64(0); now < 8*3600*second; now += step * second {
		var sent []Series
		for _, half := range halves {
			sent = append(sent, Series{Points: between(half.Points, -1, now)})
		}
		if seen := mergeBetween(&Merger{Up: true, Now: now}, sent, now-lookback, now); len(seen) > 0 && isFailure(seen[len(seen)-1]) {
			seconds += step
		}
	}
	return seconds
}

// A query finds a 0 for five minutes, or until a half has reached the target again.
func TestASlowPairPagesForOneScrapeThatBothHalvesFail(t *testing.T) {
	for _, interval := range []int64{600 * second, 900 * second, 1800 * second, 3600 * second} {
		for offset := int64(20 * second); offset < interval; offset += interval / 7 {
			halves := []Series{scrapesOfUp(0, 0, interval, "111110111"), scrapesOfUp(1, offset, interval, "111110111")}
			for range 2 {
				require.GreaterOrEqual(t, secondsDown(halves...), int(min(220, (interval-offset)/second-10)), "every %d ms, %d ms apart", interval, offset)
				slices.Reverse(halves)
			}
		}
	}
}

func TestASlowHalfThatStartsWithAFailurePagesNobody(t *testing.T) {
	for _, interval := range []int64{900 * second, 1800 * second, 3600 * second} {
		for _, results := range []string{"....00111", "111..0111"} {
			for offset := int64(20 * second); offset < interval; offset += interval / 7 {
				halves := []Series{scrapesOfUp(0, 0, interval, results), scrapesOfUp(1, offset, interval, "111111111")}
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
	slow, fast := scrapesOfUp(0, 0, 1800*second, "1101"), scrapesOfUp(1, 1800*second, 60*second, "11111111111")
	require.Equal(t, 300, secondsDown(slow, fast))
	require.Equal(t, 300, secondsDown(fast, slow))
}

// Each half is down once, but never both, and the scrapes are up to some milliseconds late.
func TestAPairThatScrapesUpToAnHourApartLooksLikeOneSender(t *testing.T) {
	const results, whole = "111111111111111111111111111111", 30
	r := rand.New(rand.NewPCG(13, 14))
	for n := range 2000 {
		interval := []int64{2000, 2700, 3600}[r.IntN(3)] * second
		halves := make([]Series, 2)
		for i, offset := range []int64{0, r.Int64N(interval)} {
			down := 3 + 12*((i+n)%2) + r.IntN(4)
			halves[i] = scrapesOfUp(i, offset, interval, results[:down]+"..."+results[down+3:])
			for j := range halves[i].Points {
				halves[i].Points[j].T += r.Int64N(jitter)
			}
		}
		merged := new(Merger).Merge(halves).Points
		require.InDelta(t, whole+2, len(merged), 2, "the first scrape, and that after an outage, may count twice")
		for i := 1; i < len(merged); i++ {
			require.LessOrEqual(t, merged[i].T-merged[i-1].T, interval+jitter)
		}
	}
}

// A new scrape interval has been given to one server, and not yet to the other.
func TestAHalfExcusesTheFailuresOfOneThatScrapesMoreOften(t *testing.T) {
	for _, interval := range []int64{30 * second, 60 * second, 300 * second} {
		fast := scrapesOfUp(0, 0, 15*second, strings.Repeat("1", 100)+strings.Repeat("0", 100)+"1")
		slow := scrapesOfUp(1, 4*second, interval, strings.Repeat("1", 120))
		require.Zero(t, secondsDown(fast, slow), "every %d ms", interval)
		require.Zero(t, secondsDown(slow, fast), "every %d ms", interval)
	}
}

func TestThePointsOfHalvesWithDifferentIntervalsDoNotDependOnTheRange(t *testing.T) {
	r := rand.New(rand.NewPCG(15, 16))
	for range 400 {
		var halves []Series
		shortest := []int64{15, 60, 300, 900}[r.IntN(4)] * second
		for i := range 2 + r.IntN(3) {
			half := disorder(r, 1, shortest*[]int64{1, 2, 4}[r.IntN(3)])[0]
			for j := range half.Points {
				half.Points[j].Index = i
			}
			halves = append(halves, half)
		}
		m := Merger{Up: r.IntN(2) == 0}
		whole := slices.Clone(m.Merge(halves).Points)
		for range 20 {
			from := r.Int64N(200 * shortest)
			to := from + r.Int64N(3*shortest)
			if want, got := between(whole, from, to), mergeBetween(&m, halves, from, to); !slices.Equal(want, got) {
				require.Equal(t, want, got, "%d halves, every %d ms or more, up: %t", len(halves), shortest, m.Up)
			}
		}
	}
}

// The first half misses two scrapes of its last five, and dies. The second has lost the target.
func TestAHalfThatMissesScrapesIsNotTakenForASlowerOne(t *testing.T) {
	for _, interval := range []int64{15 * second, 60 * second, 120 * second} {
		failing := scrapesOfUp(1, interval/2, interval, "1111"+strings.Repeat("0", 20))
		steady, flaky := scrapesOfUp(0, 0, interval, "111111111111"), scrapesOfUp(0, 0, interval, "1111111.11.1")
		last := 11 * interval
		for _, dying := range []Series{steady, flaky} {
			after := between((&Merger{Up: true}).Merge([]Series{dying, failing}).Points, last, endless)
			require.Equal(t, last+interval*3/2, after[0].T, "the first failure that is shown, at an interval of %d ms", interval)
		}
	}
}

func TestAHalfThatScrapesEveryTenMinutesExcusesTheFailuresOfAFastOne(t *testing.T) {
	if knownbug.Open(t, "Q26", "seconds for which up is 0") {
		return
	}
	fast := scrapesOfUp(0, 0, 15*second, strings.Repeat("1", 200)+strings.Repeat("0", 100)+"1")
	slow := scrapesOfUp(1, 4*second, 600*second, strings.Repeat("1", 60))
	require.Zero(t, secondsDown(fast, slow)+secondsDown(slow, fast), "seconds for which up is 0")
}

// A server that restarts under another name scrapes at other moments, so one of its gaps is short.
func TestOneShortGapDoesNotEndASlowHalfsExcuseForLong(t *testing.T) {
	for _, interval := range []int64{60 * second, 120 * second, 300 * second} {
		fast := scrapesOfUp(0, 0, 15*second, strings.Repeat("1", 100)+strings.Repeat("0", 300)+"1")
		slow := scrapesOfUp(1, 4*second, interval, strings.Repeat("1", int(3000*second/interval)))
		restart := slow.Points[len(slow.Points)-1].T + interval*31/100
		slow.Points = append(slow.Points, scrapesOfUp(1, restart, interval, strings.Repeat("1", 100)).Points...)
		require.Less(t, secondsDown(fast, slow), int(2*interval/second), "every %d ms", interval)
	}
}
