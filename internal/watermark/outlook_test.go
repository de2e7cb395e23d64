package watermark

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestSeriesWatermark(t *testing.T) {
	// Times are seconds. The trouble is from 101 to 120, and series that are not running are awaited from 150.
	o := Outlook{Tenant: 100 * second, Unseen: 150 * second, Limit: 200 * second, Lateness: 15 * second, Horizon: 50 * second, Troubles: []Trouble{{Span: Span{101 * second, 120 * second}}}}
	every := func(interval, from, to int64) (times []int64) {
		for t := from; t <= to; t += interval {
			times = append(times, t*second)
		}
		return times
	}
	for name, c := range map[string]struct {
		times   []int64
		stale   bool // the last point
		at, lag int64
		want    int64
		awaited bool
	}{
		"whole":                                         {times: every(20, 0, 200), want: 200},
		"its next point is not yet due":                 {times: every(60, 0, 180), want: 200},
		"silent since the trouble":                      {times: every(20, 0, 100), want: 115, awaited: true},
		"a hole in the trouble":                         {times: slices.Concat(every(20, 0, 100), every(20, 140, 200)), want: 115, awaited: true},
		"a hole that was given up":                      {times: slices.Concat(every(4, 0, 128), every(4, 140, 200)), want: 200},
		"ended in the trouble":                          {times: every(20, 0, 100), stale: true, want: 150},
		"silent since before the trouble":               {times: every(10, 0, 60), want: 150},
		"silent since after the trouble":                {times: every(20, 0, 160), want: 175},
		"catching up beyond the trouble":                {times: every(4, 0, 132), at: 216, lag: 84, want: 135, awaited: true},
		"it came late, but long ago":                    {times: every(4, 0, 132), at: 152, lag: 20, want: 150},
		"irregular, and sending all along":              {times: slices.Concat(every(1, 0, 1), every(9, 10, 200)), want: 150},
		"irregular, and silent since the trouble":       {times: slices.Concat(every(1, 0, 1), every(9, 10, 110)), want: 109, awaited: true},
		"irregular, though its few intervals are alike": {times: []int64{8 * second, 18 * second, 33 * second, 47 * second, 73 * second, 86 * second, 104 * second}, want: 104, awaited: true},
		"uneven, and sending all along":                 {times: byTurns(4, 6, 200), want: 200},
		"uneven, with a hole":                           {times: slices.DeleteFunc(byTurns(4, 6, 200), func(t int64) bool { return t == 114*second }), want: 113, awaited: true},
		"even, with a hole as its timer is restarted":   {times: slices.Concat(every(4, 0, 108), []int64{114_400}, every(4, 119, 203)), want: 111, awaited: true},
		"so uneven that a step could be two":            {times: byTurns(3, 7, 200), want: 150},
		"no points lately":                              {want: 150},
		"born long after the trouble":                   {times: every(4, 160, 200), want: 200},
		"the same, as its sender catches up":            {times: every(4, 160, 200), at: 216, lag: 56, want: 100, awaited: true},
		"born lately":                                   {times: every(20, 160, 200), want: 150},
		"born before Unseen":                            {times: every(4, 140, 200), want: 200},
		"too few points to know the interval":           {times: every(100, 0, 200), want: 101, awaited: true},
	} {
		mark, awaited := o.Series(Evidence{Times: c.times, IsStale: func(i int) bool { return c.stale && i == len(c.times)-1 }, At: c.at * second, Lag: c.lag * second})
		require.InDelta(t, c.want*second, mark, 1, name)
		require.Equal(t, c.awaited, awaited, name)
	}
}

func TestASeriesWaitsForPointsFromBeforeItsFirst(t *testing.T) {
	const held, limit = 10 * minute, 12 * minute
	const now = limit + 15*second
	for name, c := range map[string]struct {
		first, lag int64
		failed     Identity
		want       int64
	}{
		"it is new, and on time":                  {first: held + minute, want: limit},
		"it is new, and late":                     {first: held + minute, lag: minute, want: held},
		"it is so late that no point is in sight": {first: limit + 1, lag: 10 * minute, want: held},
		"it is old, and a little late":            {first: held - minute, lag: minute, want: limit},
		"it is old, and far behind":               {first: held - minute, lag: 3 * minute, want: held},
		"a failed request named its target":       {first: held + minute, failed: Identity{Targets: OneTarget, Target: 7}, want: held},
	} {
		o := Outlook{Tenant: held, Unseen: limit, Limit: limit, Lateness: 15 * second, Troubles: []Trouble{{Span: Span{held + 1, held + second}, Identity: c.failed}}}
		e := Evidence{At: now, Lag: c.lag, Target: 7, IsStale: func(int) bool { return false }}
		for at := c.first; at <= limit; at += 15 * second {
			e.Times = append(e.Times, at)
		}
		mark, _ := o.Series(e)
		require.Equal(t, c.want, mark, name)
	}
}

