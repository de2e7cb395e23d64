// Package access decides who may call what, and for which tenant.
//
// A node without an administrator's token lets everyone in, and takes the tenant
// from X-Scope-OrgID. With one, every route but the public ones needs a token.
//
// Invariants:
//   - A tenant's token acts for that tenant alone, whatever the headers say.
//   - It never reaches a later tenant of the name. See [Authorizer.Bind].
//   - Only the hash of a token is stored. It is random, so a fast hash is enough.
//   - A token is called wrong only by a node whose catalog is current, because
//     senders drop their data on a 401.
//   - A token or a sign-in is taken only by a node that would have heard of its revocation. See [catalog.Catalog.CheckTokenLease].
//   - A token that a restore or a recovery has brought back may only write, until an operator confirms it (unconfirmed.go).
//   - A token is signed, and names its tenant. So a node that has yet to learn of a token knows
//     whose watermark to hold, and a made-up token holds nobody's. The signature grants nothing.
package access

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// A token is prefix and then, joined by underscores, its ID, a secret, its tenant and a signature of all that.
	prefix = "tm_"
	// syncTimeout bounds the wait for the catalog when a token is unknown. This node's heartbeats are delayed while a
	// write's signed token is looked up, so it is too short for the node to be taken for lost.
	syncTimeout = time.Second
	// An expired token's live writes are told to try again for a share of its life, up to longestGrace.
	gracesPerLife = 10
	longestGrace  = 24 * time.Hour
)

// Catalog keeps the tokens.
type Catalog interface {
	Cluster() catalog.Cluster
	Token(id string) (catalog.Token, bool)
	Tokens() []catalog.Token
	Revoked(id string) bool
	MayLackSendersTokens() bool
	IsSignInRevoked(who tenant.SignIn) bool
	NoteOfSignIn(who tenant.SignIn, expires, now time.Time) *catalog.NotePerson
	NamesOfPerson(name string) (names []string, isKnown bool)
	Versions() catalog.Versions
	Generation(tenant string) uint64
	tenant.Judge
	Sync(ctx context.Context) error
	Confirm(ctx context.Context) bool
	Apply(ctx context.Context, change catalog.Change) error
	CheckSelector(token catalog.Token) error
	HasTokenLease() bool
	CheckTokenLease() error
	BindRevocations(ctx context.Context) error
}

// An Authorizer checks a request's token against the scope that its route needs.
type Authorizer struct {
	// MayHaveForgotten, if set, reports whether the node may have lost the record of a token with this ID.
	// A write with such a token is told to try again. It holds no watermark, since anyone can make one up.
	MayHaveForgotten func(id string) bool

	// OnLookupFailure, if set, is called when a write must be sent again because its token could not be looked up. The
	// node then holds the tenant's watermark for the retry.
	OnLookupFailure func(tenant, sender, why string)

	// OnExpiry, if set, is called when a live write is turned away only because its token has expired.
	OnExpiry func(*http.Request, catalog.Token)

	// Latest returns the latest that the time may be, and Ago the latest time that is surely so old. A token that has
	// expired only by Latest is told to try again. Both go by the clock's date unless they are replaced.
	Latest func() time.Time
	Ago    func(time.Duration) int64

	// Provider, if set, vouches for the JWTs of people who have signed in.
	Provider *Provider

	adminHash []byte
	allScopes []string
	catalog   Catalog
	clock     clock.Clock
}

// NewAuthorizer returns an Authorizer that requires credentials, unless adminToken is empty. A node that has no cluster
// yet passes no Catalog, and accepts adminToken alone.
func NewAuthorizer(adminToken string, c Catalog, clk clock.Clock) *Authorizer {
	a := &Authorizer{catalog: c, clock: clk, Latest: clk.Now, allScopes: []string{string(rest.Admin)}}
	a.Ago = func(age time.Duration) int64 { return clk.Now().Add(-age).UnixMilli() }
	if adminToken != "" {
		a.adminHash = hash(adminToken)
	}
	return a
}

// Denial is the answer to a request that may not go on.
type Denial struct {
	Status int
	Reason string
	// expired is the token, if it has expired or probably has. Its retries must not hold all of its tenant's alerts.
	expired *catalog.Token
	// doubted is the token, if it is suspended, or if the node knows it but cannot tell whether it has been revoked.
	doubted *catalog.Token
	// mayBeRestored says that a restore may yet bring the token. It holds no watermark, since anyone can make one up.
	mayBeRestored bool
}

