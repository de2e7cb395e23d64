package adminapi

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
)

// Founded is the answer of POST /admin/init.
type Founded struct {
	// ClusterID is what --cluster-id takes.
	ClusterID string `json:"cluster_id"`
	// LacksAlertmanager is as in Node, for the one that was called.
	LacksAlertmanager bool `json:"lacks_alertmanager,omitempty"`
}

// InitRoute returns POST /admin/init, which is the only route of a node that has no cluster.
func InitRoute(b *bootstrap.Bootstrapper, lacksAlertmanager bool) rest.Route {
	statuses := map[bootstrap.RefusalKind]int{
		bootstrap.NotYet:   http.StatusServiceUnavailable,
		bootstrap.Exists:   http.StatusConflict,
		bootstrap.BadFlags: http.StatusBadRequest,
	}
	serve := func(w http.ResponseWriter, r *http.Request, _ string) {
		nodes, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("nodes"), "0"))
		if err != nil {
			rest.Fail(w, http.StatusBadRequest, "nodes must be a whole number")
			return
		}
		isSet := func(name string) bool { return r.URL.Query().Get(name) == "true" }
		var outcome bootstrap.Outcome
		if isSet("grow") {
			outcome = b.Grow()
		} else {
			outcome = b.Found(r.Context(), bootstrap.Wish{Nodes: nodes, Beside: isSet("beside"), ForRestore: isSet("for_restore")})
		}
		if refusal := outcome.Refusal; refusal != nil {
			rest.Fail(w, cmp.Or(statuses[refusal.Kind], http.StatusBadRequest), "%s", refusal.Reason)
			return
		}
		rest.JSON(w, http.StatusOK, Founded{ClusterID: fmt.Sprintf("%016x", outcome.Cluster), LacksAlertmanager: lacksAlertmanager})
	}
	return rest.Route{Pattern: "POST /admin/init", Scope: rest.Admin, Serve: serve}
}
