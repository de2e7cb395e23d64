package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// Nothing is wrong with the cluster. A recording group has a query_offset, and 40 groups read it.
func TestGroupsThatWaitForAnotherStopNoOthers(t *testing.T) {
	const readers = 40
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-300=1 300-1300=9`)
		w.load(`{name: recorder, query_offset: 1m, rules: [{record: peak, expr: 'max by (host) (load)'}]}`, 0)
		for i := range readers {
			w.load(fmt.Sprintf(`{name: reader%d, rules: [{alert: Huge%[1]d, expr: peak > 100}]}`, i), 0)
		}
		w.load(`{name: unrelated, rules: [{alert: High, expr: load > 5}]}`, 0)
		pages := w.runUntilHeard(`High{host="a"} fires`, 1200)
		lines := strings.Split(w.status(), "\n")
		t.Log("\n" + pages + strings.Join([]string{lines[0], lines[1], lines[readers+1]}, "\n"))
		assert.Contains(t, pages, `High{host="a"} fires`, "a missed page")
	})
}

// The recorder's partition has no leader, so each reader's look at its progress takes a while. Together they could fill every turn.
func TestGroupsThatKeepWaitingLeaveTurnsForOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-90=1 90-200=9`)
		w.load(`{name: recorder, interval: 10s, rules: [{record: peak, expr: 'max by (host) (load)'}]}`, 1)
		for i := range 12 * maxRunningPerTenant {
			w.load(fmt.Sprintf(`{name: reader%d, rules: [{alert: Huge%[1]d, expr: peak > 100}]}`, i), 0)
		}
		w.load(`{name: unrelated, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(30)
		w.elect(1, nodes, false)
		time.Sleep(time.Minute)
		assert.Contains(t, w.runTo(130), `High{host="a"} fires`, "a missed page")
	})
}
