package catalog

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A source issues and revokes tokens, and is backed up now and then. The target is restored from any of those backups, in any
// order, and is recovered. The oracle is what its operator has been told, and has said.
func TestARestoredTokenHasNoMoreRightsThanAnybodyHasConfirmed(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, target := roomyState(t, release.V11, 0), roomyState(t, release.V11, 0)
		backups := []Snapshot{source.clone()}
		restored, revoked, confirmed := map[string]bool{}, map[string]bool{}, map[string]bool{}
		for step := range 80 {
			id := fmt.Sprint(random.IntN(step + 1))
			_, isLive := target.Tokens[id]
			switch random.IntN(9) {
			case 0, 1:
				require.NoError(t, source.apply(Change{Grant: &Token{ID: fmt.Sprint(step), Tenant: "a", Scopes: []string{"write", "read"}}}))
			case 2:
				require.NoError(t, source.apply(Change{Revoke: id}))
			case 3:
				backups = append(backups, source.clone())
			case 4:
				backup := backups[random.IntN(len(backups))]
				adopt := AdoptSenders{Revoked: backup.Revoked, Tokens: slices.Collect(maps.Values(backup.Tokens))}
				require.NoError(t, target.apply(Change{AdoptSenders: &adopt}))
				for id := range backup.Tokens {
					restored[id] = true
				}
				for _, id := range backup.Revoked {
					revoked[id] = true
				}
			case 5:
				require.NoError(t, target.apply(Change{Revoke: id}))
				revoked[id] = revoked[id] || isLive
			case 6:
				require.NoError(t, target.apply(Change{ConfirmTokens: []string{id}}))
				confirmed[id] = isLive
			case 7:
				text, err := json.Marshal(target.Restarted(1))
				require.NoError(t, err)
				target, err = decodeState(text)
				require.NoError(t, err)
				clear(confirmed)
			case 8: // The bucket shows that the cluster has been started from old disks.
				require.NoError(t, target.apply(Change{OpenRecovery: &OpenRecovery{Loss: tenant.Loss{At: int64(step + 1)}}}))
				clear(confirmed)
			}
			for id := range restored {
				token, isLive := target.Tokens[id]
				require.Equal(t, !revoked[id], isLive, "seed %d, token %s", seed, id)
				require.Equal(t, isLive && !confirmed[id], token.Unconfirmed, "seed %d, token %s", seed, id)
			}
		}
	}
}

func TestNoTokenIsAdoptedForATenantThatHasBeenDeletedMeanwhile(t *testing.T) {
	s := testState(t, configure("a", `{}`), Change{DeleteTenant: "a"}, Change{AdoptSenders: &AdoptSenders{Tokens: []Token{{ID: "1", Tenant: "a"}}}})
	require.Empty(t, s.Tokens)
}

func TestEachNewerBackupHasAGapOfItsOwnWhichAStandbyIsToldOf(t *testing.T) {
	s := testState(t, configure("a", `{}`))
	restore := func(began, at int64) tenant.Loss {
		require.NoError(t, s.apply(Change{AdoptSenders: &AdoptSenders{Mark: []string{"a"}, MissingFrom: began, At: at}}))
		gap, ok := s.tenants["a"].GapSinceBackup()
		require.True(t, ok)
		require.Equal(t, gap.At, lostAt(s.tenants["a"]))
		return gap
	}
	first := restore(100_000, 200_000)
	require.NoError(t, s.apply(Change{EndAwaiting: &EndAwaiting{Tenants: []string{"a"}, At: 210_000}}))
	require.Equal(t, first.At, restore(100_000, 900_000).At, "an acceptance outlasts a second run")
	second := restore(800_000, 950_000)
	require.EqualValues(t, 950_000, second.At)
	require.True(t, first.From < second.From && second.From < 800_000 && second.To > 950_000, second)
}

// G246.
func TestARestoredTenantsGapBeginsAtItsBackupsWatermark(t *testing.T) {
	s := testState(t, configure("a", `{}`), Change{AdoptSenders: &AdoptSenders{Mark: []string{"a"}, MissingFrom: 800_000, At: 900_000}})
	from := func(began, through int64) int64 {
		require.NoError(t, s.apply(Change{AdoptSenders: &AdoptSenders{Sources: map[string]tenant.SourceState{"a": {Through: through}}, MissingFrom: began}}))
		gap, _ := s.tenants["a"].GapSinceBackup()
		return gap.From
	}
	require.EqualValues(t, 785_000, from(800_000, 799_000))
	require.EqualValues(t, 300_000, from(800_000, 300_000))
	require.EqualValues(t, 300_000, from(200_000, 100_000), "the newer backup has filled an older one's gap")
}

// G247.
func TestATenantThatARestoredBackupLacksIsMarkedUntilThatIsAccepted(t *testing.T) {
	restore := func(at int64, noGap bool) Change {
		return Change{AdoptSenders: &AdoptSenders{MarkOthers: true, NoGap: noGap, MissingFrom: 100_000, At: at}}
	}
	other := Change{AdoptSenders: &AdoptSenders{Mark: []string{"a"}, NoGap: true, MissingFrom: 300_000, At: 400_000}}
	accept := configure(tenant.Template, `{"loss_accepted_until": 200}`)
	for name, c := range map[string]struct {
		changes []Change
		lostAt  int64
	}{
		"it is new":             {[]Change{restore(200_000, false), configure("a", `{}`)}, 200_000},
		"it was here":           {[]Change{configure("a", `{}`), restore(200_000, false)}, 0},
		"there was no gap":      {[]Change{restore(200_000, false), restore(210_000, true), configure("a", `{}`)}, 0},
		"a second run":          {[]Change{restore(200_000, false), accept, restore(900_000, false), configure("a", `{}`)}, 0},
		"another backup has it": {[]Change{restore(200_000, false), configure("a", `{}`), other}, 0},
	} {
		require.Equal(t, c.lostAt, testState(t, c.changes...).tenants["a"].Region.LostAt, name)
	}
}

// Each change is as large as a restore or an intake makes it, in a catalog of 30,000 tenants with a token each.
func BenchmarkReturningSenders(b *testing.B) {
	c, err := New(Config{}, InitialSnapshot(testInitialCluster()))
	require.NoError(b, err)
	var all AdoptSenders
	for i := range 30_000 {
		id := fmt.Sprint("team-", i)
		require.NoError(b, c.state.apply(configure(id, `{}`)))
		all.Await, all.Tokens = append(all.Await, id), append(all.Tokens, Token{ID: id, Tenant: id, Scopes: []string{"write"}})
	}
	all.At = 1
	c.state.adoptSenders(all)
	for name, work := range map[string]func(){
		"adopt 1000 tokens":     func() { c.state.adoptSenders(AdoptSenders{Tokens: all.Tokens[:1000]}) },
		"5000 tenants are back": func() { c.state.endAwaiting(EndAwaiting{Tenants: all.Await[:5000], At: 2}) },
		"a write's look-up":     func() { c.Tenant("team-7") },
		"an unknown token":      func() { c.MayLackSendersTokens() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
