package resultcache

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

func TestTheCacheKeepsToItsMemory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		free := int64(64 << 20)
		memory := budget.New(clock.System(), free, func() int64 { return free }).Results
		c := New[*Entry](clock.System(), memory)
		e, err := NewEntry(t.Context(), kernel.Grid{Step: 1, Count: 1000}, []kernel.Row{{Values: make([]float64, 1000)}}, nil)
		require.NoError(t, err)

		for i := range 1000 {
			c.Put(Key{Tenant: "greedy", Expr: fmt.Sprint(i)}, e)
		}
		require.InEpsilon(t, memory.Size()/2, memory.Used(), 0.05)
		c.Put(Key{Tenant: "modest"}, e)
		require.NotNil(t, c.Get(Key{Tenant: "modest"}))

		free = 1 << 20
		c.Trim()
		require.LessOrEqual(t, memory.Used(), memory.Size())
		require.NotNil(t, c.Get(Key{Tenant: "modest"}), "the oldest go first")

		time.Sleep(keepFor)
		c.Trim()
		require.Zero(t, memory.Used())
	})
}