func deny(status int, format string, args ...any) *Denial {
	return &Denial{Status: status, Reason: fmt.Sprintf(format, args...)}
}

// A Caller is whoever sent a request that may go on.
type Caller struct {
	// Tenant is the one that the request acts for.
	Tenant string
	token  catalog.Token
	// signIn is nil unless the caller is a person.
	signIn *tenant.SignIn
}

// Name says which credential the caller used.
func (c Caller) Name() string {
	if c.token.ID == "" {
		return c.token.Name
	}
	return strings.TrimSpace("token " + c.token.ID + " " + c.token.Name)
}

// Authorize returns the caller of a request, or a Denial.
func (a *Authorizer) Authorize(r *http.Request, need rest.Scope) (Caller, *Denial) {
	if need == rest.Write && a.mayBeForgotten(credential(r)) {
		return Caller{}, deny(http.StatusServiceUnavailable, "this node has no record of the token; "+
			"either the token is another cluster's, or the node has lost data and its cluster has yet to reach it")
	}
	if need == rest.Public {
		return Caller{}, nil
	}
	named := r.Header.Get("X-Scope-OrgID")
	token, signIn, denial := a.identify(r, need, named)
	if denial != nil {
		switch expired := denial.expired; {
		case need != rest.Write || rest.IsBackfill(r):
		case denial.mayBeRestored:
		case expired == nil && denial.Status == http.StatusServiceUnavailable:
			a.reportRetry(r, named, denial)
		case expired != nil && a.OnExpiry != nil && slices.Contains(expired.Scopes, string(rest.Write)):
			a.OnExpiry(r, *expired)
		}
		return Caller{}, denial
	}
	admin := slices.Contains(token.Scopes, string(rest.Admin))
	if rest.IsRuleOutput(r) && !admin && !slices.Contains(token.Scopes, string(rest.Rules)) {
		r.Header.Del(client.RuleOutputHeader) // Its points are then a sender's, and the answer says which were dropped.
	}
	if denial := checkScope(&token, need, named); denial != nil {
		return Caller{}, denial
	}
	switch {
	case !admin && rest.IsVerbatim(r):
		return Caller{}, deny(http.StatusForbidden, "X-Tidemark-Verbatim needs the admin scope")
	case token.Unconfirmed && (need != rest.Write || rest.IsVerbatim(r) || rest.IsRuleOutput(r)):
		if denial := a.awaitConfirmation(r.Context(), token.ID); denial != nil {
			return Caller{}, denial
		}
	}
	id, denial := tenantFor(&token, need, named)
	if denial != nil {
		return Caller{}, denial
	}
	return Caller{Tenant: id, token: token, signIn: signIn}, nil
}

// Reauthorize judges a request again, by a catalog that is current if that can be had.
func (a *Authorizer) Reauthorize(r *http.Request, c Caller, need rest.Scope) *Denial {
	if c.token.ID == "" && c.signIn == nil {
		return nil
	}
	a.catalog.Confirm(r.Context()) // Silences and dashboards must work without the catalog, as far as the token lease allows.
	_, denial := a.Authorize(r, need)
	return denial
}

// AuthorizeAtOnce is Authorize and Bind for a live write. It returns nil if those might wait, or deny it.
func (a *Authorizer) AuthorizeAtOnce(h *rest.Head) *tenant.Caller {
	offered := credentialOf(h.Authorization, h.APIKey, h.URL)
	token, ok := a.recognize(offered)
	if !ok || a.mayBeForgotten(offered) || checkScope(&token, rest.Write, h.Tenant) != nil {
		return nil
	}
	id, denial := tenantFor(&token, rest.Write, h.Tenant)
	if denial != nil {
		return nil
	}
	return &tenant.Caller{Tenant: id, Generation: a.catalog.Generation(id), Token: token.ID, Catalog: a.catalog}
}

