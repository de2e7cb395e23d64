package ruler

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
)

// ordinaryRules are alerts as teams write them. Each fires for a host that has died, or for one that fails requests.
var ordinaryRules = []string{
	`{alert: A, expr: 'absent_over_time(requests{host="a"}[30s])'}`,
	`{alert: A, expr: 'absent_over_time(requests{host="a"}[30s])', keep_firing_for: 5m}`,
	`{alert: A, expr: 'absent_over_time(requests{host="a"}[30s] offset 4m)'}`,
	`{alert: A, expr: 'count_over_time(requests[5m]) < 55', for: 30s}`,
	`{alert: A, expr: 'sum by (host) (rate(requests[1m])) < 0.6'}`,
	`{alert: A, expr: '(sum(rate(requests{host="a"}[30s])) or vector(0)) == 0'}`,
	`{alert: A, expr: 'rate(requests[1m]) < 0.6 * rate(requests[1m] offset 3m)'}`,
	`{alert: A, expr: 'time() - timestamp(requests) > 30'}`,
	`{alert: A, expr: 'absent(host:requests:rate30s{host="a"})'}`,
	`{alert: A, expr: 'avg_over_time(all:requests:rate30s[2m]) < 1.6'}`,
	`{alert: B, expr: 'rate(errors[30s]) > 0.5'}`,
	`{alert: B, expr: 'rate(errors[30s]) / rate(requests[30s]) > 0.5', for: 3m}`,
	`{alert: B, expr: 'host:errors:rate30s / host:requests:rate30s > 0.5', for: 1m}`,
}

const ordinaryRecorders = `{name: r, interval: 10s, rules: [
	{record: 'host:requests:rate30s', expr: 'sum by (host) (rate(requests[30s]))'},
	{record: 'host:errors:rate30s', expr: 'sum by (host) (rate(errors[30s]))'},
	{record: 'all:requests:rate30s', expr: 'sum(host:requests:rate30s) or vector(0)'}]}`

// A holeStory has two SDKs, which export every five seconds. Their points from 600 s to holeEnd are missing. Host a
// dies, or else fails its requests, from badFrom to badTo.
type holeStory struct {
	rule                    string
	holeEnd, badFrom, badTo int
	// lost says that a recovery made the hole, and held that a silent source holds the tenant after an outage.
	lost, held, newLeader bool
}

// play returns what the Alertmanager hears. Without the hole, nothing happens to Tidemark.
func (s holeStory) play(t *testing.T, withHole bool) (heard string) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		for _, host := range []string{"a", "b"} {
			requests, errors := 0.0, 0.0
			for second := -300; second < 1900; second += 5 {
				bad := host == "a" && s.badFrom <= second && second < s.badTo
				if requests += 5; bad {
					errors += 5
				}
				if (withHole && 600 <= second && second < s.holeEnd) || (bad && strings.Contains(s.rule, "alert: A")) {
					continue
				}
				for name, value := range map[string]float64{"requests": requests, "errors": errors} {
					ls := model.FromStrings("__name__", name, "host", host, "otel_scope_name", "s")
					w.store(w.sent, ls, w.epoch+int64(second)*1000, value)
				}
			}
		}
		w.load(ordinaryRecorders, 1)
		w.runTo(200)
		w.load(`{name: g, interval: 10s, labels: {team: t}, rules: [`+s.rule+`]}`, 0)
		heard = w.runTo(600)
		switch {
		case withHole && s.lost:
			w.elect(0, 9, false)
			w.elect(1, 9, false)
			heard += w.runTo(s.holeEnd)
			w.recovered[1].Store(time.Now().UnixMilli())
			w.elect(0, 0, false)
			w.elect(1, 1, false)
		case withHole:
			w.fail("sender", true)
			heard += w.runTo(s.holeEnd + 20)
			w.fail("source", s.held)
			w.fail("only silent series", s.held)
			if s.held {
				heard += w.runTo(s.holeEnd + 400)
			}
			if s.newLeader {
				w.elect(0, 2, false)
			}
			w.fail("sender", false)
		}
		heard += w.runTo(1800)
	})
	return heard
}

