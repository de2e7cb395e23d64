package watermark

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

const firstSite, secondSite = "lb from 192.0.2.1", "lb from 192.0.2.2"

func TestASiteVouchesForTheRestOfItsCommonSource(t *testing.T) {
	r, a := newCurrentRig(t)
	r.add(a, firstSite, 5)
	rest := r.add(a, "lb", 2)
	r.pass(3 * minute)
	stop(rest, true)
	r.restoreTwin()
	for range 60 {
		r.pass(second)
		require.Zero(t, r.delay(a))
	}
	r.restoreTwin()
}

func TestALoneHostIsAwaitedWithTheSitesOfItsSource(t *testing.T) {
	r, a := newCurrentRig(t)
	r.add(a, "us", 5)
	all := slices.Concat(r.add(a, firstSite, 5), r.add(a, "lb", 1))
	r.pass(3 * minute)
	stop(all, true)
	r.restoreTwin()
	r.pass(5 * minute)
	r.restoreTwin()
	o := r.outlook(a)
	require.Equal(t, []string{"source lb is silent"}, names(o.Waits))
	require.True(t, o.Waits[0].Trouble.mayConcern(Evidence{Via: model.SourceID("lb")}))
	for _, trouble := range o.Troubles {
		require.True(t, o.IsSilence(trouble))
	}

	r.apply(ReleaseSource("a", "lb"))
	r.pass(2 * second)
	require.Zero(t, r.delay(a), "one release ends it all")
}

func TestASenderThatRoamsAmongSitesIsAwaitedWithTheirSource(t *testing.T) {
	r, a := newCurrentRig(t)
	r.add(a, "us", 5)
	pooled := r.add(a, firstSite, 5)
	for turn := range 40 {
		for _, h := range pooled {
			h.Name = fmt.Sprint("lb from 192.0.2.", turn)
		}
		r.pass(5 * second)
	}
	stop(pooled, true)
	r.pass(5 * minute)
	waits := r.outlook(a).Waits
	require.Equal(t, []string{"source lb is silent"}, names(waits))
	require.True(t, waits[0].Trouble.mayConcern(Evidence{Via: pooled[0].via, Roams: true}))
	require.False(t, waits[0].Trouble.mayConcern(Evidence{Via: model.SourceID("us"), Roams: true}))
	require.True(t, r.state.Expected()("a", pooled[0].via, pooled[0].written))
}

func TestASiteThatHasLeftIsNotAwaitedUntilItIsHeardAgain(t *testing.T) {
	for name, c := range map[string]struct{ toldAfter, wait int64 }{
		"at once": {second, 20 * second}, "after a restart": {30 * second, 2 * minute},
	} {
		r, a := newCurrentRig(t)
		r.add(a, secondSite, 5)
		old := r.add(a, firstSite, 5)
		r.pass(3 * minute)
		stop(old, true)
		r.pass(c.toldAfter)
		r.next.Reports = []Report{{old[0].Source, Heard{At: r.now, Target: HasLeft}}}
		r.restoreTwin()
		r.pass(c.wait)
		r.restoreTwin()
		require.Zero(t, r.delay(a), name)

		stop(old, false)
		r.pass(3 * minute)
		stop(old, true)
		r.pass(3 * minute)
		require.Equal(t, []string{"source " + firstSite + " is silent"}, names(r.outlook(a).Waits), name)
	}
}