// checkScope takes the tenant that a request names, if it names one.
func checkScope(token *catalog.Token, need rest.Scope, named string) *Denial {
	switch {
	case !slices.Contains(token.Scopes, string(need)) && !slices.Contains(token.Scopes, string(rest.Admin)):
		return deny(http.StatusForbidden, "this call needs the %s scope, and the token has %s", need, strings.Join(token.Scopes, ", "))
	case token.Tenant != "" && named != "" && named != token.Tenant:
		return deny(http.StatusForbidden, "the token is for tenant %s, but X-Scope-OrgID names another; leave the header out", token.Tenant)
	}
	return nil
}

func tenantFor(token *catalog.Token, need rest.Scope, named string) (string, *Denial) {
	id, err := tenant.Canonical(cmp.Or(token.Tenant, named, tenant.Default))
	if err == nil && need == rest.Write && tenant.IsSeveral(id) {
		err = errors.New("a write is for one tenant")
	}
	if err != nil {
		return "", deny(http.StatusBadRequest, "X-Scope-OrgID: %v", err)
	}
	return id, nil
}

// Bind fixes the token and the tenant's generation in a request's context, where all that acts on the request judges
// them again. Whoever may act for any tenant reads whichever has the name by then, but changes only the one that has it now.
func (a *Authorizer) Bind(r *http.Request, c Caller, need rest.Scope) *http.Request {
	r = withMaker(r, c, need)
	bound := &tenant.Caller{Token: c.token.ID, Strict: need != rest.Write, SignIn: c.signIn, Catalog: a.catalog}
	changes := need == rest.Write || (need != rest.Admin && rest.MayChange(need, r))
	if c.token.Tenant != "" || changes {
		bound.Tenant, bound.Generation = c.Tenant, a.catalog.Generation(c.Tenant)
	}
	if bound.Tenant == "" && bound.Token == "" && bound.SignIn == nil {
		return r
	}
	return r.WithContext(tenant.WithCaller(r.Context(), bound))
}

// reportRetry reports a write that will be sent again, unless its token is made up.
func (a *Authorizer) reportRetry(r *http.Request, named string, denial *Denial) {
	owner, genuine := a.verify(credential(r))
	if known := denial.doubted; known != nil {
		// A token that was imported, or issued under another administrator's token, has no valid signature.
		owner = known.Tenant
		genuine = mayWrite(*known)
	}
	id := cmp.Or(owner, named, tenant.Default)
	if genuine && a.OnLookupFailure != nil && tenant.CheckID(id) == nil {
		a.OnLookupFailure(id, r.RemoteAddr, denial.Reason)
	}
}

// recognize returns what a credential stands for, if it is in order and no wait is needed to tell.
func (a *Authorizer) recognize(offered string) (_ catalog.Token, ok bool) {
	if a.adminHash == nil {
		return catalog.Token{Name: "anyone", Scopes: a.allScopes}, true
	}
	sum := hash(offered)
	if subtle.ConstantTimeCompare(sum, a.adminHash) == 1 {
		return catalog.Token{Name: "--admin-token", Scopes: a.allScopes}, true
	}
	// The lease is asked for first, since it may come with the token's revocation.
	if a.catalog == nil || offered == "" || (a.Provider != nil && isJWT(offered)) || !a.catalog.HasTokenLease() {
		return catalog.Token{}, false
	}
	id, _, _ := strings.Cut(strings.TrimPrefix(offered, prefix), "_")
	token, _ := a.catalog.Token(id)
	return token, subtle.ConstantTimeCompare(sum, token.Hash) == 1 && !token.ExpiredAt(a.Latest()) && !token.Suspended
}

func (a *Authorizer) identify(r *http.Request, need rest.Scope, named string) (catalog.Token, *tenant.SignIn, *Denial) {
	offered := credential(r)
	if token, ok := a.recognize(offered); ok {
		return token, nil, nil
	}
	if a.catalog != nil && a.Provider != nil && isJWT(offered) {
		return a.identifyPerson(r, need, named)
	}
	token, denial := a.identifyToken(r, need, offered)
	return token, nil, denial
}

