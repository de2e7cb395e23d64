package watermark

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAKeptOutlookIsTheOneThatWouldBeComputed(t *testing.T) {
	rng, r, a := rand.New(rand.NewPCG(1, 2)), newRig(t), usual("a")
	lenient := Terms{a.Tenant, 2 * a.Lateness, a.Horizon}
	sites := r.addSites(a, 40)
	r.pass(minute)
	kept := 0
	check := func() {
		for _, terms := range []Terms{a, lenient, a, lenient} {
			got := r.state.Outlook(terms)
			got.ReleasedAt, got.OnTimeSince, got.LateWrites = 0, 0, nil
			require.Equal(t, r.state.computeOutlook(terms), got)
			got.WithPatience(minute).Merge(r.state.Outlook(a)).WithSiblings() // None of these may change what is kept.
		}
		kept += len(r.state.kept.byTerms)
	}
	for range 300 {
		stop(sites[rng.IntN(len(sites))], rng.IntN(4) > 0)
		r.pass(second)
		check()
	}
	require.Greater(t, kept, 200)
	require.NotEmpty(t, r.state.Outlook(a).Waits)
	r.state.DeleteTenant(a.Tenant)
	check()
	require.Empty(t, r.state.Outlook(a).Waits)
}

func BenchmarkOutlookOfManySilentSites(b *testing.B) {
	r, a := newRig(b), usual("a")
	sites := r.addSites(a, 600)
	r.pass(minute)
	for _, site := range sites[:300] {
		stop(site, true)
	}
	r.pass(2 * minute)
	b.Run("computed", func(b *testing.B) {
		for b.Loop() {
			r.state.computeOutlook(a)
		}
	})
	b.Run("kept", func(b *testing.B) {
		for b.Loop() {
			r.state.Outlook(a)
		}
	})
}
