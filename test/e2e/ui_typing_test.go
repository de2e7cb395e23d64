//go:build e2e

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func browseOneNode(t *testing.T) *browser {
	return startBrowser(t, clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8}).Nodes[0].URL)
}

// typeSlowly presses keys at a person's pace, so that the page draws and completes between them.
func (b *browser) typeSlowly(keys string) {
	b.t.Helper()
	for _, key := range keys {
		time.Sleep(120 * time.Millisecond)
		b.press(string(key))
	}
}

// retype replaces the text of a field at a person's pace.
func (b *browser) retype(selector, keys string) {
	b.t.Helper()
	b.click(selector)
	eval[any](b, "document.activeElement.select()")
	b.typeSlowly(keys)
}

func TestEnterRunsTheQueryThatIsShownWhileCompletionsAreOffered(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	callAs(t, "default", "POST", b.node+"/api/v2/write", "cpu,host=a load=1,load_peak=2")
	const offered = ".cm-completionLabel"
	for _, c := range []struct{ typed, then, runs string }{
		{"avg by (host) (cpu_load)", "", "avg by (host) (cpu_load)"},
		{"avg(cpu_load) by (host)", "", "avg(cpu_load) by (host)"},
		{"cpu_lo", "", "cpu_lo"},
		{"cpu_lo", kb.ArrowDown + kb.Tab, "cpu_load_peak"},
	} {
		b.open("/")
		b.click(".editor")
		b.typeSlowly(c.typed)
		b.sees(offered, "")
		b.typeSlowly(c.then + kb.Enter)
		// Unlike a keyboard, chromedp sends a key's character even if the page has taken the key, so empty lines follow.
		require.Equal(t, c.runs, b.texts(".cm-line")[0])
		await(t, "the query to run, and the list to close", func() bool {
			return eval[string](b, `new URLSearchParams(location.search).get("query")`) == c.runs && len(b.texts(offered)) == 0
		})
	}
}

func TestTheRuleEditorSavesEveryLabelThatItShowsOrSaysWhyNot(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	const group = `{name: g, rules: [{alert: Down, expr: up == 0, labels: {severity: page}}]}`
	const labels, annotations = 1, 2
	name := func(list, row int) string {
		return fmt.Sprintf(".pair-list:nth-child(%d) label:nth-of-type(%d) input", list, row)
	}

	rules := editRule(t, b, group, "0", func() {
		b.sees("main", "would not have fired") // That moves the fields below it.
		b.retype(name(labels, 2), "severity"+kb.Tab+"warning")
		b.click(".save")
		b.sees(".notice.bad", "Two labels are named severity")
		b.retype(name(labels, 1), kb.Backspace+kb.Tab)

		// An object would list a name that is a number first, and so move it from under the cursor.
		b.retype(name(labels, 3), "1"+kb.Tab+"one")
		require.Equal(t, []string{"", "", "severity", "warning", "1", "one", "", ""},
			eval[[]string](b, `[...document.querySelector(".pair-list").querySelectorAll("input, textarea")].map(e => e.value)`))

		b.retype(name(annotations, 1), kb.Tab+"Call Ann")
		b.click(".save")
		b.sees(".notice.bad", "“Call Ann” needs a name")
		b.retype(name(annotations, 1), "summary")
	})
	require.Equal(t, map[string]string{"severity": "warning", "1": "one"}, rules[0].Labels)
	require.Contains(t, callAs(t, "default", "GET", b.node+"/prometheus/config/v1/rules/e2e/g", ""), "summary: Call Ann")
}

func TestAConflictOverADashboardOffersWhatWasAskedFor(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	all := b.node + "/api/v1/dashboards"
	put := func(title string) { callAs(t, "default", "PUT", all+"/d", fmt.Sprintf(`{"title": %q}`, title)) }
	stored := func() string { return callAs(t, "default", "GET", all, "") }
	edit := func() {
		put("first")
		b.open("/dashboards", "id", "d")
		b.click(".edit")
		eval[any](b, `window.confirm = () => true`)
		b.click(".settings-button")
		b.retype("[name=Title]", "mine")
		b.click(".done")
	}
	// The choice was offered for their second version, so it must not cost them a third.
	insistTwice := func() {
		require.Contains(t, stored(), "second")
		put("third")
		eval[any](b, `document.querySelector(".insist").dataset.old = "yes"`)
		b.click(".insist")
		b.sees(".insist:not([data-old])", "")
		require.Contains(t, stored(), "third")
		b.click(".insist")
	}

	edit()
	put("second")
	b.click("h1 ~ button")
	b.sees(".notice.bad", "changed this dashboard")
	require.Equal(t, []string{"Delete it with their changes"}, b.texts(".notice button"))
	insistTwice()
	b.sees(".import", "")
	require.NotContains(t, stored(), "title")

	edit()
	put("second")
	b.click(".save")
	b.sees(".insist", "Replace theirs")
	insistTwice()
	b.sees(".edit", "")
	require.Contains(t, stored(), "mine")

	edit()
	callAs(t, "default", "DELETE", all+"/d", "")
	b.click(".save")
	b.sees(".notice.bad", "deleted this dashboard")
	b.click(".insist")
	b.sees(".edit", "")
	require.Contains(t, stored(), "mine")

	edit()
	callAs(t, "default", "DELETE", all+"/d", "")
	b.click("h1 ~ button")
	b.sees(".import", "")
}
