package watermark

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// playOddly adds what playAnything leaves out: intakes that only paused, new terms, deleted tenants, new names, and
// ticks of one date or an earlier one.
func playOddly(r *rig, rng *rand.Rand) {
	node, some := rng.IntN(len(r.beats)), r.hosts[rng.IntN(len(r.hosts))]
	switch rng.IntN(120) {
	case 0, 1, 2, 3, 4, 5:
		for i := range r.beats {
			if r.away[i] && rng.IntN(2) == 0 {
				r.beats[i].Resumes = r.beats[i].Epoch
				r.restart(i)
			}
		}
	case 6, 7:
		terms := Terms{some.Tenant, int64(5+20*rng.IntN(3)) * second, int64(60*rng.IntN(4)) * second}
		for _, h := range r.hosts {
			if h.Tenant == terms.Tenant {
				h.Terms = terms
			}
		}
	case 8:
		r.state.DeleteTenant(some.Tenant)
	case 9:
		r.beats[node].Name = r.beats[rng.IntN(len(r.beats))].Name
	case 10:
		r.beats[node].Unready = !r.beats[node].Unready
	case 11, 12, 13, 14, 15, 16:
		r.now -= int64(1+rng.IntN(3)) * second
	case 17:
		r.now -= int64(rng.IntN(8)/7) * 2 * MaxClockLead
	}
}

// A replica that has just been restored looks at every tenant, and the others do not.
func TestARestoredReplicaAppliesEachEntryAlike(t *testing.T) {
	for seed := range (*histories + 9) / 10 {
		r, rng := newRig(t), rand.New(rand.NewPCG(seed, 44))
		r.applyWith = func(entry []byte) {
			restored, err := Restore(r.state.Snapshot())
			require.NoError(t, err)
			require.Nil(t, restored.Apply(entry, r))
			require.Nil(t, r.state.Apply(entry, r))
			require.True(t, bytes.Equal(restored.Snapshot(), r.state.Snapshot()), "seed %d at %d", seed, r.now)
		}
		playAnything(r, seed, func([]Terms) { playOddly(r, rng) })
	}
}
