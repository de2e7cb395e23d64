package query_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/tenant"
)

const halfAnHour = 1_800_000

// E168: the day's announcements were read anew every ten minutes.
func TestAQueryByAHostsTagGoesOnWhileTheBucketIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTaggedHosts(t, 1)
		w.Advance(epoch - 1000)
		w.announce("quiet", epoch-10*halfAnHour, "env", "prod")
		for now := int64(epoch); now < epoch+6*halfAnHour; now += halfAnHour / 2 {
			w.Advance(now)
			w.announce("live", now, "env", []string{"a", "b"}[now/halfAnHour%2])
			w.point(now, 1, "__name__", "m", "host", "quiet")
			w.point(now, 2, "__name__", "m", "host", "live")
			a, got := w.vector(t, "t", "sum by (env) (m)", now, query.Options{Background: true})
			require.True(t, a.Complete)
			require.Equal(t, map[string]float64{`{env="prod"}`: 1, w.tagsAt("live", now).String(): 2}, got)
			w.Nodes[0].LacksBefore.Store(now - 6*halfAnHour)
		}
	})
}

func TestANodeThatHasKeptNothingNeedsTheBucketOnlyForHostsThatHaveNotAnnouncedLately(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTaggedHosts(t, 1)
		w.announce("quiet", epoch-10*halfAnHour, "env", "prod")
		w.announce("live", epoch-halfAnHour, "env", "prod")
		w.point(epoch, 1, "__name__", "n", "host", "quiet")
		w.point(epoch, 2, "__name__", "m", "host", "live")
		w.Nodes[0].LacksBefore.Store(epoch - 6*halfAnHour)
		for range 2 {
			a, got := w.vector(t, "t", `sum(m{env="prod"})`, epoch, query.Options{})
			require.True(t, a.Complete)
			require.Equal(t, map[string]float64{"{}": 2}, got)
			a, _ = w.vector(t, "t", `sum(n{env="prod"})`, epoch, query.Options{})
			require.False(t, a.Complete)
		}
		// E167
		tags, err := w.Nodes[0].HostTags(t.Context(), "t", []string{"live"}, epoch, epoch)
		require.NoError(t, err)
		require.Equal(t, map[string][]model.Labels{"live": {model.FromStrings("env", "prod")}}, tags)
		_, err = w.Nodes[0].HostTags(t.Context(), "t", []string{"live", "quiet"}, epoch, epoch)
		require.Error(t, err)
	})
}

func TestAQueryByANewHostsTagGoesOnWhileTheBucketIsDown(t *testing.T) {
	if knownbug.Open(t, "E168", "it needs the bucket") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newTaggedHosts(t, 1)
		w.announce("new", epoch-60_000, "env", "prod")
		w.point(epoch, 1, "__name__", "m", "host", "new")
		w.Nodes[0].LacksBefore.Store(epoch - 6*halfAnHour)
		a, _ := w.vector(t, "t", `sum(m{env="prod"})`, epoch, query.Options{})
		require.True(t, a.Complete, "it needs the bucket")
	})
}

func TestTheIntakeIsToldTheTagsThatAQueryGives(t *testing.T) {
	w, r := newTaggedHosts(t, 1), rand.New(rand.NewPCG(1, 2))
	hosts := []string{"a", "b.c", "d|e", "f"}
	for range 12 {
		w.announce(hosts[r.IntN(3)], epoch-r.Int64N(4*hosttags.Reach), "env", string(rune('a'+r.IntN(26))))
	}
	for range 200 {
		at := epoch - r.Int64N(5*hosttags.Reach)
		got, err := w.Nodes[0].HostTags(t.Context(), "t", hosts, at, at)
		require.NoError(t, err)
		for _, host := range hosts {
			tags := append(got[host], nil)[0]
			require.Equal(t, w.tagsAt(host, at).String(), tags.Prometheus().String(), "%s at %d", host, at)
		}
	}
}

// E170
func TestAKeyThatFoundNoRoomIsJoinedAllTheSame(t *testing.T) {
	w := newTaggedHosts(t, 1)
	w.SetTagKeys("t", tenant.TagKeys{OfHosts: []string{"env"}, Overflows: true})
	w.announce("h", epoch, "env", "prod", "team", "shop")
	w.point(epoch, 1, "__name__", "m", "host", "h", "disk", "a")
	_, got := w.vector(t, "t", `sum by (env, disk, host, none) (m{team="shop"})`, epoch, query.Options{})
	require.Equal(t, map[string]float64{`{disk="a", env="prod", host="h"}`: 1}, got)
}

func TestADeletionCannotNameAKeyThatFoundNoRoom(t *testing.T) {
	w := newTaggedHosts(t, 1)
	w.SetTagKeys("t", tenant.TagKeys{OfHosts: []string{"env"}, Overflows: true})
	w.announce("h", epoch, "env", "prod", "stage", "prod")
	for selector, isRefused := range map[string]bool{`m{stage!="prod"}`: true, `m{env="a"}`: true, `m{disk="a"}`: false, `m{host="h"}`: false} {
		selectors, err := query.ParseSelectors([]string{selector})
		require.NoError(t, err)
		if err = w.Nodes[0].Engine.CheckStored(t.Context(), "t", selectors); isRefused {
			require.ErrorAs(t, err, new(*tenant.TagKeyError), selector)
		} else {
			require.NoError(t, err, selector)
		}
	}
}
