package catalog

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/release"
)

func TestClientsThatRaceMakeNoMoreTenantsThanTheSmallestMemberHasRoomFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const smallest = 1 << 20
		nodes, _ := copiesOf(t, func() InitialCluster {
			initial := testInitialCluster()
			for i := range initial.Members {
				initial.Members[i].Memory = smallest << i
				initial.Members[i].Supports = release.Range{Oldest: release.V12, Newest: release.V12}
			}
			return initial
		})
		var wg sync.WaitGroup
		for i := range 300 {
			wg.Go(func() {
				c, id := nodes[i%3], fmt.Sprint("t", i)
				_, err := c.EnsureTenant(t.Context(), id)
				if i%2 == 0 {
					err = c.Apply(t.Context(), Change{Configure: &Configure{Tenant: id, ByTenant: true}})
				}
				if err != nil {
					assert.ErrorIs(t, err, ErrTooManyTenants)
				}
			})
		}
		wg.Wait()
		require.NoError(t, nodes[0].Sync(t.Context()))
		require.NoError(t, nodes[1].Sync(t.Context()))
		all := nodes[0].Tenants()
		require.Len(t, all, budget.MostTenants(smallest))

		// A copy that is behind must not refuse for what an administrator has mended.
		require.NoError(t, nodes[0].Apply(t.Context(), configure("wanted", `{}`)))
		_, err := nodes[1].EnsureTenant(t.Context(), "wanted")
		require.NoError(t, err)
		require.NoError(t, nodes[0].Apply(t.Context(), Change{Configure: &Configure{Tenant: "wanted", ByTenant: true}}))
		for _, deleted := range all[:2] {
			require.NoError(t, nodes[0].Apply(t.Context(), Change{DeleteTenant: deleted.ID}))
		}
		_, err = nodes[0].EnsureTenant(t.Context(), "later")
		require.NoError(t, err)
	})
}
