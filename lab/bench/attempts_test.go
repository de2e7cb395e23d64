package bench

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/pager"
)

// An outage is a network on which requests get no further than some step until it is over.
type outage struct {
	over             time.Time
	connects, refuse bool
}

func (o outage) RoundTrip(r *http.Request) (*http.Response, error) {
	if !o.connects && !agents.Sleep(r.Context(), time.Until(o.over)) {
		return nil, r.Context().Err()
	}
	httptrace.ContextClientTrace(r.Context()).WroteHeaders()
	if o.refuse && time.Now().Before(o.over) {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	}
	if !agents.Sleep(r.Context(), time.Until(o.over)) {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func TestAFalsePageIsTracedToWhoeverHeldItsPoints(t *testing.T) {
	for want, c := range map[string]struct {
		lasts            time.Duration
		connects, refuse bool
		unseen           bool
	}{
		"past the tenant's lateness":       {lasts: 2 * time.Minute, unseen: true},
		"never left the sender":            {lasts: time.Hour, unseen: true},
		`no answer "context deadline`:      {lasts: 2 * time.Minute, connects: true},
		"waited behind a request that was": {lasts: 2 * time.Minute, connects: true, refuse: true},
		"was acknowledged within":          {},
	} {
		bubble.Test(t, func(t *testing.T) {
			var tr attemptLog
			began, f := time.Now(), fleet.New(fleet.Config{Hosts: 3})
			a := agents.New(agents.Config{
				Fleet: f, Styles: []agents.Style{agents.Prometheus()}, Observe: tr.note,
				Client: agents.NewClient(agents.ClientConfig{URLs: []string{"http://a"}, Transport: outage{began.Add(c.lasts), c.connects, c.refuse}}),
			})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			require.NoError(t, a.Run(ctx))

			end := began.Add(time.Minute)
			found := tr.explain(pager.FalsePage{Hosts: f.Hosts, From: end.Add(-45 * time.Second), To: end, Heard: end.Add(20 * time.Second)}, a)
			var text strings.Builder
			printFindings(&text, []finding{found})
			require.Contains(t, text.String(), want)
			require.Equal(t, c.unseen, found.Unseen, text.String())
		})
	}
}

func TestASenderThatStaysAwayBeyondTheHorizonIsToBlame(t *testing.T) {
	host := fleet.New(fleet.Config{Hosts: 3}).Hosts[0]
	taken := time.UnixMilli(1_000_000)
	scrape := fleet.Scrape{Host: host, T: taken.UnixMilli()}
	for _, c := range []struct {
		status int
		silent time.Duration
		seen   bool
	}{{0, retryHorizon, true}, {0, retryHorizon + time.Second, false}, {http.StatusNoContent, time.Hour, true}} {
		only := attempt{agents.Reply{Sent: taken, Ended: taken.Add(time.Second), Status: c.status}, scrape.T, scrape.T}
		j := deliveryHistory{acknowledged: time.UnixMilli(fleet.Forever / 2)}
		j.follow(scrape, &agents.Sender{}, []attempt{only}, only.Ended.Add(c.silent))
		require.Equal(t, c.seen, j.seen, j.story)
	}
}

func TestAWaitInsideTheBenchmarkIsToldApart(t *testing.T) {
	for underWay, queued := range map[int]bool{0: false, 1: true} {
		bubble.Test(t, func(t *testing.T) {
			var tr attemptLog
			began, f := time.Now(), fleet.New(fleet.Config{Hosts: 30})
			network := outage{over: began.Add(time.Hour), connects: true}
			a := agents.New(agents.Config{
				Fleet: f, Styles: []agents.Style{agents.VMAgent()}, Observe: tr.note,
				Client: agents.NewClient(agents.ClientConfig{URLs: []string{"http://a"}, Transport: network, Connections: underWay}),
			})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			require.NoError(t, a.Run(ctx))

			end := began.Add(time.Minute)
			found := tr.explain(pager.FalsePage{Hosts: f.Hosts, From: end.Add(-45 * time.Second), To: end, Heard: end.Add(20 * time.Second)}, a)
			require.Equal(t, queued, found.Queued, found.Story)
		})
	}
}

func TestAFalsePageFailsTheRunWhoeverIsToBlame(t *testing.T) {
	r := report{Pages: pager.Verdict{False: 1}, Findings: []finding{{Unseen: true}}}
	require.ErrorContains(t, r.failure(), "1 false pages")
}
