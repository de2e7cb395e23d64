package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

const (
	// The name of the label makes the query one that can be set aside, and its range needs a block.
	tooCostly = `{record: each, expr: 'last_over_time(load{costly=""}[1w])'}`
	corrected = `{record: each, expr: 'last_over_time(load[1m])'}`
)

// oweABreach runs until 300 s. The recorder has owed its windows since 60 s, and with them a breach from 100 s on.
func (p *play) oweABreach(trouble string) {
	p.send(`load{host="a"} 0-100=1 100-160=9 160-900=1`)
	p.loadRules(tooCostly)
	p.putGroup("middle", "10s", `{record: total, expr: sum(each)}`)
	p.putGroup("reader", "10s", `{alert: High, expr: total > 5}, {alert: False, expr: absent(total)}`)
	p.until(60)
	p.fault(trouble, true)
	p.until(300)
}

func TestACorrectedRecorderMakesUpItsOwedWindows(t *testing.T) {
	for _, trouble := range []string{"sandbox", "kernels", "bug-in-engine", "block"} {
		pages := checkFaultsOnlyDelay(t, func(p *play) {
			p.oweABreach(trouble)
			p.loadRules(corrected)
			p.until(460)
		})
		assert.Contains(t, pages, "High{} fires from 1", "a missed page after %s", trouble)
	}
}

func TestACorrectionThatCouldPageFalselyMakesUpNoWindow(t *testing.T) {
	for name, edit := range map[string]func(*play){
		"its unit changes, and then a threshold": func(p *play) {
			p.loadRules(`{record: each, expr: 100 * load}`)
			p.until(330)
			p.putGroup("reader", "10s", `{alert: High, expr: total > 500}, {alert: False, expr: absent(total)}`)
		},
		"it reads a metric that has no past": func(p *play) {
			p.loadRules(`{record: part, expr: load}, {record: each, expr: part}`)
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			p := &play{world: newWorld(t, "http://a"), faulty: true}
			p.oweABreach("kernels")
			edit(p)
			p.until(800)
			require.NotRegexp(t, "High|False", p.heard, "a false page when %s", name)
			assert.Contains(t, p.remedy, "tidemark rules skip", name)
		})
	}
}
