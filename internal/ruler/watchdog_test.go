package ruler

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// A tenantPager notes how each alert was put. The tenant has none until its epoch is set.
type tenantPager struct {
	mu    sync.Mutex
	epoch uint64
	puts  map[string]bool
	// until has the end that each alert was last given.
	until map[string]int64
	down  bool
	// real, if it is set, takes the alerts.
	real *realPager
}

func (p *tenantPager) Epoch(string) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.epoch
}

func (p *tenantPager) Put(_ context.Context, _ string, alerts []*pagerstate.Alert, _ []*pagerstate.Silence) (*pagerstate.Result, error) {
	p.mu.Lock()
	down, real := p.down, p.real
	p.mu.Unlock()
	if down {
		return nil, errors.New("no majority")
	}
	if real != nil {
		return real.apply(&pagerstate.Change{Alerts: alerts, JoinsSpells: true}), nil
	}
	for _, a := range alerts {
		p.note(a, "in the log")
	}
	return &pagerstate.Result{}, nil
}

func (p *tenantPager) PutDespiteOutage(_ context.Context, _ string, a *pagerstate.Alert) error {
	p.note(a, "despite an outage")
	return nil
}

func (p *tenantPager) note(a *pagerstate.Alert, how string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if a.EndsAt <= time.Now().UnixMilli() {
		how = "resolved"
	}
	name := string(model.Labels(a.Labels).Get("alertname"))
	p.puts[name+" "+how] = true
	p.until[name] = a.EndsAt
}

func (p *tenantPager) fires(name string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.until[name] > time.Now().UnixMilli()
}

func (p *tenantPager) setDown(down bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.down = down
}

func (p *tenantPager) has(put string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.puts[put]
}

// newTroubledWorld returns a world whose tenant has a pager, a rule that is set aside, and delayed alerts.
func newTroubledWorld(t *testing.T) *world {
	w := newWorld(t)
	w.pager.mu.Lock()
	w.pager.epoch = 1
	w.pager.puts = map[string]bool{}
	w.pager.until = map[string]int64{}
	w.pager.mu.Unlock()
	w.fail("sandbox", true)
	w.load("{name: g, interval: 10s, rules: [{alert: A, expr: costly}]}", 0)
	time.Sleep(2 * time.Minute)
	w.fail("agents", true)
	time.Sleep(2*tooLong + time.Second)
	return w
}

// TidemarkRuleSetAside passes from leader to leader, and a new one would not know in whose memory it had been put.
func TestOnlyTheAlertAboutDelaysMayPageWithoutALog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTroubledWorld(t)
		require.True(t, w.pager.has(delayedAlert+" despite an outage"))
		require.True(t, w.pager.has(setAsideAlert+" in the log"))
		require.False(t, w.pager.has(setAsideAlert+" despite an outage"))
	})
}

func TestARuleIsStillSetAsideWhenItsLeadersReplicaHasMoved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTroubledWorld(t)
		w.elect(0, 1, false)
		w.fail("first node's replicas", true)
		time.Sleep(time.Minute)
		require.False(t, w.pager.has(setAsideAlert+" resolved"))

		w.delete("g")
		time.Sleep(time.Minute)
		require.True(t, w.pager.has(setAsideAlert+" resolved"))
	})
}

func TestAlertsAreStillDelayedWhenNoReplicaSaysHowFarTheyAre(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTroubledWorld(t)
		w.fail("progress", true)
		time.Sleep(time.Minute)
		require.False(t, w.pager.has(delayedAlert+" resolved"))

		w.fail("progress", false)
		w.fail("agents", false)
		time.Sleep(2 * time.Minute)
		require.True(t, w.pager.has(delayedAlert+" resolved"))
	})
}

func TestOurOwnAlertsOutlastAnOutageOfTheWholeCluster(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTroubledWorld(t)
		for _, n := range w.nodes {
			n.stop()
		}
		time.Sleep(30 * time.Minute)
		require.True(t, w.pager.fires(setAsideAlert))
		require.True(t, w.pager.fires(delayedAlert))
	})
}

func TestAResolutionIsSentUntilItIsTaken(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTroubledWorld(t)
		w.pager.setDown(true)
		w.delete("g")
		time.Sleep(time.Minute)
		w.pager.setDown(false)
		time.Sleep(10 * time.Second)
		require.False(t, w.pager.fires(setAsideAlert))
	})
}

func TestANewLeaderResolvesWhatEndedBeforeItLed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTroubledWorld(t)
		w.nodes[0].stop()
		w.delete("g")
		time.Sleep(20 * time.Second)
		w.elect(0, 1, false)
		time.Sleep(10 * time.Second)
		require.False(t, w.pager.fires(setAsideAlert))
	})
}

// The first node still owes one Alertmanager a resolution when a delay begins that its own replicas do not show.
func TestAnOldResolutionDoesNotEndANewDelay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a", "http://b")
		w.load("{name: g, interval: 10s, rules: [{alert: A, expr: load}]}", 0)
		w.runTo(60)
		w.fail("b", true)
		w.fail("agents", true)
		require.Contains(t, w.runTo(450), "fires")
		w.fail("agents", false)
		require.Contains(t, w.runTo(540), "resolved")

		w.elect(0, 1, false)
		w.fail("first node's replicas", true)
		w.fail("agents", true)
		require.Contains(t, w.runTo(930), "fires")
		require.NotContains(t, w.runTo(1200), "resolved")
	})
}

// The partitions' clocks stand still, as they do without a majority, and the nodes that are left restart.
// They read the old clocks from their disks. The outage is longer than either of the alert's lifetimes.
func TestADelayIsAnnouncedAfterARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTroubledWorld(t)
		time.Sleep(time.Hour)
		require.True(t, w.pager.fires(delayedAlert))
		for i := range nodes {
			w.restart(i)
		}
		time.Sleep(tooLong + time.Minute)
		require.True(t, w.pager.fires(delayedAlert), "it is sent with an end that has passed, which resolves it")
		require.False(t, w.pager.has(delayedAlert+" resolved"), "the delay has gone on all along")
	})
}

// When a majority returns, the first tick moves a partition's clock to the last heartbeat from before
// the outage, which is a second further. The clock stays there until the lost intakes have been given up.
func TestADelayIsNotResolvedByTheFirstTick(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTroubledWorld(t)
		require.True(t, w.pager.fires(delayedAlert))
		w.ahead.Add(1000)
		time.Sleep(6 * time.Second)
		require.False(t, w.pager.has(delayedAlert+" resolved"), "the group is ten minutes behind")
	})
}

func TestSilencesThatAreTooShortForTheirOwnNoticeDoNotHideADelay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.load("{name: g, interval: 10s, rules: [{alert: A, expr: load}]}", 0)
		w.runTo(60)
		w.fail("short silences", true)
		w.fail("agents", true)
		require.Contains(t, w.runTo(450), delayedAlert)
	})
}
