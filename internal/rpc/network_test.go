package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

func echo(_ context.Context, _ rpc.NodeID, body []byte) ([]byte, error) { return body, nil }

func TestCallsBehaveAlikeNearAndFar(t *testing.T) {
	nodes := rpctest.New(t, 2)
	nodes[1].Handle("echo", echo)
	nodes[1].Handle("fail", func(context.Context, rpc.NodeID, []byte) ([]byte, error) { return nil, errors.New("no room") })
	nodes[1].Handle("panic", func(context.Context, rpc.NodeID, []byte) ([]byte, error) { panic("a bug") })
	large := bytes.Repeat([]byte("tide"), 1<<20)
	for _, from := range nodes {
		for method, message := range map[rpc.Method]string{"fail": "no room", "panic": "a bug", "absent": "does not serve"} {
			_, err := from.Call(t.Context(), 2, rpc.Read, method, nil)
			require.ErrorAs(t, err, new(*rpc.RemoteError))
			require.ErrorContains(t, err, message)
		}
		answer, err := from.Call(t.Context(), 2, rpc.Read, "echo", large)
		require.NoError(t, err)
		require.True(t, bytes.Equal(large, answer))
	}
}

func TestGivingUpStopsTheHandler(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := rpctest.New(t, 2)
		stopped := make(chan struct{})
		nodes[1].Handle("wait", func(ctx context.Context, _ rpc.NodeID, _ []byte) ([]byte, error) {
			<-ctx.Done()
			close(stopped)
			return nil, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := nodes[0].Call(ctx, 2, rpc.Read, "wait", nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		synctest.Wait()
		select {
		case <-stopped:
		default:
			t.Fatal("the handler still runs")
		}
	})
}

func TestAStuckPeerFillsOneLaneOnly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := rpctest.New(t, 2)
		nodes[1].Handle("echo", echo)
		unstick := make(chan struct{})
		var got []int
		nodes[1].Receive("file", func(_ rpc.NodeID, body []byte) {
			<-unstick
			got = append(got, len(body))
		})
		var sent []int
		for body := make([]byte, 1<<20); nodes[0].Send(2, rpc.Bulk, "file", body); body = body[1:] {
			sent = append(sent, len(body))
			require.Less(t, len(sent), 200, "the backlog has no bound")
			synctest.Wait()
		}
		_, err := nodes[0].Call(t.Context(), 2, rpc.Bulk, "echo", nil)
		require.ErrorIs(t, err, rpc.ErrBacklog)
		_, err = nodes[0].Call(t.Context(), 2, rpc.Control, "echo", nil)
		require.NoError(t, err)

		close(unstick)
		synctest.Wait()
		require.Equal(t, sent, got)
	})
}

func TestAPeerThatReturnsIsReachedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var wires rpctest.Network
		start := func(id rpc.NodeID) *rpc.Network {
			n := wires.Start(t, rpc.Config{Self: id})
			n.Join(1)
			n.Handle("echo", echo)
			return n
		}
		a, b := start(1), start(2)
		call := func() error {
			_, err := a.Call(t.Context(), 2, rpc.Control, "echo", nil)
			return err
		}
		require.NoError(t, call())
		b.Close()
		require.ErrorIs(t, call(), rpc.ErrUnreachable)
		time.Sleep(time.Second)
		require.ErrorIs(t, call(), rpc.ErrConnectionRefused)
		start(2)
		time.Sleep(time.Second)
		require.NoError(t, call())
		time.Sleep(time.Hour)
		require.NoError(t, call())
	})
}

func TestStrangersAreTurnedAway(t *testing.T) {
	for name, c := range map[string]struct {
		secret  string
		cluster uint64
		wants   rpc.NodeID
		err     string
	}{
		"a member":        {"salt", 7, 2, ""},
		"another secret":  {"pepper", 7, 2, "unreachable"},
		"no secret":       {"", 7, 2, "unreachable"},
		"another cluster": {"salt", 8, 2, "belongs to cluster 0000000000000008"},
		"another node":    {"salt", 7, 3, "is now node 0000000000000002"},
	} {
		bubble.Test(t, func(t *testing.T) {
			var wires rpctest.Network
			host := wires.Start(t, rpc.Config{Self: 2, Address: "host", Keyring: keyring(t, "salt")})
			host.Join(7)
			host.Handle("echo", echo)
			guest := wires.Start(t, rpc.Config{Self: 1, Keyring: keyring(t, c.secret), Resolve: func(rpc.NodeID) (string, bool) { return "host", true }})
			guest.Join(c.cluster)
			_, err := guest.Call(t.Context(), c.wants, rpc.Control, "echo", nil)
			if c.err == "" {
				require.NoError(t, err, name)
			} else {
				require.ErrorContains(t, err, c.err, name)
			}
		})
	}
}

func TestANewcomerMayCallOnlyOpenMethods(t *testing.T) {
	var wires rpctest.Network
	host := wires.Start(t, rpc.Config{Self: 2, Address: "host"})
	host.Join(7)
	host.Handle("echo", echo)
	host.Handle(rpc.Open+"echo", echo)
	newcomer := wires.Start(t, rpc.Config{Self: 1})

	answer, err := newcomer.CallAddress(t.Context(), "host", rpc.Open+"echo", []byte("hello"))
	require.NoError(t, err)
	require.Equal(t, "hello", string(answer))
	_, err = newcomer.CallAddress(t.Context(), "host", "echo", nil)
	require.ErrorContains(t, err, "only for members")
}

// keyring returns nil for an empty secret.
func keyring(t *testing.T, secret string) *rpc.Keyring {
	if secret == "" {
		return nil
	}
	k, err := rpc.NewKeyring(secret)
	require.NoError(t, err)
	return k
}
