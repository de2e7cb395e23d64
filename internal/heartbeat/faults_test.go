package heartbeat_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

var (
	seeds   = flag.Int("seeds", 1, "how many fleets TestFaults tries")
	largest = flag.Int("largest", 48, "agents of the largest tenant in TestFaults")
	refused = flag.Int("refused", 3000, "tenants in TestLastingRefusalsStaySmall")
)

const (
	warmUp     = 100 * time.Second
	ruleEvery  = 30_000
	noDataFor  = 45_000 // the rule pages for an agent without a point for this long
	sec        = time.Second
	healthy    = 17 * sec
	slowAtMost = 10 * sec
	oneFreeze  = healthy + 90*sec
	// oneLoss allows for the time that it takes to notice a loss, and for its series to turn up.
	oneLoss = 140 * sec
)

// A policy is a way to decide that a window may be evaluated. Each adds to the last.
type policy int

const (
	fixedDelay policy = iota
	heartbeats
	holds
	freeze
	rollCall
	policies
)

func (p policy) mark(c *cluster, t *tenant.Tenant) int64 {
	terms := watermark.TermsOf(t)
	mark := time.Now().UnixMilli() - terms.Lateness
	if p == fixedDelay {
		return mark
	}
	mark = math.MaxInt64
	for _, id := range t.Layout.Partitions() {
		switch part := c.partitions[id]; p {
		case heartbeats:
			mark = min(mark, part.state.Clock()-terms.Lateness)
		case holds:
			mark = min(mark, part.unaware.MarkFor(watermark.Terms{Tenant: t.ID, Lateness: terms.Lateness}))
		case freeze:
			mark = min(mark, part.unaware.MarkFor(terms))
		default:
			mark = min(mark, part.state.MarkFor(terms))
		}
	}
	return mark
}

// A trial runs a fleet, and judges every window that a policy lets through
// against what the agents had really scraped.
type trial struct {
	*fleet
	t         *testing.T
	evaluated [policies][]int64 // by tenant
	marks     []int64
	delays    []time.Duration // by tenant, the longest
	lastDelay time.Time
	// trailingFrom, if set, is the time from which windows must have the points of slow clocks too.
	trailingFrom int64
	// floor, if set, is the least that a tenant's watermark may be now.
	floor func(*tenant.Tenant) int64
	verdict
}

type verdict struct {
	falsePages, shortWindows [policies]int
	longest, catchUp         time.Duration
}

func (w *trial) pass(d time.Duration) {
	for ; d > 0; d -= step {
		w.step()
		w.run(step)
		if time.Since(w.began)%sec == 2*step {
			for i := range w.tenants {
				w.evaluate(i)
				w.watch(i)
			}
		}
	}
}

func (w *trial) evaluate(i int) {
	for p := range policies {
		for end, mark := w.evaluated[p][i]+ruleEvery, p.mark(w.cluster, w.tenants[i]); end <= mark; end += ruleEvery {
			w.evaluated[p][i] = end
			short := false
			for _, a := range w.agents[i] {
				// A clock that is slow by more than slowAtMost misses its newest points in good health too.
				from, _ := slices.BinarySearch(a.scraped, end-noDataFor+1)
				to, _ := slices.BinarySearch(a.scraped, end+1+min(a.skew+slowAtMost, 0).Milliseconds())
				if w.trailingFrom != 0 && end >= w.trailingFrom {
					to, _ = slices.BinarySearch(a.scraped, end+1)
				}
				to = max(from, to)
				there := len(slices.DeleteFunc(slices.Clone(a.scraped[from:to]), func(t int64) bool { return !a.acknowledged[t] }))
				short = short || there < to-from
				if there == 0 && to > from {
					w.falsePages[p]++
				}
			}
			if short {
				w.shortWindows[p]++
			}
		}
	}
}

