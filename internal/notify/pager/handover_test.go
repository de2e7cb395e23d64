package pager

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rpc"
)

// oldLeader is node 2, which notifies for tenant a for 9 s. From slowFrom on, it takes 2 s to answer. Node 3 never answers.
type oldLeader struct {
	cutOff
	began    time.Time
	slowFrom time.Duration
}

func (o oldLeader) Call(ctx context.Context, to rpc.NodeID, _ rpc.Class, _ rpc.Method, _ []byte) ([]byte, error) {
	if to != 2 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if time.Since(o.began) >= o.slowFrom && !clock.Sleep(ctx, 2*time.Second) {
		return nil, ctx.Err()
	}
	if time.Since(o.began) < 9*time.Second {
		return []byte(`["a"]`), nil
	}
	return []byte(`[]`), nil
}

func TestABusyOldLeaderIsWaitedForOnlyIfItHasShownThatItIsAlive(t *testing.T) {
	for name, c := range map[string]struct {
		handedBy       rpc.NodeID
		slowFrom, want time.Duration
	}{
		"it handed over":     {handedBy: 2, want: 9 * time.Second},
		"it answered before": {slowFrom: time.Second, want: 9 * time.Second},
		"it may be down":     {want: handover / 2},
	} {
		bubble.Test(t, func(t *testing.T) {
			old := oldLeader{began: time.Now(), slowFrom: c.slowFrom}
			l := &leadership{Service: &Service{cfg: Config{Network: old}}}
			l.followAttempts(t.Context(), []string{"a"}, []rpc.NodeID{1, 2, 3}, c.handedBy)
			require.GreaterOrEqual(t, time.Since(old.began), c.want, name)
			require.Less(t, time.Since(old.began), c.want+c.want/3, name)
		})
	}
}
