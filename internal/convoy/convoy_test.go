package convoy

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func start(p *Pool, works ...func(*Task)) {
	var c Convoy
	for _, work := range works {
		p.Add(&c, work)
	}
	c.Start()
}

// inBubble also fails if a coroutine outlives its pool.
func inBubble(t *testing.T, test func(*testing.T, *Pool)) {
	bubble.Test(t, func(t *testing.T) {
		var p Pool
		defer p.Close()
		test(t, &p)
	})
}

func TestTasksRunInTurnUntilEachWaits(t *testing.T) {
	inBubble(t, func(t *testing.T, p *Pool) {
		var story string
		var tasks []*Task
		tell := func(before, after string) func(*Task) {
			return func(task *Task) {
				story, tasks = story+before, append(tasks, task)
				task.Wait(t.Context())
				story += after
			}
		}
		start(p, tell("a", "A"), tell("b", "B"), tell("c", "C"))
		synctest.Wait()
		require.Equal(t, "abc", story)
		var c Convoy
		for _, i := range []int{2, 0, 2, 1} {
			tasks[i].Wake(&c)
		}
		c.Start()
		synctest.Wait()
		require.Equal(t, "abcCAB", story)
	})
}

func TestABlockedTaskDelaysTheOthersOnlyBriefly(t *testing.T) {
	for stepsAside, delay := range map[bool]time.Duration{false: patience, true: 0} {
		inBubble(t, func(t *testing.T, p *Pool) {
			began, reached, free := time.Now(), make(chan time.Time), make(chan struct{})
			block := func(task *Task) {
				if stepsAside {
					task.StepAside()
				}
				<-free
			}
			start(p, block, block, block, func(*Task) { reached <- time.Now() })
			require.Equal(t, delay, (<-reached).Sub(began))
			close(free)
		})
	}
}

// A thread may lose its core for longer than patience, in the middle of Start.
func TestAConvoyMayBeOverdueBeforeItHasStarted(t *testing.T) {
	var p Pool
	defer p.Close()
	for range 20_000 {
		var c Convoy
		done := make(chan struct{})
		p.Add(&c, func(*Task) { close(done) })
		c.start(0)
		<-done
	}
}

func TestAWaitEndsWithItsContext(t *testing.T) {
	inBubble(t, func(t *testing.T, p *Pool) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began, ended := time.Now(), make(chan time.Time)
		start(p, func(task *Task) {
			for task.Wait(ctx) {
			}
			ended <- time.Now()
		})
		require.Equal(t, time.Minute, (<-ended).Sub(began))
	})
}

func TestNoWakeUpIsLostWheneverItComes(t *testing.T) {
	const tasks, rounds = 200, 50
	inBubble(t, func(t *testing.T, p *Pool) {
		var done sync.WaitGroup
		done.Add(tasks)
		var c Convoy
		for range tasks {
			p.Add(&c, func(task *Task) {
				defer done.Done()
				for range rounds {
					var answered atomic.Bool
					go func() {
						var woken Convoy
						answered.Store(true)
						task.Wake(&woken)
						woken.Start()
					}()
					for !answered.Load() {
						assert.True(t, task.Wait(t.Context()))
					}
				}
			})
		}
		c.Start()
		done.Wait()
	})
}