// watch checks that a watermark never goes back, and that each delay has a cause.
func (w *trial) watch(i int) {
	t := w.tenants[i]
	mark := rollCall.mark(w.cluster, t)
	if mark < w.marks[i] {
		w.t.Fatalf("the watermark of %s went back by %d ms", t.ID, w.marks[i]-mark)
	}
	if w.floor != nil && mark < w.floor(t) {
		w.t.Fatalf("after %s, %s is %d ms further behind than it need be", time.Since(w.began)-warmUp, t.ID, w.floor(t)-mark)
	}
	w.marks[i] = mark
	delay := time.Since(time.UnixMilli(mark))
	w.delays[i], w.longest = max(w.delays[i], delay), max(w.longest, delay)
	usual := 20 * sec
	for _, a := range w.agents[i] {
		if w.trailingFrom != 0 && a.skew < 0 {
			usual = 20*sec - a.skew
		}
	}
	if delay <= usual {
		return
	}
	w.lastDelay = time.Now()
	if !slices.ContainsFunc(t.Layout.Partitions(), w.explains(t, mark)) {
		w.t.Fatalf("after %s, %s is %s behind without a cause", time.Since(w.began)-warmUp, t.ID, delay)
	}
}

func (w *trial) explains(t *tenant.Tenant, mark int64) func(p model.Partition) bool {
	return func(p model.Partition) bool {
		state := w.partitions[p].state
		causes := state.Explain(t)
		return time.Now().UnixMilli()-state.LastTick() > 2000 || (len(causes) > 0 && causes[0].Ceiling <= mark+1000)
	}
}

func (w *trial) each(f func(*node)) {
	for _, n := range w.nodes {
		f(n)
	}
}

func (w *trial) oneAgentIn(n int, f func(*agent)) {
	for _, agents := range w.agents {
		for i := 0; i < len(agents); i += n {
			f(agents[i])
		}
	}
}

// stall stops a partition of the first tenant, and the only one of the third.
func (w *trial) stall(stalled bool) {
	w.partitions[w.tenants[0].Layout.Partitions()[0]].stalled = stalled
	w.partitions[w.tenants[2].Layout.Partitions()[0]].stalled = stalled
}

func (w *trial) stallFor(d time.Duration) {
	w.stall(true)
	w.pass(d)
	w.stall(false)
}

func (w *trial) crash(n *node, d time.Duration) {
	n.kill()
	w.pass(d)
	n.start()
}

func (w *trial) stop(n *node, d time.Duration) {
	n.leave()
	w.pass(2 * sec)
	w.crash(n, d)
}

func (w *trial) blackout(d time.Duration) {
	w.each((*node).kill)
	w.pass(d)
	w.each((*node).start)
}

type fault struct {
	name    string
	nodes   int // 4 unless set
	crowd   int // a multiple of the usual fleet, for a fault that catches few agents
	pinned  bool
	prepare func(*cluster)
	script  func(*trial)
	// needs is the policy without which there are false pages; fixedDelay if none is needed.
	needs policy
	// beyond marks the faults that no watermark can cover.
	beyond bool
	// within bounds the delay of every tenant, if set.
	within time.Duration
	// firstWithin does so for the first fleet alone, where the script judges all fleets by the delay's causes.
	firstWithin time.Duration
	// settle is how long backlogs and roll calls may take, on top of the usual.
	settle time.Duration
}

func partitionFaults() []fault {
	return []fault{
		{name: "none", within: healthy, script: func(*trial) {}},
		{name: "partition down 4 s", within: healthy + 5*sec, script: func(w *trial) { w.stallFor(4 * sec) }},
		{name: "partition down 90 s", needs: holds, script: func(w *trial) {
			w.stallFor(90 * sec)
			for i, t := range w.tenants {
				if !slices.ContainsFunc(t.Layout.Partitions(), func(p model.Partition) bool { return w.partitions[p].leader == nil }) {
					require.LessOrEqual(w.t, w.delays[i], healthy, "%s does not use the partition", t.ID)
				}
			}
		}},
		{name: "down 300 s, slow replay", needs: holds, settle: 300 * sec, script: func(w *trial) {
			w.slowReplay = true
			w.stallFor(300 * sec)
		}},
		{name: "tenant refused 180 s", needs: holds, script: func(w *trial) {
			w.limited = true
			w.pass(180 * sec)
			w.limited = false
			require.LessOrEqual(w.t, slices.Max(w.delays[1:]), healthy, "the other tenants")
		}},
		{name: "same, a tenth of calls lost", needs: holds, script: func(w *trial) {
			w.limited, w.lose = true, func() bool { return w.random.IntN(20) == 0 }
			w.pass(180 * sec)
			w.limited, w.lose = false, nil
		}},
		{name: "refused, then all down 120 s", needs: freeze, script: func(w *trial) {
			w.limited = true
			w.pass(120 * sec)
			w.limited = false
			w.blackout(120 * sec)
		}},
		{
			name: "intake joins during an outage", needs: holds, nodes: 5, pinned: true,
			prepare: func(c *cluster) { c.nodes[4].intake = false },
			script: func(w *trial) {
				w.stall(true)
				newcomer := w.nodes[4]
				newcomer.kill()
				newcomer.intake = true
				newcomer.start()
				for _, a := range w.agents[2] {
					a.home = newcomer
				}
				w.stallFor(120 * sec)
			},
		},
		{name: "agents reach nothing, 120 s", script: func(w *trial) {
			w.offline = true
			w.pass(120 * sec)
			w.offline = false
		}},
	}
}

