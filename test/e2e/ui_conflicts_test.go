//go:build e2e

package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// beOvertaken has somebody else save a document between the page's last read and its next POST to the same path.
func (b *browser) beOvertaken(path, document string) {
	eval[any](b, fmt.Sprintf(`(real => window.fetch = async (path, init) => {
		if (init.method === "POST" && path.includes(%q)) {
			window.fetch = real;
			await real(path, {method: "POST", body: %q});
		}
		return real(path, init);
	})(window.fetch), 0`, path, document))
}

func TestASaveInTheBrowserLosesNoOtherOfTheSameMoment(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	const config = "/alertmanager/config"
	callAs(t, "default", "POST", b.node+config, pagerConfigOf("original"))
	b.open("/receivers")
	b.sees(".receiver", "original")
	b.retype(".config", pagerConfigOf("mine"))
	b.beOvertaken(config, pagerConfigOf("theirs"))
	b.click(".save")
	b.sees(".notice.bad", "Someone else has just changed this")
	require.Contains(t, callAs(t, "default", "GET", b.node+config, ""), "theirs")
	require.Contains(t, eval[string](b, `document.querySelector(".config").value`), "mine")
	eval[any](b, `window.confirm = () => true, 0`)
	b.click(".save")
	b.sees(".receiver", "mine")

	rules := editRule(t, b, `{name: g, rules: [{alert: Old, expr: up == 0}]}`, "0", func() {
		b.retype("[name=Name]", "Mine")
		b.beOvertaken("/config/v1/rules/", `{name: g, rules: [{alert: Old, expr: up == 0}, {alert: Theirs, expr: up == 1}]}`)
	})
	require.Len(t, rules, 2)
	require.Equal(t, []string{"Mine", "Theirs"}, []string{rules[0].Alert, rules[1].Alert})
}
