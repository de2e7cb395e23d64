package notify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

// A configured Alertmanager shows its configuration, unless that is empty.
type configured struct {
	*recorder
	config string
}

func (c configured) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		return c.recorder.RoundTrip(r)
	}
	answer := httptest.NewRecorder()
	if c.config == "" || r.URL.Path != "/prefix"+statusPath {
		answer.WriteHeader(http.StatusNotFound)
	}
	err := json.NewEncoder(answer).Encode(map[string]any{"config": map[string]string{"original": c.config}})
	return answer.Result(), err
}

// sendLatePage starts a dispatcher for a breach of 20 minutes, which is over before it is sent.
func sendLatePage(t *testing.T, r *recorder, alertmanager http.RoundTripper) {
	sendPage(t, r, clientOf(alertmanager), time.Now().Add(-time.Hour), time.Now().Add(-40*time.Minute))()
}

const routedURL = "http://a/prefix" + alertsPath

func clientOf(alertmanager http.RoundTripper) *Client {
	return NewClient(Config{TenantURLs: func(string) []string { return []string{routedURL} }, Transport: alertmanager})
}

// sendPage starts a dispatcher for a breach, and returns a function that evaluates the window in which it is over.
func sendPage(t *testing.T, r *recorder, client *Client, from, to time.Time) (evaluateEnd func()) {
	now := func() int64 { return time.Now().UnixMilli() }
	start, end := from.UnixMilli(), to.UnixMilli()
	labels := model.FromStrings("alertname", "A")
	_ = r.Commit(t.Context(), rulestate.Define{Group: 1, Tenant: "t", Revision: 1, At: start, Next: start, Rules: []rulestate.RuleKey{1}},
		rulestate.Advance{Group: 1, Revision: 1, Window: start, Next: end, Changes: []rulestate.Change{{Rule: 1, Put: []rulestate.Alert{{Labels: labels, FiredAt: start}}}}})
	go NewDispatcher(DispatcherConfig{
		Client: client,
		State:  r.state, Log: r, Clock: clock.System(), Logger: slog.New(slog.DiscardHandler), Now: now, Expr: func(rulestate.RuleID) string { return "" },
	}).Run(t.Context())
	return func() {
		_ = r.Commit(t.Context(), rulestate.Advance{Group: 1, Revision: 1, Window: end, Next: end + 1, Changes: []rulestate.Change{{Rule: 1, Drop: []model.Labels{labels}}}})
	}
}

func TestALatePageIsShownForAsLongAsItsAlertmanagersRoutesNeed(t *testing.T) {
	for config, want := range map[string]time.Duration{
		"":                                     maxShown,
		"route: {group_interval: 1m}":          maxShown,
		"route: {group_interval: 15m}":         15*time.Minute + turnSlack,
		"route: {group_interval: 1d}":          20 * time.Minute,
		"route: {routes: [{group_wait: 10m}]}": 10*time.Minute + turnSlack,
	} {
		bubble.Test(t, func(t *testing.T) {
			r := &recorder{state: rulestate.New(), began: time.Now()}
			sendLatePage(t, r, configured{r, config})
			time.Sleep(time.Hour)

			r.mu.Lock()
			defer r.mu.Unlock()
			require.NotEmpty(t, r.resolved)
			require.Equal(t, want, r.resolved[0]-r.firing[0], config)
		})
	}
}

// A restarting Alertmanager answers nothing for 20 s, and then has no alerts.
type restarting struct {
	configured
	at time.Duration
}

func (a restarting) RoundTrip(r *http.Request) (*http.Response, error) {
	if since := time.Since(a.began); since >= a.at && since < a.at+20*time.Second {
		return nil, errors.New("connection refused")
	}
	return a.configured.RoundTrip(r)
}

