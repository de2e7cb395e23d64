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

// Named is the body of the calls that confirm or adopt tokens. In the answer it has those that were changed.
type Named struct {
	IDs []string `json:"ids"`
}

// readNamed returns the tokens that a request names, or answers with the reason why not. An owner, if given, must have all.
func (a *Authorizer) readNamed(w http.ResponseWriter, r *http.Request, owner string) (tokens []catalog.Token, ok bool) {
	read := rest.ReadJSON
	if owner == "" {
		read = rest.ReadRestoredJSON // An administrator may name all of a cluster's.
	}
	var named Named
	if err := read(w, r, &named); err != nil || named.IDs == nil {
		rest.Fail(w, http.StatusBadRequest, `the body must be like {"ids": ["4hq2mzt7xk3c"]}`)
		return nil, false
	}
	if err := a.catalog.Sync(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return nil, false
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(named.IDs))) {
		token, known := a.catalog.Token(id)
		if !known || (owner != "" && token.Tenant != owner) {
			rest.Fail(w, http.StatusNotFound, "there is no token %q, so none was changed; tidemark token list shows them", id)
			return nil, false
		}
		tokens = append(tokens, token)
	}
	return tokens, true
}

func (a *Authorizer) confirm(w http.ResponseWriter, r *http.Request, _ string) {
	tokens, ok := a.readNamed(w, r, "")
	if !ok {
		return
	}
	confirmed := Named{IDs: []string{}}
	for _, token := range tokens {
		if token.Unconfirmed {
			confirmed.IDs = append(confirmed.IDs, token.ID)
		}
	}
	rest.Describe(r, "tokens", confirmed.IDs)
	if len(confirmed.IDs) == 0 || a.apply(w, r, catalog.Change{ConfirmTokens: confirmed.IDs, ConfirmedBy: a.voucherOf(r)}) {
		rest.JSON(w, http.StatusOK, confirmed)
	}
}

// voucherOf is zero before cluster version 12.
func (a *Authorizer) voucherOf(r *http.Request) catalog.Voucher {
	if a.catalog.Versions().Current.WritesV11() {
		return catalog.Voucher{}
	}
	return catalog.VoucherOf(makerOf(r), a.clock.Now().UnixMilli())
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
	if change.NeedsV12() && a.catalog.Versions().Current.WritesV11() {
		rest.Fail(w, http.StatusConflict, "this can be restored once the upgrade is finalized; run `tidemark upgrade finalize`")
		return
	}
	voucher, asked := a.voucherOf(r), len(change.Tokens)
	change.Tokens = slices.DeleteFunc(change.Tokens, func(token catalog.Token) bool { return a.checkLife(r, token) != nil })
	for i := range change.Tokens {
		if voucher != (catalog.Voucher{}) || a.catalog.Versions().Current.WritesV11() {
			change.Tokens[i].Voucher = voucher
		}
	}
	rest.Describe(r, "tokens", len(change.Tokens), "revoked", len(change.Revoked))
	if change.At = a.clock.Now().UnixMilli(); !a.apply(w, r, catalog.Change{AdoptSenders: &change}) {
		return
	}
	if len(change.Revoked)+len(change.People) > 0 {
		if err := a.catalog.BindRevocations(r.Context()); err != nil {
			rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
			return
		}
	}
	if len(change.Tokens) < asked {
		// A restore takes a 403 for a credential that will do for nothing, and stops.
		rest.Fail(w, http.StatusUnprocessableEntity, "%d tokens would outlast the one that restores them; "+
			"run the restore again with the nodes' admin token", asked-len(change.Tokens))
		return
	}
	w.WriteHeader(http.StatusNoContent)
}