func TestAHoleWaitsOnlyIfTheSeriesOwnSenderMayHaveFailed(t *testing.T) {
	e := Evidence{Times: []int64{100, 110, 120, 130, 140, 150, 160, 190, 200}, Sender: 8, IsStale: func(int) bool { return false }}
	for failed, want := range map[Identity]int64{{}: 166, {Address: 4}: 200} {
		o := Outlook{Tenant: 100, Unseen: 150, Limit: 200, Troubles: []Trouble{{Span: Span{101, 120}, Identity: failed}}}
		mark, _ := o.Series(e)
		require.Equal(t, want, mark)
	}
}

func TestAGapWaitsForATroubleOnlyFromWhereThatBegins(t *testing.T) {
	o := Outlook{Tenant: 10, Unseen: 150, Limit: 200, Troubles: []Trouble{{Span: Span{11, 15}}, {Span: Span{105, 120}}}}
	newcomer := Evidence{Times: []int64{60}, IsStale: func(int) bool { return false }}
	mark, _ := o.Series(newcomer)
	require.EqualValues(t, 104, mark)

	o.Unseen = 80
	mark, _ = o.Series(newcomer)
	require.Equal(t, o.Unseen, mark)
}

func TestATroubleWithoutHolesHoldsOnlySeriesThatAreStillSilent(t *testing.T) {
	o := Outlook{Tenant: 35, Unseen: 150, Limit: 200, Troubles: []Trouble{{Span: Span{36, 50}, NoHoles: true}}}
	silent := Evidence{Times: []int64{0, 10, 20, 30}, IsStale: func(int) bool { return false }}
	mark, _ := o.Series(silent)
	require.EqualValues(t, 36, mark)

	resumed := silent
	for at := int64(70); at <= 200; at += 10 {
		resumed.Times = append(resumed.Times, at)
	}
	mark, _ = o.Series(resumed)
	require.Equal(t, o.Limit, mark)
}

func TestAStuckSenderHoldsOnlySeriesThatCouldBeItsOwn(t *testing.T) {
	const stuckAt, horizon, limit = 10 * minute, 90 * second, 20 * minute
	here, elsewhere := model.TagAddress("10.0.0.7"), model.TagAddress("10.0.0.8")
	self := model.SenderTag(0).For([]model.Series{{Labels: model.FromStrings("host", "a")}})
	named := Identity{Targets: OneTarget, Target: 7}
	for name, c := range map[string]struct {
		failed  Identity
		target  uint16
		sender  model.SenderTag
		stopped int64
		awaited bool
	}{
		"the target that it named":                       {named, 7, self, stuckAt, true},
		"that target, silent since long before":          {named, 7, self, stuckAt - 4*minute, true},
		"that target, silent only later":                 {named, 7, self, stuckAt + 4*minute, true},
		"that target, last sent from another address":    {Identity{here, OneTarget, 7}, 7, elsewhere, stuckAt, true},
		"another target that reports for itself":         {named, 8, self, stuckAt, true},
		"the same, but it stopped later":                 {named, 8, self, stuckAt + minute, false},
		"the same, but it stopped earlier":               {named, 8, self, stuckAt - minute, false},
		"the same, but from another address":             {Identity{here, OneTarget, 7}, 8, self | elsewhere, stuckAt, true},
		"the same, from another address, and earlier":    {Identity{here, OneTarget, 7}, 8, self | elsewhere, stuckAt - minute, false},
		"the same, from the same address":                {Identity{here, OneTarget, 7}, 8, self | here, stuckAt, true},
		"another target that is scraped":                 {named, 8, 0, stuckAt, true},
		"the same, from another address":                 {Identity{here, OneTarget, 7}, 8, elsewhere, stuckAt, true},
		"the same, from another address, and later":      {Identity{here, OneTarget, 7}, 8, elsewhere, stuckAt + minute, false},
		"anyone, if nothing is known":                    {Identity{}, 8, self | elsewhere, stuckAt, true},
		"but not one that stopped later":                 {Identity{}, 8, self, stuckAt + minute, false},
		"another address, if the body never came":        {Identity{Address: here}, 8, elsewhere, stuckAt, true},
		"another address and later, if it never came":    {Identity{Address: here}, 8, elsewhere, stuckAt + minute, false},
		"a relay's target, whose queue filled later":     {Identity{Targets: SeveralTargets}, 8, 0, stuckAt + minute, true},
		"a target that reports for itself has no queues": {Identity{Targets: SeveralTargets}, 8, self, stuckAt + minute, false},
	} {
		o := Outlook{Tenant: stuckAt, Unseen: limit, Limit: limit, Horizon: horizon}
		o.Troubles = []Trouble{{Span: Span{stuckAt + 1, stuckAt + 15*second}, Identity: c.failed, Stuck: true}}
		e := Evidence{Target: c.target, Sender: c.sender, IsStale: func(int) bool { return false }}
		for at := int64(stuckAt - History); at <= c.stopped; at += 15 * second {
			e.Times = append(e.Times, at)
		}
		mark, awaited := o.Series(e)
		require.Equal(t, c.awaited, awaited, name)
		require.Equal(t, c.awaited, mark < limit, name)
	}
}