// The oracle is the same story without the hole. No page is added to it, and no alert ends early. A page that it has is
// sent if its breach outlasts the doubt, and is named in a report of its team's otherwise.
func TestAHoleAddsNoPageAndLosesNone(t *testing.T) {
	t.Parallel()
	fires := regexp.MustCompile(`(?m)^a: [AB]{.*} fires`)
	for seed := range *histories * uint64(len(ordinaryRules)) / 4 {
		r := rand.New(rand.NewPCG(seed, 0))
		s := holeStory{
			rule: ordinaryRules[seed%uint64(len(ordinaryRules))], holeEnd: 640 + 5*r.IntN(40),
			lost: r.IntN(3) == 0, held: r.IntN(3) == 0, newLeader: r.IntN(2) == 0,
		}
		// A breach that lies wholly in the hole leaves no trace.
		switch s.badFrom = 400 + r.IntN(600); r.IntN(3) {
		case 0:
			s.badTo = max(s.badFrom, s.holeEnd) + 240
		case 1:
			s.badTo = 2000
		}
		truth, heard := s.play(t, false), s.play(t, true)
		story := fmt.Sprintf("seed %d: %+v\n%s", seed, s, heard)
		want, got := fires.FindAllString(truth, -1), fires.FindAllString(heard, -1)
		require.Subset(t, want, got, "a false page in %s", story)
		if !s.lost {
			require.LessOrEqual(t, len(got), len(want), "a page is repeated in %s", story)
		}
		if len(got) < len(want) {
			require.NotRegexp(t, `[AB]{.*} fires .*\n$`, rulePages(truth), "a lasting breach is not paged in %s", story)
			require.Regexp(t, `(Gap|Recovered){.*team="t".*} fires`, heard, "a page is lost in %s", story)
		}
		reports := regexp.MustCompile(`(Gap|Recovered){.*} fires`).FindAllString(heard, -1)
		require.Len(t, regexp.MustCompile(`(Gap|Recovered){.*} resolved`).FindAllString(heard, -1), len(reports), story)
	}
}

// The host dies at 700 s, just after a loss. The report fires from then until the page takes over.
func TestAReportStandsForAHeldPageUntilThatIsSent(t *testing.T) {
	s := holeStory{rule: `{alert: A, expr: 'count_over_time(requests{host="a"}[10m]) < 100 or absent(requests{host="a"})'}`}
	s.holeEnd, s.badFrom, s.badTo, s.lost = 660, 700, 2000, true
	heard := s.play(t, true)
	assert.Regexp(t, recoveredAlert+`{host="a", .*team="t", tidemark_alert="A"} fires`, heard)
	assert.Regexp(t, recoveredAlert+`{.*} resolved`, heard)
	assert.Regexp(t, `A{host="a", team="t"} fires`, heard)
}

// No window of the group is due during the hold, and its leader changes before the next.
func TestAGroupWithALongIntervalKnowsOfAnOutageBetweenItsWindows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.load(`{name: g, interval: 10m, rules: [{alert: Few, expr: 'count_over_time(load[10m]) < 580'}]}`, 0)
		w.runTo(700)
		from := int(w.nodes[0].replicas[0].state.Group(1).Next-w.epoch)/1000 + 60
		w.runTo(from)
		w.send(fmt.Sprintf(`load{otel_scope_name="s"} %d-%d=1 %d-4000=1`, from-700, from, from+50))
		w.fail("sender", true)
		w.runTo(from + 140)
		w.fail("sender", false)
		w.elect(0, 2, false)
		pages := w.runTo(from + 1300)
		assert.NotContains(t, pages, "Few{")
		assert.Contains(t, pages, gapAlert)
	})
}

// The host fails its requests from before the gap until long after it. The alert with the longest "for" comes to fire in it.
func TestAGapNeitherEndsAnAlertNorRestartsItsFor(t *testing.T) {
	for _, rule := range ordinaryRules[len(ordinaryRules)-3:] {
		s := holeStory{rule: rule, holeEnd: 700, badFrom: 470, badTo: 1100}
		heard := regexp.MustCompile(`.*`+gapAlert+`.*\n`).ReplaceAllString(s.play(t, true), "")
		assert.Equal(t, rulePages(s.play(t, false)), rulePages(heard), rule)
	}
}

// The SDK drops ten seconds of points. Soon afterwards its orders of six hours are really too few.
func TestAShortGapHoldsALongRangeOnlyBriefly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`orders{otel_scope_name="s"} 0-100=1 100-600=0 610-2000=0`)
		w.load(`{name: g, interval: 10s, rules: [{alert: Idle, expr: 'max_over_time(orders[10m]) < 1 and sum_over_time(orders[6h]) < 200'}]}`, 0)
		w.runTo(600)
		w.fail("sender", true)
		w.runTo(630)
		w.fail("sender", false)
		assert.Contains(t, w.runTo(1260), `Idle{otel_scope_name="s"} fires`)
	})
}

