package ruler

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
)

var oracleSeeds = flag.Uint64("owed.seeds", 3, "how many random histories to play with and without faults of recorders")

// A play is one run of a history, with its faults or without them.
type play struct {
	*world
	faulty bool
	heard  string
}

// until lets time pass.
func (p *play) until(second int) { p.heard += p.runTo(second) }

// fault puts something out of order or mends it, if this is the run with faults.
func (p *play) fault(what string, failing bool) {
	p.note("%s fails: %t", what, failing)
	p.fail(what, failing && p.faulty)
}

// note logs a part of the history, for whoever has to trace a difference.
func (p *play) note(format string, args ...any) {
	if p.faulty {
		p.t.Log(p.format(time.Now().UnixMilli()), fmt.Sprintf(format, args...))
	}
}

// checkFaultsOnlyDelay plays a history with and without its faults, which must have ended by its end. Both runs must
// give the same pages, with the same starts and ends, and the same recorded points. Of ALERTS, only those that a rule
// reads wait for room, and that is so for the alert Weekly. It returns the pages.
func checkFaultsOnlyDelay(t *testing.T, history func(*play)) string {
	run := func(faulty bool) (pages, points string) {
		bubble.Test(t, func(t *testing.T) {
			p := &play{world: newWorld(t, "http://a"), faulty: faulty}
			history(p)
			ofTidemark := func(l string) bool {
				return !strings.HasPrefix(l, "a: ") || strings.HasPrefix(l, "a: Tidemark")
			}
			pages = strings.Join(slices.DeleteFunc(slices.Sorted(strings.Lines(p.heard)), ofTidemark), "")
			p.lock.Lock()
			clear(p.sent)
			p.lock.Unlock()
			points = p.points(`{__name__=~"[a-z].*"}`) + p.points(`ALERTS{alertname="Weekly"}`)
			for _, r := range p.nodes[0].replicas {
				for _, lane := range r.state.Groups() {
					assert.True(t, lane.IsMain(), "a lane of group %d has not rejoined it", lane.Of)
				}
			}
		})
		return pages, points
	}
	wantPages, wantPoints := run(false)
	pages, points := run(true)
	assert.Equal(t, wantPages, pages, "the pages differ")
	assert.Equal(t, wantPoints, points, "the points differ")
	return pages
}

// Queries of costly can be set aside, a range of a week needs a block, and any new series can lack room. The metric
// calm has one series from the start, so no fault touches the rules that read only that.
var (
	eachRecorders = []string{
		`{record: each, expr: 'max by (host) (costly)'}`,
		`{record: each, expr: 'min by (host) (costly) + 1'}`,
		`{record: each, expr: 'max by (host) (costly)', labels: {team: ops}}`,
	}
	// mixedRules surround the recorder of each, while that is in their group. The first reads a later rule.
	mixedRules = [2]string{
		`{record: previous, expr: 'sum(tally) + 0 * count(costly)'}, {record: free, expr: calm}, `,
		`{record: weekly, expr: 'last_over_time(load[1w])'}, {record: tally, expr: time() % 1000 + 0 * calm},
		{alert: Own, expr: sum(each) > 12}, {alert: Host, expr: each > 5, for: 20s},
		{record: free_total, expr: sum(free)},
		{alert: Weekly, expr: 'last_over_time(load[1w]) > 5'},
		{alert: Both, expr: 'count(ALERTS{alertname="Weekly"}) > 1'}`,
	}
	// Each edit chooses one of the optionalRules, so that a rule comes to read another lane, or ceases to.
	optionalRules = []string{
		``, `, {record: extra, expr: sum(calm)}`, `, {record: extra, expr: sum(weekly)}`,
		`, {record: extra, expr: sum(each) + sum(weekly)}`,
	}
	recorderFaults = []string{"headroom", "headroom", "bug-in-engine", "kernels", "block", "bucket"}
	// outages hold every rule.
	outages = []string{"agents", "writes", "log", "acks"}
)

// A randomHistory edits and moves rules amid faults.
type randomHistory struct {
	*play
	*rand.Rand
	// home is the group that records each: mixed if it is 0, and otherwise one that has nothing else.
	home, homes int
	// faults are those to choose from.
	faults []string
}

func (h *randomHistory) choose(options []string) string { return options[h.IntN(len(options))] }

func (h *randomHistory) sendHosts(metric string) {
	for host := range 3 {
		line := fmt.Sprintf(`%s{host="%d"}`, metric, host)
		if host == 1 && slices.Contains(h.faults, "sender") {
			line = fmt.Sprintf(`%s{host="%d",late="yes"}`, metric, host)
		}
		for at, end := host*(60+h.IntN(100)), 350+h.IntN(200); at < end; {
			next := at + 40 + h.IntN(120)
			line += fmt.Sprintf(" %d-%d=%d", at, next, 1+8*h.IntN(2))
			at = next
		}
		h.send(line)
	}
}

