package cluster

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// A staff is a guarded cluster, and a provider at which its administrators sign in.
type staff struct {
	*localcluster.Cluster
	t        *testing.T
	provider *mockoidc.MockOIDC
}

func startStaff(t *testing.T, nodes int) staff {
	provider, err := mockoidc.Run()
	require.NoError(t, err)
	t.Cleanup(func() { _ = provider.Server.Close() })
	return staff{t: t, provider: provider}.withNewCluster(nodes)
}

func (s staff) withNewCluster(nodes int) staff {
	s.Cluster = clustertest.Start(s.t, localcluster.Config{Nodes: nodes, Partitions: 2, Args: func(int) []string {
		return []string{"--admin-token", adminToken, "--oidc-issuer", s.provider.Issuer(), "--oidc-client-id", s.provider.ClientID}
	}})
	return s
}

// signIn returns an administrator's ID token, from a provider whose clock is a minute ahead.
func (s staff) signIn(subject, email string) string {
	now := time.Now().Add(time.Minute)
	token, err := s.provider.Keypair.SignJWT(jwt.MapClaims{
		"iss": s.provider.Issuer(), "aud": s.provider.ClientID, "sub": subject, "email": email,
		"iat": now.Unix(), "exp": now.Add(time.Hour).Unix(), "groups": "tidemark:admin",
	})
	require.NoError(s.t, err)
	return token
}

// await repeats a request at the first node until it gets one of some statuses.
func (s staff) await(credential, method, path, body string, statuses ...int) (a answer) {
	s.t.Helper()
	eventually(s.t, func(t *assert.CollectT) {
		a = call(method, s.Nodes[0].URL+path, body, bearer(credential, "X-Scope-OrgID", "a")...)
		require.Contains(t, statuses, a.status, a.body)
	})
	return a
}

func (s staff) makeAdmin(maker, more string) (made issued) {
	a := s.await(maker, "POST", "/admin/tokens", `{"scopes": ["admin"]`+more+`}`, http.StatusCreated)
	require.NoError(s.t, json.Unmarshal([]byte(a.body), &made))
	return made
}

func (s staff) revoke(path string) {
	s.await(adminToken, "DELETE", path, "", http.StatusNoContent, http.StatusNotFound)
}

// endings has each way in which another can end a right. Each returns an administrator's credential, and what ends it.
func endings() map[string]func(staff) (credential string, end func()) {
	return map[string]func(staff) (string, func()){
		"revoked": func(s staff) (string, func()) {
			token := s.makeAdmin(adminToken, "")
			return token.Token, func() { s.revoke("/admin/tokens/" + token.ID) }
		},
		"its maker is revoked": func(s staff) (string, func()) {
			maker := s.makeAdmin(adminToken, "")
			return s.makeAdmin(maker.Token, "").Token, func() { s.revoke("/admin/tokens/" + maker.ID) }
		},
		"a revoked person": func(s staff) (string, func()) {
			name := rand.Text()
			return s.signIn(name, name+"@example.com"), func() { s.revoke("/admin/people/" + strings.ToLower(name) + "@example.com") }
		},
		"made by a revoked person": func(s staff) (string, func()) {
			name := rand.Text()
			return s.makeAdmin(s.signIn(name, ""), "").Token, func() { s.revoke("/admin/people/" + strings.ToLower(name)) }
		},
	}
}

// holdBody sends all of a request but the end of its body, and returns the way to finish it. That is nil if the route reads no body.
func holdBody(t *testing.T, n *localcluster.Node, credential, method, path string) (finish func() *http.Response) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(n.URL, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(waitLimit)))
	_, err = fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nX-Scope-OrgID: a\r\n"+
		"Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n", method, path, credential)
	require.NoError(t, err)
	answers := bufio.NewReader(conn)
	first, err := http.ReadResponse(answers, nil)
	require.NoError(t, err)
	if first.StatusCode != http.StatusContinue {
		return nil
	}
	value := "{}"
	if strings.HasSuffix(path, "/v2/alerts") {
		value = "[]"
	}
	_, err = io.WriteString(conn, "2\r\n"+value+"\r\n")
	require.NoError(t, err)
	return func() *http.Response {
		_, err := io.WriteString(conn, "0\r\n\r\n")
		require.NoError(t, err)
		last, err := http.ReadResponse(answers, nil)
		require.NoError(t, err)
		return last
	}
}