// The second restart comes just as the routes are first asked for.
func TestALatePageIsSentAgainToAnAlertmanagerThatRestarts(t *testing.T) {
	for _, at := range []time.Duration{10 * time.Second, maxShown - time.Second} {
		bubble.Test(t, func(t *testing.T) {
			r := &recorder{state: rulestate.New(), began: time.Now()}
			sendLatePage(t, r, restarting{configured{r, "route: {group_interval: 15m}"}, at})
			time.Sleep(time.Hour)

			r.mu.Lock()
			defer r.mu.Unlock()
			assert.True(t, slices.ContainsFunc(r.firing, func(sent time.Duration) bool { return sent > at && sent < at+2*time.Minute }), "it is not sent again")
			require.NotEmpty(t, r.resolved)
			assert.Greater(t, r.resolved[0], 15*time.Minute, "it is resolved before its group's turn")
			assert.Less(t, slices.Max(r.firing), r.resolved[0])
		})
	}
}

// A restarted Alertmanager is back at once, and only its status shows that. Its clock is an hour ahead.
type restarted struct {
	*recorder
	at time.Duration
}

func (a restarted) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		return a.recorder.RoundTrip(r)
	}
	started := a.began.Add(-time.Minute)
	if time.Since(a.began) >= a.at {
		started = a.began.Add(a.at)
	}
	answer := httptest.NewRecorder()
	answer.Header().Set("Date", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat))
	err := json.NewEncoder(answer).Encode(map[string]any{"uptime": started.Add(time.Hour).Format("2006-01-02T15:04:05.000Z07:00")})
	return answer.Result(), err
}

func TestALatePageIsShownForAWholeTurnAfterItsAlertmanagerRestarts(t *testing.T) {
	for _, at := range []time.Duration{maxShown - 5*time.Second, time.Minute, time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			r := &recorder{state: rulestate.New(), began: time.Now()}
			sendLatePage(t, r, restarted{r, at})
			time.Sleep(30 * time.Minute)

			r.mu.Lock()
			defer r.mu.Unlock()
			require.NotEmpty(t, r.resolved)
			if at == time.Hour {
				require.Equal(t, maxShown, r.resolved[0]-r.firing[0], "it is shown for longer, with no restart")
				return
			}
			again := slices.IndexFunc(r.firing, func(sent time.Duration) bool { return sent > at })
			require.NotEqual(t, -1, again, "it is not sent again")
			assert.GreaterOrEqual(t, r.resolved[0]-r.firing[again], 5*time.Minute)
			assert.Less(t, r.resolved[0], at+7*time.Minute)
		})
	}
}

// A proxy lets only alerts through to an Alertmanager whose group_interval is 15 minutes, as the tenant has set.
func TestALatePageOutlastsALongGroupIntervalBehindAProxy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		client := clientOf(configured{recorder: r})
		client.cfg.LongestWait = func(string) time.Duration { return 15 * time.Minute }
		sendPage(t, r, client, r.began.Add(-time.Hour), r.began.Add(-40*time.Minute))()
		time.Sleep(time.Hour)

		r.mu.Lock()
		defer r.mu.Unlock()
		require.NotEmpty(t, r.resolved)
		require.Greater(t, r.resolved[0]-r.firing[0], 15*time.Minute, "it is resolved before its group's turn")
	})
}

// A breach of an hour lies within a silence, which ends a minute after it. A hold makes its first page half an hour late.
// The Alertmanager hides its status, and would page if the alert still fired at the end of the silence.
func TestAPageThatBeganLateDoesNotOutlastItsSilenceBehindAProxy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		end := sendPage(t, r, clientOf(configured{recorder: r}), r.began.Add(-30*time.Minute), r.began.Add(30*time.Minute))
		time.Sleep(30 * time.Minute)
		end()
		time.Sleep(time.Minute)

		r.mu.Lock()
		defer r.mu.Unlock()
		require.NotEmpty(t, r.resolved, "it still fires when its silence ends")
	})
}

// An overloaded Alertmanager takes alerts, but leaves the questions for its status unanswered until some time.
type overloaded struct {
	configured
	until time.Duration
	// status is what a proxy says instead. If it is 0, the question hangs.
	status int
}

