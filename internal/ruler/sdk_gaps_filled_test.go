package ruler

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
)

// exportValues exports a series every five seconds, but for its negative values.
func (w *world) exportValues(value func(second int) float64, labels ...string) {
	ls := model.FromStrings(append(labels, "otel_scope_name", "s")...)
	for second := -100; second < 1200; second += 5 {
		if v := value(second); v >= 0 {
			w.store(w.sent, ls, w.epoch+int64(second)*1000, v)
		}
	}
}

// stepAt returns values that change at one time.
func stepAt(at int, before, after float64) func(int) float64 {
	return func(second int) float64 {
		if second < at {
			return before
		}
		return after
	}
}

// dropping leaves out the values that an SDK drops in the outage of pagesAcrossOutage.
func dropping(value func(int) float64) func(int) float64 {
	return func(second int) float64 {
		if second >= 600 && second < 650 {
			return -1
		}
		return value(second)
	}
}

// Each blip breaches a range of four minutes for that long, and the gap lies between them.
func TestAGapJoinsNoTwoBlips(t *testing.T) {
	blips := func(second int) float64 { return stepAt(500, 0, 1)(second) + stepAt(820, 0, 1)(second) }
	isBlip := func(second int) float64 { return blips(second) - blips(second-5) }
	for _, expr := range []string{
		`max_over_time(temp[4m]) > 90`, `avg_over_time(healthy[4m]) < 0.99`, `increase(requests[4m]) > 48200`,
		`1 - sum(rate(errs[4m])) / sum(rate(requests[4m])) < 0.999`,
	} {
		for wait, want := range map[string][]string{"0s": {"fires", "resolved", "fires"}, "290s": nil} {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.exportValues(dropping(func(s int) float64 { return 75 + 20*isBlip(s) }), "__name__", "temp")
				w.exportValues(dropping(func(s int) float64 { return 1 - isBlip(s) }), "__name__", "healthy")
				w.exportValues(dropping(func(s int) float64 { return 500 * blips(s) }), "__name__", "errs")
				w.exportValues(dropping(func(s int) float64 { return 200*float64(s+100) + 20000*blips(s) }), "__name__", "requests")
				until := 900
				if strings.HasPrefix(expr, "avg") {
					until = 920 // The gap can move an average either way, until it leaves the range at 890 s.
				}
				assert.Equal(t, want, w.pagesOfRuleAcrossOutage("for: "+wait+", expr: '"+expr+"'", until), "%s for %s", expr, wait)
			})
		}
	}
}

func TestAGapEndsNoAlertWithADifferenceOrAGuard(t *testing.T) {
	rates := strings.NewReplacer("O", "sum(rate(orders[3m]))", "S", "sum(rate(shipped[3m]))", "R", "sum(rate(returned[3m]))")
	for _, expr := range []string{`O - S > 1`, `(O - S) / S > 0.15`, `(O > 0) / S > 1.1`, `S - O < -1`, `O - R > 7`, `backlog{of="o"} > 1 # why`} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.export(-100, 1200, "__name__", "orders", model.TemporalityLabel, model.Delta)
			w.exportValues(dropping(func(int) float64 { return 10 }), "__name__", "returned", model.TemporalityLabel, model.Delta)
			w.exportValues(func(s int) float64 { return 8 * float64(s+100) }, "__name__", "shipped")
			w.load(rates.Replace(`{name: r, interval: 10s, rules: [{record: backlog, labels: {of: o}, expr: 'O - S'}]}`), 1)
			assert.Equal(t, []string{"fires"}, w.pagesOfRuleAcrossOutage("labels: {team: t}, expr: '"+rates.Replace(expr)+"'", 900), expr)
		})
	}
}

func TestAGapEndsNoAlertThoughAShortOneFollows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.exportValues(dropping(func(second int) float64 {
			if second == 655 {
				return -1
			}
			return 10 * float64(second+100)
		}), "__name__", "orders_total")
		assert.Equal(t, []string{"fires"}, w.pagesAcrossOutage(`sum(rate(orders_total[3m])) > 8.5`, 900))
	})
}

// The whole series is under its threshold from 750 s on, by less than the share of the other's gap.
func TestAGapKeepsNoAlertOfAnotherSeries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.exportValues(stepAt(600, 55, 45), "__name__", "orders", "instance", "whole", model.TemporalityLabel, model.Delta)
		w.exportValues(dropping(func(int) float64 { return 0.1 }), "__name__", "orders", "instance", "i", model.TemporalityLabel, model.Delta)
		assert.Equal(t, []string{"fires", "resolved"}, w.pagesAcrossOutage(`sum(rate(orders[5m])) > 10`, 800))
	})
}

func TestAGapInALongRangeSetsNoAlertBack(t *testing.T) {
	if knownbug.Open(t, "T624", "the gap has ended the alert") {
		return
	}
	for _, rule := range []string{`for: 8m, expr: 'rate(orders[5m]) > 8.5'`, `expr: 'min_over_time(rate(orders[5m])[20s:10s]) > 8.5'`} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.export(-100, 1200, "__name__", "orders", model.TemporalityLabel, model.Delta)
			assert.Equal(t, []string{"fires"}, w.pagesOfRuleAcrossOutage(rule, 1100), "the gap has ended the alert: %s", rule)
		})
	}
}

// No export is lost in the outage. Orders stop at 720 s, which is a breach from 760 s on.
func TestRareDeltasBesideAnOutageHoldNoPage(t *testing.T) {
	for name, events := range map[string]map[int]string{
		"a new kind":              {715: "voucher"},
		"one before and another":  {560: "cash", 715: "voucher"},
		"one before and the same": {560: "voucher", 715: "voucher"},
	} {
		play := func(t *testing.T, confirm *float64, by int) {
			w := newWorld(t, "http://a")
			w.tenant.Settings.ConfirmSeconds = confirm
			w.exportValues(stepAt(720, 50, -1), "__name__", "orders", "kind", "card", model.TemporalityLabel, model.Delta)
			for _, kind := range []string{"cash", "voucher"} {
				w.exportValues(func(second int) float64 {
					if events[second] == kind {
						return 1
					}
					return -1
				}, "__name__", "orders", "kind", kind, model.TemporalityLabel, model.Delta)
			}
			assert.Equal(t, []string{"fires"}, w.pagesAcrossOutage(`sum(rate(orders[3m])) < 8`, by), name)
		}
		bubble.Test(t, func(t *testing.T) { play(t, new(0.0), 800) })
		bubble.Test(t, func(t *testing.T) { play(t, nil, 840) }) // The first orders that are missing were due by 730 s.
	}
}