func (a *Authorizer) identifyToken(r *http.Request, need rest.Scope, offered string) (catalog.Token, *Denial) {
	if offered == "" {
		return catalog.Token{}, deny(http.StatusUnauthorized,
			"send a token, as a bearer token or as the password of basic authentication")
	}
	sum := hash(offered)
	if a.catalog == nil {
		return catalog.Token{}, deny(http.StatusUnauthorized, "a node without a cluster takes only its --admin-token")
	}
	id, _, _ := strings.Cut(strings.TrimPrefix(offered, prefix), "_")
	token, known := a.catalog.Token(id)
	if subtle.ConstantTimeCompare(sum, token.Hash) == 1 && !token.ExpiredAt(a.Latest()) {
		err := a.catalog.CheckTokenLease()
		// The lease may have come with the token's revocation.
		if token, known = a.catalog.Token(id); known && err != nil {
			return catalog.Token{}, &Denial{Status: http.StatusServiceUnavailable, Reason: err.Error(), doubted: new(token)}
		}
	}
	if !known && strings.HasPrefix(offered, prefix) {
		if _, signed := a.verify(offered); !signed {
			conntrack.MarkSeen(r.Context())
		}
		// A client that hangs up must not make the catalog look unreachable.
		// The sender of a token that is known to be revoked must not be awaited.
		if err := a.sync(context.WithoutCancel(r.Context())); err != nil && !a.catalog.Revoked(id) {
			return catalog.Token{}, deny(http.StatusServiceUnavailable, "this node does not know the token, and %v", err)
		}
		if token, known = a.catalog.Token(id); !known && need == rest.Write && a.mayBeRestored(offered) {
			return catalog.Token{}, &Denial{Status: http.StatusServiceUnavailable, Reason: notRestoredYet, mayBeRestored: true}
		}
	}
	if subtle.ConstantTimeCompare(sum, token.Hash) != 1 {
		return catalog.Token{}, deny(http.StatusUnauthorized, "the token is wrong, or has been revoked")
	}
	if token.ExpiredAt(a.Latest()) {
		denial := deny(http.StatusUnauthorized, "the token expired at %s; ask an administrator for a new one",
			time.UnixMilli(token.ExpiresAt).UTC().Format(time.RFC3339))
		// Senders drop what gets 401, so the date alone must not decide that.
		if life := time.Duration(token.ExpiresAt-token.CreatedAt) * time.Millisecond; a.Ago(life) < token.CreatedAt {
			denial = deny(http.StatusServiceUnavailable,
				"%s, or check the nodes' clocks if that time has yet to come", denial.Reason)
		} else if need == rest.Write && !rest.IsBackfill(r) && a.isInGrace(token) {
			denial.Status = http.StatusServiceUnavailable
		}
		denial.expired = new(token)
		return catalog.Token{}, denial
	}
	if token.Suspended {
		return a.awaitAdoption(r.Context(), token)
	}
	return token, nil
}

// isInGrace reports whether the senders of an expired token are to keep their points, in case its replacement was only forgotten.
func (a *Authorizer) isInGrace(token catalog.Token) bool {
	grace := min(longestGrace.Milliseconds(), (token.ExpiresAt-token.CreatedAt)/gracesPerLife)
	return mayWrite(token) && token.CreatedAt != 0 && a.Latest().UnixMilli() < token.ExpiresAt+grace
}

func mayWrite(token catalog.Token) bool {
	return slices.Contains(token.Scopes, string(rest.Write)) || slices.Contains(token.Scopes, string(rest.Admin))
}

func (a *Authorizer) sync(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	return a.catalog.Sync(ctx)
}

func credential(r *http.Request) string {
	return credentialOf(r.Header.Get("Authorization"), r.Header.Get("Dd-Api-Key"), r.URL)
}

func credentialOf(authorization, apiKey string, u *url.URL) string {
	scheme, token, _ := strings.Cut(authorization, " ")
	if strings.EqualFold(scheme, "Basic") {
		basic := http.Request{Header: http.Header{"Authorization": {authorization}}}
		if _, password, ok := basic.BasicAuth(); ok {
			return password
		}
	}
	// InfluxDB's clients say Token for Bearer.
	if strings.EqualFold(scheme, "Bearer") || strings.EqualFold(scheme, "Token") {
		return strings.TrimSpace(token)
	}
	if strings.HasPrefix(u.Path, "/datadog/") {
		return cmp.Or(apiKey, u.Query().Get("api_key"))
	}
	// Those of InfluxDB 1 may put the password in the URL too. No other route takes it there, since proxies log URLs.
	if u.Path == "/write" || u.Path == "/query" {
		return u.Query().Get("p")
	}
	return ""
}

func hash(token string) []byte {
	sum := sha256.Sum256([]byte(token))
	return sum[:]
}