func TestNoRouteTakesABodyThatComesAfterItsRightHasEnded(t *testing.T) {
	t.Parallel()
	for name, grant := range endings() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startStaff(t, 1)
			routes := decode[map[string]string](t, s.await(adminToken, "GET", "/admin/routes", "", http.StatusOK))
			var held []string
			for pattern, need := range routes {
				method, path, _ := strings.Cut(pattern, " ")
				if need == "public" || need == "write" || need == "read" || (method != "POST" && method != "PUT") {
					continue
				}
				credential, end := grant(s)
				if finish := holdBody(t, s.Nodes[0], credential, method, regexp.MustCompile(`\{.*?\}`).ReplaceAllString(path, "x")); finish != nil {
					held = append(held, pattern)
					end()
					got := finish()
					body, _ := io.ReadAll(got.Body)
					assert.Regexp(t, "^(401 .*revoked|503 .*suspended)", fmt.Sprint(got.StatusCode, " ", string(body)), pattern)
				}
			}
			require.Contains(t, held, "PUT /api/v1/dashboards/{id}")
		})
	}
}

func TestAPausedNodeMakesNoChangeForARightThatHasEnded(t *testing.T) {
	t.Parallel()
	for name, grant := range endings() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startStaff(t, 3)
			paused := s.Nodes[2]
			credential, end := grant(s)
			s.await(adminToken, "POST", "/api/v2/write", "keep value=1", http.StatusNoContent)
			headers := bearer(credential, "X-Scope-OrgID", "a")
			eventually(t, func(t *assert.CollectT) {
				require.Equal(t, http.StatusOK, call("GET", paused.URL+"/api/v1/settings", "", headers...).status)
			})
			paused.Pause()
			end()
			var changes sync.WaitGroup
			for _, change := range [][3]string{
				{"POST", "/admin/tokens", `{"scopes": ["admin"], "name": "late"}`},
				{"POST", "/api/v1/admin/tsdb/delete_series?match[]=keep_value", ""},
				{"PUT", "/api/v1/settings", `{"max_series": 7}`},
				{"POST", "/prometheus/config/v1/rules/n", "{name: g, rules: [{record: x, expr: vector(1)}]}"},
				{"DELETE", "/admin/tenants/a", ""},
			} {
				changes.Go(func() {
					a := call(change[0], paused.URL+change[1], change[2], headers...)
					assert.Contains(t, []int{0, http.StatusUnauthorized, http.StatusServiceUnavailable}, a.status, "%s: %s", change[1], a.body)
				})
			}
			time.Sleep(500 * time.Millisecond) // The requests reach its socket.
			paused.Resume()
			changes.Wait()
			require.NotContains(t, s.await(adminToken, "GET", "/admin/tokens", "", http.StatusOK).body, "late")
			require.Contains(t, s.await(adminToken, "GET", "/api/v1/labels", "", http.StatusOK).body, "__name__")
		})
	}
}

func TestNoTokenOutlastsTheOneThatMakesOrImportsIt(t *testing.T) {
	t.Parallel()
	s := startStaff(t, 1)
	maker := s.makeAdmin(adminToken, `, "expires_in": "1h"`)
	const record = `{"id": "aaaaaaaaaaaa", "hash": "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=", "scopes": ["admin"], "expires_at": %d}`
	for _, made := range [][2]string{
		{"/admin/tokens", `{"scopes": ["admin"]}`}, {"/admin/tokens", `{"tenant": "a", "scopes": ["write"], "expires_in": "2h"}`},
		{"/admin/tokens/import", fmt.Sprintf(record, 0)},
	} {
		require.Contains(t, s.await(maker.Token, "POST", made[0], made[1], http.StatusForbidden).body, "outlast")
	}
	s.await(maker.Token, "POST", "/admin/backup/senders", `{"tokens": [`+fmt.Sprintf(record, 0)+`]}`, http.StatusUnprocessableEntity)
	require.NotContains(t, s.await(adminToken, "GET", "/admin/tokens", "", http.StatusOK).body, "aaaaaaaaaaaa")
	s.makeAdmin(maker.Token, `, "expires_in": "30m"`)
	s.await(maker.Token, "POST", "/admin/tokens/import", fmt.Sprintf(record, time.Now().Add(time.Minute).UnixMilli()), http.StatusCreated)
	// E523: of two restored tokens, the nodes' admin token confirms the second.
	for id, confirmer := range map[string]string{"bbbbbbbbbbbb": maker.Token, "cccccccccccc": adminToken} {
		restored := strings.Replace(fmt.Sprintf(record, time.Now().Add(time.Minute).UnixMilli()), "aaaaaaaaaaaa", id, 1)
		s.await(maker.Token, "POST", "/admin/backup/senders", `{"tokens": [`+restored+`]}`, http.StatusNoContent)
		s.await(confirmer, "POST", "/admin/tokens/confirm", `{"ids": ["`+id+`"]}`, http.StatusOK)
	}
	s.revoke("/admin/tokens/" + maker.ID)
	tokens := decode[[]catalog.Token](t, s.await(adminToken, "GET", "/admin/tokens", "", http.StatusOK))
	require.GreaterOrEqual(t, len(slices.DeleteFunc(slices.Clone(tokens), func(token catalog.Token) bool { return !token.Suspended })), 3)
	for _, token := range tokens {
		require.Equal(t, token.MadeBy == maker.ID || token.ID == "bbbbbbbbbbbb", token.Suspended, token.ID)
	}
}

