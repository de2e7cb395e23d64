package ruler

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// The oracle is the same history with a neighbour that records another metric.
func TestANeighbourThatRecordsTheSameMetricChangesNothingInAnEdit(t *testing.T) {
	const down = `{alert: Down, expr: up == 0}`
	web := func(team string) string {
		return `{name: web, interval: 10s, rules: [` + down + `, {record: depth, expr: 'sum by (job) (queue{job="web"})', labels: {team: ` + team + `}}]}`
	}
	for edit, change := range map[string]func(*world){
		"relabelled":    func(w *world) { w.load(web("blue"), 0) },
		"taken out":     func(w *world) { w.load(`{name: web, interval: 10s, rules: [`+down+`]}`, 0) },
		"group deleted": func(w *world) { w.delete("web") },
	} {
		for neighbour, expr := range map[string]string{
			"running":               `sum by (job) (queue{job="mail"})`,
			"empty":                 `sum by (job) (queue{job="batch"})`,
			"empty, with any label": `nothing`,
			"failing":               `queue + on () queue`,
		} {
			history := func(metric string) (text string) {
				bubble.Test(t, func(t *testing.T) {
					w := newWorld(t, "http://a")
					w.send(`queue{job="web"} 0-400=60` + "\n" + `queue{job="mail"} 0-400=1` + "\n" + `up 0-170=1 170-400=0`)
					w.load(web("red"), 0)
					w.load(`{name: other, interval: 2m, rules: [{record: `+metric+`, expr: '`+expr+`'}]}`, 1)
					w.load(`{name: reader, interval: 10s, rules: [{alert: Long, expr: sum by (job) (depth) > 100}]}`, 1)
					w.runTo(155)
					change(w)
					text = w.runTo(210) + w.points(`depth{job="web"}`)
				})
				return text
			}
			want := history("other")
			assert.Regexp(t, `team="red"}.*stale`, want)
			assert.Equal(t, want, history("depth"), "%s, beside a rule that is %s", edit, neighbour)
		}
	}
}

// Three groups record one series each of a metric, and a fourth has no result. One apply changes them all.
func TestGroupsThatShareAMetricHandItOverWithoutAGapOrAnOverlap(t *testing.T) {
	for seed := range uint64(12) {
		bubble.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			w := newWorld(t, "http://a")
			load := func(name string, job int, team string) {
				w.load(fmt.Sprintf(`{name: %s%d, interval: 30s, rules: [{record: depth, expr: 'sum by (job) (queue{job="%[2]d"})', labels: {team: %s}}]}`,
					name, job, team), job%partitions)
			}
			for job := range 4 {
				if load("old", job, "red"); job > 0 {
					w.send(fmt.Sprintf(`queue{job="%d"} 0-400=1`, job))
				}
			}
			w.load(`{name: reader, interval: 3s, rules: [{alert: Wrong, expr: absent(sum(depth) == 3)}]}`, 1)
			pages := w.runTo(80 + random.IntN(30))
			for _, job := range random.Perm(4) {
				name := []string{"old", "new"}[random.IntN(2)]
				if load(name, job, []string{"red", "blue"}[random.IntN(2)]); name == "new" {
					w.delete(fmt.Sprint("old", job))
				}
			}
			assert.Empty(t, pages+w.runTo(200), "seed %d", seed)
		})
	}
}

// The old group's last point is over five minutes before the new group's first.
func TestARecorderThatMovesToASlowerGroupPagesNobody(t *testing.T) {
	for _, edit := range []string{"", ", labels: {team: ops}"} {
		for _, held := range []bool{false, true} {
			bubble.Test(t, func(t *testing.T) {
				slow := `{name: slow, interval: 5m, rules: [{record: mean, expr: avg(up)` + edit + `}]}`
				w := newWorld(t, "http://a")
				w.send(`up 0-1500=1`)
				w.load(`{name: old, interval: 140s, rules: [{record: mean, expr: avg(up)}]}`, 0)
				w.load(`{name: reader, interval: 10s, rules: [
					{record: copy, expr: mean}, {alert: NoMean, expr: absent(mean)}, {alert: NoCopy, expr: absent(copy)}]}`, 1)
				at := w.runPastWindowOfNextGroup(slow, 150)
				w.load(slow, 0)
				w.delete("old")
				if held {
					w.elect(1, 9, false) // The catalog forgets the old group before the reader goes on.
				}
				pages := w.runTo(at + 330)
				w.elect(1, 1, false)
				assert.NotContains(t, pages+w.runTo(at+360), "a: No", "%q, held: %t", edit, held)
			})
		}
	}
}
