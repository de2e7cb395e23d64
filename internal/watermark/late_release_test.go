package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The partition has had no majority for five minutes, in which a site died. The release comes before its next tick.
func TestAReleaseEndsASilenceThatHasYetToBeNoticed(t *testing.T) {
	r, a := newCurrentRig(t)
	eu, us := r.add(a, "eu", 5), r.add(a, "us", 5)
	r.pass(3 * minute)
	stop(eu, true)
	r.now += 5 * minute
	r.apply(Release("a", r.now))
	r.restoreTwin()
	r.pass(5 * minute)
	r.restoreTwin()
	require.Zero(t, r.delay(a))

	stop(us, true)
	r.pass(minute)
	require.Equal(t, []string{"source us is silent"}, names(r.outlook(a).Waits), "a later silence is awaited")
}