func (a overloaded) RoundTrip(r *http.Request) (*http.Response, error) {
	switch {
	case r.Method == http.MethodPost || time.Since(a.began) >= a.until:
		return a.configured.RoundTrip(r)
	case a.status != 0:
		return &http.Response{StatusCode: a.status, Body: http.NoBody}, nil
	}
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestALatePageIsNotCutShortBecauseOneQuestionForTheRoutesFailed(t *testing.T) {
	for _, status := range []int{0, http.StatusServiceUnavailable} {
		for until, want := range map[time.Duration]time.Duration{maxShown + 30*time.Second: 15*time.Minute + turnSlack, time.Hour: maxShown + time.Minute} {
			bubble.Test(t, func(t *testing.T) {
				r := &recorder{state: rulestate.New(), began: time.Now()}
				sendLatePage(t, r, overloaded{configured{r, "route: {group_interval: 15m}"}, until, status})
				time.Sleep(time.Hour)

				r.mu.Lock()
				defer r.mu.Unlock()
				require.NotEmpty(t, r.resolved)
				shown := r.resolved[0] - r.firing[0]
				assert.GreaterOrEqual(t, shown, want, "status %d until %v", status, until)
				assert.Less(t, shown, want+30*time.Second, "status %d until %v", status, until)
			})
		}
	}
}

func TestALatePageOutlastsALongGroupIntervalThoughItsLeaderIsCutOffFromAlertmanager(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		cut := &uplink{}
		cut.cut.Store(true)
		networks := rpctest.New(t, 2)
		var clients []*Client
		for i, link := range []http.RoundTripper{cut, configured{r, "route: {group_interval: 15m}"}} {
			clients = append(clients, NewClient(Config{
				URLs: []string{routedURL}, TenantURLs: func(string) []string { return nil }, Transport: link, Clock: clock.System(),
				Network: networks[i], Nodes: func() []rpc.NodeID { return []rpc.NodeID{networks[0].Self(), networks[1].Self()} },
			}))
		}
		sendPage(t, r, clients[0], r.began.Add(-time.Hour), r.began.Add(-40*time.Minute))()
		time.Sleep(time.Hour)

		r.mu.Lock()
		defer r.mu.Unlock()
		require.NotEmpty(t, r.resolved)
		require.Greater(t, r.resolved[0]-r.firing[0], 15*time.Minute, "it is resolved before its group's turn")
		require.Less(t, r.resolved[0]-r.firing[0], 16*time.Minute)
	})
}

// A sluggish Alertmanager takes eight seconds for alerts, and never answers a question.
type sluggish struct{ *recorder }

func (s sluggish) RoundTrip(r *http.Request) (*http.Response, error) {
	var taken <-chan time.Time
	if r.Method == http.MethodPost {
		taken = time.After(8 * time.Second)
	}
	select {
	case <-taken:
		return s.recorder.RoundTrip(r)
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func TestAQuestionThatHangsTakesNoTimeFromThePostThatFollows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		sendLatePage(t, r, sluggish{r})
		time.Sleep(time.Hour)

		r.mu.Lock()
		defer r.mu.Unlock()
		require.NotEmpty(t, r.resolved)
		require.Less(t, r.resolved[0]-r.firing[0], maxShown+2*time.Minute)
	})
}

// A slowLog takes some time for each commit.
type slowLog struct {
	*recorder
	takes time.Duration
}

func (l slowLog) Commit(ctx context.Context, ops ...rulestate.Op) error {
	if !clock.Sleep(ctx, l.takes) {
		return ctx.Err()
	}
	return l.recorder.Commit(ctx, ops...)
}

