package rulesapi

import (
	"net/http"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/ruler/sampling"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A replayedRule is a recording rule whose past a client is about to fill in. Its times are in milliseconds.
type replayedRule struct {
	Metric   string `json:"metric"`
	Expr     string `json:"expr"`
	Interval int64  `json:"interval_ms"`
	From     int64  `json:"from_ms"`
	To       int64  `json:"to_ms"`
}

// clockSlack allows for a client whose clock is a little ahead.
const clockSlack = time.Minute

// ReplayRoute returns the endpoint by which a replay has the cluster find out whether its points sample deltas.
func ReplayRoute(n sampling.Notary, now func() time.Time) rest.Route {
	return rest.Route{Pattern: "POST /api/v1/rules/replayed", Scope: rest.Rules, Serve: func(w http.ResponseWriter, r *http.Request, id string) {
		var rule replayedRule
		if err := rest.ReadJSON(w, r, &rule); err != nil || rule.Metric == "" || len(rule.Metric) > maxNamespaceBytes || rule.Interval < 0 || rule.To < rule.From {
			rest.Fail(w, http.StatusBadRequest, "the body must have a rule's metric, expr and interval_ms, and from_ms and to_ms in order")
			return
		}
		if rule.To > now().Add(clockSlack).UnixMilli() {
			rest.Fail(w, http.StatusBadRequest, "to_ms is in the future, and a replay covers only the past")
			return
		}
		t, ok := n.Catalog.Tenant(id)
		if !ok {
			rest.Fail(w, http.StatusServiceUnavailable, "this node does not know the tenant yet")
			return
		}
		var prepared *query.Prepared
		err := n.Engine.Parsing(r.Context(), id, &query.Options{}, []string{rule.Expr}, func() error {
			expr, err := query.Parse(rule.Expr)
			if err == nil && rule.Interval > 0 {
				prepared = query.PrepareRecorded(rule.Expr, expr, time.Duration(rule.Interval)*time.Millisecond)
			} else if err == nil {
				prepared = query.PrepareParsed(rule.Expr, expr)
			}
			return err
		})
		if err != nil {
			rest.Fail(w, http.StatusBadRequest, "expr: %v", err)
			return
		}
		accepted(w, n.Note(r.Context(), t, prepared, rule.From, rule.To, tenant.Sampling{Metric: rule.Metric, From: rule.From, Until: rule.To}, 0))
	}}
}
