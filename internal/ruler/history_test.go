package ruler

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rules"
)

var histories = flag.Uint64("histories", 4, "how many random histories to play with holds and without")

// A history's points change every ten seconds at most, until historyEnd. Its edits and holds are over by then.
const historyEnd = 400

// An editor changes a tenant's rules as people do when they tidy up. A bold one also changes what the rules mean, and moves them in every way.
type editor struct {
	*world
	bold bool
	// missedWindows are the tens of seconds in which the rule was moved after the new group's window, and before the old one's. Neither records that one.
	missedWindows []int64
	// recorder is the name of the group that records peak, and version is in a label of that metric.
	recorder, version int
	byService         bool
	// slow says that the recorder of floor has twice its interval, and raised that some thresholds are higher.
	slow, raised bool
	// lodging says that peak is recorded by a group that has another rule too, and outlasts the move.
	lodging bool
	// split says that the alert Split reads a recorded series, and not the raw one.
	split bool
	notes int
}

// put loads a group. A new one gets an ID with which its windows are between the given seconds of each ten. So recorders see
// each change before their readers do, and it does not matter which of two groups recorded it.
func (e *editor) put(text string, owner int, from, to int64) {
	g, err := rules.Parse([]byte(text))
	require.NoError(e.t, err)
	e.mu.Lock()
	for phase := int64(-1); phase < from*1000 || phase >= to*1000; e.world.version++ {
		phase = g.WindowFrom(e.world.version+2, e.epoch) - e.epoch
	}
	e.mu.Unlock()
	e.load(text, owner)
}

func (e *editor) putRecorder() {
	by := "host"
	if e.byService {
		by = "host, service"
	}
	rule := fmt.Sprintf(`{record: peak, expr: 'max by (%s) (load)', labels: {version: "%d"}}`, by, e.version)
	if e.lodging {
		e.putLodger(rule)
	} else {
		e.put(fmt.Sprintf(`{name: recorder%d, interval: 10s, rules: [%s]}`, e.recorder, rule), e.recorder%partitions, 1, 3)
	}
}

func (e *editor) putLodger(rule string) {
	e.put(`{name: lodger, interval: 10s, rules: [{record: hosts, expr: count(load)}, `+rule+`]}`, 1, 1, 3)
}

// move takes the recording rule to a new group, or to the lodger. It leaves the old one first or last.
func (e *editor) move(lodging, leavesFirst bool) {
	old, wasLodging := fmt.Sprint("recorder", e.recorder), e.lodging
	leave := func() {
		if wasLodging {
			e.putLodger("")
		} else {
			e.delete(old)
		}
	}
	if second := (time.Now().UnixMilli() - e.epoch) / 1000; second%10 == 1 || second%10 == 2 {
		e.missedWindows = append(e.missedWindows, second/10)
	}
	e.recorder++
	e.lodging = lodging && !wasLodging
	if leavesFirst {
		leave()
		time.Sleep(4 * tick)
		e.putRecorder()
	} else {
		e.putRecorder()
		leave()
	}
}

func (e *editor) putFloor() {
	interval := "10s"
	if e.slow {
		interval = "20s"
	}
	e.put(`{name: slow, interval: `+interval+`, query_offset: 40s, rules: [{record: floor, expr: 'min by (service) (load)'}]}`, 1, 1, 3)
}

func (e *editor) putJoins() {
	threshold := 5
	if e.raised {
		threshold = 7
	}
	e.put(fmt.Sprintf(`{name: joins, interval: 10s, rules: [
		{alert: Over, expr: 'load > on (service) group_left ceiling', keep_firing_for: 20s},
		{alert: Alone, expr: 'load > %d unless on (service) ceiling > 5', for: 20s}]}`, threshold), 0, 6, 9)
}

func (e *editor) putReaders() {
	split := `max by (host) (load) > 7`
	if e.split {
		split = `highest > 7`
	}
	e.put(fmt.Sprintf(`{name: readers, interval: 10s, rules: [
		{alert: Peak, expr: peak > 5, for: 10s, labels: {version: any, service: any}},
		{alert: Total, expr: sum(peak) > 22},
		{alert: Miscounted, expr: sum(peak) != sum(load)},
		{alert: Twice, expr: count(peak) != count(load)},
		{alert: NoPeak, expr: absent(peak)},
		{alert: Crowded, expr: 'max by (host) (load > on (host) peak - 1) > 8'},
		{alert: Split, expr: '%s'},
		{alert: Never%d, expr: load > 100}]}`, split, e.notes), 1, 6, 9)
}

func (e *editor) putAll() {
	e.putRecorder()
	e.putFloor()
	e.put(`{name: chain, interval: 10s, rules: [{record: doubled, expr: 2 * floor}]}`, 0, 3, 5)
	e.putReaders()
	e.putJoins()
	e.put(`{name: limited, interval: 10s, limit: 2, rules: [{alert: Idle, expr: 'sum_over_time(load[20s]) < 80', for: 20s}]}`, 1, 6, 9)
	e.put(`{name: floors, interval: 10s, rules: [{alert: Floor, expr: floor > 4}, {alert: Doubled, expr: doubled > 10}]}`, 0, 6, 9)
	if e.bold {
		e.putLodger("")
	}
}

