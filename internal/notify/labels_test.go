package notify

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// Five label templates of 256 KiB make such an alert. The proxy has nginx's default limit.
func TestAnAlertWithVeryLongLabelsArrives(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &proxy{limit: 1 << 20}
		labels := []string{"alertname", "Huge"}
		for i := range 5 {
			labels = append(labels, fmt.Sprint("l", i), strings.Repeat("x", 250<<10))
		}
		dispatchTo(t, p)(rulestate.Alert{Labels: model.FromStrings(labels...)})
		p.after(10*time.Minute, func() { assert.Len(t, p.taken, 1, "after %d requests", p.requests) })
	})
}

func TestShortenedLabelsTellAlertsApartAndKeepThoseThatRoutesUse(t *testing.T) {
	labelsOf := func(last string) map[string]string {
		pairs := []string{"alertname", "Huge", "severity", "page", "z", strings.Repeat("é", 5000) + last}
		for i := range 100 {
			pairs = append(pairs, fmt.Sprint("l", i), strings.Repeat("x", 3000))
		}
		return newClient().encode("http://shared", "t", []Alert{{Labels: model.FromStrings(pairs...)}})[0].Labels
	}
	require.Equal(t, labelsOf("a"), labelsOf("a"))
	require.NotEqual(t, labelsOf("a"), labelsOf("b"))
	require.Subset(t, labelsOf("a"), map[string]string{"alertname": "Huge", "severity": "page", "tenant": "t"})
	require.Less(t, len(fmt.Sprint(labelsOf("a"))), maxLabelBytes+100)
}

// Two alerts fire in the region eu, which then becomes us. A new leader resolves one, and the tenant's deletion the other.
func TestAnAlertIsResolvedWithTheExternalLabelsThatItFiredWith(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &proxy{limit: 1 << 20}
		var region atomic.Value
		region.Store("eu")
		client := p.client()
		client.cfg.ExternalLabels = func(string) map[string]string { return map[string]string{"region": region.Load().(string)} }
		now := func() int64 { return time.Now().UnixMilli() }
		lead := func(log *recorder, ops ...rulestate.Op) {
			_ = log.Commit(t.Context(), ops...)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			NewDispatcher(DispatcherConfig{
				Client: client, State: log.state, Log: log, Clock: clock.System(), Now: now,
				Logger: slog.New(slog.DiscardHandler), Expr: func(rulestate.RuleID) string { return "" },
			}).Run(ctx)
		}
		start := now()
		named := func(name string) rulestate.Alert {
			return rulestate.Alert{Labels: model.FromStrings("alertname", name), FiredAt: start}
		}
		log := &recorder{state: rulestate.New()}
		lead(log, rulestate.Define{Group: 1, Tenant: "t", Revision: 1, At: start, Next: start, Rules: []rulestate.RuleKey{1}},
			rulestate.Advance{Group: 1, Revision: 1, Window: start, Next: start + 1, Changes: []rulestate.Change{{Rule: 1, Put: []rulestate.Alert{named("A"), named("B")}}}})

		region.Store("us")
		restored, err := rulestate.Restore(log.state.Snapshot())
		require.NoError(t, err)
		lead(&recorder{state: restored}, rulestate.Advance{Group: 1, Revision: 1, Window: start + 1, Next: start + 2, Changes: []rulestate.Change{
			{Rule: 1, Put: []rulestate.Alert{named("New")}, Drop: []model.Labels{named("A").Labels}},
		}})
		require.NoError(t, client.ResolveAll(t.Context(), "t", restored.Pages("t")))
		for name, want := range map[string]string{"A": "eu", "B": "eu", "New": "us"} {
			assert.Equal(t, want, p.taken[name].Labels["region"], name)
			assert.False(t, p.taken[name].EndsAt.After(time.Now()), name)
		}
	})
}

// An Alertmanager takes an alert for firing until its own clock has reached the end.
func TestADeletedTenantsAlertsEndEvenByAClockThatIsBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &proxy{limit: 1 << 20}
		began := time.Now().Add(-20 * time.Second)
		pages := []*rulestate.Page{{ID: 1, Labels: model.FromStrings("alertname", "Down"), StartsAt: began.UnixMilli()}}
		require.NoError(t, p.client().ResolveAll(t.Context(), "t", pages))
		require.WithinDuration(t, began, p.taken["Down"].StartsAt, 0)
		require.WithinRange(t, p.taken["Down"].EndsAt, began, time.Now().Add(-10*time.Second))
	})
}

// An Alertmanager merges an alert that ends after the stored one's start with that, and keeps the later end unless its own clock
// has reached the earlier. Any other alert replaces the stored one.
func TestADeletedTenantsAlertsEndHoweverFarAClockIsBehind(t *testing.T) {
	for _, age := range []time.Duration{2 * time.Second, time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			p := &proxy{limit: 1 << 20}
			began := time.Now().Add(-age)
			pages := []*rulestate.Page{{ID: 1, Labels: model.FromStrings("alertname", "Down"), StartsAt: began.UnixMilli()}}
			require.NoError(t, p.client().ResolveAll(t.Context(), "t", pages))
			require.WithinDuration(t, began, p.taken["Down"].EndsAt, 0)
		})
	}
}