// E379.
func TestTheAgentsTokenOfAMakerThatExpiresEndsWithIt(t *testing.T) {
	t.Parallel()
	s := startStaff(t, 1)
	const grant = `{"tenant": "a", "scopes": ["read", "rules", "dashboards", "manage"], "expires_in": "90d"}`
	maker := decode[access.Issued](t, s.await(adminToken, "POST", "/admin/tokens", grant, http.StatusCreated))
	eventually(t, func(t *assert.CollectT) {
		shell{node: s.Nodes[0], env: []string{"TIDEMARK_TOKEN=" + maker.Secret}}.run(t, "starter agent prometheus", 0, "It expires with yours")
	})
	tokens := decode[[]catalog.Token](t, s.await(adminToken, "GET", "/admin/tokens", "", http.StatusOK))
	made := slices.IndexFunc(tokens, func(token catalog.Token) bool { return token.Name == "agents" })
	require.Equal(t, maker.ExpiresAt, tokens[made].ExpiresAt)
}

func TestATokenThatWasRevokedSinceABackupCannotWriteAfterItsRestore(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "E521", "the revoked token has written") {
		return
	}
	s, place := startStaff(t, 1), t.TempDir()
	sender := decode[issued](t, s.await(adminToken, "POST", "/admin/tokens", `{"tenant": "a", "scopes": ["write"]}`, http.StatusCreated))
	administering(s.Nodes[0]).run(t, "backup "+place, 0)
	s.revoke("/admin/tokens/" + sender.ID)
	restored := s.withNewCluster(1)
	administering(restored.Nodes[0]).run(t, "restore "+place, 0)
	got := restored.await(sender.Token, "POST", "/api/v2/write", "up value=1", http.StatusNoContent, http.StatusUnauthorized)
	require.Equal(t, http.StatusUnauthorized, got.status, "the revoked token has written")
}

func TestRevokingAPersonFailsForAStrangerAndOutlastsARestore(t *testing.T) {
	t.Parallel()
	s := startStaff(t, 1)
	leaver, longer := s.signIn("CN=Ann", ""), s.signIn("CN=Ann Lee", "")
	eventually(t, func(t *assert.CollectT) { // A busy node may not get to note the person.
		s.await(leaver, "GET", "/admin/tenants", "", http.StatusOK)
		require.Len(t, savedCatalog(s.t, s.Nodes[0]).People, 1)
	})
	others := s.makeAdmin(longer, "")
	sh := administering(s.Nodes[0])
	sh.run(t, "token revoke-person ann@example.com", 1, "may have revoked nothing")
	s.await(leaver, "GET", "/admin/tenants", "", http.StatusOK)
	sh.run(t, "token revoke-person cn=ann", 0)
	s.await(leaver, "GET", "/admin/tenants", "", http.StatusUnauthorized)
	s.await(others.Token, "GET", "/admin/tenants", "", http.StatusOK)

	place := t.TempDir()
	sh.run(t, "backup "+place, 0)
	restored := s.withNewCluster(1)
	administering(restored.Nodes[0]).run(t, "restore "+place, 0)
	restored.await(longer, "GET", "/admin/tenants", "", http.StatusOK)
	require.Equal(t, http.StatusUnauthorized, call("GET", restored.Nodes[0].URL+"/admin/tenants", "", bearer(leaver)...).status)
}

func TestOnlyWhoeverMayChangeRulesNotesAReplayAndOnlyOfThePast(t *testing.T) {
	t.Parallel()
	s := startStaff(t, 1)
	note := func(to time.Time) string {
		return fmt.Sprintf(`{"metric": "errors_total", "expr": "orders > 0", "to_ms": %d}`, to.UnixMilli())
	}
	s.await(issue(t, s.Nodes[0].URL, "a", "read", "write").Token, "POST", "/api/v1/rules/replayed", note(time.Now()), http.StatusForbidden)
	s.await(adminToken, "POST", "/api/v1/rules/replayed", note(time.Now().AddDate(10, 0, 0)), http.StatusBadRequest)
}
