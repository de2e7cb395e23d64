package access

import (
	"cmp"
	"context"
	"net/http"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

type makerKey struct{}

// withMaker notes who calls a route that may make or adopt a token.
func withMaker(r *http.Request, c Caller, need rest.Scope) *http.Request {
	if need != rest.Admin && need != rest.Manage {
		return r
	}
	return r.WithContext(context.WithValue(r.Context(), makerKey{}, cmp.Or(c.token.ID, c.token.MadeBy)))
}

// makerOf returns the caller as catalog.Token.MadeBy names it.
func makerOf(r *http.Request) string {
	maker, _ := r.Context().Value(makerKey{}).(string)
	return maker
}

// awaitAdoption denies a suspended token, unless this node has only yet to hear that it has been adopted.
func (a *Authorizer) awaitAdoption(ctx context.Context, token catalog.Token) (catalog.Token, *Denial) {
	_ = a.sync(ctx) // Without it the answer is to try again.
	if now, known := a.catalog.Token(token.ID); known && !now.Suspended {
		return now, nil
	}
	denial := deny(http.StatusServiceUnavailable, "the token is suspended, because its maker has been revoked; "+
		"whoever manages the tenant can run tidemark token adopt %s, or revoke it", token.ID)
	denial.doubted = &token
	return catalog.Token{}, denial
}

func (a *Authorizer) adoptAny(w http.ResponseWriter, r *http.Request, _ string) { a.adoptOf(w, r, "") }

// adoptOf makes the caller the maker of some tokens of one tenant, or of any if owner is empty.
func (a *Authorizer) adoptOf(w http.ResponseWriter, r *http.Request, owner string) {
	tokens, ok := a.readNamed(w, r, owner)
	if !ok {
		return
	}
	change := catalog.AdoptTokens{IDs: []string{}, MadeBy: makerOf(r)}
	for _, token := range tokens {
		change.IDs = append(change.IDs, token.ID)
	}
	rest.Describe(r, "tokens", change.IDs)
	if a.apply(w, r, catalog.Change{AdoptTokens: &change}) {
		rest.JSON(w, http.StatusOK, Named{change.IDs})
	}
}
