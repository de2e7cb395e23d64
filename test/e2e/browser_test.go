//go:build e2e

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
)

// A browser is one tab of a headless Chromium. Its test fails if a page throws,
// breaks the content security policy or asks another host for anything.
type browser struct {
	t    *testing.T
	ctx  context.Context
	node string
}

// startBrowser fails the test if a page asks for anything but the node's own addresses, or those that begin as some others do.
func startBrowser(t *testing.T, node string, others ...string) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program(t, "chromium", "chromium-browser", "google-chrome")),
		chromedp.WindowSize(1280, 900), chromedp.WSURLReadTimeout(waitLimit), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Listen(ctx, func(event any) {
		switch e := event.(type) {
		case *network.EventRequestWillBeSent:
			// The browser's own controls have their icons at data: addresses.
			isAt := func(prefix string) bool { return strings.HasPrefix(e.Request.URL, prefix) }
			if !isAt(node+"/") && !isAt("data:") && !slices.ContainsFunc(others, isAt) {
				t.Errorf("the page asked for %s", e.Request.URL)
			}
		case *runtime.EventExceptionThrown:
			t.Errorf("the page threw %s", e.ExceptionDetails.Exception.Description)
		case *log.EventEntryAdded:
			if e.Entry.Source == "security" {
				t.Errorf("the browser objected: %s", e.Entry.Text)
			}
		}
	}))
	return &browser{t, ctx, node}
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, waitLimit)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, steps...))
}

// open goes to a path, with parameters given as name, value, name, value.
func (b *browser) open(path string, params ...string) {
	b.t.Helper()
	query := url.Values{}
	for i := 0; i < len(params); i += 2 {
		query.Set(params[i], params[i+1])
	}
	b.do(chromedp.Navigate(b.node + path + "?" + query.Encode()))
}

func (b *browser) click(selector string) {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

func (b *browser) press(keys string) {
	b.t.Helper()
	b.do(chromedp.KeyEvent(keys))
}

// fill replaces the text of a field, and leaves the field.
func (b *browser) fill(selector, text string) {
	b.t.Helper()
	b.click(selector)
	eval[any](b, "document.activeElement.select()")
	b.do(chromedp.KeyEvent(strings.ReplaceAll(text, "\n", kb.Enter) + kb.Tab))
}

// choose picks an option of a select element.
func (b *browser) choose(selector, value string) {
	b.t.Helper()
	script := fmt.Sprintf(`(e => (e.value = %q, e.value !== "" && e.dispatchEvent(new Event("change"))))(document.querySelector(%q))`, value, selector)
	await(b.t, "the option "+value, func() bool { return eval[bool](b, script) })
}

// eval gives the value of a script, and the zero value between pages.
func eval[T any](b *browser, script string) T {
	value, _ := chromedp.Run(b.ctx, chromedp.Evaluate[T](script))
	return value
}

// texts gives the text of each element that matches, be it in the page or in the editor.
func (b *browser) texts(selector string) []string {
	quoted, _ := json.Marshal(selector)
	return eval[[]string](b, fmt.Sprintf(`[document, document.querySelector(".editor")?.shadowRoot]
		.flatMap(root => [...root?.querySelectorAll(%s) ?? []]).map(e => e.textContent)`, quoted))
}

// sees waits until an element that matches holds the text.
func (b *browser) sees(selector, text string) {
	b.t.Helper()
	for deadline := time.Now().Add(waitLimit); ; time.Sleep(100 * time.Millisecond) {
		if found := b.texts(selector); len(found) > 0 && strings.Contains(strings.Join(found, "\n"), text) {
			return
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("waited in vain for %q in %s; the page says:\n%s", text, selector, eval[string](b, "document.body.innerText"))
		}
	}
}
