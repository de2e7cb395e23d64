package access

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

const idLength = 12

// Grant is the body of POST /admin/tokens and /api/v1/tokens.
type Grant struct {
	Name   string   `json:"name"`
	Tenant string   `json:"tenant"`
	Scopes []string `json:"scopes"`
	// ExpiresIn is a duration such as "90d". Without one, the token never expires.
	ExpiresIn model.Duration `json:"expires_in,omitempty"`
	// AtMostAsMaker has the token expire with the one that makes it, where it would be refused for outlasting that.
	AtMostAsMaker bool `json:"at_most_as_maker,omitempty"`
	// Selector is as in catalog.Token.
	Selector string `json:"selector,omitempty"`
}

// Issued is its answer, and the only place where the token itself ever appears.
type Issued struct {
	catalog.Token
	Secret string `json:"token"`
}

// Routes returns the endpoints for tokens.
func (a *Authorizer) Routes() []rest.Route {
	return []rest.Route{
		{Pattern: "GET /admin/tokens", Scope: rest.Admin, Serve: a.list},
		{Pattern: "POST /admin/tokens", Scope: rest.Admin, Serve: a.issue},
		{Pattern: "POST /admin/tokens/import", Scope: rest.Admin, Serve: a.importToken},
		{Pattern: "POST /admin/tokens/confirm", Scope: rest.Admin, Serve: a.confirm},
		{Pattern: "POST /admin/backup/senders", Scope: rest.Admin, Serve: a.adoptSenders},
		{Pattern: "DELETE /admin/tokens/{id}", Scope: rest.Admin, Serve: a.revoke},
		{Pattern: "POST /admin/tokens/adopt", Scope: rest.Admin, Serve: a.adoptAny},
		{Pattern: "DELETE /admin/people/{name}", Scope: rest.Admin, Serve: a.revokePerson},
		{Pattern: "POST /api/v1/tokens/adopt", Scope: rest.Manage, Serve: a.adoptOf},
		{Pattern: "GET /api/v1/status/caller", Scope: rest.Read, Serve: a.showRights},
		{Pattern: "GET /api/v1/tokens", Scope: rest.Manage, Serve: a.listOf},
		{Pattern: "POST /api/v1/tokens", Scope: rest.Manage, Serve: a.issueOwn},
		{Pattern: "DELETE /api/v1/tokens/{id}", Scope: rest.Manage, Serve: a.revokeOf},
	}
}

func (a *Authorizer) list(w http.ResponseWriter, r *http.Request, _ string) {
	a.listOf(w, r, r.URL.Query().Get("tenant"))
}

// listOf lists the tokens of one tenant, or all if owner is empty.
func (a *Authorizer) listOf(w http.ResponseWriter, r *http.Request, owner string) {
	// Whoever looks for a leaked token must not be shown a list that lacks it.
	if err := a.catalog.Sync(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	all := a.catalog.Tokens()
	if owner != "" {
		all = slices.DeleteFunc(slices.Clone(all), func(t catalog.Token) bool { return t.Tenant != owner })
	}
	if page, ok := rest.Page(w, r, all, func(t catalog.Token) string { return t.ID }); ok {
		for i := range page {
			page[i].Hash = nil
		}
		rest.JSON(w, http.StatusOK, page)
	}
}

func (a *Authorizer) issue(w http.ResponseWriter, r *http.Request, _ string) {
	var grant Grant
	if err := rest.ReadJSON(w, r, &grant); err != nil {
		rest.Fail(w, http.StatusBadRequest,
			`the body must be like {"name": "agents", "tenant": "team-a", "scopes": ["write"]}: %v`, err)
		return
	}
	if err := a.checkNew(grant); err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
		return
	}
	issued := a.mint(r, grant)
	if err := a.checkLife(r, issued.Token); err != nil {
		rest.Fail(w, http.StatusForbidden, "%v", err)
	} else if a.apply(w, r, catalog.Change{Grant: &issued.Token}) {
		issued.Hash = nil
		rest.JSON(w, http.StatusCreated, issued)
	}
}

// mint makes a token, which is worth nothing until the catalog has it.
func (a *Authorizer) mint(r *http.Request, grant Grant) Issued {
	id := strings.ToLower(rand.Text()[:idLength])
	secret := a.sign(prefix + id + "_" + rand.Text() + "_" + grant.Tenant)
	token := catalog.Token{
		ID: id, Hash: hash(secret), Name: grant.Name, Tenant: grant.Tenant, Scopes: grant.Scopes,
		CreatedAt: a.clock.Now().UnixMilli(), Selector: grant.Selector, MadeBy: makerOf(r),
	}
	if grant.ExpiresIn > 0 {
		token.ExpiresAt = token.CreatedAt + time.Duration(grant.ExpiresIn).Milliseconds()
	}
	if latest := a.callersExpiry(r); grant.AtMostAsMaker && latest != 0 {
		token.ExpiresAt = min(cmp.Or(token.ExpiresAt, latest), latest)
	}
	rest.Describe(r, "token", id, "name", grant.Name, "tenant", grant.Tenant, "scopes", grant.Scopes, "expires_in", grant.ExpiresIn)
	if grant.Selector != "" {
		rest.Describe(r, "selector", grant.Selector)
	}
	return Issued{token, secret}
}

