package ruler

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/time/rate"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// askForPasses has a held group ask for whole passes as a step does, until an end. It returns the longest that it was put off.
func askForPasses(s *step, interval time.Duration, end time.Time, evaluate func()) (longest time.Duration) {
	pass := &rules.EarlyPass{Group: &rules.Group{Interval: interval}, State: &rulestate.Group{Next: time.Now().UnixMilli() - 1}}
	for due := time.Now(); time.Now().Before(end); {
		s.outlook.Limit = time.Now().UnixMilli()
		longest = max(longest, time.Since(due))
		leave, isWhole := s.beginWholePass(time.Since(time.UnixMilli(pass.State.Next)))
		if isWhole {
			evaluate()
		}
		leave()
		s.planNextPass(pass, s.cfg.Clock.Mono(), !isWhole)
		if time.Sleep(time.Until(time.UnixMilli(s.work.early.limitDue + 1))); isWhole {
			due = time.Now()
		}
	}
	return longest
}

// W2051: after six minutes all groups had equal claims, and the same ones won each time. A slow group asked only once in its interval.
func TestNoGroupIsPutOffForMuchLongerThanARoundOfPasses(t *testing.T) {
	const groups = 300
	for _, round := range []time.Duration{3 * time.Minute, 15 * time.Minute, 30 * time.Minute} {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				node, end := &Scheduler{cfg: Config{Clock: clock.System()}}, time.Now().Add(4*round)
				allowance := rate.NewLimiter(rate.Every(round/groups), 1)
				phases, longest := rand.New(rand.NewPCG(1, 1)), make([]time.Duration, groups)
				var all sync.WaitGroup
				for i := range groups {
					interval, phase := 30*time.Second, time.Duration(1+phases.IntN(30_000))*time.Millisecond
					s := &step{Scheduler: node, work: &work{}, crowded: true}
					if i%20 == 0 {
						interval = 10 * time.Minute
					} else if i%20 == 1 {
						s.work.early.putOffAt = -24 * time.Hour // It was still waiting when an earlier hold ended.
					}
					all.Go(func() {
						time.Sleep(phase)
						longest[i] = askForPasses(s, interval, end, func() { time.Sleep(allowance.Reserve().Delay()) })
					})
				}
				all.Wait()
				for i, waited := range longest {
					if !assert.LessOrEqual(t, waited, round*3/2, "group %d", i) {
						break
					}
				}
			})
		})
	}
}