// Another alert begins to fire at each moment around the end of the default turn, so the late page comes due during one of its commits.
func TestALatePageThatComesDueDuringACommitIsNotCutShort(t *testing.T) {
	for opened := maxShown - 5*time.Second; opened < maxShown+10*time.Second; opened += time.Second {
		bubble.Test(t, func(t *testing.T) {
			r := &recorder{state: rulestate.New(), began: time.Now()}
			now := func() int64 { return time.Now().UnixMilli() }
			start, end := now()-time.Hour.Milliseconds(), now()-(40*time.Minute).Milliseconds()
			late, other := model.FromStrings("alertname", "A"), model.FromStrings("alertname", "B")
			_ = r.Commit(t.Context(), rulestate.Define{Group: 1, Tenant: "t", Revision: 1, At: start, Next: start, Rules: []rulestate.RuleKey{1}},
				rulestate.Advance{Group: 1, Revision: 1, Window: start, Next: end, Changes: []rulestate.Change{{Rule: 1, Put: []rulestate.Alert{{Labels: late, FiredAt: start}}}}},
				rulestate.Advance{Group: 1, Revision: 1, Window: end, Next: end + 1, Changes: []rulestate.Change{{Rule: 1, Drop: []model.Labels{late}}}})
			d := NewDispatcher(DispatcherConfig{
				Client: clientOf(configured{r, "route: {group_interval: 15m}"}), State: r.state, Log: slowLog{r, 3 * time.Second},
				Clock: clock.System(), Logger: slog.New(slog.DiscardHandler), Now: now, Expr: func(rulestate.RuleID) string { return "" },
			})
			go d.Run(t.Context())
			time.Sleep(opened)
			_ = r.Commit(t.Context(), rulestate.Advance{Group: 1, Revision: 1, Window: end + 1, Next: end + 2, Changes: []rulestate.Change{{Rule: 1, Put: []rulestate.Alert{{Labels: other, FiredAt: end + 1}}}}})
			d.Wake()
			time.Sleep(20 * time.Minute)

			r.mu.Lock()
			defer r.mu.Unlock()
			require.NotEmpty(t, r.resolved)
			assert.Greater(t, r.resolved[0]-r.firing[0], 15*time.Minute, "the other alert began after %v", opened)
		})
	}
}

// A questioned Alertmanager takes alerts, and counts the questions for its status. Those hang from one time until another.
type questioned struct {
	configured
	from, until time.Duration
	questions   atomic.Int64
}

func (a *questioned) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		a.questions.Add(1)
	}
	if time.Since(a.began) < a.from {
		return a.configured.RoundTrip(r)
	}
	return overloaded{a.configured, a.until, 0}.RoundTrip(r)
}

// evaluateUntil evaluates a window of sendPage's group every ten seconds, on time, and then the one in which its breach is over.
func evaluateUntil(t *testing.T, r *recorder, end time.Time) {
	advance := func(changes ...rulestate.Change) {
		_ = r.Commit(t.Context(), rulestate.Advance{Group: 1, Revision: 1, Window: r.state.Group(1).Next, Next: time.Now().UnixMilli() + 10_000, Changes: changes})
	}
	for ; time.Now().Before(end); time.Sleep(10 * time.Second) {
		advance()
	}
	advance(rulestate.Change{Rule: 1, Drop: []model.Labels{model.FromStrings("alertname", "A")}})
}

// resolvedAfter plays a breach whose first page is sent late, and which lasts for some time after that and ends on time.
// It returns how long after its end it is resolved.
func resolvedAfter(t *testing.T, late, lasts time.Duration, a *questioned) (after time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		a.recorder = r
		sendPage(t, r, clientOf(a), r.began.Add(-late), r.began.Add(time.Millisecond))
		evaluateUntil(t, r, r.began.Add(lasts))
		time.Sleep(time.Hour)

		r.mu.Lock()
		defer r.mu.Unlock()
		require.NotEmpty(t, r.resolved)
		after = r.resolved[0] - lasts
	})
	return after
}

// A breach of an hour lies within a silence, which ends 10 s after it. A hold makes its first page half an hour late.
func TestAPageThatBeganLateDoesNotOutlastItsSilenceWhileItsRoutesAreAskedFor(t *testing.T) {
	for name, a := range map[string]*questioned{
		"no question is answered":  {until: time.Hour},
		"it stops answering":       {configured: configured{config: "route: {group_interval: 15m}"}, from: 30 * time.Minute, until: time.Hour},
		"it had hidden its status": {from: 30 * time.Minute, until: time.Hour},
	} {
		assert.Less(t, resolvedAfter(t, 30*time.Minute, 30*time.Minute, a), 10*time.Second, "%s: it still fires when its silence ends", name)
	}
}

