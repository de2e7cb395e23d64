package catalog

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A regionPair is a catalog with the tenant a, and that of its standby.
type regionPair struct {
	t              *testing.T
	first, standby *state
	run            *Run
	now            int64
}

func newRegionPair(t *testing.T) *regionPair {
	p := &regionPair{t: t, first: roomyState(t, release.V12, 0), standby: roomyState(t, release.V12, 0), now: 1_000_000}
	p.do(p.first, configure("a", `{}`), Change{Regions: &RegionChange{Confirmed: map[string]tenant.DeletionMark{"a": {}}}})
	p.do(p.standby, Change{Regions: &RegionChange{Follow: &Link{All: true}}})
	p.beginRun()
	return p
}

func (p *regionPair) try(s *state, c Change) error {
	p.now += 1000
	return s.applyAttempt(attempt{Change: c, At: p.now, After: s.Version})
}

func (p *regionPair) do(s *state, changes ...Change) {
	p.t.Helper()
	for _, c := range changes {
		require.NoError(p.t, p.try(s, c))
	}
}

func (p *regionPair) beginRun() {
	p.run = &Run{Share: ShareOf("a"), Epoch: p.standby.epochAfter(p.now)}
	p.do(p.standby, Change{Regions: &RegionChange{Begin: p.run}})
}

// mirrors returns the changes that copy the tenant as it is.
func (p *regionPair) mirrors() []Change {
	d := (&Catalog{state: p.first}).Documents(func(string) bool { return true })[0]
	all := []Mirror{{Profile: &d.Profile, HasPager: d.Pager != nil}}
	for _, g := range d.Groups {
		all[0].Groups = append(all[0].Groups, [2]string{g.Namespace, g.Name})
		all = append(all, Mirror{Group: g})
	}
	var changes []Change
	for _, m := range all {
		changes = append(changes, Change{Regions: &RegionChange{By: p.run, Mirror: &m}})
	}
	return changes
}

func (p *regionPair) copy() { p.do(p.standby, p.mirrors()...) }

func (p *regionPair) deleteAt(s *state) {
	p.do(s, Change{DeleteTenant: "a"})
	p.do(s, Change{FinishDeletion: &FinishDeletion{Tenant: "a", Version: s.Deleted["a"].Version}})
}

// recoverFirst puts an earlier catalog in the first one's place.
func (p *regionPair) recoverFirst(from Snapshot) {
	var err error
	p.now += 1000
	p.first, err = newState(from.WithRecovery(p.now).Restarted(1))
	require.NoError(p.t, err)
}

func grantOf(id string) Change { return Change{Grant: &Token{ID: id, Tenant: "a"}} }

func itemsOf(s *state) (items []string) {
	for _, g := range s.RuleGroups["a"] {
		items = append(items, g.Name+"="+string(g.YAML.Bytes()))
	}
	settings := s.tenants["a"].Settings
	return append(items, fmt.Sprint(slices.Sorted(maps.Keys(s.Tokens)), settings.RetentionDays, settings.MaxRules))
}

// E190, E195.
func TestDroppingACopyRevokesAndResolvesNothing(t *testing.T) {
	p := newRegionPair(t)
	p.do(p.first, grantOf("kept"), grantOf("revoked"))
	p.copy()
	p.do(p.standby, Change{Revoke: "revoked"}, Change{Regions: &RegionChange{Unfollow: new("")}}, Change{DeleteTenant: "a"})
	require.True(t, p.standby.isStandby("a"), "nothing may be sent for it")
	require.Empty(t, p.standby.Tokens)
	p.deleteAt(p.standby)
	require.False(t, p.standby.isStandby("a"))

	// It is restored from a backup, and deleted to be followed instead.
	p.do(p.standby, configure("a", `{}`), grantOf("kept"), grantOf("own"))
	p.deleteAt(p.standby)
	p.do(p.standby, Change{Regions: &RegionChange{Follow: &Link{All: true}}})
	p.beginRun()
	p.copy()
	require.Equal(t, []string{"kept"}, slices.Collect(maps.Keys(p.standby.Tokens)))
	require.Equal(t, []string{"revoked", "own"}, p.standby.Revoked)
}

