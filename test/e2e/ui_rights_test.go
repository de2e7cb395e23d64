//go:build e2e

package e2e

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestSettingsSaveWhatWasTyped(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	b.open("/manage", "tenant", "shop")
	b.click(".save")
	const field = "[name=max_series]"
	b.retype(field, "10,000")
	status, _ := call("GET", b.node+"/admin/tenants/shop", "")
	require.Equal(t, http.StatusNotFound, status, "a save without changes has made the tenant")
	awaitLimit := func(limit string) {
		await(t, "the limit "+limit, func() bool {
			return strings.Contains(callAs(t, "shop", "GET", b.node+"/api/v1/settings", ""), `"max_series":`+limit+",") &&
				eval[bool](b, `!document.querySelector(".save").disabled && !document.body.innerText.includes("Not saved")`)
		})
	}
	b.press(kb.Enter)
	awaitLimit("10000")

	b.retype(field, "0,050"+kb.Enter)
	b.sees("body", `not "0,050"`)

	b.retype(field, "900000000"+kb.Enter)
	b.sees(".raise", "as an administrator")
	eval[any](b, `window.confirm = () => false, 0`)
	b.click(".brand")
	require.Equal(t, "/manage", eval[string](b, "location.pathname"))
	b.click(".raise")
	awaitLimit("900000000")
	require.Contains(t, callAs(t, "shop", "GET", b.node+"/api/v1/settings", ""), `"own_limits":{}`, "the raise is the team's")
}

func TestATeamsTokenIsToldWhatItMayNotDoAndKeepsItsDraft(t *testing.T) {
	t.Parallel()
	const admin = "a-token-for-the-administrator"
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8, Args: func(int) []string { return []string{"--admin-token", admin} }}).Nodes[0].URL
	asAdmin := strings.Replace(node, "//", "//admin:"+admin+"@", 1)
	writeLoad(t, asAdmin)
	var issued struct{ ID, Token string }
	_, answer := call("POST", asAdmin+"/admin/tokens", `{"tenant": "default", "scopes": ["read", "manage"]}`)
	require.NoError(t, json.Unmarshal([]byte(answer), &issued))
	b := startBrowser(t, node)
	b.open("/manage", "tenant", "default")
	b.click("input[type=password]")
	b.press(issued.Token + kb.Enter)

	b.retype("[name=max_series]", "900000000"+kb.Enter)
	b.sees(".notice.bad", "only an administrator")
	b.retype("[name=Name]", "brief"+kb.Tab+"90 days"+kb.Tab)
	b.click(".create")
	b.sees(".tokens", "until")
	require.Len(t, b.texts(".secret"), 1)
	require.Empty(t, b.texts(".raise"))
	eval[any](b, `window.confirm = () => true, 0`)
	b.click(`[aria-label="Revoke brief"]`)
	await(t, "the secret to go", func() bool { return len(b.texts(".secret")) == 0 })

	b.click(`nav a[href^="/alerts"]`)
	b.click(`a[href^="/rule"]`)
	b.retype("[name=Name]", "Mine"+kb.Tab)
	b.click(".save")
	b.sees(".notice.bad", "rules scope")
	status, _ := call("DELETE", asAdmin+"/admin/tokens/"+issued.ID, "")
	require.Equal(t, http.StatusNoContent, status)
	b.sees(".empty", "asks for a token")
	require.Equal(t, "Mine", eval[string](b, `document.querySelector("[name=Name]").value`), "the draft has gone with the sign-in")
}

func TestTheSilenceFormSaysAtOnceThatThereAreNoReceivers(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	b.open("/silences", "matchers", `alertname="Down"`)
	b.sees(".notice.bad", "has no receivers")
	require.Empty(t, b.texts(".affected"))
}

func TestAWaitForAPausedNodeIsNotBlamedOnTheLoadBalancerOrALimit(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 8})
	b := startBrowser(t, c.Nodes[0].URL)
	putRules(t, b.node, shownRules)
	writeLoad(t, c.Nodes[2].URL)
	b.open("/cluster")
	b.sees(".map .own", "")
	require.Equal(t, "0px", eval[string](b, `getComputedStyle(document.querySelector(".map .own")).padding`))
	c.Nodes[2].Pause()
	b.sees(".held", "A node that")
	require.NotRegexp(t, `[a-z]_[a-z]`, b.texts(".held a")[1], "a code in place of words")
	// The pause gives further causes only by chance, so each answer gets one.
	eval[bool](b, `(usual => !!(window.fetch = async (...request) => {
		const answer = await usual(...request);
		if (!answer.ok || !answer.url.includes("/admin/held")) return answer;
		const held = await answer.json();
		for (const tenant of held.tenants) tenant.held_by.push(...tenant.held_by.slice(0, 1));
		return Response.json(held, {headers: {date: answer.headers.get("date")}});
	}))(window.fetch.bind(window))`)
	b.click(".held summary")
	b.sees(".held details[open] p", "")
	b.open("/alerts")
	b.sees(".cause", "A node that")
	require.NotRegexp(t, "named node|was down|Raise the limit", b.texts("main")[0])
}
