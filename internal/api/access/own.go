package access

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

const maxOwnNameBytes, maxSelectorBytes = 128, 1024

// issueOwn makes a token for the caller's own tenant.
func (a *Authorizer) issueOwn(w http.ResponseWriter, r *http.Request, owner string) {
	var grant Grant
	if err := rest.ReadJSON(w, r, &grant); err != nil {
		rest.Fail(w, http.StatusBadRequest, `the body must be like {"name": "agents", "scopes": ["write"]}: %v`, err)
		return
	}
	grant.Tenant = cmp.Or(grant.Tenant, owner)
	grant.Scopes = slices.Compact(slices.Sorted(slices.Values(grant.Scopes)))
	issued := a.mint(r, grant)
	if err := a.checkRights(r, owner, issued.Token); err != nil {
		rest.Fail(w, http.StatusForbidden, "%v", err)
		return
	}
	err := a.checkNew(grant)
	if len(grant.Name) > maxOwnNameBytes {
		err = fmt.Errorf("name may have %d bytes at most", maxOwnNameBytes)
	}
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
		return
	}
	// The tenant's record counts its tokens, so there must be one.
	create := catalog.Change{Configure: &catalog.Configure{Tenant: owner, ByTenant: true}}
	if a.apply(w, r, create) && a.apply(w, r, catalog.Change{GrantOwn: &issued.Token}) {
		issued.Hash = nil
		rest.JSON(w, http.StatusCreated, issued)
	}
}

// checkRights returns an error if a token would reach further than its maker's, or last longer.
func (a *Authorizer) checkRights(r *http.Request, owner string, token catalog.Token) error {
	if token.Tenant != owner {
		return fmt.Errorf("tenant must be %s, or left out", owner)
	}
	if slices.ContainsFunc(token.Scopes, func(scope string) bool { return slices.Contains(rest.ClusterScopes(), rest.Scope(scope)) }) {
		return errors.New("scopes: admin, metrics, usage and standby are for the whole cluster, and only POST /admin/tokens grants them")
	}
	return a.checkLife(r, token)
}

// callersExpiry returns 0 unless the request has a token that expires.
func (a *Authorizer) callersExpiry(r *http.Request) int64 {
	caller := tenant.CallerOf(r.Context())
	if caller == nil || caller.Token == "" {
		return 0
	}
	// A maker that has been revoked meanwhile is refused by the catalog.
	maker, _ := a.catalog.Token(caller.Token)
	return maker.ExpiresAt
}

// checkLife returns an error if a token would last longer than the caller's.
func (a *Authorizer) checkLife(r *http.Request, token catalog.Token) error {
	if latest := a.callersExpiry(r); latest != 0 && (token.ExpiresAt == 0 || token.ExpiresAt > latest) {
		return fmt.Errorf("expires_in: a token cannot outlast the one that makes it, which expires at %s",
			time.UnixMilli(latest).UTC().Format(time.RFC3339))
	}
	return nil
}

// checkSelector allows a selector only to a token that can do nothing but read. With any other scope it could get at
// the other series: by a rule that records them, for one.
func (g Grant) checkSelector() error {
	switch {
	case g.Selector == "":
		return nil
	case !slices.Equal(g.Scopes, []string{string(rest.Read)}):
		return errors.New("selector: a token that has one may have only the read scope")
	case len(g.Selector) > maxSelectorBytes:
		return fmt.Errorf("selector may have %d bytes at most", maxSelectorBytes)
	}
	if _, err := query.ParseSelectors([]string{g.Selector}); err != nil {
		return fmt.Errorf(`selector must be like {namespace="shop"}: %w`, err)
	}
	return nil
}

// checkNew checks a grant for which a token is about to be made.
func (a *Authorizer) checkNew(g Grant) error {
	if err := g.check(); err != nil || g.Selector == "" {
		return err
	}
	if err := a.catalog.CheckSelector(catalog.Token{Tenant: g.Tenant, Selector: g.Selector}); err != nil {
		return fmt.Errorf("selector: %w", err)
	}
	return nil
}

// Confine binds a request to its token's selector, if it has one. A route that cannot narrow its answer is closed to
// such a token, so a new route gives nothing away by default. Likewise a route takes one tenant, unless it says otherwise.
func Confine(r *http.Request, c Caller, route rest.Route) (*http.Request, *Denial) {
	if tenant.IsSeveral(c.Tenant) && !route.TakesTenants {
		return r, deny(http.StatusBadRequest, "X-Scope-OrgID names several tenants, and this call is for one")
	}
	if c.token.Selector == "" {
		return r, nil
	}
	if !route.TakesFilters {
		return r, deny(http.StatusForbidden, "the token may read only %s, and this call cannot be narrowed to that", c.token.Selector)
	}
	return rest.WithSelector(r, c.token.Selector), nil
}