// E197.
func TestARunThatHasEndedChangesNothing(t *testing.T) {
	p := newRegionPair(t)
	p.copy()
	paused, ended := p.mirrors()[0], p.run
	p.do(p.first, grantOf("new"))
	p.beginRun()
	p.copy()
	require.ErrorContains(t, p.try(p.standby, paused), ErrOtherRun.Error())
	require.Contains(t, p.standby.Tokens, "new")
	require.Error(t, p.try(p.standby, Change{Regions: &RegionChange{Begin: p.run}}), "two nodes have chosen one epoch")

	deletion := func(id uint64, by *Run) Change {
		return Change{BeginDeletion: &BeginDeletion{ID: id, Tenant: "a", Repeats: by, OfCopy: true}}
	}
	require.ErrorContains(t, p.try(p.standby, deletion(1, ended)), ErrOtherRun.Error())
	for id, before := uint64(2), uint64(0); id < 4; id, before = id+1, p.standby.tenants["a"].Epoch() {
		p.do(p.standby, deletion(id, p.run))
		require.Greater(t, p.standby.tenants["a"].Epoch(), before)
	}
	p.do(p.standby, Change{Regions: &RegionChange{Promote: &Promote{At: p.now}}})
	require.Error(t, p.try(p.standby, deletion(5, p.run)))
}

func TestARecoveredCatalogIsAboveTheEpochsThatItHasForgotten(t *testing.T) {
	p := newRegionPair(t)
	before := p.first.clone()
	p.do(p.first, Change{Regions: &RegionChange{Yield: []Yield{{Tenant: "a", Term: 1}}}})
	fenced := p.first.tenants["a"].Epoch()
	require.NotZero(t, fenced)
	p.recoverFirst(before)
	require.Greater(t, p.first.tenants["a"].Epoch(), fenced)
}

// E206.
func TestACopyKeepsWhatARecoveredCatalogLacksUntilItsLossIsAccepted(t *testing.T) {
	p := newRegionPair(t)
	p.do(p.first, put("n", "old", "1", 1))
	before := p.first.clone()
	p.do(p.first, configure("a", `{"retention_days": 400}`), put("n", "new", "2", 1), grantOf("new"))
	p.copy()
	all := itemsOf(p.standby)
	p.recoverFirst(before)
	p.copy()
	require.Equal(t, all, itemsOf(p.standby))

	p.do(p.first, Change{DeleteGroups: &DeleteGroups{Tenant: "a", Namespace: "n", Name: "old"}})
	for _, word := range []string{fmt.Sprintf(`{"loss_accepted_until": %d}`, p.now/1000), `{"retention_days": 15}`} {
		p.copy()
		require.Equal(t, slices.Delete(slices.Clone(all), 1, 2), itemsOf(p.standby), "only what a person has deleted goes")
		p.do(p.first, configure(tenant.Template, word))
	}
	p.copy()
	require.Equal(t, itemsOf(p.first), itemsOf(p.standby))
	require.Empty(t, p.standby.Revoked)
}

// E208.
func TestACopyIsNotTakenForAnotherTenantOfItsName(t *testing.T) {
	p := newRegionPair(t)
	p.do(p.first, configure("a", `{"retention_days": 400}`))
	p.copy()
	p.first = roomyState(t, release.V12, 0)
	p.do(p.first, configure("a", `{}`))
	require.ErrorContains(t, p.try(p.standby, p.mirrors()[0]), "has forgotten it")
}

// E202.
func TestACopyHasItsOriginalsSettingsWhateverTheStandbysDefaults(t *testing.T) {
	defaults := tenant.Defaults()
	for name, value := range valuesOf(&defaults) {
		require.Equal(t, name == "confirm_seconds", string(value) == "null", "%s: a default of null needs a pin of its own", name)
	}
	own := configure(tenant.Template, `{"confirm_seconds": 0, "retention_days": 1, "alertmanager_urls": ["http://a"], "loss_accepted_until": 5}`)
	for _, isCopiedFirst := range []bool{false, true} {
		p := newRegionPair(t)
		if isCopiedFirst {
			p.copy()
		}
		if p.do(p.standby, own); !isCopiedFirst {
			p.copy()
		}
		p.do(p.standby, Change{Regions: &RegionChange{Promote: &Promote{At: p.now}}})
		encoded, _ := json.Marshal(p.standby.Snapshot)
		reopened, err := decodeState(encoded)
		require.NoError(t, err)
		for _, s := range []*state{p.standby, reopened} {
			want, got := p.first.tenants["a"].Settings, s.tenants["a"].Settings
			require.Equal(t, want.Confirm(), got.Confirm())
			got.ConfirmSeconds = nil
			require.Equal(t, want, got)
		}
		p.do(p.standby, configure(tenant.Template, fmt.Sprintf(`{"loss_accepted_until": %d}`, p.now/1000)))
		require.False(t, p.standby.tenants["a"].HasGap())
	}
}

