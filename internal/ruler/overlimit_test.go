package ruler

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// bulkyAlert is a rule of which about 85 alerts fit in a result.
func bulkyAlert(name, expr string) string {
	return fmt.Sprintf(`{alert: %s, expr: '%s', annotations: {a: '{{ range 100 }}%s{{ end }}'}}`, name, expr, strings.Repeat("~", 980))
}

func (w *world) runWithoutBulkTo(second int) string {
	return strings.ReplaceAll(w.runTo(second), strings.Repeat("~", 980), "")
}

func TestARuleWithTooManyAlertsSendsThoseThatFitAndANotice(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`errors{pod="z"} 0-600=1`)
		for pod := range 120 {
			w.send(fmt.Sprintf(`errors{pod="%d"} 50-110=1`, pod))
		}
		w.load(`{name: g, interval: 1m, rules: [`+bulkyAlert("Failing", "errors")+`]}`, 0)
		assert.Contains(t, w.runWithoutBulkTo(40), `Failing{pod="z"} fires`)
		// After the hold, the rule is over the limit for one window of many, and so only for a moment.
		w.fail("agents", true)
		w.runTo(200)
		w.fail("agents", false)
		pages := w.runWithoutBulkTo(230)
		sent := strings.Count(pages, "a: Failing{")
		assert.Greater(t, sent, 80)
		assert.NotContains(t, pages, `Failing{pod="z"}`, "an alert has made way for new ones")
		assert.Regexp(t, fmt.Sprintf(`%s.* fires .*Failing: .* %d new`, "TidemarkRuleOverLimit", 120-sent), pages)
	})
}

func TestLargeRulesSilenceNoOtherRuleOfTheirGroup(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.tenant.Settings.MaxAlertStateBytes = 1 << 30
		for pod := range 60 {
			w.send(fmt.Sprintf(`errors{pod="%d"} 0-100=1`, pod))
		}
		const restless = "errors + time()"
		w.load(fmt.Sprintf(`{name: g, interval: 10s, rules: [%s, %s, %s, {alert: Small, expr: count(errors)}]}`,
			bulkyAlert("First", restless), bulkyAlert("Second", restless), bulkyAlert("Third", restless)), 0)
		pages := w.runWithoutBulkTo(35)
		for name, want := range map[string]int{"First": 60, "Second": 60, "Third": 60, "Small": 1, "TidemarkRuleOverLimit": 1} {
			assert.Equal(t, want, strings.Count(pages, "a: "+name+"{"), name)
		}
	})
}

func TestAQueryLimitRaisesANoticeAndLeavesNoHole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`costly 0-80=1 80-100=9 100-700=1`)
		w.load(`{name: recorder, interval: 10s, rules: [{record: total, expr: sum(costly)}]}`, 0)
		w.load(`{name: alerter, interval: 10s, rules: [{alert: Direct, expr: costly > 100}]}`, 0)
		w.load(`{name: reader, interval: 10s, rules: [{alert: Gap, expr: 'absent_over_time(total[20s])'}, {alert: High, expr: total > 5}]}`, 1)
		w.runTo(60)
		w.fail("series", true)
		pages := w.runTo(150)
		assert.Regexp(t, `TidemarkRuleOverLimit{rule_group="recorder".* fires .*total: .*max_query_series`, pages)
		assert.Regexp(t, `TidemarkRuleOverLimit{rule_group="alerter".* fires .*Direct: .*max_query_series`, pages)
		w.fail("series", false)
		pages += w.runTo(600)
		assert.Contains(t, pages, "High{} fires")
		assert.NotContains(t, pages, "Gap")
		assert.Equal(t, 2, strings.Count(pages, `severity="critical"} resolved`))
	})
}
