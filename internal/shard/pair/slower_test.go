package pair

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// In these tests the merge is told that halves may scrape less often than every hour.

const hour, day = 3600 * second, 24 * 3600 * second

// Each half is down once, but never both.
func TestAPairThatScrapesUpToADayApartLooksLikeOneSender(t *testing.T) {
	const whole = 30
	results := strings.Repeat("1", whole)
	r := rand.New(rand.NewPCG(17, 18))
	for n := range 2000 {
		interval := []int64{hour, 2 * hour, 6 * hour, day}[r.IntN(4)]
		halves := make([]Series, 2)
		for i, offset := range []int64{0, r.Int64N(interval)} {
			down := 3 + 12*((i+n)%2) + r.IntN(4)
			halves[i] = scrapesOfUp(i, offset, interval, results[:down]+"..."+results[down+3:])
			for j := range halves[i].Points {
				halves[i].Points[j].T += r.Int64N(jitter)
			}
		}
		merged := (&Merger{LongestInterval: []int64{interval, day}[r.IntN(2)]}).Merge(halves).Points
		require.InDelta(t, whole+2, len(merged), 2, "the first scrape, and that after an outage, may count twice")
		for i := 1; i < len(merged); i++ {
			require.LessOrEqual(t, merged[i].T-merged[i-1].T, interval+jitter)
		}
	}
}

func TestASlowHalfLosesNoPointOnceItsPartnerHasDied(t *testing.T) {
	survivor := scrapesOfUp(0, 0, 2*hour, strings.Repeat("1", 20))
	survivor.Points[10].T += second
	merged := (&Merger{LongestInterval: day}).Merge([]Series{survivor, scrapesOfUp(1, hour/2, 2*hour, "11")}).Points
	require.Equal(t, survivor.Points[3:], between(merged, 5*hour, endless))
}

// isSeenDown reports whether a rule finds up == 0 after some scrape. It sees only the points that have been scraped by then,
// or all of them if it is catching up.
func isSeenDown(longest int64, isCatchingUp bool, halves []Series) bool {
	return slices.ContainsFunc(inOrder(halves), func(scrape place) bool {
		sent := slices.Clone(halves)
		for i := 0; i < len(sent) && !isCatchingUp; i++ {
			sent[i].Points = between(sent[i].Points, -1, scrape.t)
		}
		return slices.ContainsFunc(mergeBetween(&Merger{Up: true, Now: scrape.t, LongestInterval: longest}, sent, scrape.t-1, scrape.t), isFailure)
	})
}

func TestAPairThatScrapesUpToADayApartPagesOnlyIfNoHalfReachesTheTarget(t *testing.T) {
	for _, c := range []struct {
		earlier, later string
		pages          bool
	}{
		{"111001111", "111111111", false},
		{"111111111", "111001111", false},
		{"111..0111", "111111111", false},
		{"111110111", "111110111", true},
		{"111110111", "111101111", true},
		{"111111011", "111......", true},
		{"111......", "111100111", true},
		{"111110111", "1........", true},
	} {
		for _, interval := range []int64{2 * hour, 6 * hour, day} {
			for offset := int64(20 * second); offset < interval; offset += interval / 7 {
				halves := []Series{scrapesOfUp(0, 0, interval, c.earlier), scrapesOfUp(1, offset, interval, c.later)}
				for n := range 8 {
					longest, isCatchingUp := []int64{interval, day}[n/2%2], n >= 4
					require.Equal(t, c.pages, isSeenDown(longest, isCatchingUp, halves), "%+v every %d ms, %d ms apart, case %d", c, interval, offset, n)
					slices.Reverse(halves)
				}
			}
		}
	}
}

func TestThePointsOfHalvesThatMayBeSlowDoNotDependOnTheRange(t *testing.T) {
	r := rand.New(rand.NewPCG(19, 20))
	for range 720 {
		interval := []int64{15 * second, 300 * second, hour / 2, hour, 2 * hour, 6 * hour, day}[r.IntN(7)]
		halves := disorder(r, []int{2, 2, 3, 5}[r.IntN(4)], interval)
		m := Merger{Up: r.IntN(3) == 0, LongestInterval: []int64{2 * hour, day}[r.IntN(2)]}
		whole := slices.Clone(m.Merge(halves).Points)
		for n := 0; n < 20 && len(whole) > 0; n++ {
			at := whole[r.IntN(len(whole))].T + r.Int64N(2)*r.Int64N(interval)
			from, to := at-1-r.Int64N(Near), at+r.Int64N(2)*r.Int64N(3*interval)
			if want, got := between(whole, from, to), mergeBetween(&m, halves, from, to); !slices.Equal(want, got) {
				require.Equal(t, want, got, "%d halves, every %d ms, up: %t", len(halves), interval, m.Up)
			}
		}
	}
}