func TestAPageThatBeganLateGetsALongTurnThoughSomeQuestionsFail(t *testing.T) {
	for name, a := range map[string]*questioned{
		"the first ones": {until: 20 * time.Minute},
		"the last ones":  {from: 20 * time.Minute, until: time.Hour},
	} {
		a.config = "route: {group_interval: 45m}"
		assert.GreaterOrEqual(t, resolvedAfter(t, 30*time.Minute, 30*time.Minute, a), 15*time.Minute, "%s: it is resolved before its group's turn", name)
	}
}

func TestTheRoutesAreAskedForOnlyTwiceForALatePageAndNeverForOneOnTime(t *testing.T) {
	for late, want := range map[time.Duration]int64{0: 0, 30 * time.Minute: 2} {
		a := &questioned{configured: configured{config: "route: {group_interval: 1m}"}}
		resolvedAfter(t, late, 30*time.Minute, a)
		assert.Equal(t, want, a.questions.Load(), "%v late", late)
	}
}

// openLatePage opens a page for a breach that began half an hour ago.
func openLatePage(t *testing.T, r *recorder) {
	start := r.began.Add(-30 * time.Minute).UnixMilli()
	alert := rulestate.Alert{Labels: model.FromStrings("alertname", "A"), FiredAt: start}
	_ = r.Commit(t.Context(), rulestate.Define{Group: 1, Tenant: "t", Revision: 1, At: start, Next: start, Rules: []rulestate.RuleKey{1}},
		rulestate.Advance{Group: 1, Revision: 1, Window: start, Next: start + 1, Changes: []rulestate.Change{{Rule: 1, Put: []rulestate.Alert{alert}}}})
}

func lead(ctx context.Context, r *recorder, a http.RoundTripper) { dispatcherOf(r, a).Run(ctx) }

func dispatcherOf(r *recorder, a http.RoundTripper) *Dispatcher {
	return NewDispatcher(DispatcherConfig{
		Client: clientOf(a), State: r.state, Log: r, Clock: clock.System(), Logger: slog.New(slog.DiscardHandler),
		Now: func() int64 { return time.Now().UnixMilli() }, Expr: func(rulestate.RuleID) string { return "" },
	})
}

// The leader changes just before the breach ends.
func TestAPageThatBeganLateDoesNotOutlastItsSilenceWhileANewLeaderAsksForItsRoutes(t *testing.T) {
	for _, answeredUntil := range []time.Duration{0, 20 * time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			r := &recorder{state: rulestate.New(), began: time.Now()}
			a := &questioned{configured: configured{r, "route: {group_interval: 15m}"}, from: answeredUntil, until: time.Hour}
			openLatePage(t, r)
			go func() {
				first, cancel := context.WithTimeout(t.Context(), 30*time.Minute-5*time.Second)
				defer cancel()
				lead(first, r, a)
				lead(t.Context(), r, a)
			}()
			evaluateUntil(t, r, r.began.Add(30*time.Minute))
			time.Sleep(10 * time.Second)

			r.mu.Lock()
			defer r.mu.Unlock()
			require.NotEmpty(t, r.resolved, "it still fires when its silence ends")
		})
	}
}

// The breach, and 10 s later its silence, end just after the page's turn, while the first questions are unanswered.
func TestAPageThatBeganLateDoesNotOutlastASilenceThatEndsJustAfterItsTurn(t *testing.T) {
	after := resolvedAfter(t, 30*time.Minute, maxShown+10*time.Second, &questioned{until: time.Hour})
	require.Less(t, after, 10*time.Second, "it still fires when its silence ends")
}

// The same breach and silence, in a group that is evaluated once an hour.
func TestALatePageOfAGroupWithALongIntervalDoesNotOutlastItsSilence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		end := sendPage(t, r, clientOf(overloaded{configured{recorder: r}, time.Hour, 0}), r.began.Add(-30*time.Minute), r.began.Add(30*time.Minute))
		time.Sleep(30 * time.Minute)
		end()
		time.Sleep(30 * time.Second)

		r.mu.Lock()
		defer r.mu.Unlock()
		require.NotEmpty(t, r.resolved, "it still fires when its silence ends")
	})
}

