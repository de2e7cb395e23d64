package ruler

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// chainOfRecords returns groups in which the load passes through up to three recorders, each in any of them, to an alert about service b.
func chainOfRecords(random *rand.Rand) (groups []string) {
	oneOf := func(options ...string) string { return options[random.IntN(len(options))] }
	input, rules := "load", []string{}
	add := func(rule string, isLast bool) {
		if rules = append(rules, rule); isLast || random.IntN(2) == 0 {
			groups = append(groups, fmt.Sprintf(`{name: g%d, interval: 5s, rules: [%s]}`, len(groups), strings.Join(rules, ", ")))
			rules = nil
		}
	}
	for i := range 1 + random.IntN(3) {
		expr := fmt.Sprintf(oneOf("sum by (service, pod) (%s)", "avg without (pod) (%s)", "sum by (service) (%s)", "%s * 1"), input)
		input = fmt.Sprint("r", i)
		add(fmt.Sprintf(`{record: %s, expr: '%s'}`, input, expr), false)
	}
	expr := oneOf(`%s`, `avg by (service) (%s)`, `avg(%s{service="b"})`, `avg(%s{service!~"a|c"})`, `sum by (service) (%s) / count by (service) (%[1]s)`)
	add(fmt.Sprintf(`{alert: High, expr: '`+expr+` > 5'}`, input), true)
	return groups
}

// A pod of service a ends at 100 s, and service b breaches from 120 s on. The late points of service c end what looks like a breach.
func TestAGapDelaysNoOtherServicesPageWhereverItsRecordersAre(t *testing.T) {
	for seed := range uint64(24) {
		history := func(isLate bool) (groups []string, at int, pages, records string) {
			bubble.Test(t, func(t *testing.T) {
				w, random := newWorld(t, "http://a"), rand.New(rand.NewPCG(seed, 201))
				w.send(`load{service="a",pod="1"} 0-100=1 900-901=1
					load{service="a",pod="2"} 0-400=1
					load{service="b",pod="3"} 0-120=1 120-400=9
					load{service="c",pod="4"} 0-110=4 110-400=-4
					load{service="c",pod="5"} 0-115=1 115-400=4
					load{service="c",pod="6"} 0-400=0`)
				if isLate {
					w.failUnseen(`load{pod="4", service="c"}`, 110, 170, 170)
				} else {
					w.tenant.Settings.ConfirmSeconds = new(0.0)
				}
				w.runTo(20)
				groups = chainOfRecords(random)
				for _, text := range groups {
					w.load(text, random.IntN(partitions))
				}
				for at = 100; at < 300 && pages == ""; at++ {
					pages = w.runTo(at)
				}
				pages, records = pages+w.runTo(300), strings.Join(pointsUntil(w.points(`{__name__=~"r."}`), 250), "\n")
			})
			return groups, at, pages, records
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			groups, onTime, wantPages, wantRecords := history(false)
			_, at, pages, records := history(true)
			assert.Contains(t, pages, "High")
			assert.LessOrEqual(t, at, onTime+2*len(groups), groups) // A reader asks after its recorders every two seconds.
			assert.Equal(t, wantPages, pages, groups)
			assert.Equal(t, wantRecords, records, groups)
		})
	}
}
