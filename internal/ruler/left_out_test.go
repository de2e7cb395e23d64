package ruler

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Host x is stored, complete and high from 100 s. Only the new series of host y is left out.
func TestASeriesThatIsLeftOutSuspendsNoAlertOfAnother(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="x"} 0-100=1 100-2000=9` + "\n" + `load{host="y"} 50-2000=1`)
		w.load(`{name: g, interval: 20s, rules: [{record: each, expr: 'max by (host) (load)'}, {alert: High, expr: each > 5}]}`, 0)
		w.runTo(40)
		w.fail("headroom", true)
		pages := w.runTo(1800)
		t.Log(w.status())
		assert.Contains(t, pages, `High{host="x"} fires`, "a missed page")
		assert.NotEmpty(t, pages, "nobody is even told that a rule is suspended")
	})
}

// These are the words of promise R12. The history is that of the test above.
func TestARuleThatReadsLeftOutSeriesFiresNoAlertMeanwhile(t *testing.T) {
	if knownbug.Open(t, "W30", "the rule has gone on") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="x"} 0-100=1 100-300=9` + "\n" + `load{host="y"} 50-300=1`)
		w.load(`{name: g, interval: 20s, rules: [{record: each, expr: 'max by (host) (load)'}, {alert: High, expr: each > 5}]}`, 0)
		w.runTo(40)
		w.fail("headroom", true)
		assert.Empty(t, w.runTo(200), "the rule has gone on")
	})
}

// halfFull is a tenant that has 60% of its max_series.
type halfFull struct{ *world }

func (w halfFull) Write(ctx context.Context, t *tenant.Tenant, batch []model.Series, headroom func(model.Labels) int) (leftOut []model.Labels, _ error) {
	room := t.Settings.MaxSeries * 4 / 10
	batch = slices.DeleteFunc(slices.Clone(batch), func(s model.Series) bool {
		if room+headroom(s.Labels) > 0 {
			return false
		}
		leftOut = append(leftOut, s.Labels)
		return true
	})
	_, err := w.world.Write(ctx, t, batch, headroom)
	return leftOut, err
}

// One alert has $value in a label, and fires. The job dies at 100 s.
func TestASeriesThatNoRuleCanSelectSuspendsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		synctest.Wait()
		for _, n := range w.nodes {
			n.scheduler.cfg.Writer = halfFull{w}
		}
		w.send(`disk{host="x"} 0-2000=95` + "\n" + `up{job="api"} 0-100=1`)
		w.load(`{name: disks, interval: 20s, rules: [{alert: DiskFull, expr: disk > 90, labels: {value: '{{ $value }}'}}]}`, 0)
		w.load(`{name: jobs, interval: 20s, rules: [{alert: JobGone, expr: 'absent({job="api"})'}]}`, 1)
		pages := w.runTo(1800)
		t.Log(w.status())
		assert.Contains(t, pages, `JobGone{job="api"} fires`, "a missed page")
	})
}

// shortOfMemory is a node that takes no new series while the world's memory is out of order.
type shortOfMemory struct{ *world }

func (w shortOfMemory) Write(ctx context.Context, t *tenant.Tenant, batch []model.Series, headroom func(model.Labels) int) (leftOut []model.Labels, refusal error) {
	batch = slices.DeleteFunc(slices.Clone(batch), func(s model.Series) bool {
		if !w.fails("memory") || w.isRecorded(s.Labels.Prometheus()) {
			return false
		}
		leftOut = append(leftOut, s.Labels)
		if headroom(s.Labels) > 0 {
			refusal = errors.New("no memory")
		}
		return true
	})
	if _, err := w.world.Write(ctx, t, batch, headroom); err != nil {
		return nil, err
	}
	return leftOut, refusal
}

// Memory is short from 40 s to 200 s. Host x is high from 100 s, and the new host y from 100 s to 130 s.
func TestWhileMemoryIsShortAlertsPageAndRecordedInputsAreWaitedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		synctest.Wait()
		for _, n := range w.nodes {
			n.scheduler.cfg.Writer = shortOfMemory{w}
		}
		w.send(`load{host="x"} 0-100=1 100-400=9` + "\n" + `heat{host="y"} 100-130=9`)
		w.load(`{name: direct, interval: 10s, rules: [{alert: High, expr: load > 5}, {alert: Many, expr: 'count(ALERTS{alertname="High"}) > 9'}]}`, 0)
		w.load(`{name: recorded, interval: 10s, rules: [{record: each, expr: heat}, {alert: Hot, expr: each > 5}]}`, 1)
		w.runTo(40)
		w.fail("memory", true)
		assert.Contains(t, w.runTo(200), `High{host="x"} fires`)
		w.fail("memory", false)
		assert.Contains(t, w.runTo(300), `Hot{host="y"} fires`)
	})
}

// The total passes its threshold from 100 s to 200 s, on the stored series alone. There is room again at 300 s.
func TestABreachOfATotalPagesThoughOneOfItsSeriesIsLeftOut(t *testing.T) {
	if knownbug.Open(t, "W22", "a missed page") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="x"} 0-100=1 100-200=9 200-500=1` + "\n" + `load{host="y"} 50-500=1`)
		w.load(`{name: g, interval: 20s, rules: [{record: each, expr: 'max by (host) (load)'}, {alert: High, expr: sum(each) > 5}]}`, 0)
		w.runTo(40)
		w.fail("headroom", true)
		pages := w.runTo(300)
		w.fail("headroom", false)
		assert.Contains(t, pages+w.runTo(500), "High{} fires", "a missed page")
	})
}
