package ruler

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

const summaryOfHigh = `High{rule_group="g", rule_namespace="ns", team="db", tidemark_notice="TidemarkRuleOverLimit"}`

// withoutRoom has a rule none of whose alerts fits in the rule state.
func withoutRoom(t *testing.T, fields string) *world {
	w := newWorld(t, "http://a")
	w.tenant.Settings.MaxAlertStateBytes = 10
	w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5, labels: {team: db}, `+fields+`}]}`, 0)
	return w
}

func heardOfHigh(pages string) (heard []string) {
	for _, m := range regexp.MustCompile(`(?m)a: (High{.*?}) (fires|resolved)`).FindAllStringSubmatch(pages, -1) {
		heard = append(heard, m[1]+" "+m[2])
	}
	return heard
}

func TestARuleWithoutRoomSendsOneSummaryUnderItsOwnName(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"in good health":    func(*world) {},
		"with a new leader": func(w *world) { w.elect(0, 1, false) },
		"after a restart of all nodes": func(w *world) {
			for i := range nodes {
				w.restart(i)
			}
		},
	} {
		for _, pending := range []int{0, 120} {
			t.Run(fmt.Sprint(name, pending), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					w := withoutRoom(t, fmt.Sprintf("for: %ds", pending))
					w.send(`load{host="a"} 0-100=1 100-900=9 900-2000=1` + "\n" + `load{host="b"} 0-300=1 300-900=9 900-2000=1`)
					require.Empty(t, heardOfHigh(w.runTo(100+pending)), "a page has come early")
					require.Equal(t, []string{summaryOfHigh + " fires"}, heardOfHigh(w.runTo(140+pending)))
					meanwhile(w)
					require.Empty(t, heardOfHigh(w.runTo(900)), "the summary has ended or paged again")
					assert.Equal(t, []string{summaryOfHigh + " resolved"}, heardOfHigh(w.runTo(1400)))
				})
			})
		}
	}
}

func TestASummaryIsResolvedByNodesThatHaveAllRestarted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withoutRoom(t, "")
		w.send(`load{host="a"} 0-100=9 100-2000=1`)
		require.Equal(t, []string{summaryOfHigh + " fires"}, heardOfHigh(w.runTo(200)))
		for _, n := range w.nodes {
			n.stop()
		}
		for i := range nodes {
			w.start(i)
		}
		assert.Equal(t, []string{summaryOfHigh + " resolved"}, heardOfHigh(w.runTo(700)))
	})
}

// Some of the hosts are always in breach, and each for 40 s at a time. They are many more than are followed at once.
func TestASummaryWaitsForOneAlertToOutlastItsFor(t *testing.T) {
	for _, steady := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			w := withoutRoom(t, "for: 1m")
			for host := range 40 {
				series := fmt.Sprintf(`load{host="%d",pad="%s"}`, host, strings.Repeat("x", 400))
				for from := 30 * (host % 2); from < 900; from += 60 {
					series += fmt.Sprintf(" %d-%d=9 %[2]d-%d=1", from, from+40, from+60)
				}
				w.send(series)
			}
			if steady {
				w.send(`load{host="z"} 0-900=9`)
			}
			pages := w.runTo(900)
			assert.Contains(t, pages, "a: "+overLimitAlert)
			assert.Equal(t, steady, len(heardOfHigh(pages)) > 0)
		})
	}
}

func TestLateDataSendsNoSummaryAndLosesNone(t *testing.T) {
	for expr, want := range map[string]int{"absent_over_time(load[30s])": 0, "load > 5": 2} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.tenant.Settings.MaxAlertStateBytes = 10
			w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: '`+expr+`', for: 20s}]}`, 0)
			w.send(`load{late="yes"} 0-100=1 100-150=9 150-2000=1`)
			w.cutSenderBetween(60, 300)
			assert.Len(t, heardOfHigh(w.runTo(900)), want, expr)
		})
	}
}
