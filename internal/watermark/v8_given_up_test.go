package watermark

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A sender is within its retry horizon of 90 s when it waits for a minute after a node's short absence.
func TestASenderWithALongFirstBackoffIsAwaitedAfterAShortAbsence(t *testing.T) {
	for name, story := range map[string][]string{
		"a known sender, after a clean stop": {"roam 1 1 20", "goodbye 1", "wait 3", "start 1", "wait 5", "roam 2 1 19", "wait 50"},
		"a new sender, after a crash":        {"start 1", "wait 58"},
	} {
		s := newScenario(t)
		s.playAll(story...)
		assert.Negative(t, relative(s.state.Outlook(s.terms).Unseen), "%s: given up within the horizon", name)
	}
}

// Each try of a request from 0 s meets the restart of another node, and so leaves no record. That goes on for longer than losses are remembered.
func TestAKnownSenderThatMeetsANewFailureAtEveryTryIsAwaited(t *testing.T) {
	s := newScenario(t)
	s.playAll("roam 1 1 20")
	for i := range 70 {
		s.playAll(fmt.Sprint("start ", 1+i%3), "wait 60", "roam 1 2 20")
		o := s.state.Outlook(s.terms)
		stuck := Evidence{Times: []int64{zero - 45*second, zero - 30*second, zero - 15*second, zero}, IsStale: func(int) bool { return false }, Via: 1, Roams: true}
		mark, _ := o.Series(stuck)
		require.Less(t, relative(mark), 15.0, "given up after %d restarts", i+1)

		// Another host missed a scrape at that time, and has sent ever since.
		other := Evidence{Times: stuck.Times, IsStale: stuck.IsStale, Via: 2, Roams: true}
		for at := int64(zero + 30*second); at <= s.now; at += 15 * second {
			other.Times = append(other.Times, at)
		}
		mark, _ = o.Series(other)
		require.True(t, i < 2 || mark == o.Limit, "a series that has arrived waits after %d restarts", i+1)
	}
}

// The restarts are less than the tenant's horizon apart, and the second run lasts for longer than losses are remembered.
func TestASenderWithALongHorizonIsAwaitedThroughFailuresAsFarApart(t *testing.T) {
	for horizon, apart := range map[int]int{300: 240, 900: 800, 4000: 3900} {
		s := newScenarioAt(t, versionLongHorizons)
		s.playAll(fmt.Sprint("horizon ", horizon), "roam 1 1 20")
		for i := range 7 {
			s.playAll(fmt.Sprint("start ", 1+i%3), fmt.Sprint("wait ", apart), "roam 1 2 20")
			require.Less(t, markOfASilentRoamer(s), 15.0, "given up after %d restarts", i+1)
			expected := s.state.Expected()
			require.True(t, expected != nil && expected("acme", 1, zero), "the shard may forget the series after %d restarts", i+1)
		}
		s.playAll("wait 110")
		require.Greater(t, markOfASilentRoamer(s), 1000.0, "a dead host is awaited for over a horizon after the run")
	}
}

// A tenant may set a horizon of up to a day.
func TestASenderWithAHorizonOfOverAnHourIsAwaitedForAllOfIt(t *testing.T) {
	s := newScenarioAt(t, versionLongHorizons)
	s.playAll("horizon 4000", "roam 1 1 20", "start 1", "wait 3500", "roam 1 2 20")
	require.Less(t, markOfASilentRoamer(s), 15.0)
	s.playAll("wait 300")
	assert.Less(t, markOfASilentRoamer(s), 15.0, "given up within its horizon")
	s.playAll("wait 300")
	assert.Greater(t, markOfASilentRoamer(s), 4000.0, "a dead host is awaited for over a horizon")
}

// A sender that has never been seen leaves no series for whose sake the loss would be kept.
func TestANewSenderWithAHorizonOfOverAnHourIsAwaitedForAllOfIt(t *testing.T) {
	s := newScenarioAt(t, versionRememberedLosses)
	s.playAll("horizon 4000", "wait 20", "start 1", "wait 3500")
	require.Less(t, relative(s.state.MarkFor(s.terms)), 30.0)
	s.playAll("wait 300")
	assert.Less(t, relative(s.state.MarkFor(s.terms)), 30.0, "given up within its horizon")
	s.playAll("wait 300")
	assert.Greater(t, relative(s.state.MarkFor(s.terms)), 4000.0, "awaited for over a horizon")
	s.playAll("wait 3600")
	assert.False(t, s.state.HasLosses(), "the loss is never forgotten")
}

