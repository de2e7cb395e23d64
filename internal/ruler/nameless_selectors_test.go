package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// pagesBesideADebt has two alerts on all the series of a job, while a recorder owes its windows.
func pagesBesideADebt(t *testing.T, recorded string) (pages string) {
	bubble.Test(t, func(t *testing.T) {
		const high = `expr: 'sum({job="db"}) > 5'`
		w := newWorld(t, "http://a")
		w.send(`costly{host="a"} 0-300=1` + "\n" + `load{job="db"} 0-100=1 100-300=9`)
		w.load(`{name: g, interval: 10s, rules: [{record: total, expr: `+recorded+`}, {alert: Own, `+high+`}]}`, 0)
		w.load(`{name: reader, interval: 10s, rules: [{alert: Other, `+high+`}]}`, 1)
		w.runTo(60)
		w.fail("bug-in-engine", true)
		pages = w.runTo(200)
	})
	return pages
}

func TestASelectorWithoutANameWaitsOnlyForARecorderThatCouldGiveItsLabels(t *testing.T) {
	assert.Regexp(t, `Other{} fires from 10\ds\n.*Own{} fires from 10\ds`, pagesBesideADebt(t, "sum by (host) (costly)"))
	for _, recorded := range []string{"sum by (job) (costly)", "sum(costly), labels: {job: db}"} {
		assert.NotRegexp(t, `Other{}|Own{}`, pagesBesideADebt(t, recorded), recorded)
	}
}
