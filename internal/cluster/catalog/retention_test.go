package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestATenantRemembersTheShortestRetentionThatWasRaised(t *testing.T) {
	s := testState(t, configure("own", `{"retention_days": 10}`), configure("default", `{}`))
	for _, step := range []struct {
		id, days      string
		own, fallback float64
	}{{"own", "5", 0, 0}, {"own", "20", 5, 0}, {"own", "30", 5, 0}, {tenant.Template, "40", 5, 15}, {"own", "1", 5, 15}, {"own", "null", 1, 15}} {
		require.NoError(t, s.applyAttempt(attempt{Change: configure(step.id, `{"retention_days": `+step.days+`}`), NoteRaises: true}))
		require.Equal(t, []float64{step.own, step.fallback}, []float64{s.tenants["own"].RaisedFromDays, s.tenants["default"].RaisedFromDays}, step)
		require.Equal(t, s.Version, s.retentionsVersion)
	}
}

// Only the node that made the change has heard of it when the catalog loses its majority. No partition has a leader.
func TestARetentionIsBoundAndReadWithoutTheCatalog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, log := copies(t)
		for _, c := range nodes {
			c.ServeBinding(func(multiraft.Group) (multiraft.Status, bool) { return multiraft.Status{Serving: true}, true }, func(uint64) error { return nil })
		}
		writer := nodes[0]
		require.NoError(t, writer.Apply(t.Context(), configure("a", `{"retention_days": 30}`)))
		log.down.Store(true)
		a, _ := writer.Tenant("a")
		require.NoError(t, writer.BindRetentions(t.Context(), a))

		for _, voter := range writer.Replicas(a.Layout.First()) {
			require.Equal(t, writer.Version(), nodes[voter-1].Version())
		}
		for _, reader := range nodes {
			retention, ok := reader.BoundRetention(t.Context(), "a", writer.Replicas(a.Layout.First()))
			require.True(t, ok)
			require.Equal(t, 30*24*time.Hour, retention)
		}
		_, ok := writer.BoundRetention(t.Context(), "a", []rpc.NodeID{1, 8, 9})
		require.False(t, ok, "a minority was enough")
		time.Sleep(2 * changeTimeout) // The nodes give up asking the catalog.
	})
}

// One voter has missed a raise. Another has lost it with its disk, and waits for the third, which is slow, to tell it so.
func TestAVoterWhoseDiskMayBeOldTellsNoRetention(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, _ := copies(t)
		missed, rolledBack, current := nodes[0], nodes[1], nodes[2]
		require.NoError(t, missed.Apply(t.Context(), configure("a", `{"retention_days": 1}`)))
		require.NoError(t, rolledBack.Sync(t.Context()))
		require.NoError(t, current.Apply(t.Context(), configure("a", `{"retention_days": 30}`)))
		for _, c := range nodes {
			c.ServeBinding(func(multiraft.Group) (multiraft.Status, bool) {
				return multiraft.Status{Serving: c != rolledBack}, true
			}, nil)
		}
		rpc.HandleJSON(current.cfg.Network, methodRetention, func(_ context.Context, _ rpc.NodeID, id string) (knownRetention, error) {
			time.Sleep(time.Second)
			return current.retentionOf(id), nil
		})
		retention, ok := missed.BoundRetention(t.Context(), "a", []rpc.NodeID{1, 2, 3})
		require.True(t, ok)
		require.Equal(t, 30*24*time.Hour, retention)
	})
}

func TestACopyThatLacksARestoredLossCannotVouchForAnAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, _ := copies(t)
		missed, current := nodes[0], nodes[1]
		require.NoError(t, missed.Apply(t.Context(), configure("a", `{}`)))
		require.NoError(t, current.Apply(t.Context(), configure("a", `{"restored_loss_at": 1000}`)))
		require.Greater(t, current.RetentionsVersion(), missed.Version(), "a probe would not tell of the change")
		for _, c := range nodes {
			c.ServeBinding(func(multiraft.Group) (multiraft.Status, bool) { return multiraft.Status{Serving: true}, true }, nil)
		}
		_, ok := missed.BoundRetention(t.Context(), "a", []rpc.NodeID{1, 2})
		require.False(t, ok)
		_, ok = current.BoundRetention(t.Context(), "a", []rpc.NodeID{1, 2})
		require.True(t, ok)
	})
}

func TestNodesThatARecoveryRemovedNeedNotConfirmARetention(t *testing.T) {
	for name, c := range map[string]struct {
		lost, logVoters []rpc.NodeID
		want            error
	}{
		"a sole survivor":                       {lost: []rpc.NodeID{1, 3}, logVoters: []rpc.NodeID{2}},
		"if the others are only silent":         {logVoters: []rpc.NodeID{2}, want: ErrNotBinding},
		"if one of them is only silent":         {lost: []rpc.NodeID{1}, logVoters: []rpc.NodeID{2}, want: ErrNotBinding},
		"if the log still counts on the others": {lost: []rpc.NodeID{1, 3}, logVoters: []rpc.NodeID{1, 2, 3}, want: ErrNotBinding},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				nodes, _ := copies(t)
				survivor := nodes[1]
				survivor.ServeBinding(func(multiraft.Group) (multiraft.Status, bool) {
					return multiraft.Status{Serving: true, Leading: true, Term: 1, Voters: c.logVoters}, true
				}, func(uint64) error { return nil })
				require.NoError(t, survivor.Apply(t.Context(), configure("a", `{"retention_days": 30}`)))
				survivor.state.removeLost(c.lost)
				a, _ := survivor.Tenant("a")
				require.Equal(t, c.want, survivor.BindRetentions(t.Context(), a))
			})
		})
	}
}
