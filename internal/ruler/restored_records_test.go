package ruler

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// E319: the senders are back at once, and the rules come five minutes later.
func TestAnAlertIsHeldForTheRecordsThatALongRestoreLacks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newRestoredWorld(t)
		w.send(`up{host="a"} 0-900=1` + "\n" + `up{host="b"} 0-250=1`)
		w.note(func(a *tenant.Awaiting, now int64) { a.Back = now })
		w.runTo(300)
		w.load(`{name: g, interval: 10s, rules: [{record: hosts, expr: 'sum(up{host="a"})'},
			{alert: Thin, expr: 'count_over_time(hosts[2m]) < 10'}, {alert: Gone, expr: 'absent_over_time(up{host="b"}[20s])'}]}`, 0)
		w.mu.Lock()
		w.groups[0].Resumes = true
		w.mu.Unlock()
		heard := w.runTo(400)
		require.Contains(t, heard, `Gone{host="b"} fires`, "an alert on raw series is not held")
		require.NotContains(t, heard+w.runTo(600), "Thin{")
	})
}

// G150: another cluster's record ends at some time, and there is a delta of 1 in each second.
func TestAGroupsFirstWindowGoesOnFromAStoredRecordOfDeltas(t *testing.T) {
	for before := int64(1); before < 30; before += 4 {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(summedMetric + `{host="a",__temporality__="delta"} 0-900=1`)
			w.runTo(100)
			stored := w.epoch + (100-before)*1000
			w.store(w.recorded, model.FromStrings("__name__", "total", "host", "a", model.TemporalityLabel, model.Delta), stored, 30)
			w.store(w.recorded, model.FromStrings("__name__", "total", "host", "of another", model.TemporalityLabel, model.Delta), w.epoch+99_500, 30)
			w.load(fmt.Sprintf(`{name: g, interval: 30s, rules: [{record: total, expr: sum without (zone) (%s)}]}`, summedMetric), 0)
			w.runTo(250)
			found := w.find([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "total"), labels.MustNewMatcher(labels.MatchEqual, "host", "a")})
			require.Len(t, found, 1)
			points := found[0].Floats
			require.Greater(t, len(points), 3)
			for i, p := range points[1:] {
				require.EqualValues(t, p.T/1000-points[i].T/1000, p.F, "at %s of %s", w.format(p.T), w.points("total"))
			}
		})
	}
}
