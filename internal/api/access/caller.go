package access

import (
	"net/http"
	"slices"

	"github.com/harborlight/tidemark/internal/api/rest"
)

// Rights is the answer of GET /api/v1/status/caller. The UI shows only what they allow.
type Rights struct {
	Tenant string `json:"tenant"`
	// Scopes has, for an administrator, all those that admin includes.
	Scopes []string `json:"scopes"`
}

func (a *Authorizer) showRights(w http.ResponseWriter, r *http.Request, id string) {
	caller, denial := a.Authorize(r, rest.Read)
	if denial != nil {
		rest.Fail(w, denial.Status, "%s", denial.Reason)
		return
	}
	scopes := slices.Clone(caller.token.Scopes)
	if slices.Contains(scopes, string(rest.Admin)) {
		for _, scope := range append(rest.TenantScopes(), rest.ClusterScopes()...) {
			scopes = append(scopes, string(scope))
		}
	}
	rest.JSON(w, http.StatusOK, Rights{id, slices.Compact(slices.Sorted(slices.Values(scopes)))})
}