// The status is back just before the breach ends, at each moment between two of the questions that are asked ahead.
func TestALatePageIsAskedAboutWhenItEndsThoughAQuestionAheadHasJustFailed(t *testing.T) {
	for lasts := 10 * time.Minute; lasts < 11*time.Minute; lasts += 10 * time.Second {
		a := &questioned{configured: configured{config: "route: {group_interval: 15m}"}, until: lasts - 5*time.Second}
		assert.GreaterOrEqual(t, lasts+resolvedAfter(t, 30*time.Minute, lasts, a), 15*time.Minute, "after %v it is resolved before its group's turn", lasts)
	}
}

// The status fails until half a minute after the breach ends. If it has never answered, nothing tells this from the
// silence that a page must not outlast, so that is a limit.
func TestALatePageOutlastsALongGroupIntervalIfItsStatusHasAnsweredOnce(t *testing.T) {
	const lasts = 10 * time.Minute
	shown := func(failsFrom time.Duration) time.Duration {
		a := &questioned{from: failsFrom, until: lasts + 30*time.Second}
		a.config = "route: {group_interval: 15m}"
		return lasts + resolvedAfter(t, 30*time.Minute, lasts, a)
	}
	assert.GreaterOrEqual(t, shown(time.Minute), 15*time.Minute, "it is resolved before its group's turn")
	assert.Less(t, shown(0), lasts+10*time.Second, "its resolution waits for a question")
}

// The first leader has read the routes. The status fails from the second one's first question until half a minute after the breach ends.
func TestALatePageOutlastsALongGroupIntervalThatOnlyAnEarlierLeaderHasRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		a := configured{r, "route: {group_interval: 15m}"}
		openLatePage(t, r)
		go func() {
			first, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
			defer cancel()
			lead(first, r, a)
			lead(t.Context(), r, overloaded{a, 10*time.Minute + 30*time.Second, 0})
		}()
		evaluateUntil(t, r, r.began.Add(10*time.Minute))
		time.Sleep(time.Hour)

		r.mu.Lock()
		defer r.mu.Unlock()
		require.NotEmpty(t, r.resolved)
		require.Greater(t, r.resolved[0], 15*time.Minute, "it is resolved before its group's turn")
	})
}

// The questions ahead are given up, and a later answer shows a long turn. The leader changes while the page is left firing,
// and the new one's first question fails.
func TestALatePageGetsALongTurnFromANewLeaderThoughItsQuestionsWereOnceGivenUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		a := configured{r, "route: {group_interval: 45m}"}
		openLatePage(t, r)
		go func() {
			first, cancel := context.WithTimeout(t.Context(), 35*time.Minute)
			defer cancel()
			lead(first, r, overloaded{a, 10 * time.Minute, 0})
			lead(t.Context(), r, overloaded{a, 35*time.Minute + 2*time.Second, 0})
		}()
		evaluateUntil(t, r, r.began.Add(30*time.Minute))
		time.Sleep(time.Hour)

		r.mu.Lock()
		defer r.mu.Unlock()
		require.NotEmpty(t, r.resolved)
		require.Greater(t, r.resolved[0], 45*time.Minute, "it is resolved before its group's turn")
	})
}

// fireOther has sendPage's group open a page of another alert, in its next window.
func fireOther(t *testing.T, r *recorder, labels model.Labels, firedAt time.Time) {
	alert := rulestate.Alert{Labels: labels, FiredAt: firedAt.UnixMilli()}
	_ = r.Commit(t.Context(), rulestate.Advance{
		Group: 1, Revision: 1, Window: r.state.Group(1).Next, Next: time.Now().UnixMilli(), Changes: []rulestate.Change{{Rule: 1, Put: []rulestate.Alert{alert}}},
	})
}

