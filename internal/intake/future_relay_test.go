package intake_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// These senders share one source, so it never falls silent.
const (
	sharedSource                       = "eu-1"
	relay, steadyAgent, loneFastSender = "192.0.2.1", "192.0.2.2", "192.0.2.3"
	sendEvery                          = 10 * time.Second
)

func (c *cluster) postFrom(address string, series []prompb.TimeSeries) response {
	r := request(series)
	r.Header.Set("X-Forwarded-For", address)
	r.Header.Set("X-Tidemark-Source", sharedSource)
	return c.do("team", r)
}

// sendFor has the steady agent and the given senders write for a while.
func (c *cluster) sendFor(d time.Duration, senders ...func()) {
	for range d / sendEvery {
		c.postFrom(steadyAgent, hosts("up", 100, 150, time.Now(), 1)).is(c.t, 204, "")
		for _, send := range senders {
			send()
		}
		time.Sleep(sendEvery)
	}
}

func (c *cluster) deferredAt(address string) func() {
	early := hosts("early", 0, 1, time.Now().Add(24*time.Hour), 9)
	return func() { c.postFrom(address, early).is(c.t, 503, "clock_ahead") }
}

func (c *cluster) teamOutlook() *watermark.Outlook {
	team, _ := c.Tenant("team")
	all, terms := team.Layout.Partitions(), watermark.TermsOf(team)
	o := c.leader(all[0]).Watermark().Outlook(terms)
	for _, p := range all[1:] {
		o = o.Merge(c.leader(p).Watermark().Outlook(terms))
	}
	return &o
}

// The oracle is the relay's queue: no watermark of its series may pass the first point that waits there.
func TestTheRunningHostsOfADeferredRelayAreAwaited(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		host := watermark.Evidence{Via: model.SourceID(sharedSource), IsStale: func(int) bool { return false }}
		forward := func() {
			host.At = time.Now().UnixMilli()
			host.Times = append(host.Times, host.At)
			c.postFrom(relay, hosts("up", 0, 50, time.Now(), 1)).is(t, 204, "")
		}
		isAwaited := func() {
			mark, _ := c.teamOutlook().Series(host)
			require.Less(t, mark, host.At+sendEvery.Milliseconds(), "its hosts can page")
		}
		lone := c.deferredAt(loneFastSender)
		for range 2 {
			c.sendFor(3*time.Minute, lone, forward)
			require.Empty(t, c.holds("team"))
			// A batch that is only minutes ahead makes the node forget the relay's current points, as a restart does.
			c.postFrom(relay, hosts("soon", 0, 1, time.Now().Add(5*time.Minute), 9)).is(t, 204, "")
			c.sendFor(4*time.Minute, lone, c.deferredAt(relay), isAwaited)
			require.Contains(t, c.holds("team"), "clock_ahead: a sender of source eu-1")
			o := c.teamOutlook()
			require.GreaterOrEqual(t, o.Unseen, o.Limit-o.Horizon, "a host that dies later still pages")
		}
	})
}

func TestALoneFastSenderHoldsItsSourceOnlyAtFirst(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.sendFor(time.Minute)
		began := time.Now()
		var heldFor time.Duration
		c.sendFor(6*time.Minute, c.deferredAt(loneFastSender), func() {
			if c.teamOutlook().Held() {
				heldFor = time.Since(began)
			}
		})
		t.Log("held for", heldFor)
		require.Less(t, heldFor, 2*time.Minute)
	})
}
