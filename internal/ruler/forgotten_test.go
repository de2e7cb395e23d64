package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// resolveForgotten does so far more often than a real pager, to meet every moment of a recovery.
func (p *realPager) resolveForgotten() {
	ctx, id := p.w.t.Context(), p.w.tenant.ID
	asker := SpellAsker{p.w.nodes[0].network, p.w.Replicas}
	for clock.Sleep(ctx, 3*time.Second) {
		resolutions := plan.Forgotten(func() *pagerstate.Tenant { return p.state.Tenant(id) }, time.Now().UnixMilli(),
			func(partition model.Partition, since int64) plan.Recollection {
				return asker.Recollect(ctx, id, partition, since)
			})
		if len(resolutions) > 0 {
			p.apply(&pagerstate.Change{Alerts: resolutions})
		}
	}
}

// The alert has paged. At 400 s its partition is reset, and all its points are lost. A trouble lasts from then to 1200 s.
func TestAPagerEndsOnlyTheSpellsThatAResetPartitionDoesNotReopen(t *testing.T) {
	fires, resolved := "a: Higha fires", "a: Higha resolved"
	for name, c := range map[string]struct {
		fields, after string
		// by is when the receiver must have heard want, and nothing else.
		by   int
		want []string
	}{
		"the breach is over":            {"", "400-3000=1", 1400, []string{fires, resolved}},
		"the breach goes on":            {"", "400-3000=9", 2500, []string{fires}},
		"it is pending again":           {"for: 3m", "400-3000=9", 2500, []string{fires}},
		"it is pending again, and ends": {"for: 3m", "400-550=9 550-3000=1", 1400, []string{fires, resolved}},
		"it goes on, and ends later":    {"", "400-1500=9 1500-3000=1", 2500, []string{fires, resolved}},
		"it is over, and comes again":   {"", "400-1500=1 1500-3000=9", 2500, []string{fires, resolved, fires}},
	} {
		for _, trouble := range []string{"none", "sender", "queries", "log", "pager"} {
			t.Run(name+", "+trouble, func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) {
					w := newWorld(t)
					p := w.startPager(`route: {` + quickRoute + `}`)
					w.send(`load{host="a",late="yes"} 0-50=1 50-400=9`)
					w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5, `+c.fields+`}]}`, 0)
					w.runTo(300)
					require.Equal(t, []string{fires}, p.told())
					w.elect(0, 9, false)
					w.lock.Lock()
					clear(w.sent)
					w.lock.Unlock()
					w.send(`load{host="a",late="yes"} ` + c.after)
					w.runTo(400)
					w.fail(trouble, true)
					p.setDown(trouble == "pager")
					w.resetPartition()
					go p.resolveForgotten()
					w.runTo(1200)
					w.fail(trouble, false)
					p.setDown(false)
					w.runTo(c.by)
					assert.Equal(t, c.want, p.told())
				})
			})
		}
	}
}

func TestAPagerKeepsASpellThatAnotherPartitionAlsoHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		p := w.startPager(`route: {` + quickRoute + `}`)
		w.send(`load 0-400=9` + "\n" + `twin 0-2000=9`)
		w.load(highGroup, 0)
		w.load(`{name: twin, interval: 10s, rules: [{alert: High, expr: twin > 5}]}`, 1)
		w.runTo(300)
		w.elect(0, 9, false)
		w.lock.Lock()
		clear(w.sent)
		w.lock.Unlock()
		w.send(`twin 0-1000=9 1000-2000=1`)
		w.resetPartition()
		go p.resolveForgotten()
		w.runTo(1000)
		require.Equal(t, []string{"a: High fires"}, p.told())
		w.runTo(1400)
		assert.Equal(t, []string{"a: High fires", "a: High resolved"}, p.told())
	})
}
