package ruler

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler/announce"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const gapAlert = "TidemarkOutageGap"

// awaitSource turns the outlook of a refused sender into that of a silent source, while "source" fails.
func (w *world) awaitSource(o *watermark.Outlook, since int64) {
	if w.fails("source") {
		o.Horizon = 90_000
		o.Unseen = max(o.Tenant, o.Limit-o.Horizon)
		o.Troubles[0].Strangers, o.Troubles[0].Via = true, model.SourceID("eu")
		o.Troubles[0].NoHoles, o.Troubles[0].Own = w.fails("only silent series"), false
		o.Waits = []watermark.Wait{
			{Reason: watermark.ReasonSourceSilent, Source: "eu", Since: since, Trouble: o.Troubles[0]},
		}
		if w.fails("every source") {
			o.Waits[0].Source = ""
		}
		if w.fails("second source") {
			o.Waits = append(o.Waits, watermark.Wait{Reason: watermark.ReasonSourceSilent, Source: "ap", Since: since + 400_000})
		}
	}
}

// withASilentSource returns a world at 100 s, in which the series with the label late="yes" have just stopped.
func withASilentSource(t *testing.T, groups ...string) *world {
	w := newWorld(t, "http://a")
	w.send(`load{host="a",site="us",team="x"} 0-120=1 120-2000=9
		load{host="b",late="yes",site="eu",team="y"} 0-150=1 150-170=9 170-2000=1
		pods{host="c"} 0-130=2
		pods{host="d"} 0-2000=1`)
	for i, list := range groups {
		w.load(fmt.Sprintf("{name: g%d, interval: 10s, rules: [%s]}", i, list), i%partitions)
	}
	require.Empty(t, w.runTo(100))
	w.fail("source", true)
	w.fail("sender", true)
	return w
}

const hostSilent = `{alert: HostSilent, expr: 'last_over_time(load[10m]) unless last_over_time(load[30s])', labels: `

func TestEachRuleThatWouldFireHasANoticeWithItsLabels(t *testing.T) {
	checkNoticesOfWithheldAlerts(t,
		`{severity="page", tidemark_alert="HostSilent"} fires from 190s {may_fire="HostSilent".*source="eu"`,
		`{severity="page", tidemark_alert="Thin"} fires from 190s {may_fire="Thin".*source="eu"`)
}

func checkNoticesOfWithheldAlerts(t *testing.T, urgent ...string) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t,
			hostSilent+`{severity: page}}, {alert: High, expr: load > 5, labels: {severity: ticket}}`,
			`{alert: Thin, expr: 'count(last_over_time(load[30s])) < 2', labels: {severity: page}},
			{alert: InUS, expr: 'sum(load{site="us"}) > 5', labels: {severity: other}}`)
		assert.NotContains(t, w.runTo(189), silentAlert, "the sender has not had a retry horizon")

		pages := w.runTo(250)
		assert.Equal(t, len(urgent), strings.Count(pages, silentAlert), pages)
		for _, notice := range urgent {
			assert.Regexp(t, silentAlert+notice, pages)
		}
		assert.Contains(t, pages, `InUS{severity="other"} fires`)

		w.elect(0, 2, false)
		w.restart(0)
		w.restart(1)
		assert.Empty(t, w.runTo(399))
		assert.Regexp(t, `^a: `+silentAlert+`{severity="ticket"} fires .*withheld="High"}\n$`, w.runTo(420))
		assert.Empty(t, w.runTo(480), "the tenant has been told")

		w.fail("sender", false)
		pages = w.runTo(540)
		assert.Len(t, regexp.MustCompile(silentAlert+".* resolved").FindAllString(pages, -1), len(urgent)+1, pages)
		assert.Regexp(t, `High{host="b".* fires`, pages)
		assert.NotRegexp(t, "a: (HostSilent|Thin)|"+delayedAlert, pages)
	})
}

func TestARuleThatComesToFireLaterInASilenceHasANoticeOfItsOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t, hostSilent+`{severity: page}}, {alert: Long, expr: 'absent_over_time(load{host="b"}[4m])', labels: {severity: page}}`)
		assert.NotContains(t, w.runTo(300), `tidemark_alert="Long"`)
		assert.Regexp(t, `^a: `+silentAlert+`{severity="page", tidemark_alert="Long"} fires .*\n$`, w.runTo(390))
	})
}

func TestANoticeHasTheLabelsThatItsAlertsTemplatesGive(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t, hostSilent+`{owner: '{{ $labels.team }}', value: '{{ $value }}'}}`)
		assert.Contains(t, w.runTo(220), silentAlert+`{owner="y", tidemark_alert="HostSilent"} fires`)
	})
}

