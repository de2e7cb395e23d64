package scatter_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
)

const ms = time.Millisecond

// A node answers after a time, with the same standing for all that it is asked. Unknown stands for a failure.
type node struct {
	after time.Duration
	says  scatter.Quality
}

func (n node) ask(ctx context.Context) (scatter.Quality, error) {
	if !clock.Sleep(ctx, n.after) || n.says == scatter.Unknown {
		return 0, errors.New("no answer")
	}
	return n.says, nil
}

func TestWhoIsAskedAndForHowLong(t *testing.T) {
	good, vague := node{10 * ms, scatter.Final}, node{10 * ms, scatter.Known}
	slow := node{500 * ms, scatter.Known}
	dead := node{after: ms}
	paused := node{after: time.Hour}
	replicas := map[string][]rpc.NodeID{"a": {1, 2, 3}, "b": {1, 3}, "settled": {2}}
	everyone := []string{"1[a b]", "2[a]", "3[a b]"}
	for name, c := range map[string]struct {
		nodes [3]node
		hedge time.Duration
		calls []string
		took  time.Duration
	}{
		"a good first answer is the only one":          {[3]node{good, good, good}, 100 * ms, everyone[:1], 10 * ms},
		"a failure brings the hedge forward":           {[3]node{dead, good, good}, 100 * ms, everyone, 11 * ms},
		"so does an answer that settles nothing":       {[3]node{vague, good, good}, 100 * ms, everyone, 20 * ms},
		"a paused node costs the hedge":                {[3]node{paused, good, good}, 100 * ms, everyone, 110 * ms},
		"or nothing, if all are asked at once":         {[3]node{paused, paused, good}, 0, everyone, 10 * ms},
		"a better answer is awaited until the timeout": {[3]node{paused, vague, vague}, 0, everyone, 300 * ms},
		"but not when none can come":                   {[3]node{dead, vague, vague}, 0, everyone, 10 * ms},
		"a first answer is awaited for longer":         {[3]node{paused, good, slow}, 0, everyone, 500 * ms},
		"until the context ends":                       {[3]node{paused, good, dead}, 0, everyone, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				var mu sync.Mutex
				var calls []string
				began, standings := time.Now(), map[string]scatter.Quality{"settled": scatter.Final}
				scatter.Gather[string, scatter.Quality]{
					Replicas: func(item string) []rpc.NodeID { return replicas[item] },
					Ask: func(ctx context.Context, id rpc.NodeID, items []string) (scatter.Quality, error) {
						mu.Lock()
						calls = append(calls, fmt.Sprintf("%d%v", id, items))
						mu.Unlock()
						return c.nodes[id-1].ask(ctx)
					},
					Take: func(items []string, answer scatter.Quality) {
						for _, item := range items {
							standings[item] = max(standings[item], answer)
						}
					},
					Quality: func(item string) scatter.Quality { return standings[item] },
					Hedge:   c.hedge, Timeout: 300 * ms,
				}.Run(ctx, []string{"a", "settled", "b"})
				mu.Lock()
				defer mu.Unlock()
				require.Equal(t, c.calls, slices.Sorted(slices.Values(calls)))
				require.Equal(t, c.took, time.Since(began))
			})
		})
	}
}

func TestFirstGivesUpOnlyWhenAllHaveFailed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := []node{{after: ms}, {after: ms}, {time.Minute, scatter.Known}}
		ask := func(ctx context.Context, id rpc.NodeID) (scatter.Quality, error) { return nodes[id-1].ask(ctx) }
		answer, ok := scatter.First(t.Context(), []rpc.NodeID{1, 2, 3}, time.Second, ask)
		require.True(t, ok)
		require.Equal(t, scatter.Known, answer)
		_, ok = scatter.First(t.Context(), []rpc.NodeID{1, 2}, time.Second, ask)
		require.False(t, ok)
	})
}