// A breach of a day's range lasts, after a recovery, or while Tidemark refuses the SDK every ten minutes.
func TestNoPageIsHeldForMuchOverTwoHours(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			for second := int64(0); second < 10_000; second += 30 {
				if lost || second%600 < 480 {
					w.store(w.sent, model.FromStrings("__name__", "orders", "otel_scope_name", "s"), w.epoch+second*1000, 0)
				}
			}
			w.runTo(400)
			w.load(`{name: g, interval: 5m, rules: [{alert: Idle, expr: 'sum(sum_over_time(orders[1d])) < 1 and on() vector(time()) > `+
				fmt.Sprint(w.epoch/1000+600)+`'}]}`, 0)
			heard, pagedAt := "", 0
			for end := 600; end < 10_000 && pagedAt == 0; end += 600 {
				heard += w.runTo(end - 140)
				w.fail("sender", !lost)
				heard += w.runTo(end + 20)
				w.fail("sender", false)
				if lost && end == 600 {
					w.recovered[1].Store(time.Now().UnixMilli())
				}
				if strings.Contains(heard, "a: Idle{} fires") {
					pagedAt = end
				}
			}
			assert.Regexp(t, `tidemark_alert="Idle"} fires`, heard)
			assert.InDelta(t, 8400, pagedAt, 600, "lost: %v", lost)
		})
	}
}

// The SDK's side of a ratio has a gap from 600 s to 700 s. From 1000 s it really is low.
func TestARatioIsHeldOnlyIfTheGapIsOnOneSide(t *testing.T) {
	const ratio = `{name: g, interval: 10s, rules: [{alert: Low, expr: 'sum(sum_over_time(ok[2m])) / %s < 0.9'},
		{alert: High, expr: 'sum(sum_over_time(failed[2m])) / sum(sum_over_time(ok[2m])) > 0.1'}]}`
	for _, expr := range []string{"sum(sum_over_time(asked[2m]))", "sum(sum_over_time(all:asked:last[2m]))"} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send("asked 0-2000=1\n" + `ok{otel_scope_name="s"} 0-600=1 700-1000=1 1000-2000=0` + "\n" +
				`failed{otel_scope_name="s"} 690-2000=1`)
			w.load(`{name: r, interval: 1s, rules: [{record: 'all:asked:last', expr: sum(asked)}]}`, 1)
			w.runTo(200)
			w.load(fmt.Sprintf(ratio, expr), 0)
			w.runTo(600)
			w.fail("sender", true)
			w.runTo(720)
			w.fail("sender", false)
			pages := w.runTo(760)
			assert.Regexp(t, `a: High{} fires from (69|70)\ds`, pages, "a new series of errors is no evidence")
			assert.NotContains(t, pages+w.runTo(1000), "Low{} fires")
			assert.Contains(t, w.runTo(1100), "Low{} fires from 10")
		})
	}
}

// With all its points the probe's average is never under 0.87, and the difference is always 120.
func TestAnAverageOrAnOffsetThatReadsTheGapOfAnSDKOrARecoveryDoesNotPage(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.exportValues(dropping(func(s int) float64 { return stepAt(660, 1, 0)(s) + stepAt(690, 0, 1)(s) }), "__name__", "probe")
			w.exportValues(dropping(func(s int) float64 { return float64(s + 100) }), "__name__", "jobs")
			w.load(`{name: r, interval: 10s, rules: [{record: mean, expr: 'avg_over_time(probe[4m])'}, {alert: Flaky, expr: mean < 0.86}]}`, 1)
			w.load(`{name: g, interval: 10s, rules: [{alert: Flaky, expr: 'avg_over_time(probe[4m]) < 0.86'}, {alert: Surge, expr: 'jobs - jobs offset 2m > 150'},
				{alert: Down, expr: 'min_over_time(probe[4m]) < 1'}]}`, 0)
			w.runTo(600)
			if isLost {
				w.runTo(650)
				w.recovered[0].Store(w.epoch + 650_000)
			} else {
				w.cutSenderBetween(600, 670)
			}
			heard := w.runTo(1100)
			assert.Contains(t, heard, "a: Down{")
			assert.NotRegexp(t, "a: (Flaky|Surge){", heard)
		})
	}
}