// apply makes a change, or answers with the reason why it could not.
func (a *Authorizer) apply(w http.ResponseWriter, r *http.Request, change catalog.Change) bool {
	err := a.catalog.Apply(r.Context(), change)
	if _, refused := errors.AsType[*catalog.Invalid](err); refused {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
	} else if err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
	}
	return err == nil
}

// importToken stores the record of a token that another cluster has issued, so that its holders need no new token.
func (a *Authorizer) importToken(w http.ResponseWriter, r *http.Request, _ string) {
	var token catalog.Token
	err := rest.ReadJSON(w, r, &token)
	if err == nil {
		token.MadeBy, token.Voucher, token.Suspended, token.Unconfirmed = makerOf(r), catalog.Voucher{}, false, false
		err = checkRecord(token)
	}
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
		return
	}
	if err := a.checkLife(r, token); err != nil {
		rest.Fail(w, http.StatusForbidden, "%v", err)
		return
	}
	rest.Describe(r, "token", token.ID, "name", token.Name, "tenant", token.Tenant, "scopes", token.Scopes)
	if err := a.catalog.Sync(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	// An earlier release may have imported it again after its revocation.
	if _, isLive := a.catalog.Token(token.ID); !isLive && a.catalog.Revoked(token.ID) {
		rest.Fail(w, http.StatusGone, "token %q has been revoked here, by itself or with its tenant; create a new one", token.ID)
		return
	}
	present, taken := a.catalog.Token(token.ID)
	if taken {
		token.MadeBy, token.Voucher = present.MadeBy, present.Voucher // An import may be repeated with another credential.
	}
	if taken && !reflect.DeepEqual(present, token) {
		rest.Fail(w, http.StatusConflict, "another token has the id %q; create a new one", token.ID)
		return
	}
	if !a.apply(w, r, catalog.Change{Grant: &token}) {
		return
	}
	token.Hash = nil
	rest.JSON(w, http.StatusCreated, token)
}

func checkRecord(token catalog.Token) error {
	if len(token.ID) != idLength || len(token.Hash) != sha256.Size {
		return fmt.Errorf("a token needs an id of %d characters, and its SHA-256 in base64 as hash", idLength)
	}
	return Grant{Tenant: token.Tenant, Scopes: token.Scopes, Selector: token.Selector}.check()
}

// sign appends a signature that every node of the cluster can check by itself. The cluster's
// random ID is part of the key, so that a token is no means to test guesses of the administrator's.
func (a *Authorizer) sign(text string) string {
	const signatureBytes = 8
	mac := hmac.New(sha256.New, binary.LittleEndian.AppendUint64(slices.Clip(a.adminHash), a.catalog.Cluster().ID))
	mac.Write([]byte(text))
	return fmt.Sprintf("%s_%x", text, mac.Sum(nil)[:signatureBytes])
}

// verify reports whether this cluster once issued a token, and to which tenant. It may since have been revoked.
func (a *Authorizer) verify(token string) (owner string, signed bool) {
	text := token[:max(0, strings.LastIndexByte(token, '_'))]
	parts := strings.SplitN(strings.TrimPrefix(text, prefix), "_", 3)
	if len(parts) < 3 || !hmac.Equal([]byte(a.sign(text)), []byte(token)) {
		return "", false
	}
	return parts[2], true
}

func (g Grant) check() error {
	if err := g.checkSelector(); err != nil {
		return err
	}
	for _, scope := range rest.ClusterScopes() {
		if !slices.Contains(g.Scopes, string(scope)) {
			continue
		}
		if len(g.Scopes) > 1 || g.Tenant != "" {
			return fmt.Errorf("the %s scope is for the whole cluster; give it alone, with no tenant", scope)
		}
		return nil
	}
	if len(g.Scopes) == 0 {
		return errors.New("give at least one scope: write, read, rules, dashboards, delete, manage, metrics, usage, standby or admin")
	}
	for _, scope := range g.Scopes {
		if !slices.Contains(rest.TenantScopes(), rest.Scope(scope)) {
			return fmt.Errorf("there is no scope %q; the scopes are write, read, rules, dashboards, delete, manage, metrics, usage, standby and admin", scope)
		}
	}
	return tenant.CheckID(g.Tenant)
}

func (a *Authorizer) revoke(w http.ResponseWriter, r *http.Request, _ string) {
	a.revokeOf(w, r, "")
}

// revokeOf revokes a token of one tenant, or any if owner is empty.
func (a *Authorizer) revokeOf(w http.ResponseWriter, r *http.Request, owner string) {
	id := r.PathValue("id")
	err := a.sync(r.Context())
	token, known := a.catalog.Token(id)
	known = known && (owner == "" || token.Tenant == owner)
	rest.Describe(r, "name", token.Name, "tenant", token.Tenant)
	if err != nil && !known {
		rest.Fail(w, http.StatusServiceUnavailable, "this node knows no token %q, and %v", id, err)
		return
	}
	if known {
		err = a.catalog.Apply(r.Context(), catalog.Change{Revoke: id})
	}
	// An earlier try may have revoked the token, and have got no further.
	if err == nil && a.catalog.Revoked(id) {
		err = a.catalog.BindRevocations(r.Context())
	}
	switch {
	case err != nil:
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
	case !known:
		rest.Fail(w, http.StatusNotFound, "there is no token %q; tidemark token list shows them", id)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}
