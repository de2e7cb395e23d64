package watermark

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
)

// newCurrentRig is newRig under the rules of the newest cluster version.
func newCurrentRig(t testing.TB) (*rig, Terms) {
	r := newRig(t)
	r.apply((&Tick{Now: r.now, Version: release.V10}).Encode())
	return r, usual("a")
}

func TestASourceThatTakesAnothersPlaceIsAwaitedFromItsFirstSeconds(t *testing.T) {
	for _, cutAfter := range []int64{5 * second, 10 * second, 18 * second} {
		t.Run(fmt.Sprint(cutAfter), func(t *testing.T) {
			r, a := newCurrentRig(t)
			r.add(a, "us", 5)
			site := r.add(a, "old", 5)
			r.pass(3 * minute)
			for _, h := range site {
				h.Name = "new"
			}
			r.pass(cutAfter)
			cut := r.now
			stop(site, true)
			r.restoreTwin()
			r.pass(5 * minute)
			r.restoreTwin()
			require.Less(t, r.state.MarkFor(a), cut)
			require.Equal(t, []string{"source new is silent"}, names(r.outlook(a).Waits))
		})
	}
}

func TestAJobOfAFewSecondsIsNotAwaited(t *testing.T) {
	r, a := newCurrentRig(t)
	r.add(a, "us", 5)
	r.pass(3 * minute)
	job := r.add(a, "job", 5)
	r.pass(15 * second)
	stop(job, true)
	r.pass(30 * second)
	require.Zero(t, r.delay(a))
}
