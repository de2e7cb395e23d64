package watermark

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
)

func TestASitesSeriesAreAwaitedWhicheverIntakeTookThem(t *testing.T) {
	for site, address := range map[string]string{firstSite: "192.0.2.1", "lb from env=prod,site=eu": ""} {
		r, a := newCurrentRig(t)
		r.add(a, secondSite, 5)
		hosts := r.add(a, site, 5)
		r.pass(5 * minute)
		cut := r.now
		stop(hosts, true)
		r.pass(4 * minute)

		// isAwaited is about a series of the site that stopped at a time, and last came to an intake that knew no site.
		isAwaited := func(last int64, change func(*Evidence)) bool {
			sent := r.outlook(a)
			o := ReadOutlook(codec.NewReader(sent.Append(nil)))
			e := Evidence{At: last, Via: model.SourceID("lb"), Sender: model.TagAddress(address), IsStale: func(int) bool { return false }}
			if o.NeedsLabels() {
				e.Labels = model.FromStrings("env", "prod", "host", "a", "site", "eu")
			}
			for at := last - 10*minute; at <= last; at += 15 * second {
				e.Times = append(e.Times, at)
			}
			change(&e)
			mark, awaited := o.Series(e)
			return awaited && mark < last+15*second
		}
		asItIs := func(*Evidence) {}
		assert.True(t, isAwaited(cut, asItIs), site)
		assert.True(t, isAwaited(cut, func(e *Evidence) { e.Roams = true }), site)
		assert.True(t, isAwaited(cut, func(e *Evidence) { e.Via, e.Roams = model.SourceID(site), true }), site)

		assert.False(t, isAwaited(cut+2*minute, asItIs), "it has outlived the site")
		for name, change := range map[string]func(*Evidence){
			"another site's":     func(e *Evidence) { e.Via = model.SourceID(secondSite) },
			"a named source's":   func(e *Evidence) { e.Via = model.SourceID("us") },
			"at another address": func(e *Evidence) { e.Sender = model.TagAddress("192.0.2.9") },
			"with other labels":  func(e *Evidence) { e.Sender, e.Labels = 0, model.FromStrings("env", "prod", "site", "us") },
			"of no origin":       func(e *Evidence) { e.Sender, e.Labels = 0, model.FromStrings("host", "a") },
		} {
			assert.False(t, isAwaited(cut, change), "%s: %s", site, name)
		}
		o := r.outlook(a)
		require.Len(t, o.Troubles, 1)
		assert.True(t, o.IsSilence(o.Troubles[0]), "a notice names what it withholds")

		stop(hosts, false)
		r.pass(30 * second)
		assert.True(t, isAwaited(cut, asItIs), "it may be the last to come back")
		r.pass(2 * minute)
		assert.False(t, isAwaited(cut, asItIs), "it has died")
	}
}

func TestAnOutlookHasNoStraysBeforeThereAreSites(t *testing.T) {
	r, a := newRig(t), usual("a")
	r.add(a, "us", 5)
	hosts := r.add(a, firstSite, 5)
	r.pass(2 * minute)
	stop(hosts, true)
	r.pass(minute)
	assert.Zero(t, r.outlook(a).Troubles[0].Strays)
}

func isStrayOf(origin string, e Evidence) bool {
	e.Via = model.SourceID("lb")
	return Trouble{Strays: Strays{Common: e.Via, Labels: origin, WrittenBy: never}}.hasStray(e)
}

func TestASitesLabelsMayHaveAnyValue(t *testing.T) {
	values := []string{"Paris", "Paris, FR", "Paris, TX", "Paris,", ",", "a=b", "a,b=c", "Par", "a…b"}
	for _, site := range values {
		for _, own := range append(values, "") {
			e := Evidence{Labels: model.FromStrings("env", "prod", "site", own, "zone", "1")}
			for _, origin := range []string{"site=" + site, "env=prod,site=" + site + ",zone=1"} {
				assert.Equal(t, own == site, isStrayOf(origin, e), "%q in %q", own, origin)
			}
		}
	}
}

func TestASiteWhoseNameIsClippedHasStrays(t *testing.T) {
	const origin = "env=prod,site=Paris, FR"
	for end := len("env=p"); end < len(origin); end++ {
		clipped := origin[:end] + "…"
		assert.True(t, isStrayOf(clipped, Evidence{Labels: model.FromStrings("env", "prod", "site", "Paris, FR")}), clipped)
		assert.False(t, isStrayOf(clipped, Evidence{Labels: model.FromStrings("env", "test", "site", "Paris, FR")}), clipped)
	}
}

func TestALoneHostThatDiesAsASiteOfItsEnvironmentIsCutIsNotAwaited(t *testing.T) {
	if knownbug.Open(t, "T1500", "waits with the site") {
		return
	}
	lone := Evidence{Sender: 0, Labels: model.FromStrings("env", "prod", "host", "lone")}
	assert.False(t, isStrayOf("env=prod", lone), "it waits with the site")
}
