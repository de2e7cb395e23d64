package bootstrap

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInitFoundsNoSecondClusterWhileTheFirstIsDown(t *testing.T) {
	onSite(t, [][]int{nil, {1, 2}, {1, 2}}, func(t *testing.T, s *site) {
		bucketErr := errors.New("access denied")
		s.machines[0].cfg.FoundsItself = true
		s.machines[1].cfg.ClustersInBucket = func(context.Context) ([]string, error) { return []string{"0000000000000001"}, bucketErr }
		s.startAll()
		s.machines[0].stop()
		time.Sleep(callerLifetime)
		found := func(wish Wish) Outcome { return s.machines[1].node.Found(t.Context(), wish) }
		require.Contains(t, found(Wish{}).Refusal.Reason, "cannot list its --bucket")
		bucketErr = nil
		require.Equal(t, Exists, found(Wish{}).Refusal.Kind)
		require.Equal(t, Outcome{Cluster: 2}, found(Wish{Beside: true}))
	})
}