// The sender's last try meets an outage of the load balancer, and its next is due over an hour after its first failure.
func TestAKnownSenderIsAwaitedForAllOfALongHorizonAfterAnOutage(t *testing.T) {
	for name, story := range map[string][]string{
		"a horizon of over an hour": {"horizon 4000"},
		"a restart before it":       {"horizon 3000", "start 1", "wait 1000"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioAt(t, versionRememberedLosses)
			s.playAll("roam 1 1 20")
			s.playAll(story...)
			s.playAll("unreachable 1", "wait 100", "reachable 1")
			s.playAll(fmt.Sprint("wait ", 3500-(s.now-zero)/second))
			require.Less(t, markOfASilentRoamer(s), 15.0)
			s.playAll("wait 400")
			assert.Less(t, markOfASilentRoamer(s), 15.0, "given up within its horizon")
			s.playAll("wait 300")
			assert.Greater(t, markOfASilentRoamer(s), 4000.0, "a dead host is awaited for over a horizon")
		})
	}
}

// Each try meets another short outage of the load balancer, for longer than losses are remembered.
func TestASenderIsAwaitedThroughShortOutagesInARow(t *testing.T) {
	for _, c := range []struct{ horizon, apart, minutes int64 }{{90, 60, 70}, {3000, 2900, 150}} {
		s := newHurriedScenario(t)
		s.playAll(fmt.Sprint("horizon ", c.horizon), "roam 1 1 20")
		for s.now < zero+c.minutes*minute {
			s.playAll("unreachable 1", "wait 10", "reachable 1", fmt.Sprint("wait ", c.apart))
			require.Less(t, markOfASilentRoamer(s), 15.0, "given up after %.0f s", relative(s.now))
		}
		s.playAll("wait 110")
		require.Greater(t, markOfASilentRoamer(s), float64(c.minutes*60), "a dead host is awaited for over a horizon after the last")
		s.playAll(fmt.Sprint("wait ", 3800+c.horizon))
		require.False(t, s.state.HasLosses(), "the outages are never forgotten")
	}
}

// A host dies, and somebody keeps feigning outages. With the longer horizon, there are so many that old ones are handed on.
func TestShortOutagesInARowKeepNoDeadHostFromPagingForGood(t *testing.T) {
	for _, c := range []struct{ horizon, apart, minutes int64 }{{90, 60, 100}, {1200, 15, 300}} {
		s := newHurriedScenario(t)
		s.playAll(fmt.Sprint("horizon ", c.horizon), "roam 1 1 20")
		for s.now < zero+c.minutes*minute {
			s.playAll("unreachable 1", "wait 1", "reachable 1", fmt.Sprint("wait ", c.apart), "roam 1 2 20")
		}
		assert.Greater(t, markOfASilentRoamer(s), 600.0, "the host has not paged")
	}
}

// A series that the shard has not forgotten counts towards its tenant's limit.
func TestShortOutagesInARowKeepNoSeriesForGood(t *testing.T) {
	s := newHurriedScenario(t)
	s.playAll("roam 1 1 20")
	for s.now < zero+200*minute {
		s.playAll("unreachable 1", "wait 1", "reachable 1", "wait 60", "roam 1 2 20")
		if markOfASilentRoamer(s) < 15 {
			require.True(t, s.state.Expected()("acme", 1, zero), "the shard may forget a series that is awaited")
		}
	}
	assert.False(t, s.state.Expected()("acme", 1, zero))
}

// No try can get through in the long outage, which follows the first failure after a few short ones.
func TestALongOutageKeepsTheShortOnesBeforeItHolding(t *testing.T) {
	s := newHurriedScenario(t)
	s.playAll("roam 1 1 20")
	for range 8 {
		s.playAll("unreachable 1", "wait 10", "reachable 1", "wait 60", "roam 1 2 20")
	}
	s.playAll("unreachable 1", "wait 7200", "reachable 1", "wait 60")
	assert.Less(t, markOfASilentRoamer(s), 15.0)
	assert.True(t, s.state.Expected()("acme", 1, zero), "the shard may forget the series")
}

