package notify

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

var turnSeeds = flag.Uint64("turn.seeds", 40, "how many random histories of a late page to play")

// A moody Alertmanager behaves like another in each minute.
type moody struct {
	began   time.Time
	minutes []http.RoundTripper
}

func (m moody) RoundTrip(r *http.Request) (*http.Response, error) {
	return m.minutes[int(time.Since(m.began).Minutes())%len(m.minutes)].RoundTrip(r)
}

// The status is shown in one of the first four minutes. In each other it may hang, fail or be hidden, and leaders
// change at random.
func TestALatePageIsShownForItsLengthOrItsTurnWhateverBecomesOfTheStatus(t *testing.T) {
	for seed := range *turnSeeds {
		bubble.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			minutes := func(most int) time.Duration { return time.Duration(1+random.IntN(most)) * time.Minute }
			interval, lasts := minutes(60), minutes(20)
			r := &recorder{state: rulestate.New(), began: time.Now()}
			shows := configured{r, fmt.Sprintf("route: {group_interval: %.0fm}", interval.Minutes())}
			moods := []http.RoundTripper{
				configured{recorder: r}, overloaded{shows, anyTurn, 0}, overloaded{shows, anyTurn, 503}, shows,
			}[:3+seed%2]
			a := moody{began: r.began}
			for range 60 {
				a.minutes = append(a.minutes, moods[random.IntN(len(moods))])
			}
			a.minutes[random.IntN(4)] = shows

			openLatePage(t, r)
			go func() {
				for t.Context().Err() == nil {
					term, cancel := context.WithTimeout(t.Context(), minutes(10)+time.Second)
					lead(term, r, a)
					cancel()
				}
			}()
			evaluateUntil(t, r, r.began.Add(lasts))
			time.Sleep(time.Hour)

			r.mu.Lock()
			defer r.mu.Unlock()
			require.NotEmpty(t, r.resolved, "seed %d", seed)
			want := max(lasts, min(30*time.Minute+lasts, max(maxShown, interval+turnSlack)))
			assert.GreaterOrEqual(t, r.resolved[0], want, "seed %d: it is cut short", seed)
			assert.LessOrEqual(t, r.resolved[0], want+maxBackoff, "seed %d: its resolution waits", seed)
			assert.LessOrEqual(t, slices.Max(r.firing), r.resolved[0], "seed %d", seed)
		})
	}
}

func TestATurnIsCommitted(t *testing.T) {
	const want = 15*time.Minute + turnSlack
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		openLatePage(t, r)
		evaluateUntil(t, r, r.began.Add(time.Second))
		a := configured{r, "route: {group_interval: 15m}"}
		for _, link := range []http.RoundTripper{a, overloaded{a, 8*time.Minute + 40*time.Second, 0}} {
			term, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
			d := dispatcherOf(r, link)
			d.Run(term)
			cancel()
		}
		require.NotEmpty(t, r.resolved)
		assert.Greater(t, r.resolved[0], 15*time.Minute, "it is resolved before its group's turn")
		restored, err := rulestate.Restore(r.state.Snapshot())
		require.NoError(t, err)
		assert.Equal(t, want.Milliseconds(), restored.Turn("t", clientOf(a).destinationID(routedURL)))
	})
}
