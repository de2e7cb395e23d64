//go:build e2e

package e2e

import (
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestAPersonSignsInAndUsesTheirTeamsPages(t *testing.T) {
	t.Parallel()
	const admin = "a-token-for-the-administrator"
	provider, err := mockoidc.Run()
	require.NoError(t, err)
	t.Cleanup(func() { _ = provider.Server.Close() })
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16, Args: func(int) []string {
		return []string{"--admin-token", admin, "--oidc-issuer", provider.Issuer(),
			"--oidc-client-id=" + provider.ClientID, "--oidc-client-secret=" + provider.ClientSecret}
	}}).Nodes[0].URL
	asAdmin := strings.Replace(node, "//", "//admin:"+admin+"@", 1)
	await(t, "a write", func() bool {
		status, _ := call("POST", asAdmin+"/api/v2/write", "disk used=1,unwanted=1")
		return status == http.StatusNoContent
	})
	call("PUT", asAdmin+"/api/v1/settings", `{"lateness_seconds": 1}`)
	call("GET", asAdmin+"/api/v1/query?query=max(disk_used)", "")
	putRules(t, asAdmin, "{name: g, interval: 1s, rules: [{alert: Full, expr: disk_used > 0.9}]}")

	groups := []string{"tidemark:default:read", "tidemark:default:write", "tidemark:other:read"}
	provider.QueueUser(&mockoidc.MockUser{Subject: "ann", Email: "ann@example.com", Groups: groups})
	b := startBrowser(t, node, provider.AuthorizationEndpoint())
	b.open("/signed-in", "code", "planted", "state", "planted")
	b.sees("main", "not begun in this tab")
	b.open("/history", "tenant", "default")
	b.click("button.provider")
	b.sees(".events", "firingFull")
	b.open("/queries", "tenant", "default")
	b.sees(".dearest", "max(disk_used)")
	b.open("/cost", "tenant", "default")
	b.sees(".uses", "disk_unwanted")
	require.NotContains(t, b.texts(".uses")[0], "disk_used")
	b.open("/manage", "tenant", "default")
	b.sees("main", "needs the manage scope")

	sign := func(key *mockoidc.Keypair, changes jwt.MapClaims) string {
		claims := jwt.MapClaims{"iss": provider.Issuer(), "aud": provider.ClientID, "sub": "ann", "exp": time.Now().Add(time.Hour).Unix(), "groups": groups}
		maps.Copy(claims, changes)
		token, err := key.SignJWT(claims)
		require.NoError(t, err)
		return token
	}
	refusal := func(token, tenant, method, path string) int {
		_, err := client.Cluster{URL: node, Token: token, Tenant: tenant}.Send(t.Context(), method, path, nil)
		require.Equal(t, err == nil, client.StatusOf(err) == 0, err)
		return client.StatusOf(err)
	}
	const query = "/api/v1/query?query=disk_used"
	good := sign(provider.Keypair, nil)
	await(t, "an answer", func() bool { return refusal(good, "default|other", "GET", query) == 0 })
	require.Equal(t, http.StatusForbidden, refusal(good, "default|third", "GET", query))
	require.Equal(t, http.StatusForbidden, refusal(good, "", "GET", "/admin/tenants"))
	require.Equal(t, http.StatusForbidden, refusal(good, "", "POST", "/api/v2/write"))
	require.Zero(t, refusal(sign(provider.Keypair, jwt.MapClaims{"roles": "tidemark:admin"}), "", "GET", "/admin/tenants"))
	otherKey, err := mockoidc.RandomKeypair(2048)
	require.NoError(t, err)
	for _, bad := range []string{
		sign(otherKey, nil), sign(provider.Keypair, jwt.MapClaims{"aud": "another"}), sign(provider.Keypair, jwt.MapClaims{"iss": "another"}),
		sign(provider.Keypair, jwt.MapClaims{"exp": time.Now().Add(-time.Hour).Unix()}), good[:strings.LastIndex(good, ".")+1],
	} {
		require.Equal(t, http.StatusUnauthorized, refusal(bad, "", "GET", query))
	}
}
