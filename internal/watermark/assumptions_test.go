package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Each of these tests is one of two histories in journal/the-assumptions-that-are-left.md: the one that gets the wrong answer.

const passed, stillHeld = "the watermark has passed points that are only late", "still held"

// twoSites returns a rig in which the sites "eu" and "us" have written for three minutes.
func twoSites(t *testing.T, hosts int) (r *rig, a Terms, eu []*host) {
	r, a = newCurrentRig(t)
	eu = r.add(a, "eu", hosts)
	r.add(a, "us", 10)
	r.pass(3 * minute)
	return r, a, eu
}

// requireAwaited stops some hosts that are alive, and plays what happens meanwhile.
func (r *rig) requireAwaited(hosts []*host, meanwhile func()) {
	stopped := r.now
	stop(hosts, true)
	meanwhile()
	require.Less(r.t, r.state.MarkFor(hosts[0].Terms), stopped, passed)
}

func TestASenderThatKeepsToANodeWhichHasEndedIsAwaited(t *testing.T) {
	if knownbug.Open(t, "P14", passed) {
		return
	}
	r, _, eu := twoSites(t, 10)
	r.requireAwaited(eu[:1], func() {
		r.lose(0)
		r.next.Gone = []rpc.NodeID{r.beats[0].Intake}
		r.pass(5 * minute)
	})
}

func TestASenderThatKeepsToANodeWhichWasLostEarlierIsAwaited(t *testing.T) {
	if knownbug.Open(t, "F17", passed) {
		return
	}
	r, _, eu := twoSites(t, 10)
	r.lose(0)
	r.pass(10 * minute)
	r.requireAwaited(eu[:1], func() { r.pass(5 * minute) })
}

func TestASenderIsAwaitedThroughACrashLoopOfAnyLength(t *testing.T) {
	if knownbug.Open(t, "F14", passed) {
		return
	}
	r, _, eu := twoSites(t, 10)
	r.requireAwaited(eu[:1], func() {
		for range 10 {
			r.restart(0)
			r.pass(minute)
		}
	})
}

func TestASiteIsAwaitedThroughACutOfOverTwoHours(t *testing.T) {
	if knownbug.Open(t, "A30", passed) {
		return
	}
	r, _, eu := twoSites(t, 5)
	r.requireAwaited(eu, func() { r.pass(r.patience + minute) })
}

func TestANewSiteIsAwaitedFromItsFirstSeconds(t *testing.T) {
	if knownbug.Open(t, "P650", passed) {
		return
	}
	r, a, _ := twoSites(t, 5)
	site := r.add(a, "asia", 5)
	r.pass(15 * second)
	r.requireAwaited(site, func() { r.pass(3 * minute) })
}

func TestASiteThatHasJustShrunkWithoutStaleMarkersIsAwaited(t *testing.T) {
	if knownbug.Open(t, "A27", passed) {
		return
	}
	r, _, eu := twoSites(t, 40)
	stop(eu[5:], true)
	r.pass(80 * second)
	r.requireAwaited(eu[:5], func() { r.pass(3 * minute) })
}

// The pod has never been seen, so only Outlook.Unseen could hold a sum over the other site's series for it.
func TestAPodThatStartsInASilentSiteIsAwaitedByEveryAggregate(t *testing.T) {
	if knownbug.Open(t, "A28", passed) {
		return
	}
	r, a, eu := twoSites(t, 5)
	stop(eu, true)
	r.pass(minute)
	started := r.now
	r.pass(5 * minute)
	require.Less(t, r.outlook(a).Unseen, started, passed)
}

// failUnread reports a request that broke off before it named anybody.
func (r *rig) failUnread(a Terms, u Upload) {
	r.beats[0].Holds = []Hold{{
		Terms: a, Kind: Failed, Unread: true, Upload: u, From: r.now - a.Lateness, To: r.now, Seen: r.now, Until: r.now + a.Horizon,
	}}
	r.pass(second)
	r.beats[0].Holds = nil
}

// timerUntil returns the evidence of a series that had a point every 5 s for ten minutes.
func timerUntil(last int64) Evidence {
	e := Evidence{IsStale: func(int) bool { return false }, At: last}
	for at := last - 10*minute; at <= last; at += 5 * second {
		e.Times = append(e.Times, at)
	}
	return e
}

func TestAnExtraPointInARequestThatNamesNobodyIsAwaited(t *testing.T) {
	if knownbug.Open(t, "F15", passed) {
		return
	}
	r, a, _ := twoSites(t, 5)
	extra := r.now
	r.failUnread(a, Upload{Key: 7, Length: 100})
	r.pass(minute)
	o := r.outlook(a)
	mark, _ := o.Series(timerUntil(r.now))
	require.Less(t, mark, extra, passed)
}

func TestHostsThatDiedWithTheirZoneAreGivenUp(t *testing.T) {
	if knownbug.Open(t, "A47", stillHeld) {
		return
	}
	r, a, eu := twoSites(t, 10)
	stop(eu[:3], true)
	r.lose(0)
	r.lose(1)
	r.pass(r.patience + 5*minute)
	require.Zero(t, r.delay(a), stillHeld)
}

func TestAJobThatHasEndedHoldsNothing(t *testing.T) {
	if knownbug.Open(t, "A58", stillHeld) {
		return
	}
	r, a, job := twoSites(t, 5)
	stop(job, true)
	r.pass(10 * minute)
	require.Zero(t, r.delay(a), stillHeld)
}

func TestAStuckSenderHoldsAbsencesForAPatienceAtMost(t *testing.T) {
	if knownbug.Open(t, "A59", stillHeld) {
		return
	}
	r, a, _ := twoSites(t, 5)
	stuck := r.now
	for r.now < stuck+r.patience+5*minute {
		r.failUnread(a, Upload{Key: 7, Length: 100})
		r.pass(minute)
	}
	o := r.outlook(a)
	require.Greater(t, o.Strangers(), stuck, stillHeld)
}
