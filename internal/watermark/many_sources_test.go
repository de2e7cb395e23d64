package watermark

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// isAwaited reports whether a reader waits for the next point of a host that has stopped.
func (r *rig) isAwaited(h *host) bool {
	o := r.outlook(h.Terms)
	times := []int64{h.written - 15*second, h.written - 10*second, h.written - 5*second, h.written}
	mark, awaited := o.Series(Evidence{Times: times, IsStale: func(int) bool { return false }, At: h.written, Via: h.via})
	return awaited && mark < h.written+5*second
}

func (r *rig) addSites(t Terms, count int) (sites [][]*host) {
	for i := range count {
		sites = append(sites, r.add(t, fmt.Sprint("site-", i), 5))
	}
	return sites
}

func TestOneOfHundredsOfSitesIsAwaitedByName(t *testing.T) {
	r, a := newRig(t), usual("a")
	sites := r.addSites(a, 300)
	r.pass(minute)
	cut, dead := sites[299], sites[0][0]
	stop(cut, true)
	dead.stopped = true
	r.pass(2 * minute)
	require.Equal(t, []string{"source site-299 is silent"}, names(r.outlook(a).Waits))
	require.True(t, r.isAwaited(cut[0]))
	require.False(t, r.isAwaited(dead))
}

func TestManySilentSitesCostAReaderOneTrouble(t *testing.T) {
	r, a := newRig(t), usual("a")
	sites := r.addSites(a, 200)
	r.pass(minute)
	for _, site := range sites[:100] {
		stop(site, true)
	}
	r.pass(2 * minute)
	o := r.outlook(a)
	require.Len(t, o.Waits, 100)
	require.Len(t, o.Troubles, 1)
	require.True(t, o.IsSilence(o.Troubles[0]))
	for _, site := range sites[:100] {
		require.True(t, r.isAwaited(site[0]))
	}
	r.restoreTwin()
	stop(r.hosts, false)
	r.pass(100 * second)
	r.restoreTwin()
	require.Zero(t, r.delay(a))
}

// Each host has been given a source of its own, and they came first.
func TestSingleHostsMakeRoomForASite(t *testing.T) {
	r, a := newRig(t), usual("a")
	for i := range MaxSources {
		r.add(a, fmt.Sprint("host-", i), 1)
	}
	r.pass(10 * second)
	site := r.add(a, "site", 5)
	r.pass(4 * minute)
	stop(site, true)
	r.pass(2 * minute)
	require.Equal(t, []string{"source site is silent"}, names(r.outlook(a).Waits))
	require.LessOrEqual(t, len(r.state.sources), MaxSources+1)
}

func TestManySilentSitesHoldNoDeadHostOfAHealthyOne(t *testing.T) {
	if knownbug.Open(t, "A60", "the dead host is awaited") {
		return
	}
	r, a := newCurrentRig(t)
	sites := r.addSites(a, 101)
	r.pass(minute)
	for _, site := range sites[:100] {
		stop(site, true)
	}
	stop(sites[100][:1], true)
	r.pass(5 * minute)
	require.False(t, r.isAwaited(sites[100][0]), "the dead host is awaited")
}