// edit makes one of the edits, and says which.
func (e *editor) edit(r *rand.Rand) string {
	kinds := 5
	if e.bold {
		kinds = 9
	}
	switch r.IntN(kinds) {
	case 0:
		e.version++
		e.putRecorder()
		return "relabel"
	case 1:
		e.byService = !e.byService
		e.putRecorder()
		return "regroup"
	case 2:
		e.move(false, false)
		return "rename"
	case 7, 8:
		lodging, leavesFirst, relabel := r.IntN(3) == 0, r.IntN(2) == 0, r.IntN(2)
		e.version += relabel
		e.move(lodging, leavesFirst)
		return fmt.Sprintf("move (to the lodger: %t, leaves first: %t, new labels: %d)", e.lodging, leavesFirst, relabel)
	case 5:
		e.slow = !e.slow
		e.putFloor()
		return "change an interval"
	case 6:
		e.raised = !e.raised
		e.putJoins()
		return "change a threshold"
	case 3:
		e.split = !e.split
		if e.split {
			e.put(`{name: split, interval: 10s, rules: [{record: highest, expr: 'max by (host) (load)'}]}`, 0, 1, 3)
		}
		e.putReaders()
		return "split"
	}
	e.notes++
	e.putReaders()
	return "add an alert"
}

func (e *editor) sendRandomPoints(r *rand.Rand) {
	for _, series := range []string{
		`load{host="a",service="web"}`, `load{host="b",service="web",late="yes"}`, `load{host="c",service="db"}`, `load{host="d",service="db",late="yes"}`,
		`ceiling{service="web"}`, `ceiling{service="db",late="yes"}`,
	} {
		for from := 0; from < historyEnd; {
			to := min(historyEnd, from+10*(1+r.IntN(6)))
			series += fmt.Sprintf(" %d-%d=%d", from, to, 1+r.IntN(9))
			from = to
		}
		e.send(series + fmt.Sprintf(" %d-%d=1", historyEnd, 3*historyEnd))
	}
}

// requireMiscountsOnlyInMissedWindows lets the alert Miscounted start only in such a window, and end only in the next.
func (e *editor) requireMiscountsOnlyInMissedWindows(pages, story []string) {
	for _, page := range pages {
		var second int64
		if _, err := fmt.Sscanf(page, "a: Miscounted{} fires from %ds", &second); err == nil {
			require.Contains(e.t, e.missedWindows, second/10, "%s%q", page, story)
		} else if _, err := fmt.Sscanf(page, "a: Miscounted{} resolved at %ds", &second); err == nil {
			require.Contains(e.t, e.missedWindows, second/10-1, "%s%q", page, story)
		} else {
			require.NotContains(e.t, page, "Miscounted", "%q", story)
		}
	}
}

// playHistory returns the pages and the recorded points, and what was done. The seed alone decides
// the points and the edits.
func playHistory(t *testing.T, seed uint64, bold, holds bool) (outcome string, story []string) {
	bubble.Test(t, func(t *testing.T) {
		r, troubles := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
		e := &editor{world: newWorld(t, "http://a"), bold: bold}
		e.sendRandomPoints(r)
		e.putAll()
		var pages string
		for second := 70; second < historyEnd; second += 1 + r.IntN(20) {
			pages += e.runTo(second)
			switch what := []string{"sender", "sender", "agents", "election", "", ""}[troubles.IntN(6)]; {
			case !holds || what == "":
			case what == "election":
				e.elect(troubles.IntN(partitions), troubles.IntN(nodes), false)
			default:
				failing := troubles.IntN(3) > 0
				e.fail(what, failing)
				story = append(story, fmt.Sprintf("%ds: %s %t", second, what, failing))
			}
			if r.IntN(4) == 0 {
				story = append(story, fmt.Sprintf("%ds: %s", second, e.edit(r)))
			}
		}
		e.fail("sender", false)
		e.fail("agents", false)
		lines := slices.Collect(strings.Lines(rulePages(pages + e.runTo(2*historyEnd))))
		alertOf := func(line string) string { return line[:strings.Index(line, "}")] }
		slices.SortStableFunc(lines, func(a, b string) int { return cmp.Compare(alertOf(a), alertOf(b)) })
		e.requireMiscountsOnlyInMissedWindows(lines, story)
		outcome = strings.Join(lines, "") + e.points(`{__name__=~"floor|doubled|peak"}`)
	})
	return outcome, story
}

// The rules have joins, a limit, a query_offset and a chain of recorders, and are edited as they run.
func TestAHoldChangesOnlyWhenAPageIsSent(t *testing.T) {
	t.Parallel()
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareHistories(t, seed, false) })
	}
}

// The edits also change thresholds and intervals, and move a recording rule to a new or a running group, in either order.
func TestAHoldChangesNothingInWhenAnEditTakesEffect(t *testing.T) {
	t.Parallel()
	for seed := range *histories / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareHistories(t, seed, true) })
	}
}

func compareHistories(t *testing.T, seed uint64, bold bool) {
	t.Parallel()
	want, edits := playHistory(t, seed, bold, false)
	require.Contains(t, want, "resolved")
	require.Empty(t, regexp.MustCompile("(Twice|NoPeak).*").FindAllString(want, -1), "without a hold, after %q", edits)
	got, story := playHistory(t, seed, bold, true)
	require.Equal(t, want, got, "%q", story)
}
