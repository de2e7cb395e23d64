package convoy

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

type step func(*Task) Next

func (s step) Step(t *Task) Next { return s(t) }

func start(steps ...step) {
	var c Convoy
	for _, s := range steps {
		c.Add(s)
	}
	c.Start()
}

func TestTasksTakeEachStepTogetherUntilTheyPause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var story string
		tasks := map[byte]*Task{}
		tell := func(parts string) step {
			name, nexts := parts[0], []Next{Yield, Pause, Yield, Done}
			return func(task *Task) (next Next) {
				story, parts, tasks[name] = story+parts[:1], parts[1:], task
				next, nexts = nexts[0], nexts[1:]
				return next
			}
		}
		start(tell("a1Ax"), tell("b2By"), tell("c3Cz"))
		synctest.Wait()
		require.Equal(t, "abc123", story)
		var c Convoy
		for _, name := range []byte("cacb") {
			tasks[name].Wake(&c)
		}
		c.Start()
		synctest.Wait()
		require.Equal(t, "abc123CABzxy", story)
	})
}

func TestABlockedTaskDelaysTheOthersOnlyBriefly(t *testing.T) {
	for stepsAside, delay := range map[bool]time.Duration{false: patience, true: 0} {
		bubble.Test(t, func(t *testing.T) {
			began, reached, free := time.Now(), make(chan time.Time), make(chan struct{})
			block := func(task *Task) Next {
				if stepsAside {
					task.StepAside()
				}
				<-free
				return Done
			}
			yields := 3
			start(func(*Task) Next {
				if yields--; yields >= 0 {
					return Yield
				}
				reached <- time.Now()
				return Done
			}, block, block, block)
			require.Equal(t, delay, (<-reached).Sub(began))
			close(free)
		})
	}
}

func TestASlowConvoyStaysTogetherForAWhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const takes = 3 * time.Millisecond
		began, turns := time.Now(), make(chan time.Duration)
		start(slices.Repeat([]step{func(*Task) Next {
			turns <- time.Since(began)
			time.Sleep(takes)
			return Done
		}}, 12)...)
		for n := range time.Duration(12) {
			require.Equal(t, min(n*takes, longestTrip), <-turns)
		}
		time.Sleep(time.Second)
	})
}

// A thread may lose its core for longer than patience, in the middle of Start.
func TestAConvoyMayBeOverdueBeforeItHasStarted(t *testing.T) {
	for range 20_000 {
		var c Convoy
		done := make(chan struct{})
		c.Add(step(func(*Task) Next { close(done); return Done }))
		c.start(0)
		<-done
	}
}

func TestATaskThatNobodyWakesCanWatchItsDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began, ended, hasPaused := time.Now(), make(chan time.Time), false
		start(func(task *Task) Next {
			if !hasPaused {
				hasPaused = true
				return Pause
			}
			assert.Equal(t, nap, time.Since(began))
			for task.Wait(ctx) {
			}
			ended <- time.Now()
			return Done
		})
		require.Equal(t, time.Minute, (<-ended).Sub(began))
	})
}

// No time passes, so no nap makes up for a wake-up.
func TestNoWakeUpIsLostWheneverItComes(t *testing.T) {
	const tasks, rounds = 200, 50
	bubble.Test(t, func(t *testing.T) {
		var done sync.WaitGroup
		done.Add(tasks)
		var c Convoy
		for range tasks {
			var asked int64
			var answered atomic.Int64
			c.Add(step(func(task *Task) Next {
				if answered.Load() == rounds {
					done.Done()
					return Done
				}
				if asked == answered.Load() {
					asked++
					go func() {
						var woken Convoy
						answered.Add(1)
						task.Wake(&woken)
						woken.Start()
					}()
				}
				switch choice := rand.IntN(100); {
				case choice < 80:
					return Pause
				case choice == 80:
					for asked != answered.Load() {
						assert.True(t, task.Wait(t.Context()))
					}
				}
				return Yield
			}))
		}
		began := time.Now()
		c.Start()
		done.Wait()
		require.Zero(t, time.Since(began))
	})
}

func TestAWakeUpDuringAStepEndsItsWaitOrPauseAtOnce(t *testing.T) {
	for _, waits := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			began, ended, isWoken := time.Now(), make(chan time.Time), false
			start(func(task *Task) Next {
				if !isWoken {
					isWoken = true
					if task.Wake(new(Convoy)); !waits {
						return Pause
					}
					assert.True(t, task.Wait(t.Context()))
				}
				ended <- time.Now()
				return Done
			})
			require.Zero(t, (<-ended).Sub(began))
		})
	}
}

func TestATaskThatPausesAfterTheNapOfItsTripGoesOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began, ended, hasPaused := time.Now(), make(chan time.Time), false
		start(func(*Task) Next {
			if !hasPaused {
				hasPaused = true
				time.Sleep(2 * nap)
				return Pause
			}
			ended <- time.Now()
			return Done
		})
		require.Equal(t, 2*nap, (<-ended).Sub(began))
	})
}