// Whichever points of a trouble are missing, and in whatever order the others came, the watermark stops before the first.
func TestSeriesWatermarkStopsBeforeEveryMissingPoint(t *testing.T) {
	const held, limit = 10 * minute, 13 * minute
	o := Outlook{Tenant: held, Unseen: held, Limit: limit, Troubles: []Trouble{{Span: Span{held + 1, limit}}}}
	ahead := 0
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		interval := []int64{second, 15 * second, minute, 5 * minute}[random.IntN(4)]
		jitter := []int64{1, interval / 10, interval / 5, min(interval, 15*second)}[random.IntN(4)]
		var times []int64
		firstMissing := int64(limit + 1)
		for due := held - History + random.Int64N(interval+History); due < limit+15*second; due += interval {
			if at := due + random.Int64N(jitter); at > held && random.IntN(8) == 0 {
				firstMissing = min(firstMissing, at)
			} else {
				times = append(times, at)
			}
		}
		slices.Sort(times)
		mark, _ := o.Series(Evidence{Times: times, IsStale: func(int) bool { return false }})
		require.Less(t, mark, firstMissing, "seed %d", seed)
		require.GreaterOrEqual(t, mark, o.Tenant)
		if mark > held {
			ahead++
		}
	}
	require.Greater(t, ahead, 5000)
}

func TestMergedRefusalsKeepTheirSources(t *testing.T) {
	const now, hosts = 1000 * minute, 20
	terms := Terms{Tenant: "acme", Lateness: 15 * second, Horizon: 90 * second}
	s := New()
	s.clock.Store(now)
	for i := range int64(4 * maxTroubles) {
		s.addHold(Hold{
			Terms: terms, Kind: Failed, From: now + i, To: now + i, Seen: now, Until: now + terms.Horizon, Upload: Upload{Key: uint64(i + 1), Length: 1},
			Identity:  Identity{Targets: OneTarget, Target: uint16(i % hosts)},
			NewSeries: Patterns{model.FromStrings("__name__", "load", "host", fmt.Sprint(i%hosts))},
		}, 1)
	}
	require.Len(t, s.Outlook(terms).Refused, hosts)
}

func TestASeriesThatWasStaleForOneScrapeMayHaveBeenReplacedMeanwhile(t *testing.T) {
	for name, failed := range map[string]Identity{"its own sender may have failed": {}, "another sender failed": {Address: 4}} {
		o := Outlook{Tenant: 100, Unseen: 150, Limit: 200, Troubles: []Trouble{{Span: Span{101, 120}, Identity: failed}}}
		e := Evidence{Times: []int64{80, 100, 120, 140, 160, 180, 200}, Sender: 8}
		e.IsStale = func(i int) bool { return e.Times[i] == 160 }
		mark, _ := o.Series(e)
		require.EqualValues(t, 159, mark, name)
	}
}

// byTurns returns times whose steps are of two lengths in turn. It takes seconds.
func byTurns(short, long, until int64) []int64 {
	var times []int64
	for t := int64(0); t < until; t += short + long {
		times = append(times, t*second, (t+short)*second)
	}
	return append(times, until*second)
}

// The oracle knows which point is still on its way. Steps are drawn from ranges that are narrow, wide, or in between.
func TestAMissingPointIsSeenHoweverUnevenTheSteps(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	const series = 20_000
	for _, spread := range []int64{1, 2, 3, 4, 6, 10, 30} {
		missed, whole := 0, 0
		for range series {
			times := []int64{0}
			for range leastUnevenSteps + 1 + rng.IntN(40) {
				times = append(times, times[len(times)-1]+4*second+rng.Int64N(spread*second))
			}
			if spacing := unevenSpacing(times); spacing != 0 {
				whole++
			}
			lost := 1 + rng.IntN(len(times)-2)
			hole := times[lost+1] - times[lost-1]
			if hole < 2*unevenSpacing(slices.Delete(times, lost, lost+1)) {
				missed++
			}
		}
		t.Logf("steps of 4 to %d s: %d of %d series have known bounds, and %d holes are missed", 4+spread, whole, series, missed)
		require.Zero(t, missed)
		require.True(t, spread > 2 || whole == series)
	}
}

func TestTheUnionOfTroublesCoversWhatTheyDoAndIsTheShortest(t *testing.T) {
	type moment struct {
		at  int64
		own bool
	}
	covered := func(troubles []Trouble) map[moment]bool {
		moments := map[moment]bool{}
		for _, t := range troubles {
			for at := t.From; at <= t.To; at++ {
				moments[moment{at, t.Own}] = true
			}
		}
		return moments
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		troubles := make([]Trouble, random.IntN(12))
		for i := range troubles {
			from := random.Int64N(60)
			troubles[i] = Trouble{Span: Span{from, from + random.Int64N(8)}, Own: random.IntN(2) == 0}
		}
		want, joined := covered(troubles), union(troubles)
		require.Equal(t, want, covered(joined))
		starts := 0
		for m := range want {
			if !want[moment{m.at - 1, m.own}] {
				starts++
			}
		}
		require.Len(t, joined, starts)
	}
}
