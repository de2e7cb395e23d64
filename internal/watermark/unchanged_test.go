package watermark

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func randomWait(rng *rand.Rand) (Outlook, Evidence) {
	const start = 1_000 * second
	coin := func() bool { return rng.IntN(3) == 0 }
	o := Outlook{Tenant: start, Limit: start + rng.Int64N(4*minute), Lateness: 15 * second, Horizon: 90 * second, Written: 1}
	o.Unseen = o.Tenant + rng.Int64N(o.Limit-o.Tenant+1)
	for range rng.IntN(3) {
		from := start + 1 + rng.Int64N(minute)
		o.Troubles = append(o.Troubles, Trouble{
			Span: Span{from, from + rng.Int64N(3*minute)}, NoHoles: coin(), FreshHoles: coin(), Stuck: coin(), Strangers: coin(), Via: uint32(rng.IntN(3)) << 8,
		})
	}
	e := Evidence{Via: uint32(rng.IntN(3)) << 8}
	interval, jitter := (5+rng.Int64N(60))*second, 1+rng.Int64N(2)*rng.Int64N(30*second)
	for at, end := start-rng.Int64N(History), start+rng.Int64N(o.Limit+o.Lateness-start); at < end; at += interval + rng.Int64N(jitter) {
		if rng.IntN(8) != 0 {
			e.Times = append(e.Times, at)
		}
	}
	stale := rng.IntN(40)
	e.IsStale = func(i int) bool { return i == stale }
	e.At = min(e.lastTime()+rng.Int64N(2)*rng.Int64N(3*minute), o.Limit+o.Lateness)
	e.Lag = e.At - e.lastTime()
	return o, e
}

func TestLookingAgainAtASeriesThatStaysShowsNothingNew(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	stayed := 0
	for range 100_000 {
		o, e := randomWait(rng)
		mark, awaited := o.Series(e)
		if !awaited || !o.Stays(e, mark) {
			continue
		}
		stayed++
		later := o
		later.Limit += rng.Int64N(5 * minute)
		later.Unseen += rng.Int64N(2) * rng.Int64N(later.Limit-o.Unseen+1)
		later.Troubles = slices.Clone(o.Troubles)
		for i := range later.Troubles {
			later.Troubles[i].To += rng.Int64N(2) * (later.Limit - o.Limit)
		}
		require.True(t, later.NoLaxerThan(&o))
		again, _ := later.Series(e)
		require.LessOrEqual(t, again, max(mark, later.Unseen), "%+v\n%+v\n%+v", o, later, e)
	}
	require.Greater(t, stayed, 10_000)
}

func TestAnyEasingOfAWaitIsNews(t *testing.T) {
	trouble := Trouble{Span: Span{10, 20}}
	outlook := func() Outlook {
		return Outlook{Tenant: 9, Horizon: 90, Written: 7, Troubles: []Trouble{trouble}, Waits: []Wait{{Trouble: trouble}}, Refused: []Refusal{{Watermark: 9}}}
	}
	for name, ease := range map[string]func(*Outlook){
		"a write":           func(o *Outlook) { o.Written++ },
		"a later watermark": func(o *Outlook) { o.Tenant++ },
		"a shorter horizon": func(o *Outlook) { o.Horizon-- },
		"no trouble":        func(o *Outlook) { o.Troubles = nil },
		"a later start":     func(o *Outlook) { o.Troubles[0].From++ },
		"an earlier end":    func(o *Outlook) { o.Troubles[0].To-- },
		"a retry":           func(o *Outlook) { o.Troubles[0].Retried = true },
		"no wait":           func(o *Outlook) { o.Waits = nil },
		"a later refusal":   func(o *Outlook) { o.Refused[0].Watermark++ },
	} {
		before, after := outlook(), outlook()
		require.True(t, after.NoLaxerThan(&before))
		ease(&after)
		require.False(t, after.NoLaxerThan(&before), name)
	}
	unknown := Outlook{}
	require.False(t, unknown.NoLaxerThan(&unknown))
}
