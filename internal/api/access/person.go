package access

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A person's rights are groups or roles of the forms tidemark:TENANT:SCOPE and tidemark:admin.
const rightPrefix, adminRight = "tidemark:", "tidemark:admin"

// providerLead is how far the provider's clock may be ahead. That clock dates a sign-in, so a revocation reaches this far ahead too.
const providerLead = 2 * time.Minute

// A person is whoever a Provider has signed in, as its claims describe them.
type person struct {
	Subject string `json:"sub"`
	Email   string `json:"email"`
	// IssuedAt and Expires are in Unix seconds.
	Expires  float64 `json:"exp"`
	IssuedAt float64 `json:"iat"`
	Groups   names   `json:"groups"`
	Roles    names   `json:"roles"`
}

// names is a list, which some providers give as a bare string if it has one item.
type names []string

func (n *names) UnmarshalJSON(data []byte) error {
	if one := ""; json.Unmarshal(data, &one) == nil {
		*n = names{one}
		return nil
	}
	return json.Unmarshal(data, (*[]string)(n))
}

// identifyPerson is identify for a JWT. It returns a token with the person's rights in the tenants that a request names.
func (a *Authorizer) identifyPerson(r *http.Request, need rest.Scope, named string) (token catalog.Token, _ *tenant.SignIn, _ *Denial) {
	// Nothing would hold the watermark for an agent while its sign-in had expired, or the provider was down.
	if need == rest.Write && !rest.IsBackfill(r) {
		return token, nil, deny(http.StatusForbidden, "a sign-in cannot write live points; give the sender a token from tidemark token create")
	}
	conntrack.MarkSeen(r.Context())
	who, denial := a.Provider.identify(r.Context(), credential(r))
	if denial != nil {
		return token, nil, denial
	}
	signIn := tenant.SignIn{Subject: who.Subject, Email: who.Email, IssuedAt: int64(who.IssuedAt * 1000)}
	if signIn.IssuedAt > a.Latest().Add(providerLead).UnixMilli() {
		return token, nil, deny(http.StatusUnauthorized, "the sign-in is dated over %s ahead; check the provider's clock and the nodes'", providerLead)
	}
	leaseErr := a.catalog.CheckTokenLease() // It is asked for first, since it may come with the revocation.
	if a.catalog.IsSignInRevoked(signIn) {
		return token, nil, deny(http.StatusUnauthorized, "this sign-in has been revoked; sign in again, at least %s after the revocation", providerLead)
	} else if leaseErr != nil {
		return token, nil, deny(http.StatusServiceUnavailable, "%v", leaseErr)
	}
	token = who.tokenFor(named)
	token.MadeBy = catalog.PersonAsMaker(who.Subject, who.Email)
	if len(token.Scopes) == 0 {
		return token, nil, deny(http.StatusForbidden, "%s has no rights here; ask for a group such as %s%.200s:read",
			token.Name, rightPrefix, cmp.Or(named, "TENANT"))
	}
	a.remember(signIn, time.Unix(int64(who.Expires), 0))
	return token, &signIn, nil
}

// remember tells the catalog of a person who is new to it. A failure only makes a revocation say that it has met nobody,
// so the request waits briefly, and not at all while the catalog is down.
func (a *Authorizer) remember(who tenant.SignIn, expires time.Time) {
	note := a.catalog.NoteOfSignIn(who, expires, time.UnixMilli(a.Ago(0)))
	if note == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), syncTimeout)
	defer cancel()
	if a.catalog.Confirm(ctx) {
		_ = a.catalog.Apply(ctx, catalog.Change{NotePerson: note})
	}
}

// tokenFor has the scopes that the person has in all the named tenants. If none is named, it is for their first.
func (p person) tokenFor(named string) catalog.Token {
	token := catalog.Token{Name: cmp.Or(p.Email, p.Subject)}
	rights := slices.Sorted(slices.Values(slices.Concat(p.Groups, p.Roles)))
	if slices.Contains(rights, adminRight) {
		token.Scopes = []string{string(rest.Admin)}
		return token
	}
	token.Tenant = named
	for _, right := range rights {
		if id, _, ok := strings.Cut(strings.TrimPrefix(right, rightPrefix), ":"); ok && strings.HasPrefix(right, rightPrefix) {
			token.Tenant = cmp.Or(token.Tenant, id)
		}
	}
	if _, err := tenant.Canonical(token.Tenant); err != nil {
		return token
	}
	for _, scope := range rest.TenantScopes() {
		lacks := func(id string) bool { return !slices.Contains(rights, rightPrefix+id+":"+string(scope)) }
		if !slices.ContainsFunc(tenant.Split(token.Tenant), lacks) {
			token.Scopes = append(token.Scopes, string(scope))
		}
	}
	return token
}
