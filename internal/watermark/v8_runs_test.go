package watermark

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// restart stops a node cleanly, starts it again, and returns when some seconds have passed in all.
func (s *scenario) restart(id, seconds int) {
	s.playAll(fmt.Sprint("goodbye ", id), "wait 2", fmt.Sprint("start ", id), fmt.Sprint("wait ", seconds-2))
}

// A roll-back ends with the node with which the next upgrade begins. The sender's tries are 75 s apart, and each meets another node's restart.
func TestANodeThatRestartsTwiceDoesNotEndARunThatOthersGoOnWith(t *testing.T) {
	s := newScenarioAt(t, versionUnbrokenRuns)
	s.playAll("roam 1 1 20")
	s.restart(1, 75)
	s.restart(2, 15)
	s.restart(2, 60)
	for i := range 6 {
		s.restart([]int{3, 1, 2}[i%3], 75)
		require.Less(t, markOfASilentRoamer(s), 15.0, "given up after %d more restarts", i+1)
	}
	s.playAll("wait 25")
	require.Greater(t, markOfASilentRoamer(s), 500.0, "a dead host is awaited for over a horizon after the run")
}

// Node 2 keeps ending throughout. Another's restart prolongs the run by one horizon, and does not bring it back later.
func TestOneProcessThatKeepsEndingDoesNotCarryOnARun(t *testing.T) {
	s := newScenarioAt(t, versionUnbrokenRuns)
	s.playAll("roam 1 1 20")
	for _, id := range []int{1, 2, 2, 3, 2, 2, 2, 2} {
		s.restart(id, 30)
	}
	require.Greater(t, markOfASilentRoamer(s), 100.0, "a dead host is awaited for as long as a node keeps ending")
	s.restart(3, 30)
	require.Greater(t, markOfASilentRoamer(s), 100.0, "a wait that had ended is back")
}

// Only node 2 fails. Every third time, the leader does not learn at once that its process has ended.
func TestACrashLoopHoldsNoDeadHostThoughSomeOfItsEndsGoUnseen(t *testing.T) {
	seen := []string{"lose 2", "wait 1", "gone 2", "wait 2", "start 2", "wait 27"}
	for name, unseen := range map[string][]string{
		"it is back too soon": {"lose 2", "wait 3", "start 2", "wait 27"},
		"it hangs first":      {"lose 2", "wait 12", "gone 2", "wait 2", "start 2", "wait 16"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioAt(t, versionUnbrokenRuns)
			s.playAll("roam 1 1 20")
			for range 3 {
				s.playAll(slices.Concat(seen, seen, unseen)...)
			}
			require.Greater(t, markOfASilentRoamer(s), 100.0, "a dead host is awaited for as long as a node keeps ending")
		})
	}
}

func TestRestartsInAnyOrderBringBackNoWait(t *testing.T) {
	for seed := range uint64(40) {
		random, s := rand.New(rand.NewPCG(seed, 4)), newScenarioAt(t, versionUnbrokenRuns)
		s.hurried = true
		s.playAll("horizon 30", "roam 1 1 20")
		id, mark := 1, markOfASilentRoamer(s)
		for range 15 {
			if random.IntN(3) == 0 {
				id = 1 + random.IntN(3)
			}
			s.restart(id, 3+random.IntN(25))
			require.GreaterOrEqual(t, markOfASilentRoamer(s), mark, "seed %d", seed)
			mark = markOfASilentRoamer(s)
		}
	}
}

// Node 2 is killed twice, and each time is back before its end is seen. The sender's tries are 75 s apart, and the first two meet a failure.
func TestASenderIsAwaitedThroughTheFailuresOfANodeThatIsBackTooSoon(t *testing.T) {
	kill := []string{"lose 2", "wait 3", "start 2", "unready 2", "wait 1", "ready 2"}
	for name, history := range map[string][]string{
		"no other node fails":        slices.Concat(kill, []string{"wait 71"}, kill),
		"another node began the run": slices.Concat([]string{"goodbye 1", "wait 2", "start 1", "wait 18"}, kill, []string{"wait 51"}, kill),
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioAt(t, versionUnbrokenRuns)
			s.playAll("roam 1 1 20")
			s.playAll(history...)
			s.playAll("wait 71")
			require.Less(t, markOfASilentRoamer(s), 15.0, "given up before its next try")
			s.playAll("wait 30")
			require.Greater(t, markOfASilentRoamer(s), 100.0, "a dead host is awaited for over a horizon after the last failure")
		})
	}
}
