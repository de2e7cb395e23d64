package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASiteThatStaysSilentDelaysSeriesThatHaveNeverBeenSeen(t *testing.T) {
	for hosts, lastingDelay := range map[int]int64{1: 0, 2: 90 * second} {
		r, a := newCurrentRig(t)
		r.add(a, "db", 5)
		web := r.add(a, "web", hosts)
		for _, h := range web {
			h.named = true
		}
		r.pass(3 * minute)
		stop(web, true)
		r.pass(a.Horizon)
		r.restoreTwin()
		require.Less(t, r.outlook(a).Unseen, web[0].written, "it may still be retrying")
		r.pass(minute)
		r.restoreTwin()
		o := r.outlook(a)
		require.Equal(t, lastingDelay, o.Limit-o.Unseen, "of %d hosts", hosts)
		require.Equal(t, []string{"source web is silent"}, names(o.Waits))
		times := []int64{web[0].written - 10*second, web[0].written - 5*second, web[0].written}
		mark, _ := o.Series(Evidence{Times: times, IsStale: func(int) bool { return false }, At: web[0].written, Via: web[0].via})
		require.Less(t, mark, web[0].written+5*second, "its own series are awaited")
	}
}
