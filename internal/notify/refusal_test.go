package notify

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A proxy stands before an Alertmanager, and does not pass on a request that is over its limit.
type proxy struct {
	// hangsUp makes it close the connection in place of answering 413.
	hangsUp bool
	// status, if set, is what it answers in place of 413.
	status int
	header http.Header

	mu              sync.Mutex
	limit, requests int
	taken           map[string]postable // by the alert's name
}

func (p *proxy) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.requests++
	if len(body) > p.limit && p.hangsUp {
		return nil, io.ErrClosedPipe
	}
	if len(body) > p.limit {
		return &http.Response{StatusCode: cmp.Or(p.status, http.StatusRequestEntityTooLarge), Header: p.header, Body: http.NoBody}, nil
	}
	var alerts []postable
	err := json.NewDecoder(bytes.NewReader(body)).Decode(&alerts)
	for _, a := range alerts {
		p.taken[a.Labels["alertname"]] = a
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
}

// after waits, and then calls look with the lock held.
func (p *proxy) after(wait time.Duration, look func()) {
	time.Sleep(wait)
	p.mu.Lock()
	defer p.mu.Unlock()
	look()
}

func (p *proxy) client() *Client {
	p.taken = map[string]postable{}
	return NewClient(Config{URLs: []string{"http://a"}, TenantURLs: func(string) []string { return nil }, Transport: p, Clock: clock.System()})
}

// dispatchTo runs a Dispatcher, and returns a function that makes alerts fire.
func dispatchTo(t *testing.T, p *proxy) (fire func(...rulestate.Alert)) {
	log := &recorder{state: rulestate.New()}
	now := func() int64 { return time.Now().UnixMilli() }
	d := NewDispatcher(DispatcherConfig{
		Client: p.client(), State: log.state, Log: log, Clock: clock.System(), Now: now,
		Logger: slog.New(slog.DiscardHandler), Expr: func(rulestate.RuleID) string { return "" },
	})
	go d.Run(t.Context())
	window := now()
	_ = log.Commit(t.Context(), rulestate.Define{Group: 1, Tenant: "t", Revision: 1, At: window, Next: window, Rules: []rulestate.RuleKey{1}})
	return func(alerts ...rulestate.Alert) {
		for i := range alerts {
			alerts[i].FiredAt = window
		}
		_ = log.Commit(t.Context(), rulestate.Advance{Group: 1, Revision: 1, Window: window, Next: window + 1, Changes: []rulestate.Change{{Rule: 1, Put: alerts}}})
		window++
		d.Wake()
	}
}

// alertsOf returns alerts that are named prefix0, prefix1 and so on, with a label and an annotation of the given lengths.
func alertsOf(n int, prefix string, label, annotation int) (alerts []rulestate.Alert) {
	for i := range n {
		alerts = append(alerts, rulestate.Alert{
			Labels:      model.FromStrings("alertname", fmt.Sprint(prefix, i), "path", strings.Repeat("x", label)),
			Annotations: model.FromStrings("description", strings.Repeat("x", annotation)),
		})
	}
	return alerts
}

func TestABatchThatIsTooLargeArrivesInParts(t *testing.T) {
	for _, p := range []*proxy{{limit: 50_000}, {limit: 1 << 20, hangsUp: true}} {
		bubble.Test(t, func(t *testing.T) {
			dispatchTo(t, p)(alertsOf(200, "A", 1, 10_000)...)
			p.after(time.Second, func() {
				require.Equal(t, 200, len(p.taken))
				for _, a := range p.taken {
					require.Len(t, a.Annotations["description"], 10_000)
				}
			})
		})
	}
}

func TestAnAlertThatIsRefusedPagesWithoutItsAnnotations(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &proxy{limit: 5000}
		dispatchTo(t, p)(alertsOf(1, "Wordy", 1, 10_000)...)
		p.after(time.Second, func() { require.Contains(t, p.taken["Wordy0"].Annotations["summary"], "refused") })
	})
}

