package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
)

// proposeKeeping is propose at a cluster version that keeps superseded revisions.
func (s *state) proposeKeeping(t *testing.T, changes ...Change) {
	for _, c := range changes {
		require.NoError(t, s.applyAttempt(attempt{Change: c, Room: s.room(), Keep: true}))
	}
}

func revisionTexts(s *state) (texts []string) {
	for _, g := range (&Catalog{state: s}).RuleRevisions("a") {
		texts = append(texts, string(g.YAML.Bytes()))
	}
	return texts
}

func TestARevisionIsKeptUntilItIsFinished(t *testing.T) {
	s := roomyState(t, release.V8, 1<<30)
	s.proposeKeeping(t, configure("a", `{}`), put("n", "g", "first", 1), put("n", "g", "second", 1), put("n", "g", "second", 1), put("n", "h", "other", 1),
		Change{DeleteGroups: &DeleteGroups{Tenant: "a", Name: "g", At: 7}})
	require.Equal(t, []string{"first", "second", "other"}, revisionTexts(s))
	first, second := s.Superseded["a"][0], s.Superseded["a"][1]
	require.Equal(t, []any{second.Revision, s.Version, int64(7)}, []any{first.EndedBy, second.EndedBy, second.EndedAt})
	require.Equal(t, []*RuleGroup{first, second}, (&Catalog{state: s}).RuleRevisionsAt(first.Owner)[:2])

	var saved bytes.Buffer
	require.NoError(t, s.WriteJSON(&saved))
	restored, err := decodeState(saved.Bytes())
	require.NoError(t, err)
	require.Equal(t, s.roomUsed, restored.roomUsed)
	restored.proposeKeeping(t, Change{FinishRevisions: &FinishRevisions{Tenant: "a", Through: map[uint64]uint64{first.Created: first.Revision}}})
	require.Equal(t, []string{"second", "other"}, revisionTexts(restored))
	require.Equal(t, restored.Version, restored.RulesVersion)

	restarted := s.Restarted(1).Superseded["a"]
	require.Equal(t, []any{2, int64(7), int64(7)}, []any{len(restarted), restarted[0].UpdatedAt, restarted[1].UpdatedAt})
	s.proposeKeeping(t, Change{DeleteTenant: "a"})
	require.Empty(t, s.Superseded)
	require.Zero(t, s.roomUsed)
}

func TestARecoveredCatalogKeepsItsRevisions(t *testing.T) {
	s := roomyState(t, release.V8, 1<<30)
	s.proposeKeeping(t, configure("a", `{}`), put("n", "g", "first", 1), put("n", "g", "second", 1), put("n", "h", "other", 1),
		Change{DeleteGroups: &DeleteGroups{Tenant: "a", Name: "h", At: 7}})
	var saved bytes.Buffer
	require.NoError(t, s.Restarted(1).WriteJSON(&saved))
	restored, err := decodeState(saved.Bytes())
	require.NoError(t, err)
	require.Equal(t, []string{"first", "other", "second"}, revisionTexts(restored))
	require.Equal(t, s.Superseded["a"][0].UpdatedAt, restored.Superseded["a"][0].UpdatedAt)
	require.EqualValues(t, 7, restored.Superseded["a"][1].UpdatedAt, "a deleted group would be evaluated again")
	require.Equal(t, s.Superseded["a"][0].Revision, restored.Superseded["a"][0].Revision)
	require.Greater(t, restored.RuleGroups["a"][0].Revision, restored.Superseded["a"][0].EndedBy)
	require.Len(t, s.Superseded["a"], 2, "the original has changed")
}

func TestSupersededRevisionsStayWithinTheRoomAndCostNoChange(t *testing.T) {
	s := roomyState(t, release.V8, 16<<20)
	s.proposeKeeping(t, configure("a", `{}`))
	for i := range 100 {
		s.proposeKeeping(t, put("n", "g", strings.Repeat("x", 50_000+i), 1))
		require.LessOrEqual(t, s.roomUsed, s.room()/2)
	}
	require.Len(t, s.Superseded["a"][0].YAML.Bytes(), 50_000)
	s.proposeKeeping(t, put("n", "h", strings.Repeat("x", 300_000), 1))
	require.LessOrEqual(t, s.roomUsed, s.room()/2)
}

