package access

import (
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// An issuer is a provider that publishes one key. It is also the clock of the node that uses it.
type issuer struct {
	t       *testing.T
	url     string
	node    *Provider
	key     atomic.Pointer[mockoidc.Keypair]
	failing atomic.Value // the path that answers 500
	elapsed atomic.Int64
}

func (i *issuer) Now() time.Time      { return time.Now() }
func (i *issuer) Mono() time.Duration { return time.Duration(i.elapsed.Load()) }

const discoveryPath, keysPath = "/.well-known/openid-configuration", "/keys"

func newIssuer(t *testing.T) *issuer {
	i := &issuer{t: t}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch self := "http://" + r.Host; r.URL.Path {
		case i.failing.Load():
			w.WriteHeader(http.StatusInternalServerError)
		case discoveryPath:
			rest.JSON(w, http.StatusOK, map[string]string{"issuer": self, "jwks_uri": self + keysPath})
		case keysPath:
			keys, _ := i.key.Load().JWKS()
			_, _ = w.Write(keys)
		}
	}))
	t.Cleanup(server.Close)
	i.url, i.node = server.URL, NewProvider(OIDCConfig{Issuer: server.URL, ClientID: "tidemark"}, i)
	return i
}

func (i *issuer) replaceKey() *mockoidc.Keypair {
	key, err := mockoidc.RandomKeypair(2048)
	require.NoError(i.t, err)
	_, err = key.KeyID() // It is cached at its first use.
	require.NoError(i.t, err)
	i.key.Store(key)
	return key
}

// status returns the node's answer to a good ID token with some claims changed.
func (i *issuer) status(key *mockoidc.Keypair, changed jwt.MapClaims) int {
	claims := jwt.MapClaims{"iss": i.url, "aud": "tidemark", "sub": "ada", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, changed)
	token, err := key.SignJWT(claims)
	require.NoError(i.t, err)
	if _, denial := i.node.identify(i.t.Context(), token); denial != nil {
		return denial.Status
	}
	return http.StatusOK
}

func TestAWithdrawnKeyStopsWorkingThoughNobodyUsesTheNewOne(t *testing.T) {
	i := newIssuer(t)
	old := i.replaceKey()
	require.Equal(t, http.StatusOK, i.status(old, nil))
	current := i.replaceKey()
	i.elapsed.Add(int64(2 * time.Minute))
	require.Equal(t, http.StatusUnauthorized, i.status(old, nil))
	require.Equal(t, http.StatusOK, i.status(current, nil))
	require.Equal(t, http.StatusOK, i.status(i.replaceKey(), nil), "a new key works at once")
}

func TestANodeThatCannotRenewTheKeysRefusesRetryably(t *testing.T) {
	for _, path := range []string{discoveryPath, keysPath} {
		i := newIssuer(t)
		key := i.replaceKey()
		require.Equal(t, http.StatusOK, i.status(key, nil), path)
		i.failing.Store(path)
		i.elapsed.Add(int64(time.Minute))
		require.Equal(t, http.StatusOK, i.status(key, nil), path)
		i.elapsed.Add(int64(time.Minute))
		require.Equal(t, http.StatusServiceUnavailable, i.status(key, nil), path)
		i.failing.Store("")
		// A request can still join the fetch that has just failed. The node's clock stands still meanwhile.
		status := http.StatusServiceUnavailable
		require.Eventually(t, func() bool {
			status = i.status(key, nil)
			return status != http.StatusServiceUnavailable
		}, 10*time.Second, time.Millisecond, path)
		require.Equal(t, http.StatusOK, status, path)
	}
}

func TestOnlyThisClientsIDTokensSignIn(t *testing.T) {
	i := newIssuer(t)
	key, both := i.replaceKey(), []string{"wiki", "tidemark"}
	for want, tokens := range map[int][]jwt.MapClaims{
		http.StatusOK: {{}, {"azp": "tidemark"}, {"aud": both, "azp": "tidemark"}, {"typ": "ID"}, {"token_use": "id"}, {"client_id": "tidemark"}},
		http.StatusUnauthorized: {
			{"aud": both, "azp": "wiki"}, {"azp": "wiki"}, {"aud": both}, {"aud": "wiki", "azp": "tidemark"},
			{"azp": both}, {"typ": "Bearer"}, {"token_use": "access"}, {"sub": nil},
			{"client_id": "wiki"}, {"cid": "wiki"}, {"appid": "wiki"},
		},
	} {
		for _, claims := range tokens {
			require.Equal(t, want, i.status(key, claims), claims)
		}
	}
}

func TestAnAccessTokenByItsHeaderDoesNotSignIn(t *testing.T) {
	i := newIssuer(t)
	key := i.replaceKey()
	token := jwt.NewWithClaims(jwt.SigningMethodRS256, jwt.MapClaims{"iss": i.url, "aud": "tidemark", "sub": "ada", "exp": time.Now().Add(time.Hour).Unix()})
	token.Header["kid"], token.Header["typ"] = key.Kid, "at+jwt"
	signed, err := token.SignedString(key.PrivateKey)
	require.NoError(t, err)
	_, denial := i.node.identify(t.Context(), signed)
	require.Contains(t, denial.Reason, "not an ID token")
}

type revokedPerson struct {
	Catalog
	revoked  catalog.RevokedPeople
	leaseErr error
}

func (c *revokedPerson) IsSignInRevoked(who tenant.SignIn) bool { return c.revoked.Ends(who) }
func (c *revokedPerson) CheckTokenLease() error                 { return c.leaseErr }

func (*revokedPerson) NoteOfSignIn(tenant.SignIn, time.Time, time.Time) *catalog.NotePerson {
	return nil
}

func TestOnlyTheSignInsBeforeAPersonsRevocationEnd(t *testing.T) {
	i := newIssuer(t)
	key, revoked := i.replaceKey(), time.Now().Add(-time.Minute)
	known := &revokedPerson{revoked: catalog.RevokedPeople{"ada": revoked.UnixMilli()}}
	g := NewAuthorizer("secret", known, i)
	g.Provider = i.node
	signIn := func(subject string, at time.Time) (Caller, *Denial) {
		token, err := key.SignJWT(jwt.MapClaims{
			"iss": i.url, "aud": "tidemark", "sub": subject, "iat": at.Unix(), "exp": at.Add(time.Hour).Unix(), "groups": "tidemark:admin",
		})
		require.NoError(t, err)
		r := httptest.NewRequestWithContext(t.Context(), "POST", "/", nil)
		r.Header.Set("Authorization", "Bearer "+token)
		return g.Authorize(r, rest.Admin)
	}
	_, denial := signIn("ada", revoked.Add(-time.Second))
	require.Equal(t, http.StatusUnauthorized, denial.Status)
	_, denial = signIn("bob", revoked.Add(-time.Second))
	require.Nil(t, denial)
	caller, denial := signIn("ada", time.Now())
	require.Nil(t, denial)
	require.Equal(t, catalog.PersonAsMaker("ada", ""), makerOf(withMaker(httptest.NewRequestWithContext(t.Context(), "POST", "/", nil), caller, rest.Admin)))

	_, denial = signIn("ada", time.Now().Add(providerLead+time.Minute))
	require.Contains(t, denial.Reason, "clock", "no revocation would reach it")
	known.leaseErr = errors.New("cut off")
	_, denial = signIn("bob", time.Now())
	require.Equal(t, http.StatusServiceUnavailable, denial.Status, "the node cannot know of revocations")
}
