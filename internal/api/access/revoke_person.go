package access

import (
	"net/http"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

// revokePerson records the revocation also for a name that is unknown, whose sign-in may have yet to be used.
func (a *Authorizer) revokePerson(w http.ResponseWriter, r *http.Request, _ string) {
	if err := a.catalog.Sync(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	name, at := r.PathValue("name"), a.Latest().Add(providerLead).UnixMilli()
	names, isKnown := a.catalog.NamesOfPerson(name)
	change := catalog.Change{RevokePeople: catalog.RevokedPeople{}}
	for _, name := range names {
		change.RevokePeople[name] = at
	}
	if a.catalog.Versions().Current.WritesV11() { // It remembers no sign-ins.
		change, isKnown = catalog.Change{RevokePerson: &catalog.RevokePerson{Name: name, At: at}}, true
	}
	if !a.apply(w, r, change) {
		return
	}
	if err := a.catalog.BindRevocations(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
	} else if !isKnown {
		rest.Fail(w, http.StatusNotFound, "nobody with the subject or email address %q has lately signed in here, or made a token, so this may have "+
			"revoked nothing; if the provider's ID tokens have no email, give the subject, which the audit log and tidemark token list show", name)
	} else {
		w.WriteHeader(http.StatusNoContent)
	}
}