func (s *state) proposeKeepingAll(c Change) error {
	err := s.applyAttempt(attempt{Change: c, Room: s.room(), Keep: true, KeepAll: true})
	if refused, ok := errors.AsType[*Invalid](err); ok {
		return refusal(refused.Reason)
	}
	return err
}

func TestAnEditForWhoseRevisionThereIsNoRoomIsRefusedUntilOthersAreFinished(t *testing.T) {
	s := roomyState(t, release.V8, 16<<20)
	require.NoError(t, s.proposeKeepingAll(configure("a", `{}`)))
	edit := func(i int) Change { return put("n", "g", strings.Repeat("x", 50_000+i), 1) }
	accepted := 0
	for ; accepted < 100 && s.proposeKeepingAll(edit(accepted)) == nil; accepted++ {
		require.Len(t, s.Superseded["a"], accepted, "a revision was given up")
		require.LessOrEqual(t, s.roomUsed, s.room()/2)
	}
	require.ErrorIs(t, s.proposeKeepingAll(edit(accepted)), ErrRevisionsKept)
	require.NoError(t, s.proposeKeepingAll(edit(accepted-1)), "the same text again")

	require.NoError(t, s.proposeKeepingAll(Change{DeleteGroups: &DeleteGroups{Tenant: "a", Name: "g", At: 7}}))
	require.Len(t, s.Superseded["a"], accepted)
	require.ErrorIs(t, s.proposeKeepingAll(edit(accepted)), ErrRevisionsKept)
	last := s.Superseded["a"][accepted-1]
	require.NoError(t, s.proposeKeepingAll(Change{FinishRevisions: &FinishRevisions{Tenant: "a", Through: map[uint64]uint64{last.Created: last.Revision}}}))
	require.NoError(t, s.proposeKeepingAll(edit(accepted)))
}

func TestAFullTenantEditsOneGroupAtATimeAndItsDeletionsCostNoOtherTenantItsRoom(t *testing.T) {
	s := roomyState(t, release.V8, 16<<20)
	require.NoError(t, s.proposeKeepingAll(configure("a", `{}`)))
	require.NoError(t, s.proposeKeepingAll(configure("b", `{}`)))
	group := func(tenant string, i int, fill string) Change {
		c := textGroup(tenant, fmt.Sprint(i), bytes.Repeat([]byte(fill), 20_000))
		c.PutGroup.Bytes = 100_000
		return c
	}
	groups := 0
	for s.proposeKeepingAll(group("a", groups, "x")) == nil {
		groups++
	}
	require.NoError(t, s.proposeKeepingAll(group("a", 0, "y")))
	require.ErrorIs(t, s.proposeKeepingAll(group("a", 1, "y")), ErrRevisionsKept)

	require.NoError(t, s.proposeKeepingAll(Change{DeleteGroups: &DeleteGroups{Tenant: "a", Namespace: "n", At: 7}}))
	require.Len(t, s.Superseded["a"], groups+1)
	require.Greater(t, s.roomUsed, s.room())
	require.NoError(t, s.proposeKeepingAll(group("b", 0, "x")))
}

func TestASkipReachesDeletedGroupsAndOutlastsEdits(t *testing.T) {
	s := roomyState(t, release.V9, 1<<30)
	s.proposeKeeping(t, configure("a", `{}`), put("n", "g", "deleted", 1), put("n", "h", "old", 1),
		put("o", "g", "other", 1),
		Change{DeleteGroups: &DeleteGroups{Tenant: "a", Namespace: "n", Name: "g", At: 7}},
		Change{SkipWindows: &SkipWindows{Tenant: "a", Namespace: "n", Until: 9}})
	require.Equal(t, s.Version, s.RulesVersion)
	s.proposeKeeping(t, put("n", "h", "new", 1))
	c, skips := &Catalog{state: s}, map[string]int64{}
	for _, g := range c.RuleRevisions("a") {
		skips[string(g.YAML.Bytes())] = g.SkippedUntil
		require.Contains(t, c.RuleRevisionsAt(g.Owner), g)
	}
	require.Equal(t, map[string]int64{"deleted": 9, "old": 9, "new": 9, "other": 0}, skips)
}
