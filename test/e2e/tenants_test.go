//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestATokenForUsageRanksTheTenantsAndDoesNothingElse(t *testing.T) {
	t.Parallel()
	const admin = "a-token-for-the-administrator"
	node := clustertest.Start(t, localcluster.Config{
		Nodes: 1, Partitions: 16, Args: func(int) []string { return []string{"--admin-token", admin} },
	}).Nodes[0].URL
	as := func(token string) string { return strings.Replace(node, "//", "//any:"+token+"@", 1) }
	for id, series := range map[string]int{"asks": 10, "large": 900, "small": 90} {
		var lines strings.Builder
		for i := range series {
			fmt.Fprintf(&lines, "cpu,host=%d load=1\n", i)
		}
		callAs(t, id, "POST", as(admin)+"/api/v2/write", lines.String())
	}
	callAs(t, "asks", "GET", as(admin)+"/api/v1/query?query=cpu_load", "")
	var billing struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(callAs(t, "asks", "POST", as(admin)+"/admin/tokens", `{"scopes": ["usage"]}`)), &billing))
	status, _ := call("DELETE", as(billing.Token)+"/admin/tenants/small", "")
	require.Equal(t, http.StatusForbidden, status)

	b := startBrowser(t, node)
	b.open("/tenants")
	b.click("input[type=password]")
	b.press(billing.Token + "\r")
	b.sees(".costs", "100.0% of points read")
	b.sees(".costs .mono", "asks\nlarge\nsmall")
	b.click("button.active_series")
	b.sees(".costs .mono", "large\nsmall\nasks")
	b.fill(`input[name="Name begins with"]`, "s")
	b.sees("main", "1 of 1 tenant")
	eval[any](b, `URL.createObjectURL = (blob) => (blob.text().then((text) => (window.saved = text)), "#"), HTMLAnchorElement.prototype.click = () => {}, 0`)
	b.click("button.csv")
	await(t, "the CSV", func() bool { return strings.Contains(eval[string](b, "window.saved"), "\nsmall,") })
}
