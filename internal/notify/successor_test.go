package notify

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A distant Alertmanager gets each request after two seconds. If straggle is set, the next takes that long, though its sender gives up.
type distant struct {
	*recorder
	straggle *atomic.Int64
}

func (d distant) RoundTrip(r *http.Request) (*http.Response, error) {
	if delay := time.Duration(d.straggle.Swap(0)); delay > 0 {
		time.AfterFunc(delay, func() { _, _ = d.recorder.RoundTrip(r) })
		<-r.Context().Done()
	}
	select {
	case <-time.After(2 * time.Second):
		return configured{recorder: d.recorder}.RoundTrip(r)
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

// The successor's page is opened just after the old group has asked for it, and overtakes the old group's resolution.
func TestAResolutionThatIsOnItsWaySparesTheSuccessorsPage(t *testing.T) {
	overtakeResolution(t, 0)
}

// The resolution arrives after its request has been given up and made again.
func TestAResolutionThatHasTimedOutSparesTheSuccessorsPage(t *testing.T) {
	overtakeResolution(t, 2*postTimeout)
}

func overtakeResolution(t *testing.T, straggle time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		now := func() int64 { return time.Now().UnixMilli() }
		labels := model.FromStrings("alertname", "A")
		alertmanager, old, successor := &recorder{began: time.Now()}, &recorder{state: rulestate.New()}, &recorder{state: rulestate.New()}
		type question = func(context.Context, string, uint64, []*rulestate.Page) []Namesake
		var newest atomic.Pointer[Dispatcher]
		page := func(group uint64, log *recorder, link http.RoundTripper, namesakes, resolutions question) *Dispatcher {
			at := now()
			_ = log.Commit(t.Context(), rulestate.Define{Group: group, Tenant: "t", Revision: group, At: at, Next: at, Rules: []rulestate.RuleKey{1}},
				rulestate.Advance{Group: group, Revision: group, Window: at, Next: at + 60_000, Changes: []rulestate.Change{{Rule: 1, Put: []rulestate.Alert{{Labels: labels, FiredAt: at}}}}})
			d := NewDispatcher(DispatcherConfig{
				Client: NewClient(Config{TenantURLs: func(string) []string { return []string{"http://a" + alertsPath} }, Transport: link}),
				State:  log.state, Log: log, Clock: clock.System(), Logger: slog.New(slog.DiscardHandler), Now: now,
				Expr: func(rulestate.RuleID) string { return "" }, Namesakes: namesakes, Resolutions: resolutions,
				RepeatNamesakes: func(_ context.Context, tenant string, to uint64, resolved []*rulestate.Page) {
					newest.Load().Repeat(tenant, to, []model.Labels{resolved[0].Labels})
				},
			})
			newest.Store(d)
			go d.Run(t.Context())
			return d
		}
		asked := make(chan struct{})
		link := distant{alertmanager, new(atomic.Int64)}
		noteAsked := sync.OnceFunc(func() {
			link.straggle.Store(int64(straggle))
			close(asked)
		})
		start := now()
		first := page(1, old, link, func(_ context.Context, tenant string, to uint64, _ []*rulestate.Page) []Namesake {
			defer noteAsked()
			return Namesakes(successor.state.Pages(tenant), to, []model.Labels{labels})
		}, nil)
		time.Sleep(time.Minute)
		_ = old.Commit(t.Context(), rulestate.Advance{Group: 1, Revision: 1, Window: start + 60_000, Next: start + 120_000, Changes: []rulestate.Change{{Rule: 1, Drop: []model.Labels{labels}}}})
		<-asked
		opened := time.Since(alertmanager.began)
		page(2, successor, configured{recorder: alertmanager}, nil, func(_ context.Context, tenant string, to uint64, _ []*rulestate.Page) []Namesake {
			return first.Resolving(tenant, to, []model.Labels{labels})
		})
		time.Sleep(10*time.Second + straggle)

		alertmanager.mu.Lock()
		defer alertmanager.mu.Unlock()
		fired := slices.Max(alertmanager.firing)
		require.GreaterOrEqual(t, fired, opened, "the successor has not paged")
		for _, resolved := range alertmanager.resolved {
			require.Less(t, resolved, fired, "the successor's page is ended")
		}
	})
}

// Another alert begins to fire every second, while the partition that may have their namesakes leaves each question unanswered.
func TestAPageIsNotKeptWaitingByLaterOnesThatWaitToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		now := func() int64 { return time.Now().UnixMilli() }
		r := &recorder{state: rulestate.New(), began: time.Now()}
		d := NewDispatcher(DispatcherConfig{
			Client: clientOf(configured{recorder: r}), State: r.state, Log: r, Clock: clock.System(), Logger: slog.New(slog.DiscardHandler), Now: now,
			Expr: func(rulestate.RuleID) string { return "" },
			Resolutions: func(_ context.Context, _ string, _ uint64, opening []*rulestate.Page) (found []Namesake) {
				time.Sleep(2 * time.Second)
				for _, page := range opening {
					found = append(found, Namesake{Labels: page.Labels})
				}
				return found
			},
		})
		go d.Run(t.Context())
		_ = r.Commit(t.Context(), rulestate.Define{Group: 1, Tenant: "t", Revision: 1, At: now(), Next: now(), Rules: []rulestate.RuleKey{1}})
		for host := range 120 {
			alert := rulestate.Alert{Labels: model.FromStrings("alertname", "A", "host", strconv.Itoa(host)), FiredAt: now()}
			_ = r.Commit(t.Context(), rulestate.Advance{Group: 1, Revision: 1, Window: now(), Next: now() + 1000, Changes: []rulestate.Change{{Rule: 1, Put: []rulestate.Alert{alert}}}})
			d.Wake()
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)

		r.mu.Lock()
		defer r.mu.Unlock()
		require.NotEmpty(t, r.firing)
		require.Less(t, r.firing[0], LongestOnItsWay+5*time.Second)
	})
}