func TestAnAlertThatCannotBeJudgedEarlyIsNamedAsSoonAsOneThatWouldFire(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t, `{record: total, expr: sum(load)}`,
			`{alert: Total, expr: total > 50}, {alert: Meta, expr: count(ALERTS) > 9}`)
		assert.Contains(t, w.runTo(250), `may_fire="Meta, Total"`)
	})
}

func TestASilentSourceThatNoAlertReadsIsNoticedAfterFiveMinutes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t, `{alert: Other, expr: other > 5, labels: {severity: page}}`)
		assert.Empty(t, w.runTo(399))
		assert.Contains(t, w.runTo(420), silentAlert+`{} fires`)
	})
}

func TestOnlyThePagesThatWaitedForASourceSayThatItWasGivenUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t, `{alert: High, expr: load > 5}, {alert: Sum, expr: sum(load) > 9},
			{alert: Next, expr: next}`)
		w.send("next 300-400=1")
		require.Contains(t, w.runTo(250), `High{host="a"`)
		wait := w.outlook().Waits[0]
		wait.Until = time.Now().UnixMilli()
		w.givenUp.Store(&wait)
		w.fail("sender", false)
		pages := w.runTo(350)
		assert.Regexp(t, `Sum{} fires .*source eu is silent.*given up`, pages)
		assert.Regexp(t, `Next{} fires from \d+s\n`, pages)
		for _, r := range w.nodes[0].replicas[0].state.Group(1).Rules {
			for _, a := range r.Alerts {
				assert.Equal(t, string(a.Labels.Get("alertname")) == "Sum", len(a.Annotations) > 0, a.Labels)
			}
		}
	})
}

// Requests fail from 100 s to 150 s.
func TestOnlyAnSDKsGapWithinAnOutageIsListedInsteadOfPaged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="sdk",otel_scope_name="s"} 0-100=9 149-2000=9
			load{host="dead",otel_scope_name="s"} 0-100=1 200-2000=1
			load{host="agent"} 0-100=1 149-2000=1`)
		w.load(`{name: g, interval: 10s, rules: [`+hostSilent+`{}},
			{alert: High, expr: load > 5, for: 2m}]}`, 0)
		w.load(`{name: h, interval: 10s, rules: [{alert: Gone, expr: 'absent_over_time(load{host="sdk"}[30s])'}]}`, 1)
		require.Empty(t, w.runTo(100))
		w.fail("sender", true)
		assert.Empty(t, w.runTo(170))
		w.fail("sender", false)
		pages := w.runTo(260)
		assert.Regexp(t, `HostSilent{host="agent"} fires(?s:.*)HostSilent{host="dead".* fires`, pages)
		assert.NotRegexp(t, `(Gone|HostSilent){host="sdk"`, pages)
		assert.Regexp(t, `High{host="sdk".* fires from 1[23]\ds`, pages)
		assert.Equal(t, 2, strings.Count(pages, gapAlert), "one for each partition: %s", pages)
		assert.Regexp(t, `not_paged="HostSilent"(?s:.*)not_paged="Gone"`, pages)
		w.delete("g")
		w.delete("h")
		assert.Len(t, regexp.MustCompile(gapAlert+`.* resolved`).FindAllString(w.runTo(1120), -1), 2)
	})
}

// The source eu is silent from 100 s, and ap from 500 s. The same rule waits for both.
func TestASecondSilentSourcePagesAnewAndOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t, hostSilent+`{severity: page}}`)
		require.Equal(t, 1, strings.Count(w.runTo(500), silentAlert))
		w.fail("second source", true)
		assert.Empty(t, w.runTo(589), "the sender has not had a retry horizon")
		assert.Regexp(t, `^a: `+silentAlert+`{severity="page", silent_since=.* fires .*source="ap, eu".*\n$`, w.runTo(610))
		w.elect(0, 2, false)
		w.restart(0)
		assert.Empty(t, w.runTo(1000))
		w.fail("sender", false)
		assert.Len(t, regexp.MustCompile(silentAlert+".* resolved").FindAllString(w.runTo(1060), -1), 2)
	})
}

// The source eu is silent from 100 s, and ap from 500 s. The rule would fire from about 520 s (W2800).
func TestANoticeThatBeginsLateIsNotRepeatedForTheSendersThatItNames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t, `{alert: Long, expr: 'absent_over_time(load{host="b"}[7m])', labels: {severity: page}}`)
		require.NotContains(t, w.runTo(500), `tidemark_alert="Long"`)
		w.fail("second source", true)
		require.Regexp(t, silentAlert+`{severity="page", tidemark_alert="Long"} fires .*source="ap, eu"`, w.runTo(570))
		assert.Empty(t, w.runTo(1000))
	})
}

// The silent host breaches from 150 s to 170 s. The other does from 300 s, which no late point can undo.
func TestASpellThatAnInevitablePageHasOvertakenIsReportedAndLeavesThatFiring(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t, `{alert: Full, expr: max(disk) > 5, labels: {team: t}}`)
		w.send(`disk{host="a"} 0-300=1 300-2000=9` + "\n" + `disk{host="b",late="yes"} 0-150=1 150-170=9 170-2000=1`)
		require.Contains(t, w.runTo(400), `Full{team="t"} fires from 30`)
		w.restart(0)
		w.fail("sender", false)
		pages := w.runTo(1000)
		assert.NotContains(t, pages, "a: Full")
		assert.Regexp(t, `TidemarkEarlierBreach{.*team="t".*} fires .*spells="\S+T00:02:3\dZ to \S+T00:02:5\dZ {[^{]*$`,
			strings.Split(pages, "\n")[0])
	})
}