func intakeFaults() []fault {
	// Failures that come less than a retry horizon apart are awaited for three horizons.
	twoMoreHorizons := 2 * tenant.Defaults().RetryHorizon()
	pauseOne := func(w *trial) {
		w.nodes[0].pause()
		w.pass(120 * sec)
		w.nodes[0].resume()
	}
	return []fault{
		{name: "intake crashed for good", within: oneLoss, settle: 10 * sec, script: func(w *trial) { w.nodes[0].kill() }},
		{name: "same, as hosts die", within: oneLoss, settle: 10 * sec, script: func(w *trial) {
			w.pass(300 * sec)
			w.oneAgentIn(4, func(a *agent) { a.dead = true })
			w.nodes[0].kill()
		}},
		{name: "stopped for good, as hosts die", within: oneLoss, settle: 10 * sec, script: func(w *trial) {
			w.pass(300 * sec)
			w.oneAgentIn(4, func(a *agent) { a.dead = true })
			w.nodes[0].leave()
			w.pass(2 * sec)
			w.nodes[0].kill()
		}},
		{name: "intake paused 120 s", script: pauseOne},
		{name: "same, with enough agents to page", crowd: 4, needs: freeze, script: pauseOne},
		{name: "a 5 s pause every 80 s", within: twoMoreHorizons + 125*sec, script: func(w *trial) {
			for i := range 6 {
				w.pass(75 * sec)
				w.nodes[i%4].pause()
				w.pass(5 * sec)
				w.nodes[i%4].resume()
			}
		}},
		{name: "a 40 s pause every 80 s", within: twoMoreHorizons + 240*sec, script: func(w *trial) {
			for i := range 8 {
				n := w.nodes[i%4]
				n.pause()
				n.unread.Store(true)
				w.pass(40 * sec)
				n.resume()
				w.pass(step)
				n.unread.Store(false)
				w.pass(40*sec - step)
			}
		}},
		{name: "rolling restart", within: twoMoreHorizons + oneLoss, script: func(w *trial) {
			w.each(func(n *node) {
				w.stop(n, 4*sec)
				w.pass(10 * sec)
			})
		}},
		{name: "same, quick, as hosts die", within: oneLoss, script: func(w *trial) {
			w.oneAgentIn(4, func(a *agent) { a.dead = true })
			w.each(func(n *node) {
				w.stop(n, sec)
				w.pass(5 * sec)
			})
			w.pass(100 * sec)
		}},
		{name: "whole cluster down 120 s", needs: freeze, script: func(w *trial) { w.blackout(120 * sec) }},
		{name: "same, twice in a row", needs: freeze, script: func(w *trial) {
			w.blackout(120 * sec)
			w.pass(20 * sec)
			w.blackout(120 * sec)
		}},
		{name: "whole cluster paused 120 s", needs: freeze, script: func(w *trial) {
			w.each((*node).pause)
			w.pass(120 * sec)
			w.each((*node).resume)
		}},
		{name: "all nodes cut apart 120 s", needs: freeze, script: func(w *trial) {
			w.each(func(n *node) { n.isolate(true) })
			w.pass(120 * sec)
			w.each(func(n *node) { n.isolate(false) })
		}},
		{name: "split 2 from 3 for 300 s", nodes: 5, needs: freeze, script: func(w *trial) {
			w.split(2, true)
			w.pass(300 * sec)
			w.split(2, false)
		}},
		// The nodes form a line, so that no single relay joins the two at its ends.
		{name: "intake misses some leaders", pinned: true, needs: holds, script: func(w *trial) {
			line := func(cut bool) {
				w.cut(w.nodes[0], w.nodes[1], cut)
				w.cut(w.nodes[0], w.nodes[3], cut)
				w.cut(w.nodes[2], w.nodes[1], cut)
			}
			line(true)
			w.pass(200 * sec)
			line(false)
		}},
		{name: "one link is cut", pinned: true, within: 20 * sec, script: func(w *trial) {
			w.cut(w.nodes[0], w.nodes[1], true)
			w.pass(200 * sec)
			w.cut(w.nodes[0], w.nodes[1], false)
		}},
	}
}