func (h *randomHistory) putMixed() {
	each := ""
	if h.home == 0 {
		each = h.choose(eachRecorders) + ", "
	}
	optional, interval := h.choose(optionalRules), h.choose([]string{"20s", "20s", "30s"})
	h.note("mixed, every %s: %s%s", interval, each, optional)
	rules := mixedRules[0] + each + mixedRules[1] + optional
	h.load(fmt.Sprintf(`{name: mixed, interval: %s, rules: [%s]}`, interval, rules), 0)
}

func (h *randomHistory) putHome() {
	if h.home == 0 {
		h.putMixed()
		return
	}
	each, interval := h.choose(eachRecorders), h.choose([]string{"10s", "20s", "1m"})
	h.note("g%d, every %s: %s", h.home, interval, each)
	h.load(fmt.Sprintf(`{name: g%d, interval: %s, rules: [%s]}`, h.home, interval, each), h.home%2)
}

func (h *randomHistory) putReader() {
	h.load(fmt.Sprintf(`{name: reader, interval: 20s, rules: [
		{alert: Total, expr: total > %d}, {alert: Mean, expr: 'avg_over_time(each[3m]) > 6'},
		{alert: Each, expr: each > 5},
		{alert: Missing, expr: 'costly offset 2m unless on (host) each offset 2m', for: 70s},
		{alert: Few, expr: 'count(each) < 2'}, {record: free_again, expr: sum(free_total)}]}`, 10+5*h.IntN(3)), 1)
}

func (h *randomHistory) move() {
	old := h.home
	if h.homes++; old != 0 && h.IntN(2) == 0 {
		h.home = 0
	} else {
		h.home = h.homes
	}
	h.putHome()
	if old == 0 {
		h.putMixed()
	} else {
		h.delete(fmt.Sprint("g", old))
	}
}

// checkFreeRulesAreOnTime allows for the lateness, an interval of each of two groups, and a handover to a slow group.
func (h *randomHistory) checkFreeRulesAreOnTime() {
	h.lock.Lock()
	defer h.lock.Unlock()
	points := h.recorded[string(model.FromStrings("__name__", "free_again"))]
	require.NotEmpty(h.t, points)
	age := time.Since(time.UnixMilli(points[len(points)-1].T))
	require.Less(h.t, age, (15+20+30+60)*time.Second, "a rule waits for one that it does not read")
}

func (h *randomHistory) run() {
	h.sendHosts("costly")
	h.sendHosts("load")
	h.send(`calm 0-700=1`)
	h.putMixed()
	h.load(`{name: middle, interval: 30s, rules: [{record: total, expr: sum(each)}]}`, 0)
	h.putReader()
	for at := 100; at < 550; at += 10 + h.IntN(40) {
		h.until(at)
		if slices.Equal(h.faults, recorderFaults) {
			h.checkFreeRulesAreOnTime()
		}
		switch action, p, node := h.IntN(12), h.IntN(partitions), h.IntN(nodes); {
		case action == 0:
			h.putHome()
		case action == 1:
			h.putMixed()
		case action == 2:
			h.putReader()
		case action == 3:
			h.move()
		case action == 4 && h.faulty:
			h.elect(p, node, false)
		case action == 5 && h.faulty:
			h.restart(node)
		case action > 5:
			h.fault(h.choose(h.faults), h.IntN(3) > 0)
		}
	}
	for _, what := range h.faults {
		h.fault(what, false)
	}
	h.until(1900)
}

func TestFaultsOfRecordersOnlyDelayPages(t *testing.T) {
	for seed := range *oracleSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			faults := recorderFaults
			if seed%3 == 2 {
				faults = slices.Concat(faults, outages)
			}
			pages := checkFaultsOnlyDelay(t, func(p *play) {
				(&randomHistory{play: p, Rand: rand.New(rand.NewPCG(seed, 1)), faults: faults}).run()
			})
			assert.NotEmpty(t, pages)
		})
	}
}

func TestFaultsOfRecordersOnlyDelayPagesBeforeAnUpgradeIsFinalized(t *testing.T) {
	assert.NotEmpty(t, checkFaultsOnlyDelay(t, func(p *play) {
		p.unfinalized.Store(true)
		p.unanchored.Store(true)
		(&randomHistory{play: p, Rand: rand.New(rand.NewPCG(0, 3)), faults: recorderFaults}).run()
	}))
}

// While the sender of one host is held, the other hosts are evaluated early, in every lane.
func TestFaultsOfRecordersBesideAHeldSenderOnlyDelayPages(t *testing.T) {
	faults := slices.Concat(recorderFaults, []string{"sender", "sender", "sender"})
	for seed := range *oracleSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			assert.NotEmpty(t, checkFaultsOnlyDelay(t, func(p *play) {
				(&randomHistory{play: p, Rand: rand.New(rand.NewPCG(seed, 2)), faults: faults}).run()
			}))
		})
	}
}

// The recorder of each moves three times while it owes its windows, and changes its labels with the last two moves.
func TestASeriesEndsAtTheSameTimeIfItsRuleMovesTwiceInADebt(t *testing.T) {
	checkFaultsOnlyDelay(t, func(p *play) {
		(&randomHistory{play: p, Rand: rand.New(rand.NewPCG(4, 1)), faults: recorderFaults}).run()
	})
}
