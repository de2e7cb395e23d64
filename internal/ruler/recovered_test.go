package ruler

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/query"
)

const recoveredAlert = "TidemarkRecovered"

// readReport returns an event for each spell that a report has told an Alertmanager of.
func (w *world) readReport(alertmanager, spells string) (events []event) {
	for line := range strings.Lines(spells) {
		words := strings.SplitN(line, " ", 4)
		if words[0] == "and" || words[1] == "held" {
			continue
		}
		from, _ := time.Parse(time.RFC3339, words[0])
		to, _ := time.Parse(time.RFC3339, words[2])
		ls, err := query.Parser().ParseMetric(words[3])
		assert.NoError(w.t, err)
		events = append(events, event{
			fmt.Sprintf("%s: %s%s", alertmanager, ls.Get("alertname"), labels.NewBuilder(ls).Del("alertname").Labels()),
			fmt.Sprintf("is listed from %s to %s", w.format(from.UnixMilli()), w.format(to.UnixMilli())),
		})
	}
	return events
}

// pagedOrListed writes the spells of the reports as if each had paged, and leaves out all other word of a recovery.
func pagedOrListed(heard string) string {
	listed := regexp.MustCompile(`(.*) is listed from (\w+) to (\w+)`)
	heard = listed.ReplaceAllString(heard, "$1 fires from $2\n$1 resolved at $3")
	return regexp.MustCompile(`.*`+recoveredAlert+`.*\n| {tidemark_recovered=.*`).ReplaceAllString(heard, "")
}

// worldAfterALoss is at 600 s, when partition 1 is recovered. The rules, of partition 0, last ran at 200 s.
// Host a has lost its points until 500 s. Host b has died at 300 s, and host c stops from 621 s to 700 s.
func worldAfterALoss(w *world) *world {
	w.send(`up{host="a"} 0-200=1` + "\n" + `up{host="a"} 500-2000=1` + "\n" + `up{host="b"} 0-300=1`)
	w.send(`up{host="c"} 0-621=1` + "\n" + `up{host="c"} 700-2000=1`)
	for _, host := range []string{"a", "b", "c"} {
		const group = `{name: %s, interval: 10s, rules: [{alert: Dead, expr: 'absent(up{host=%[1]q})'}]}`
		w.load(fmt.Sprintf(group, host), 0)
	}
	w.runTo(200)
	w.elect(0, 9, false)
	w.runTo(600)
	w.recovered[1].Store(time.Now().UnixMilli())
	w.elect(0, 0, false)
	return w
}

func TestAfterALossOnlyTheAbsencesThatGoOnPage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := worldAfterALoss(newWorld(t, "http://a"))
		assert.Regexp(t, `^a: Dead{host="c"} fires from 6[23]\ds\n$`, rulePages(w.runTo(650)), "a new page waits")
		w.restart(1)
		w.elect(0, 1, false)
		pages := w.runTo(690)
		assert.Regexp(t, `Dead{host="b"} fires from 30\ds {tidemark_recovered=`, pages, "a missed page")
		assert.Regexp(t, `Dead{host="a"} is listed from 20\ds to 50\ds`, pages)
		pages += w.runTo(1900)
		assert.NotContains(t, pages, `Dead{host="a"} fires`, "a false page")
		assert.Len(t, regexp.MustCompile(recoveredAlert+`.* (fires|resolved)`).FindAllString(pages, -1), 2)
		assert.Len(t, w.nodes[0].replicas[0].state.Pages("acme"), 1, "only the page of host b is left")
	})
}

// The host never missed a point, but those from 200 s to the recovery are lost.
func TestALongRangeOverLostPointsDoesNotPage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`up{host="a"} 0-200=1` + "\n" + `up{host="a"} 600-2000=1`)
		const few = `count_over_time(up[3m]) < 2 * count_over_time(up[1m]) and count_over_time(up[1h] offset 3m)`
		w.load(`{name: g, interval: 10s, rules: [{alert: Few, expr: '`+few+`'}]}`, 0)
		require.NotContains(t, w.runTo(200), "Few")
		w.elect(0, 9, false)
		w.runTo(600)
		w.recovered[1].Store(time.Now().UnixMilli())
		w.elect(0, 0, false)
		assert.NotContains(t, w.runTo(800), `Few{host="a"} fires`, "a false page")
	})
}

func TestARecoveryHoldsNoPageUnderAWrongDate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := worldAfterALoss(newWorld(t, "http://a"))
		w.recovered[1].Add(365 * 24 * 3_600_000)
		pages := w.runTo(650)
		assert.Regexp(t, `(?s)Dead{host="b"} fires.*Dead{host="c"} fires`, pages)
		assert.NotContains(t, pages+w.runTo(1000), recoveredAlert)
	})
}

// A sender is awaited from 300 s on, for good. Only the rule High can be evaluated early.
func TestAHoldAfterARecoveryKeepsNoFiringPageBackForLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-400=1 400-2000=9` + "\n" + `load{host="b",late="yes"} 0-250=1 250-2000=4`)
		w.loadRules(`{alert: High, expr: load > 5}, {alert: Total, expr: sum(load) > 4}`)
		w.runTo(200)
		w.elect(0, 9, false)
		w.runTo(300)
		w.fail("sender", true)
		w.runTo(600)
		w.resetPartition()
		assert.Contains(t, w.runTo(690), `High{host="a"} fires from 400s`, "a missed page")
		assert.Contains(t, w.runTo(1260), `Total{} fires from 250s`, "a missed page")
	})
}

// The other group reads one whose partition has no leader. There are more spells than a report can name.
func TestAGroupThatCannotCatchUpDelaysTheReportByFiveMinutesAtMost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		for host := range 200 {
			w.send(fmt.Sprintf(`load{host="%d"} 20-40=9`, host))
		}
		w.load(`{name: g, interval: 20s, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.load(`{name: recorder, rules: [{record: one, expr: vector(1)}]}`, 1)
		w.load(`{name: reader, rules: [{alert: Two, expr: one > 1}]}`, 0)
		w.elect(1, 9, false)
		w.runTo(100)
		w.resetPartition()
		require.NotContains(t, w.runTo(390), recoveredAlert)
		assert.Regexp(t, recoveredAlert+`.* fires: .*: High \(200\)\.\n`, w.runTo(410))
	})
}
