package ruler

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/ruler/rules"
)

var histories = flag.Uint64("histories", 4, "how many random histories to play with holds and without")

// A history's points change every ten seconds at most, until historyEnd. Its edits and holds are over by then.
const historyEnd = 400

// An editor changes a tenant's rules as people do when they tidy up: the alerts mean the same after each edit.
type editor struct {
	*world
	// recorder is the name of the group that records peak, and version is in a label of that metric.
	recorder, version     int
	byService, relabelled bool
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
	e.put(fmt.Sprintf(`{name: recorder%d, interval: 10s, rules: [{record: peak, expr: 'max by (%s) (load)', labels: {version: "%d"}}]}`,
		e.recorder, by, e.version), e.recorder%partitions, 1, 3)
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
		{alert: NoPeak, expr: absent(peak)},
		{alert: Crowded, expr: 'max by (host) (load > on (host) peak - 1) > 8'},
		{alert: Split, expr: '%s'},
		{alert: Never%d, expr: load > 100}]}`, split, e.notes), 1, 6, 9)
}

func (e *editor) putAll() {
	e.putRecorder()
	e.put(`{name: slow, interval: 10s, query_offset: 40s, rules: [{record: floor, expr: 'min by (service) (load)'}]}`, 1, 1, 3)
	e.put(`{name: chain, interval: 10s, rules: [{record: doubled, expr: 2 * floor}]}`, 0, 3, 5)
	e.putReaders()
	e.put(`{name: joins, interval: 10s, rules: [
		{alert: Over, expr: 'load > on (service) group_left ceiling', keep_firing_for: 20s},
		{alert: Alone, expr: 'load > 5 unless on (service) ceiling > 5', for: 20s}]}`, 0, 6, 9)
	e.put(`{name: limited, interval: 10s, limit: 2, rules: [{alert: Idle, expr: 'sum_over_time(load[20s]) < 80', for: 20s}]}`, 1, 6, 9)
	e.put(`{name: floors, interval: 10s, rules: [{alert: Floor, expr: floor > 4}, {alert: Doubled, expr: doubled > 10}]}`, 0, 6, 9)
}

// edit makes one of the edits, and says which.
func (e *editor) edit(kind int) string {
	if kind == 2 && e.relabelled {
		kind = 4 // A group that is renamed while it finishes older labels is bug W18, which has a test of its own.
	}
	e.relabelled = e.relabelled || kind < 2
	switch kind {
	case 0:
		e.version++
		e.putRecorder()
		return "relabel"
	case 1:
		e.byService = !e.byService
		e.putRecorder()
		return "regroup"
	case 2:
		e.recorder++
		e.putRecorder()
		e.delete(fmt.Sprint("recorder", e.recorder-1))
		return "rename"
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

// playHistory returns the pages and the points of the rules that are never edited, and what was done. The seed alone decides
// the points and the edits.
func playHistory(t *testing.T, seed uint64, holds bool) (outcome string, story []string) {
	bubble.Test(t, func(t *testing.T) {
		r, troubles := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
		e := &editor{world: newWorld(t, "http://a")}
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
				story = append(story, fmt.Sprintf("%ds: %s", second, e.edit(r.IntN(5))))
			}
		}
		e.fail("sender", false)
		e.fail("agents", false)
		lines := slices.Collect(strings.Lines(rulePages(pages + e.runTo(2*historyEnd))))
		alertOf := func(line string) string { return line[:strings.Index(line, "}")] }
		slices.SortStableFunc(lines, func(a, b string) int { return cmp.Compare(alertOf(a), alertOf(b)) })
		outcome = strings.Join(lines, "") + e.points(`{__name__=~"floor|doubled"}`)
	})
	return outcome, story
}

// The rules have joins, a limit, a query_offset and a chain of recorders, and are edited as they run.
func TestAHoldChangesOnlyWhenAPageIsSent(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			want, edits := playHistory(t, seed, false)
			require.Contains(t, want, "resolved")
			require.NotRegexp(t, "Miscounted|NoPeak", want, "without a hold, after %q", edits)
			got, story := playHistory(t, seed, true)
			require.Equal(t, want, got, "%q", story)
		})
	}
}
