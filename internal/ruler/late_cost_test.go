package ruler

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
)

// Job a has a pod that ends every minute without a stale marker. All hosts of the jobs a and b breach from 400 s on.
// It logs how long after that each job pages, and the queries for a window.
func TestPodsThatEndWithoutMarkersDelayOnlyTheAggregatesOfTheirJob(t *testing.T) {
	for rules, isAggregate := range map[string]bool{
		`{alert: A, expr: 'x{host=~"h.*"} > 5'}`:                             false,
		`{alert: A, expr: 'max by (job) (x) > 5'}`:                           false,
		`{record: r, expr: 'x * 1'}, {alert: A, expr: 'r{host=~"h.*"} > 5'}`: false,
		`{alert: A, expr: 'avg by (job) (x) > 3'}`:                           true,
		`{alert: A, expr: 'avg by (job) (x) > 3', for: 2m}`:                  true,
		`{record: r, expr: 'avg by (job) (x)'}, {alert: A, expr: 'r > 3'}`:   true,
	} {
		play := func(confirm *float64, pods int) (first map[string]int, queries float64) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.tenant.Settings.ConfirmSeconds = confirm
				send := func(job, host string, from, to int) {
					for at := from; at < to; at += 15 {
						w.store(w.sent, model.FromStrings("__name__", "x", "host", host, "job", job), w.epoch+int64(at)*1000, float64(1+8*min(at/400, 1)))
					}
				}
				for h := range 12 {
					send([]string{"a", "b"}[h%2], fmt.Sprint("h", h), h, 900)
				}
				for p := range pods {
					send("a", fmt.Sprint("p", p), p*60, p*60+120)
				}
				w.runTo(300)
				w.load(`{name: g, interval: 30s, rules: [`+rules+`]}`, 0)
				w.runTo(400)
				before := w.queries.Load() + w.confirming.Load()
				first = map[string]int{}
				for at := 401; at <= 700; at++ {
					for _, job := range jobsIn(w.runTo(at)) {
						if first[job] == 0 {
							first[job] = at - 400
						}
					}
				}
				queries = float64(w.queries.Load()+w.confirming.Load()-before) / 10
			})
			return first, queries
		}
		atOnce, least := play(new(0.0), 12)
		healthy, usual := play(nil, 0)
		churning, most := play(nil, 12)
		t.Logf("%s: without confirmation %v s, %.1f queries; in health %v, %.1f; with such pods %v, %.1f", rules, atOnce, least, healthy, usual, churning, most)
		assert.Len(t, churning, 2, rules)
		assert.InDelta(t, atOnce["b"], healthy["b"], 1, rules)
		assert.InDelta(t, atOnce["b"], churning["b"], 2, rules)
		if isAggregate {
			assert.LessOrEqual(t, churning["a"], atOnce["a"]+92, rules)
		} else {
			assert.InDelta(t, atOnce["a"], churning["a"], 2, rules)
		}
	}
}

func jobsIn(pages string) (jobs []string) {
	for _, job := range []string{"a", "b"} {
		if strings.Contains(pages, `job="`+job+`"} fires`) {
			jobs = append(jobs, job)
		}
	}
	return jobs
}
