package ruler

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
)

// export has an SDK count ten a second between two times, and export that every five seconds. It drops the points from 600 s
// to 650 s.
func (w *world) export(from, to int, labels ...string) {
	ls := model.FromStrings(append(labels, "otel_scope_name", "s")...)
	for second := from; second < to; second += 5 {
		value := 10.0 * float64(second-from)
		if ls.Get(model.TemporalityLabel) != nil {
			value = 50
		}
		if second < 600 || second >= 650 {
			w.store(w.sent, ls, w.epoch+int64(second)*1000, value)
		}
	}
}

// pagesAcrossOutage returns what is heard of one alert by some time, if Tidemark is out of reach from 600 s to 670 s.
func (w *world) pagesAcrossOutage(expr string, until int) []string {
	return w.pagesOfRuleAcrossOutage(fmt.Sprintf(`expr: '%s'`, expr), until)
}

func (w *world) pagesOfRuleAcrossOutage(fields string, until int) (events []string) {
	w.runTo(300)
	w.load(fmt.Sprintf(`{name: g, interval: 10s, rules: [{alert: A, %s}]}`, fields), 0)
	heard := w.runTo(600)
	w.fail("sender", true)
	heard += w.runTo(670)
	w.fail("sender", false)
	for _, match := range regexp.MustCompile(`(?m)^a: A{.*} (fires|resolved)`).FindAllStringSubmatch(heard+w.runTo(until), -1) {
		events = append(events, match[1])
	}
	return events
}

func TestAGapNeitherStartsNorEndsAnAlertOnAnyKindOfFunction(t *testing.T) {
	for expr, want := range map[string][]string{
		`histogram_quantile(0.99, sum by (le) (rate(wait_bucket[30s]))) > 500`: {"fires"},
		`quantile_over_time(0.5, wait_bucket{le="1000"}[30s]) > 0`:             {"fires"},
		`absent(histogram_quantile(0.99, rate(wait_bucket[30s])))`:             nil,
		`sqrt(sum(count_over_time(wait_bucket[1m]))) < 4`:                      nil,
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.export(0, 1000, "__name__", "wait_bucket", "le", "1000")
			w.export(0, 1000, "__name__", "wait_bucket", "le", "+Inf")
			assert.Equal(t, want, w.pagesAcrossOutage(expr, 900), expr)
		})
	}
}

// Without the outage, a range of five minutes is under the threshold 45 s after the orders end. It has the gap until 950 s.
func TestAGapEndsNoAlertWhoseRangeIsMuchLonger(t *testing.T) {
	for _, expr := range []string{
		`sum(sum_over_time(orders[5m])) / 300 > 8.5`, `8.5 < sum(rate(orders_total[5m]))`, `orders:rate5m >= 8.5`,
		`count(rate(orders_total[5m]) > 8.5) > 0`, `(rate(orders_total[5m]) > bool 8.5) == 1`,
	} {
		for _, c := range []struct {
			endAt, until int
			want         []string
		}{{1200, 1100, []string{"fires"}}, {720, 850, []string{"fires", "resolved"}}} {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.export(-100, c.endAt, "__name__", "orders", model.TemporalityLabel, model.Delta)
				w.export(-100, c.endAt, "__name__", "orders_total")
				w.load(`{name: r, interval: 10s, rules: [{record: 'orders:rate5m', expr: 'sum(rate(orders_total[5m]))'}]}`, 1)
				assert.Equal(t, c.want, w.pagesAcrossOutage(expr, c.until), expr)
			})
		}
	}
}

func TestAnOutageExcusesTheSilenceOfAProcessThatWasReplacedOrIdle(t *testing.T) {
	type life struct {
		instance string
		from, to int
	}
	for name, c := range map[string]struct {
		temporality string
		lives       []life
		pages       bool
	}{
		"replaced":                  {"", []life{{"old", 0, 630}, {"new", 615, 1000}}, false},
		"idle before":               {model.Delta, []life{{"i", 0, 570}, {"i", 600, 1000}}, false},
		"dead":                      {"", []life{{"old", 0, 630}}, true},
		"dead, with deltas":         {model.Delta, []life{{"old", 0, 630}}, true},
		"dead long before its heir": {"", []life{{"old", 0, 500}, {"new", 615, 1000}}, true},
		"replaced long afterwards":  {"", []life{{"old", 0, 630}, {"new", 900, 1000}}, true},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			for _, l := range c.lives {
				w.export(l.from, l.to, "__name__", "orders", "instance", l.instance, model.TemporalityLabel, c.temporality)
			}
			assert.Equal(t, c.pages, len(w.pagesAcrossOutage(`absent_over_time(orders[40s])`, 710)) > 0, name)
		})
	}
}