// The first try meets an outage of the load balancer, and each later one the restart of another node.
func TestAKnownSenderIsAwaitedThroughRestartsThatFollowAnOutage(t *testing.T) {
	for horizon, apart := range map[int]int{90: 60, 1500: 1400} {
		s := newScenarioAt(t, versionRememberedLosses)
		s.playAll(fmt.Sprint("horizon ", horizon), "roam 1 1 20", "unreachable 1", "wait 30", "reachable 1", fmt.Sprint("wait ", apart))
		s.hurried = true
		expected := s.state.Expected()
		require.True(t, expected != nil && expected("acme", 1, zero), "the shard may forget the series")
		require.Equal(t, horizon == 90, expected("other", 1, zero), "it keeps another tenant's for as long")
		for i := range 8 {
			s.playAll("roam 1 2 20", fmt.Sprint("start ", 1+i%3), fmt.Sprint("wait ", apart))
			require.Less(t, markOfASilentRoamer(s), 15.0, "given up after %d restarts", i+1)
		}
		s.playAll("wait 110")
		require.Greater(t, markOfASilentRoamer(s), 600.0, "a dead host is awaited for over a horizon after the run")
	}
}

// The sender's first try meets a restart, and the next ones a long outage and restarts in turn.
func TestAKnownSenderIsAwaitedThroughRestartsAndOutagesInTurn(t *testing.T) {
	s := newScenarioAt(t, versionRememberedLosses)
	s.playAll("roam 1 1 20", "start 1", "wait 80")
	for i := range 3 {
		s.playAll("roam 1 2 20", "unreachable 1", "wait 300", "reachable 1", "wait 60")
		require.True(t, s.state.Expected()("acme", 1, zero), "the shard may forget the series after %d outages", i+1)
		for j := range 6 {
			s.playAll("roam 1 2 20", fmt.Sprint("start ", 2+j%2), "wait 60")
			require.Less(t, markOfASilentRoamer(s), 15.0, "given up after %d outages and %d restarts", i+1, j+1)
		}
	}
	s.playAll("wait 45")
	require.Greater(t, markOfASilentRoamer(s), 2000.0, "a dead host is awaited for over a horizon after the run")
}

// A node is cut off after an outage. One pod has ended, with the outage or after it.
func TestALossTakesOverNoOutageThatHasLeftNobodySilent(t *testing.T) {
	for name, story := range map[string][]string{
		"the outage is over":       {"roam 1 2 20", "wait 100"},
		"every sender got through": {"wait 20", "roam 1 1 20", "wait 20"},
	} {
		s := newScenarioAt(t, versionRememberedLosses)
		s.playAll("roam 1 1 20", "unreachable 1", "wait 30", "reachable 1")
		s.playAll(story...)
		s.playAll("roam 1 2 20", "lose 2", "wait 20", "roam 1 2 20", "wait 400")
		assert.Greater(t, relative(s.state.MarkFor(s.terms)), 30.0, name)
	}
}

// A pod ends some time after a restart. Over a horizon after that restart, a node is cut off.
func TestAPodThatEndsBetweenLossesThatMakeNoRunHoldsNobody(t *testing.T) {
	for _, horizon := range []int{90, 300} {
		s := newScenarioAt(t, versionLongHorizons)
		s.playAll(fmt.Sprint("horizon ", horizon), "roam 1 1 20", "start 1", "wait 100", "roam 1 2 20", "wait 210", "roam 1 3 20", "lose 2", "wait 20")
		s.playAll("roam 1 3 20", fmt.Sprint("wait ", horizon+30))
		assert.Greater(t, relative(s.state.MarkFor(s.terms)), 400.0, "with a horizon of %d s", horizon)
	}
}

// The first node of the run stays gone, and series that know no other keep its roll open. The sender that roams is owed the run all the same.
func TestAKnownSenderIsAwaitedThroughARunWhoseFirstNodeStaysGone(t *testing.T) {
	s := loseANodeWithBothKindsOfSeries(t)
	for i := range 20 {
		s.playAll(fmt.Sprint("start ", 2+i%2), "wait 60")
		require.Less(t, markOfASilentRoamer(s), 15.0, "given up after %d restarts", i+1)
	}
	s.playAll("wait 45")
	require.Greater(t, markOfASilentRoamer(s), 1200.0, "a dead host is awaited for over a horizon after the run")
	s.playAll("start 2", "wait 10")
	require.Greater(t, markOfASilentRoamer(s), 1200.0, "a later restart has revived the run")
}

func TestOneProcessThatKeepsEndingMakesNoRunWithANodeThatStaysGone(t *testing.T) {
	s := loseANodeWithBothKindsOfSeries(t)
	for range 20 {
		s.playAll("start 2", "unready 2", "wait 1", "ready 2", "wait 59")
	}
	require.Greater(t, markOfASilentRoamer(s), 1000.0, "a dead host is awaited for as long as a node keeps crashing")
}