func TestAlertsThatAreAlwaysRefusedHoldUpNoOthersAndAreNotGivenUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &proxy{limit: 5000}
		fire := dispatchTo(t, p)
		fire(append(alertsOf(300, "Huge", 10_000, 1), alertsOf(1, "Beside", 1, 1)...)...)
		p.after(time.Second, func() {
			require.Contains(t, p.taken, "Beside0")
			p.requests = 0
		})
		p.after(time.Minute, func() {
			require.Less(t, p.requests, 150, "each try must cost a few requests, and not one for each alert")
		})
		fire(alertsOf(1, "Later", 1, 1)...)
		p.after(time.Millisecond, func() {
			require.Contains(t, p.taken, "Later0")
			p.limit = 1 << 30
		})
		p.after(2*maxBackoff, func() { require.Equal(t, 302, len(p.taken)) })
	})
}

func TestAlertsThatLookLikeAnOutageHoldUpNoOthers(t *testing.T) {
	for _, p := range []*proxy{{limit: 5000, status: http.StatusInternalServerError}, {limit: 5000, hangsUp: true}} {
		bubble.Test(t, func(t *testing.T) {
			fire := dispatchTo(t, p)
			fire(slices.Concat(alertsOf(300, "Huge", 10_000, 1), alertsOf(1, "Beside", 1, 1), alertsOf(1, "Wordy", 1, 10_000))...)
			p.after(3*time.Second, func() {
				require.Contains(t, p.taken, "Beside0")
				require.Contains(t, p.taken, "Wordy0")
				p.requests = 0
			})
			p.after(time.Minute, func() { require.Less(t, p.requests, 300) })
			fire(alertsOf(1, "Later", 1, 1)...)
			p.after(time.Millisecond, func() {
				require.Contains(t, p.taken, "Later0")
				p.limit = 1 << 30
			})
			p.after(2*maxBackoff, func() { require.Equal(t, 303, len(p.taken)) })
		})
	}
}

func TestAnAlertmanagersRetryAfterIsHonouredForAMinuteAtMost(t *testing.T) {
	for asked, pause := range map[string]time.Duration{"20": 20 * time.Second, "86400": time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			p := &proxy{status: http.StatusTooManyRequests, header: http.Header{"Retry-After": {asked}}}
			dispatchTo(t, p)(alertsOf(1, "A", 1, 1)...)
			p.after(time.Second, func() { p.limit, p.requests = 1<<30, 0 })
			p.after(pause-2*time.Second, func() { require.Empty(t, p.taken) })
			p.after(2*time.Second, func() { require.Contains(t, p.taken, "A0") })
		})
	}
}

func TestAnOutageCostsFewRequestsAndNoAnnotations(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &proxy{status: http.StatusServiceUnavailable}
		dispatchTo(t, p)(alertsOf(300, "A", 1, 1)...)
		p.after(time.Minute, func() {
			require.Less(t, p.requests, 40)
			p.limit = 1 << 30
			p.requests = 0
		})
		p.after(maxBackoff, func() {
			require.Equal(t, 3, p.requests)
			require.Equal(t, "x", p.taken["A0"].Annotations["description"])
		})
	})
}

func TestARefusedAlertDoesNotKeepADeletedTenantsOthersFiring(t *testing.T) {
	var pages []*rulestate.Page
	for _, a := range append(alertsOf(1, "Huge", 10_000, 1), alertsOf(200, "Wordy", 1, 10_000)...) {
		pages = append(pages, &rulestate.Page{Labels: a.Labels, Annotations: a.Annotations})
	}
	for p, within := range map[*proxy]time.Duration{{limit: 5000}: time.Second, {limit: 5000, hangsUp: true}: 3 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			require.Error(t, p.client().ResolveAll(ctx, "t", pages))
			require.Equal(t, 200, len(p.taken))
		})
	}
}

func TestARefusalIsKnownForOneThroughARelay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		clients, _ := newClients(t, "http://shared", "http://shared")
		clients[1].http.Transport = &proxy{}
		require.ErrorIs(t, clients[0].postThrough(t.Context(), 2, "http://shared", "acme", make([]postable, 1)), errRefused)
	})
}
