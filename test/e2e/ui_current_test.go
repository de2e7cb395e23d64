//go:build e2e

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hurry divides the page's long waits by ten, and has its stopwatch run ten times as fast.
func (b *browser) hurry() {
	eval[any](b, `{
		const wait = setTimeout, now = performance.now.bind(performance);
		window.setTimeout = (f, ms) => wait(f, ms >= 10000 ? ms / 10 : ms);
		performance.now = () => 10 * now();
	}; 0`)
}

// intercept passes the page's calls whose address has some text through a function of (send, options).
func (b *browser) intercept(text, function string) {
	eval[any](b, fmt.Sprintf(`{
		const real = fetch;
		window.fetch = (url, options) => String(url).includes(%q) ? (%s)(() => real(url, options), options) : real(url, options);
	}; 0`, text, function))
}

const weekOfOneFigure = `{"title": "d", "range": 604800, "rows": [{"panels": [{"type": "%s", "width": 8, "height": 4, "queries": [{"expr": "depth_value"}]}]}]}`

func (b *browser) writeDepth(value int, at time.Time) {
	callAs(b.t, "default", "POST", b.node+"/api/v2/write", fmt.Sprintf("depth value=%d %d", value, at.UnixNano()))
}

// follow opens the dashboard from the list, so that what the test has put into the page stays.
func (b *browser) follow(dashboard string, prepare func()) {
	callAs(b.t, "default", "PUT", b.node+"/api/v1/dashboards/d", dashboard)
	b.open("/dashboards")
	b.sees(`a[href*="id=d"]`, "d")
	prepare()
	b.click(`a[href*="id=d"]`)
}

func TestASingleFigureOverAWeekIsThePresentOneAndStaysSo(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	b.writeDepth(5, time.Now().Truncate(30*time.Minute).Add(-time.Second))
	b.writeDepth(900, time.Now())
	for _, kind := range []string{"stat", "gauge", "bargauge", "table"} {
		b.follow(fmt.Sprintf(weekOfOneFigure, kind), b.hurry)
		b.sees(".tile .body", "900")
	}
	b.writeDepth(77, time.Now())
	b.sees(".tile .body", "77")
}

func TestTheAnswerToAStalledCallDoesNotEndThePanelsMark(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	b.writeDepth(5, time.Now())
	// The page's timers stand still until the test runs them, so that a busy machine makes no call overdue.
	b.follow(fmt.Sprintf(weekOfOneFigure, "stat"), func() {
		eval[any](b, `{
			const wait = setTimeout, clear = clearTimeout, timers = new Map();
			window.setTimeout = (f, ms) => { const id = wait(ms < 10000 ? f : () => {}, ms); if (ms >= 10000) timers.set(id, f); return id };
			window.clearTimeout = (id) => (timers.delete(id), clear(id));
			window.runTimers = () => [...timers].forEach(([id, f]) => (timers.delete(id), f()));
		}; 0`)
	})
	b.sees(".tile .body", "5")
	b.intercept("/api/v1/query", `(send) => send().then((answer) => window.isFree ? answer : new Promise((go) => (window.held ??= []).push(() => go(answer))))`)
	eval[any](b, "runTimers(), 0")
	await(t, "the refresh's two answers", func() bool { return eval[bool](b, "window.held?.length === 2") })
	eval[any](b, "runTimers(), 0")
	b.sees(".tile footer", "Not updated")
	b.writeDepth(900, time.Now())
	eval[any](b, `new MutationObserver(() => {
		const tile = document.querySelector(".tile");
		window.misled ||= !tile.innerText.includes("Not updated") && !tile.querySelector(".body").innerText.includes("900");
	}).observe(document.body, {subtree: true, childList: true, characterData: true}); window.isFree = true; window.held.forEach((go) => go()); 0`)
	b.sees(".tile .body", "900")
	require.False(t, eval[bool](b, "!!window.misled"), "the old value was shown as current")
}