func pinnedFaults() []fault {
	isolate := func(d time.Duration) func(*trial) {
		return func(w *trial) {
			w.nodes[0].isolate(true)
			w.pass(d)
			w.nodes[0].isolate(false)
		}
	}
	return []fault{
		{name: "no balancer, down 300 s", pinned: true, needs: rollCall, script: func(w *trial) { w.crash(w.nodes[0], 300*sec) }},
		{name: "no balancer, cut off 300 s", pinned: true, needs: rollCall, script: isolate(300 * sec)},
		{name: "no balancer, clean stop 8 s", pinned: true, within: oneFreeze + 8*sec, script: func(w *trial) { w.stop(w.nodes[0], 6*sec) }},
		{name: "no balancer, clean stop 35 s", pinned: true, script: func(w *trial) { w.stop(w.nodes[0], 33*sec) }},
		{name: "half pinned, clean stops", script: func(w *trial) {
			w.oneAgentIn(2, func(a *agent) { a.pinned = true })
			for i, d := range []time.Duration{6 * sec, 15 * sec, 31 * sec, 62 * sec} {
				w.pass(100 * sec)
				w.stop(w.nodes[i], d)
			}
		}},
		{name: "no balancer, clean stop 120 s", pinned: true, needs: rollCall, script: func(w *trial) { w.stop(w.nodes[0], 120*sec) }},
		{name: "no balancer, wiped for 150 s", pinned: true, needs: rollCall, script: func(w *trial) {
			w.nodes[0].kill()
			w.pass(150 * sec)
			w.nodes[0].id = 99
			w.nodes[0].start()
		}},
		{name: "no balancer, refused, then down", pinned: true, needs: rollCall, script: func(w *trial) {
			w.limited = true
			w.pass(100 * sec)
			w.nodes[0].kill()
			w.limited = false
			w.crash(w.nodes[0], 200*sec)
		}},
		{name: "no balancer, cut off 900 s", pinned: true, needs: rollCall, script: isolate(900 * sec)},
		{name: "single node, stopped 15 min", nodes: 1, pinned: true, needs: freeze, script: func(w *trial) { w.stop(w.nodes[0], 900*sec) }},
	}
}

func clockFaults() []fault {
	stepAll := func(by, lasting time.Duration) func(*trial) {
		return func(w *trial) {
			w.each(func(n *node) { n.skew.Store(int64(by)) })
			w.pass(lasting)
			w.each(func(n *node) { n.skew.Store(0) })
		}
	}
	slow := func(by time.Duration, then func(*trial)) func(*trial) {
		return func(w *trial) {
			w.oneAgentIn(2, func(a *agent) { a.skew, a.scraped = -by, nil })
			w.pass(60 * sec)
			then(w)
		}
	}
	// Clocks that are slow by less than the horizon are waited for, once that has proved steady.
	trailed := func(w *trial) {
		w.trailingFrom = time.Now().UnixMilli()
		w.pass(90 * sec)
		w.stallFor(90 * sec)
	}
	return []fault{
		{name: "all clocks 10 min ahead, 5 s", within: oneFreeze, script: stepAll(10*time.Minute, 5*sec)},
		{name: "all clocks 10 min back, 100 s", within: healthy, script: stepAll(-10*time.Minute, 100*sec)},
		{name: "single node 10 min ahead, 100 s", nodes: 1, within: oneFreeze, script: stepAll(10*time.Minute, 100*sec)},
		{name: "restart 10 min ahead", script: func(w *trial) {
			w.nodes[0].skew.Store(int64(10 * time.Minute))
			w.crash(w.nodes[0], sec)
			w.pass(20 * sec)
			require.False(w.t, w.nodes[0].sender.Ready())
		}},
		{name: "all down, one back 10 min ahead", needs: freeze, script: func(w *trial) {
			w.nodes[0].skew.Store(int64(10 * time.Minute))
			w.blackout(120 * sec)
		}, settle: 10 * sec},
		{name: "half of agents 3 min behind", needs: holds, script: slow(3*time.Minute, func(w *trial) { w.stallFor(90 * sec) })},
		{name: "same, all down 300 s", needs: freeze, script: slow(3*time.Minute, func(w *trial) { w.blackout(300 * sec) })},
		{name: "same, slow replay", needs: holds, settle: 300 * sec, script: slow(3*time.Minute, func(w *trial) {
			w.slowReplay = true
			w.stallFor(300 * sec)
		})},
		{name: "half of agents 60 s behind", needs: holds, script: slow(60*sec, trailed)},
		{name: "half of agents 20 s behind", needs: holds, script: slow(20*sec, trailed)},
		{name: "half of agents 5 s behind", needs: holds, script: slow(5*sec, func(w *trial) { w.stallFor(90 * sec) })},
		{name: "a tenth of agents 3 min ahead", needs: holds, script: func(w *trial) {
			w.oneAgentIn(10, func(a *agent) { a.skew = 3 * time.Minute })
			w.stallFor(90 * sec)
		}},
	}
}

