package exemplars

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// slowReplicas answer each call after the time that takes gives, or refuse it at once if that is 0.
type slowReplicas struct {
	remote.Catalog
	rpc.Caller
	takes   func(node rpc.NodeID, since time.Duration) time.Duration
	began   time.Time
	pending atomic.Int64
}

func (*slowReplicas) Replicas(model.Partition) []rpc.NodeID { return []rpc.NodeID{1, 2, 3} }

func (r *slowReplicas) Call(ctx context.Context, node rpc.NodeID, _ rpc.Class, _ rpc.Method, _ []byte) ([]byte, error) {
	r.pending.Add(1)
	defer r.pending.Add(-1)
	if takes := r.takes(node, time.Since(r.began)); takes == 0 || !clock.Sleep(ctx, takes) {
		return nil, remote.ErrNoAnswer
	}
	return []byte{0}, nil // An empty answer, for a tenant that still exists.
}

func TestExemplarsAreStoredIfAnyLeaderAnswersInTime(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		// first is how long the preferred leader takes, and second how long the one that is elected after 2 s does.
		first, second time.Duration
		want          error
	}{
		"every commit takes longer than an attempt": {first: 7 * time.Second},
		"the leader falls silent":                   {first: never, second: time.Millisecond},
		"its successor is slow":                     {first: never, second: 4 * time.Second},
		"the leader has ended":                      {second: 5 * time.Second},
		"none answers":                              {first: never, second: never, want: remote.ErrNoAnswer},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				replicas := &slowReplicas{began: time.Now(), takes: func(node rpc.NodeID, since time.Duration) time.Duration {
					if node == 2 && since >= 2*time.Second {
						return c.second
					} else if node == 1 {
						return c.first
					}
					return 0
				}}
				s := Service{Config{Client: remote.Client{Catalog: replicas, Network: replicas}}}
				ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
				defer cancel()
				team := &tenant.Tenant{ID: "team", Layout: tenant.NewLayout("team", 1, 1, tenant.FirstSpan(1)), Settings: tenant.Settings{ExemplarBytes: 1 << 20}}
				_, err := s.Store(ctx, team, []model.Exemplar{{T: 1}})
				require.ErrorIs(t, err, c.want)
				synctest.Wait()
				require.Zero(t, replicas.pending.Load(), "calls that could still follow a deletion")
			})
		})
	}
}

// sizedCalls notes the size of each call, and answers it at once.
type sizedCalls struct {
	slowReplicas
	sizes []int
}

func (c *sizedCalls) Call(_ context.Context, _ rpc.NodeID, _ rpc.Class, _ rpc.Method, body []byte) ([]byte, error) {
	c.sizes = append(c.sizes, len(body))
	return []byte{0}, nil
}

// Other tenants' writes queue behind a call on its connection, and behind its entry on those of the log.
func TestExemplarsTakeUpALinkForAMiBAtATime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		replicas := &sizedCalls{}
		s := Service{Config{Client: remote.Client{Catalog: replicas, Network: replicas}}}
		team := &tenant.Tenant{ID: "team", Layout: tenant.NewLayout("team", 1, 1, tenant.FirstSpan(1)), Settings: tenant.Settings{ExemplarBytes: 32 << 20}}
		_, err := s.Store(t.Context(), team, slices.Repeat([]model.Exemplar{{Series: make([]byte, 64<<10-overhead)}}, 600))
		require.NoError(t, err)
		require.LessOrEqual(t, slices.Max(replicas.sizes), 1<<20)
	})
}