func TestADashboardWithAFixedEndAsksAgainAfterAnOutage(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	b.writeDepth(5, time.Now().Add(-time.Minute))
	b.follow(fmt.Sprintf(weekOfOneFigure, "stat"), func() {
		b.hurry()
		b.intercept("/api/v1/query", `(send) => window.isMended ? send() : Promise.resolve(new Response('{"error": "an outage"}', {status: 503}))`)
		eval[any](b, fmt.Sprintf(`{ const push = history.pushState.bind(history); history.pushState = (a, b, to) => push(a, b, to + "&end=%d") }; 0`, time.Now().Unix()))
	})
	b.sees(".tile .body", "An outage")
	require.NotEmpty(t, b.param("end"))
	eval[any](b, "window.isMended = true, 0")
	b.sees(".tile .body", "5")
}

func TestADashboardCannotBeEditedWhileItIsBeingSaved(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	b.openDashboard(`{"title": "d"}`)
	b.click(".edit")
	b.click("button.add")
	b.intercept("/dashboards/d", `(send, options) => options?.method === "PUT" ? new Promise((go) => window.letGo = () => go(send())) : send()`)
	b.click(".save")
	await(t, "the save", func() bool { return eval[bool](b, "!!window.letGo") })
	await(t, "the lock", func() bool { return eval[bool](b, `!!document.querySelector("button.add").closest("[inert]")`) })
	eval[any](b, "window.letGo(), 0")
	b.click(".edit")

	b.click("button.add")
	b.intercept("/dashboards/d", `(send, options) => options?.method === "PUT" ? (setTimeout(() => window.letGo()), send().then(() => { throw new TypeError("lost") })) : send()`)
	b.click(".save")
	b.sees(".notice.bad", "It may or may not have been done")
	eval[any](b, "window.confirm = () => true, window.alert = (text) => window.told = text, 0")
	b.click(".discard")
	b.sees(".edit", "Edit")
	require.Contains(t, eval[string](b, "window.told"), "has been saved")
	require.Len(t, b.texts(".heading"), 2)
}

func TestANumberThatCannotBeReadIsMarkedAndChangesNothing(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	b.openDashboard(`{"title": "d", "rows": [{"panels": [{"type": "stat", "width": 8, "height": 4, "thresholds": [{"from": 80, "tone": "bad"}], "queries": [{"expr": "1"}]}]}]}`)
	b.click(".edit")
	b.click(`.tile button.open`)
	for _, typed := range []string{"90%", "0,8", "1k"} {
		b.fill(`[name="Red from"]`, typed)
		b.sees(".mistake", "a number like")
		b.click(".done")
		require.Contains(t, eval[string](b, `document.querySelector("dialog textarea").value`), `"from": 80`)
	}
	b.fill(`[name="Red from"]`, "90")
	b.click(".done")
	b.click(".save")
	b.sees(".edit", "Edit")
	require.Contains(t, callAs(t, "default", "GET", b.node+"/api/v1/dashboards/d", ""), `"from":90`)
}

func TestTheFormOfBudgetsMisreadsNothingAndAsksBeforeOneEnds(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	const stored = `[{"label":"job","max_series":100,"values":{"api":7}}]`
	callAs(t, "default", "POST", b.node+"/api/v2/write", "m,job=api value=1")
	callAs(t, "default", "PUT", b.node+"/api/v1/settings", `{"series_budgets":`+stored+`}`)
	for _, typed := range [][2]string{{`job="api"`, "50"}, {"job", "50.000"}, {"job", "100.5"}} {
		b.open("/budgets", "label", typed[0], "max_series", typed[1])
		b.sees(".mistake", ":")
		require.Equal(t, []string{"Enforce"}, b.texts("button.enforce:disabled"), typed)
	}
	b.open("/budgets", "label", "job", "max_series", "500")
	b.sees(".panel", "job: enforced")
	await(t, "the preview's exception", func() bool { return fmt.Sprint(b.texts(".budget td.number")) == "[1 of 7 1 of 7]" })
	eval[any](b, "window.asked = 0, window.confirm = () => (window.asked++, false), 0")
	for _, button := range []string{"button.dry-run", "button.flip", "button.remove"} {
		b.click(button)
	}
	require.Equal(t, 3, eval[int](b, "window.asked"))
	require.Contains(t, callAs(t, "default", "GET", b.node+"/api/v1/settings", ""), stored)
}