// A late page has had its turn, and another alert begins to fire at each second of the questions about it.
func TestAQuestionAheadThatHangsKeepsNoPageWaiting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		a := &questioned{configured: configured{recorder: r}, until: time.Hour}
		openLatePage(t, r)
		d := dispatcherOf(r, a)
		go d.Run(t.Context())
		time.Sleep(maxShown)
		for i := range 180 {
			fireOther(t, r, model.FromStrings("alertname", "B", "host", strconv.Itoa(i)), time.Now())
			d.Wake()
			time.Sleep(time.Second)
			pages := r.state.Pages("t")
			require.Len(t, pages, i+2)
			require.NotEmpty(t, pages[i+1].Deliveries, "a page that was opened %d s after the turn still waits", i)
		}
		require.NotZero(t, a.questions.Load())
	})
}

// One late page still fires, and the questions about it have been given up. Another, which was over before it was sent,
// comes due half a minute before the status is back.
func TestALatePageGetsItsOwnQuestionsThoughThoseAboutAnotherWereGivenUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		const sent = 5 * time.Minute
		openLatePage(t, r)
		go lead(t.Context(), r, overloaded{configured{r, "route: {group_interval: 15m}"}, sent + maxShown + 30*time.Second, http.StatusServiceUnavailable})
		time.Sleep(sent)
		other := model.FromStrings("alertname", "B")
		fireOther(t, r, other, r.began.Add(-30*time.Minute))
		_ = r.Commit(t.Context(), rulestate.Advance{
			Group: 1, Revision: 1, Window: r.state.Group(1).Next, Next: time.Now().UnixMilli() + 1, Changes: []rulestate.Change{{Rule: 1, Drop: []model.Labels{other}}},
		})
		time.Sleep(time.Hour)

		r.mu.Lock()
		defer r.mu.Unlock()
		require.NotEmpty(t, r.resolved)
		require.Greater(t, r.resolved[0]-sent, 15*time.Minute, "it is resolved before its group's turn")
	})
}

// A counted Alertmanager counts the questions for its status.
type counted struct {
	http.RoundTripper
	questions atomic.Int64
}

func (a *counted) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		a.questions.Add(1)
	}
	return a.RoundTripper.RoundTrip(r)
}

// Groups with a long interval open five alerts in every 5 s, for ten minutes, and all go on firing.
func TestAStormOfPagesCostsOneQuestionAMinute(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		a := &counted{RoundTripper: restarted{r, time.Hour}}
		go lead(t.Context(), r, a)
		for group := range uint64(120) {
			due := time.Now().Add(-20 * time.Second).UnixMilli()
			alerts := make([]rulestate.Alert, 5)
			for i := range alerts {
				alerts[i] = rulestate.Alert{Labels: model.FromStrings("alertname", fmt.Sprint(group, "/", i)), FiredAt: due}
			}
			_ = r.Commit(t.Context(), rulestate.Define{Group: group + 1, Tenant: "t", Revision: 1, At: due, Next: due, Rules: []rulestate.RuleKey{1}},
				rulestate.Advance{Group: group + 1, Revision: 1, Window: due, Next: due + time.Hour.Milliseconds(), Changes: []rulestate.Change{{Rule: 1, Put: alerts}}})
			time.Sleep(5 * time.Second)
		}
		time.Sleep(10 * time.Minute)
		assert.InDelta(t, 10, a.questions.Load(), 2)
	})
}

// The leader stops at each second around the first questions ahead, which hang.
func TestADispatcherStopsAtOnceThoughAQuestionAheadHangs(t *testing.T) {
	for stop := maxShown; stop < maxShown+2*turnSlack; stop += time.Second {
		bubble.Test(t, func(t *testing.T) {
			r := &recorder{state: rulestate.New(), began: time.Now()}
			openLatePage(t, r)
			go evaluateUntil(t, r, r.began.Add(time.Minute/2+maxShown))
			ctx, cancel := context.WithTimeout(t.Context(), stop)
			defer cancel()
			a := &questioned{configured: configured{recorder: r}, until: time.Hour}
			lead(ctx, r, a)
			assert.Equal(t, stop, time.Since(r.began))
			if stop > maxShown+turnSlack {
				assert.NotZero(t, a.questions.Load())
			}
			time.Sleep(time.Minute)
		})
	}
}
