package rpc_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

func TestAWithdrawnSecretEndsTheConnectionsMadeWithIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var wires rpctest.Network
		hosts := keyring(t, "old")
		host := wires.Start(t, rpc.Config{Self: 2, Address: "host", Keyring: hosts})
		guest := wires.Start(t, rpc.Config{Self: 1, Keyring: keyring(t, "old"), Resolve: func(rpc.NodeID) (string, bool) { return "host", true }})
		host.Join(7)
		guest.Join(7)
		host.Handle("m", func(context.Context, rpc.NodeID, []byte) ([]byte, error) { return nil, nil })
		call := func() error {
			_, err := guest.Call(t.Context(), 2, rpc.Control, "m", nil)
			return err
		}
		require.NoError(t, call())
		require.NoError(t, hosts.Replace([]string{"new", "old"}))
		require.NoError(t, call())
		require.NoError(t, hosts.Replace([]string{"new"}))
		synctest.Wait()
		require.Error(t, call())
	})
}

// A member is no longer trusted, so the others change the secret, in the three steps of docs/security.md, without it.
func TestANodeSendsNothingMoreToOneWithOnlyAWithdrawnSecret(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var wires rpctest.Network
		rogue := wires.Start(t, rpc.Config{Self: 2, Address: "rogue", Keyring: keyring(t, "old")})
		keys := keyring(t, "old")
		honest := wires.Start(t, rpc.Config{Self: 1, Keyring: keys, Resolve: func(rpc.NodeID) (string, bool) { return "rogue", true }})
		rogue.Join(7)
		honest.Join(7)
		rogue.Handle("m", func(context.Context, rpc.NodeID, []byte) ([]byte, error) { return nil, nil })
		call := func() error {
			_, err := honest.Call(t.Context(), 2, rpc.Write, "m", []byte("a tenant's points"))
			return err
		}
		require.NoError(t, call())
		for _, secrets := range [][]string{{"old", "new"}, {"new", "old"}, {"new"}} {
			require.NoError(t, keys.Replace(secrets))
			synctest.Wait()
		}
		require.Error(t, call(), "the node still sends to, and believes, a peer that knows only the withdrawn secret")
	})
}