func (f fault) try(t *testing.T, seed uint64) verdict {
	var prepare []func(*cluster)
	if f.prepare != nil {
		prepare = append(prepare, f.prepare)
	}
	c := newCluster(t, cmp.Or(f.nodes, 4), 16, prepare...)
	c.run(healthCheckAge)
	w := &trial{fleet: newFleet(c, seed, 12, *largest*max(f.crowd, 1)), t: t}
	w.pinned = f.pinned
	w.marks = make([]int64, len(w.tenants))
	w.delays = make([]time.Duration, len(w.tenants))
	for p := range policies {
		for i := range w.tenants {
			w.evaluated[p] = append(w.evaluated[p], c.began.UnixMilli()+int64(i)*ruleEvery/int64(len(w.tenants)))
		}
	}
	w.pass(warmUp - healthCheckAge)
	f.script(w)
	end := time.Now()
	w.pass(200*sec + f.settle)
	if w.lastRefusal.After(end) {
		end = w.lastRefusal
	}
	w.catchUp = max(w.lastDelay.Sub(end), 0)
	return w.verdict
}

// TestFaults runs agents of three retry styles through each fault. The weaker
// policies are its controls: they show that the fault would have paged.
// With -v it prints false pages (and windows with points missing) for each policy.
func TestFaults(t *testing.T) {
	for _, f := range slices.Concat(partitionFaults(), intakeFaults(), pinnedFaults(), clockFaults()) {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			var sum verdict
			for seed := range uint64(*seeds) {
				bubble.Test(t, func(t *testing.T) {
					v := f.try(t, seed)
					if seed == 0 && f.firstWithin != 0 {
						require.LessOrEqual(t, v.longest, f.firstWithin, "longest delay")
					}
					for p := range policies {
						sum.falsePages[p] += v.falsePages[p]
						sum.shortWindows[p] += v.shortWindows[p]
					}
					sum.longest, sum.catchUp = max(sum.longest, v.longest), max(sum.catchUp, v.catchUp)
				})
			}
			row := "| " + f.name
			for p := range policies {
				row += fmt.Sprintf(" | %d (%d)", sum.falsePages[p], sum.shortWindows[p])
			}
			t.Logf("%s | %.0f s | %.0f s |", row, sum.longest.Seconds(), sum.catchUp.Seconds())

			require.LessOrEqual(t, sum.catchUp, 120*sec+f.settle, "time to catch up")
			if f.within != 0 {
				require.LessOrEqual(t, sum.longest, f.within, "longest delay")
			}
			if f.beyond {
				require.Positive(t, sum.falsePages[rollCall], "the documentation says that this pages")
				return
			}
			require.Zero(t, sum.falsePages[rollCall], "false pages")
			require.Zero(t, sum.shortWindows[rollCall], "windows evaluated with points missing")
			for p := range f.needs {
				require.Positive(t, sum.falsePages[p], "control %d must page", p)
			}
		})
	}
}
