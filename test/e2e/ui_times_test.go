//go:build e2e

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
)

func browseFromLosAngeles(t *testing.T) *browser {
	b := browseOneNode(t)
	_, err := chromedp.Call(b.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: "America/Los_Angeles"})
	require.NoError(t, err)
	return b
}

func TestATimeIsTakenAsItWasTyped(t *testing.T) {
	t.Parallel()
	b := browseFromLosAngeles(t)
	at := func(day, hour int) string {
		return fmt.Sprint(time.Date(2026, time.January, day, hour, 30, 10, 0, time.FixedZone("", -8*3600)).Unix())
	}
	b.open("/", "end", at(20, 9))
	b.sees("[aria-label=End]", "")
	eval[any](b, `document.querySelector("[aria-label=End]").focus()`)
	b.typeSlowly("01" + "08" + "2026" + "05")
	require.Equal(t, at(20, 9), b.param("end"), "a time that is half typed")
	b.press(kb.Enter)
	require.Equal(t, at(8, 5), b.param("end"))

	b.open("/rule", "query", "up == 0")
	for typed, meant := range map[string]string{
		"2026-01-08": "2026-01-09 00:00:00", "2026-01-08 5:00": "2026-01-08 05:00:00", "2026-01-08T12:00:00Z": "2026-01-08 04:00:00",
		"5": "", "2026-02-30": "",
	} {
		b.retype("[name=Until]", typed+kb.Tab)
		if meant == "" {
			b.sees(".mistake", "like 2027-01-31 18:00")
		} else {
			b.sees(".panel h2", "until "+meant)
		}
	}
}

func TestTheHistoryOfOneAlertHasOnlyWhatConcernsIt(t *testing.T) {
	t.Parallel()
	b := browseFromLosAngeles(t)
	putRules(t, b.node, "{name: g, rules: [{alert: CpuBusy, expr: up == 0}]}")
	callAs(t, "default", "POST", b.node+"/alertmanager/config", pagerConfigOf("team"))
	for _, name := range []string{"Other", "CpuBusy"} {
		callAs(t, "default", "POST", b.node+"/alertmanager/api/v2/silences", `{"matchers": [{"name": "alertname", "value": "`+name+`", "isRegex": false}],
			"endsAt": "2090-01-02T00:00:00Z", "createdBy": "ann", "comment": "see 2026-01-01T00:00:00Z"}`)
	}
	b.open("/history")
	b.retype("[name=Alert]", "cpubusy"+kb.Tab)
	b.sees(".notice.warn", "No rule is named cpubusy")
	b.click(".notice.warn a")
	b.sees(".events", "CpuBusy")
	events := strings.Join(b.texts("main"), "")
	require.Contains(t, events, "until 2090-01-01 16:00:00")
	require.Contains(t, events, "see 2026-01-01T00:00:00Z", "a user's text stays as it is")
	require.NotContains(t, events, "Other")
	require.NotContains(t, events, "No rule is named")

	b.do(chromedp.EmulateViewport(375, 700))
	require.Greater(t, eval[float64](b, `document.querySelector(".events td:nth-child(3)").offsetWidth`), 100.0)
}
