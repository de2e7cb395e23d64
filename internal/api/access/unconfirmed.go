package access

import (
	"context"
	"net/http"
	"slices"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

const notRestoredYet = "this cluster does not have the token; if it is another cluster's, restore that cluster's backup here, " +
	"or else give the sender a token of this one"

// mayBeRestored reports whether the senders of an unknown token are to keep their points. A load balancer may lead them to a
// cluster before its restore has begun, and a token that is newer than the backup must first be replaced.
func (a *Authorizer) mayBeRestored(offered string) bool {
	id, ok := idOf(offered)
	return ok && a.catalog.MayLackSendersTokens() && !a.catalog.Revoked(id)
}

// awaitConfirmation denies an unconfirmed token, unless this node has only yet to hear that it is confirmed.
func (a *Authorizer) awaitConfirmation(ctx context.Context, id string) *Denial {
	_ = a.sync(ctx) // Without it the answer is to try again.
	if token, known := a.catalog.Token(id); known && !token.Unconfirmed {
		return nil
	}
	return deny(http.StatusServiceUnavailable, "a restore or a recovery has brought this token back, and it may have been revoked "+
		"meanwhile; it may only write until an administrator runs tidemark token confirm %s", id)
}

// Confirmation is the body of POST /admin/tokens/confirm. In the answer it has the tokens that were unconfirmed.
type Confirmation struct {
	IDs []string `json:"ids"`
}

func (a *Authorizer) confirm(w http.ResponseWriter, r *http.Request, _ string) {
	var asked Confirmation
	if err := rest.ReadRestoredJSON(w, r, &asked); err != nil || asked.IDs == nil {
		rest.Fail(w, http.StatusBadRequest, `the body must be like {"ids": ["4hq2mzt7xk3c"]}`)
		return
	}
	if err := a.catalog.Sync(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	confirmed := Confirmation{IDs: []string{}}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(asked.IDs))) {
		token, known := a.catalog.Token(id)
		if !known {
			rest.Fail(w, http.StatusNotFound, "there is no token %q, so none was confirmed; tidemark token list shows them", id)
			return
		}
		if token.Unconfirmed {
			confirmed.IDs = append(confirmed.IDs, id)
		}
	}
	rest.Describe(r, "tokens", confirmed.IDs)
	if len(confirmed.IDs) == 0 || a.apply(w, r, catalog.Change{ConfirmTokens: confirmed.IDs}) {
		rest.JSON(w, http.StatusOK, confirmed)
	}
}

// adoptSenders is for a restore.
func (a *Authorizer) adoptSenders(w http.ResponseWriter, r *http.Request, _ string) {
	var change catalog.AdoptSenders
	err := rest.ReadRestoredJSON(w, r, &change)
	for _, token := range change.Tokens {
		if err == nil {
			err = checkRecord(token)
		}
	}
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "the body must be a backup's tokens: %v", err)
		return
	}
	if err := a.catalog.Sync(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	if a.catalog.Versions().Current.WritesV10() {
		rest.Fail(w, http.StatusConflict, "the cluster's upgrade must be finalized first")
		return
	}
	rest.Describe(r, "tokens", len(change.Tokens), "revoked", len(change.Revoked))
	if change.At = a.clock.Now().UnixMilli(); !a.apply(w, r, catalog.Change{AdoptSenders: &change}) {
		return
	}
	if len(change.Revoked) > 0 {
		if err := a.catalog.BindRevocations(r.Context()); err != nil {
			rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
			return
		}
	}
	w.WriteHeader(http.StatusNoContent)
}