// E506. People edit the first cluster during a cut, and then the promoted one. A third catalog takes all those edits in turn.
func TestAPromotedTenantEndsWithTheEditsOfBothClusters(t *testing.T) {
	for seed := range uint64(200) {
		random, p, control := rand.New(rand.NewPCG(seed, 0)), newRegionPair(t), newRegionPair(t).first
		// G242: the standby's defaults are others.
		p.do(p.standby, configure(tenant.Template, `{"retention_days": 1, "max_rules": 7}`))
		edit := func(states ...*state) {
			for range random.IntN(6) {
				name, n := fmt.Sprint("g", random.IntN(3)), 100+random.IntN(3)
				change := []Change{
					put("n", name, fmt.Sprint(n), 1), {DeleteGroups: &DeleteGroups{Tenant: "a", Namespace: "n", Name: name}},
					configure("a", fmt.Sprintf(`{"retention_days": %d}`, n)), configure("a", fmt.Sprintf(`{"max_rules": %d}`, n)),
					configure("a", `{"max_rules": null}`), configure("a", `{"retention_days": null}`),
					configure(tenant.Template, fmt.Sprintf(`{"retention_days": %d}`, n)),
				}[random.IntN(map[bool]int{true: 7, false: 4}[states[0] == p.first])]
				for _, s := range states {
					p.do(s, change)
				}
			}
		}
		edit(p.first, control)
		p.copy()
		asOf := p.now
		edit(p.first, control)
		p.do(p.standby, Change{Regions: &RegionChange{Promote: &Promote{At: p.now + 1}}})
		edit(p.standby, control)

		y := YieldTo("a", 0, p.standby.Tenants["a"].Region)
		y.Copied.AsOf = asOf
		p.do(p.first, Change{Regions: &RegionChange{Yield: []Yield{y}}})
		for range 2 {
			for _, c := range p.first.bequest(y).Changes("a", p.standby.defaultsOf("a"), p.now) {
				if err := p.try(p.standby, c); err != nil {
					require.ErrorContains(t, err, ErrConflict.Error())
				}
			}
			require.Equal(t, itemsOf(control), itemsOf(p.standby), "seed %d", seed)
			edit(p.standby, control)
		}
	}
}

func TestWhatQuietsTheOldClusterAfterAPromotionIsNotInherited(t *testing.T) {
	p := newRegionPair(t)
	p.do(p.first, put("n", "g", "1", 1))
	p.copy()
	p.do(p.standby, Change{Regions: &RegionChange{Promote: &Promote{At: p.now + 1}}})
	y := YieldTo("a", 0, p.standby.Tenants["a"].Region)
	p.do(p.first, Change{DeleteGroups: &DeleteGroups{Tenant: "a"}}, Change{Regions: &RegionChange{Yield: []Yield{y}}})
	require.Empty(t, p.first.bequest(y).Changes("a", p.standby.defaultsOf("a"), p.now))
}

// E200.
func TestACopyExpiresNoPointThatARaisedRetentionMayKeep(t *testing.T) {
	p := newRegionPair(t)
	p.do(p.first, Change{NoteExpiry: &NoteExpiry{Tenant: "a", RetentionDays: tenant.Defaults().RetentionDays}})
	p.copy()
	c := &Catalog{state: p.standby, cfg: Config{Clock: clock.System()}}
	mayExpireAt := func(lag time.Duration) bool {
		progress := Progress{Copied: tenant.Copied{AsOf: time.Now().Add(-lag).UnixMilli()}}
		p.do(p.standby, Change{Regions: &RegionChange{By: p.run, Advance: &Advance{Share: p.run.Share, Progress: progress, Joined: []string{"a"}}}})
		own := p.standby.tenants["a"]
		may := c.MayExpire(t.Context(), "a", own.KeptFor())
		require.True(t, !may || own.KeptFor() > own.Settings.Retention()+lag)
		return may
	}
	bubble.Test(t, func(t *testing.T) {
		require.True(t, mayExpireAt(5*time.Second))
		require.False(t, mayExpireAt(time.Hour))
	})
}

// G249.
func TestTokensThatWereAdoptedInTheOldClusterAreNotSuspendedByItsRevocation(t *testing.T) {
	p := newRegionPair(t)
	madeBy := func(id, maker string) Change { return Change{Grant: &Token{ID: id, Tenant: "a", MadeBy: maker}} }
	p.do(p.first, grantOf("left"), grantOf("heir"), madeBy("adopted", "left"), madeBy("child", "adopted"), madeBy("orphan", "left"))
	p.copy()
	p.do(p.first, Change{AdoptTokens: &AdoptTokens{IDs: []string{"adopted"}, MadeBy: "heir"}}, Change{Revoke: "left"})
	old, next, all := &Catalog{state: p.first}, &Catalog{state: p.standby}, func(string) bool { return true }
	p.do(p.standby, next.LackedRevocations(old.Revocations(), true, all)...)
	for range 2 {
		p.do(p.standby, next.LackedAdoptions(old.Makers(all), all)...)
	}
	require.Equal(t, p.first.Tokens, p.standby.Tokens)
	require.Empty(t, next.LackedAdoptions(old.Makers(all), all))
}