// The last node to fail stays gone, and one series knows no other. That keeps the earlier losses holding, but not for a dead host that roamed.
func TestARunThatEndsWithANodeThatStaysGoneGivesUpSeriesThatRoam(t *testing.T) {
	for name, story := range map[string][]string{
		"after a restart":            {"start 1", "wait 30"},
		"after another that is gone": {"write 1 2 2", "lose 1", "gone 1", "wait 30"},
		"after its own crash":        {"lose 2", "gone 2", "wait 10", "start 2", "wait 30"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.playAll("write 2 1 1", "roam 1 3 20", "roam 2 21 100")
			s.playAll(story...)
			s.playAll("roam 2 4 100", "lose 2", "gone 2", "wait 1", "roam 3 4 100", "wait 84")
			require.Less(t, markOfASilentRoamer(s), 15.0, "given up within the last horizon")
			s.playAll("wait 15")
			require.Greater(t, markOfASilentRoamer(s), 100.0, "a dead host is awaited until the node is back")
			require.Negative(t, relative(s.state.MarkFor(s.terms)), "the series that knows no other node is given up")
		})
	}
}

// The node is found gone long after its loss, so that only the roll of its stranded series is left to hold anything.
func TestAnOutageInTheLastHorizonKeepsSeriesThatRoam(t *testing.T) {
	s := newScenario(t)
	s.playAll("write 1 1 1", "roam 1 2 20", "lose 1", "wait 200", "gone 1", "wait 60", "unreachable 2", "unreachable 3", "wait 240")
	require.Less(t, markOfASilentRoamer(s), 15.0, "given up while no sender could reach a node")
	s.playAll("reachable 2", "reachable 3", "wait 120")
	require.Greater(t, markOfASilentRoamer(s), 600.0, "a dead host is awaited for over a horizon after the outage")
}

func loseANodeWithBothKindsOfSeries(t *testing.T) *scenario {
	s := newScenario(t)
	s.playAll("write 1 1 5", "roam 1 6 20", "lose 1", "gone 1", "wait 60")
	return s
}

// markOfASilentRoamer returns the watermark, in seconds, of a series that roamed, and has had no point since 0 s.
func markOfASilentRoamer(s *scenario) float64 {
	o := s.state.Outlook(s.terms)
	mark, _ := o.Series(Evidence{Times: []int64{zero - 45*second, zero - 30*second, zero - 15*second, zero}, IsStale: func(int) bool { return false }, Via: 1, Roams: true})
	return relative(mark)
}

// A host dies, and somebody keeps feigning outages. Now and then a node restarts.
func TestRareRestartsAmongShortOutagesKeepNoDeadHostFromPagingForGood(t *testing.T) {
	s := playRestartsAmongShortOutages(t, 30)
	assert.Greater(t, markOfASilentRoamer(s), 600.0, "the host has not paged")
	assert.False(t, s.state.Expected()("acme", 1, zero), "the shard still keeps its series")
}

// playRestartsAmongShortOutages has an outage in each of 200 minutes, and a restart every so many.
func playRestartsAmongShortOutages(t *testing.T, apart int) *scenario {
	s := newHurriedScenario(t)
	s.playAll("roam 1 1 20")
	for i := 1; i <= 200; i++ {
		s.playAll("unreachable 1", "wait 1", "reachable 1", "wait 59", "roam 1 2 20")
		if i%apart == 0 {
			s.playAll("start 2")
		}
		if i <= 70 {
			require.Less(t, markOfASilentRoamer(s), 15.0, "given up after %d minutes", i)
		}
	}
	return s
}

// A sender's tries meet a run of restarts, a few short outages or a long one, and so on for hours.
func TestAKnownSenderIsAwaitedThroughHoursOfRestartsAndOutagesInTurn(t *testing.T) {
	for _, c := range []struct{ outages, length int }{{8, 10}, {1, 5000}} {
		s := newHurriedScenario(t)
		s.playAll("roam 1 1 20")
		for s.now < zero+240*minute {
			for i := range 15 {
				s.playAll(fmt.Sprint("start ", 2+i%2), "wait 60", "roam 1 2 20")
			}
			for range c.outages {
				s.playAll("unreachable 1", fmt.Sprint("wait ", c.length), "reachable 1", "wait 60", "roam 1 2 20")
			}
			require.Less(t, markOfASilentRoamer(s), 15.0, "given up after %.0f s", relative(s.now))
		}
	}
}