// Host c ends at 130 s, and may have moved to the silent source.
func TestACountThatHasLostASeriesWaitsForASilentSourceAndIsNamed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withASilentSource(t, `{alert: Thin, expr: count(pods) < 2}, {alert: Short, expr: 2 - sum(pods) > 0},
			{alert: Ratio, expr: 'sum(pods) / count(pods) < 1.2'}, {alert: Gone, expr: 'absent(pods{host="c"})'},
			{alert: Whole, expr: 'sum(-load{site="us"}) < -5'}`)
		pages := w.runTo(300)
		assert.Regexp(t, `^a: Ratio.*\n.*may_fire="Gone".*\n.*may_fire="Short".*\n.*may_fire="Thin".*\na: Whole.*\n$`, pages)
	})
}

// everyTenant is a catalog in which any name is a tenant's, with the world's groups.
type everyTenant struct{ *world }

func (everyTenant) Tenant(id string) (*tenant.Tenant, bool) { return &tenant.Tenant{ID: id}, true }

func TestARoundOfNoticesForAllTenantsAsksEachNodeOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const tenants = 30_000
		w := withASilentSource(t, `{alert: High, expr: load > 5}`)
		w.runTo(200)
		for _, n := range w.nodes {
			n.stop()
		}
		s := w.nodes[2].scheduler
		s.cfg.Catalog = everyTenant{w}
		for i := range tenants {
			s.unpaged.set(fmt.Sprint(i), 1, unpaged{Withheld: []rules.Unpaged{{Alert: "A", Due: true}}})
		}
		var calls atomic.Int64
		rpc.HandleJSON(w.nodes[0].network, methodUnpaged, func(context.Context, rpc.NodeID, []string) (any, error) {
			calls.Add(1)
			return nil, nil
		})
		h := &herald{}
		told := map[string]bool{}
		for round := 1; round <= tenants/maxNoticed; round++ {
			earlier := h.notices
			s.composeNotices(t.Context(), h)
			assert.Len(t, h.notices, maxNoticed)
			for _, n := range earlier {
				require.Equal(t, announce.Blind, h.role(n), "the notice of a tenant that is out of turn would be resolved")
			}
			assert.EqualValues(t, round, calls.Load())
			for _, n := range h.notices {
				told[n.Tenant] = true
			}
		}
		assert.Len(t, told, tenants)
	})
}

// Requests fail from 100 s to 150 s, and a silent source goes on holding the tenant.
func TestAnEarlyPassExcusesAnSDKsGapTooAndGoesOnBeyondIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="sdk",otel_scope_name="s"} 0-100=1 149-300=1 300-2000=9
			load{host="agent"} 0-100=1 149-2000=1`)
		w.load(`{name: g, interval: 10s, rules: [
			{alert: Stale, expr: time() - timestamp(load) > 20}, {alert: High, expr: load > 5}]}`, 0)
		w.runTo(100)
		w.fail("sender", true)
		assert.Empty(t, w.runTo(170))
		w.fail("source", true)
		w.fail("only silent series", true)
		pages := w.runTo(340)
		assert.Regexp(t, `^a: High{host="sdk".*\n(a: Stale{host="agent"}.*\n){2}.*not_paged="Stale".*\n$`, pages)
	})
}
