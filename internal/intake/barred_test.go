package intake_test

import (
	"context"
	"errors"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

// G102: the leader is held up just after it has seen that a retention rule is in force. Meanwhile the rule is removed, and an
// old point is written.
func TestARulesDeletionTakesNothingThatIsWrittenAfterItsCheck(t *testing.T) {
	for _, verdict := range []error{nil, errors.New("the rule has gone")} {
		simulateBothWays(t, func(t *testing.T, c *cluster) {
			time.Sleep(5 * time.Second)
			old := time.Now().Add(-time.Minute)
			c.post("team", hosts("load", 0, 1, old, 1)).is(t, 204, "")
			d := shard.Deletion{
				ID: 1, Tenant: "team", MinT: math.MinInt64, MaxT: old.Add(10 * time.Second).UnixMilli(),
				Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "load")}},
			}
			var all, checked sync.WaitGroup
			resume := make(chan struct{})
			for p := range model.Partition(partitions) {
				checked.Add(1)
				all.Go(func() {
					assert.Equal(t, verdict, c.leader(p).DeleteSeriesIf(t.Context(), d, func(context.Context) error {
						checked.Done()
						<-resume
						return verdict
					}))
				})
			}
			checked.Wait()
			time.Sleep(time.Second)
			all.Go(func() { c.post("team", hosts("load", 0, 1, old.Add(time.Second), 2)).is(t, 204, "") })
			c.post("team", hosts("load", 0, 1, time.Now(), 3)).is(t, 204, "") // Live points do not wait.
			time.Sleep(time.Second)
			close(resume)
			all.Wait()

			want := []float64{2, 3}
			if verdict != nil {
				want = []float64{1, 2, 3}
			}
			require.Len(t, c.stored("team"), 1)
			for _, values := range c.stored("team") {
				require.Equal(t, want, values)
			}
		})
	}
}
