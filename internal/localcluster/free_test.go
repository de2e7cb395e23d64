package localcluster

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnAddressThatWasFoundFreeIsSoWhileOtherProgramsStart(t *testing.T) {
	addresses := make([]string, 300)
	for i := range addresses {
		l, err := net.Listen("tcp", FreeAddress())
		require.NoError(t, err)
		addresses[i] = l.Addr().String()
		require.ErrorContains(t, isFree(addresses[i]), "address already in use")
		require.NoError(t, l.Close())
	}
	ctx, cancel := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer cancel()
	for range 8 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run() // Only its start matters.
			}
		})
	}
	for _, address := range addresses {
		require.NoError(t, awaitFree(address))
		l, err := net.Listen("tcp", address)
		require.NoError(t, err)
		require.NoError(t, l.Close())
	}
}
