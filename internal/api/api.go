// Package api is the entry point of a node's HTTP API. It works out who is calling and for which tenant, and hands the
// request to one of the routes that its subpackages define.
//
// A request passes three stages. Package conntrack accepts its connection and bounds all connections. The
// [FrontHandler] answers health checks, and makes other requests wait until the node has started. [Handler] finds the
// route and has package access authorize the call. No route is served without that check. Package writeloop takes the
// place of net/http for small writes, which pass the same stages. The plainest of them take its lane, which asks the same
// FrontHandler and Authorizer, and leaves to Handler whatever either would refuse.
package api

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzhttp"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/client"
)

// challenge goes with every 401.
const challenge = `Bearer realm="tidemark"`

// Handler serves the routes to callers whom the authorizer allows, and logs who changes what. Routes under /api/v1
// are also served under /prometheus.
func Handler(routes []rest.Route, authorizer *access.Authorizer, logger *slog.Logger) http.Handler {
	mux := http.NewServeMux()
	// Below this size, compression costs more time than it saves.
	compress, _ := gzhttp.NewWrapper(gzhttp.MinSize(4096), gzhttp.CompressionLevel(1)) // The options are valid.
	// Without this, any web page could make a browser change a cluster that has no credentials.
	sameSite := http.NewCrossOriginProtection()
	for _, route := range withIndex(routes) {
		var handler http.Handler = authorize(route, authorizer, logger)
		// Compressing for a stranger would be work that is charged to nobody.
		if route.Scope != rest.Write && route.Scope != rest.Public {
			handler = compress(handler)
		}
		if route.Scope != rest.Read {
			handler = sameSite.Handler(handler)
		}
		mux.Handle(route.Pattern, handler)
		if method, path, _ := strings.Cut(route.Pattern, " "); strings.HasPrefix(path, "/api/v1/") {
			mux.Handle(method+" /prometheus"+path, handler)
		}
	}
	return mux
}

// withIndex adds GET /admin/routes, which gives the scope of each route.
func withIndex(routes []rest.Route) []rest.Route {
	scopes := map[string]rest.Scope{}
	index := func(w http.ResponseWriter, _ *http.Request, _ string) { rest.JSON(w, http.StatusOK, scopes) }
	routes = append(slices.Clip(routes), rest.Route{Pattern: "GET /admin/routes", Scope: rest.Admin, Serve: index})
	for _, route := range routes {
		scopes[route.Pattern] = route.Scope
	}
	return routes
}

func authorize(route rest.Route, authorizer *access.Authorizer, logger *slog.Logger) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if route.Scope != rest.Write {
			conntrack.MarkSeen(r.Context())
		}
		caller, denial := authorizer.Authorize(r, route.Scope)
		if denial == nil {
			r, denial = access.Confine(r, caller, route)
		}
		if denial != nil {
			failDenied(w, denial)
			return
		}
		attributeConnection(w, r, route.Scope, caller.Tenant)
		if isAboutATenantsData(route.Scope) {
			if err := rest.CheckNarrowing(route, r); err != nil {
				rest.Fail(w, http.StatusBadRequest, "%v", err)
				return
			}
		}
		r = authorizer.Bind(r, caller, route.Scope)
		switch {
		case rest.MayChange(route.Scope, r) && !route.OnlyReads:
			if awaited(w, r) {
				judge := func() *access.Denial { return authorizer.Reauthorize(r, caller, route.Scope) }
				serveWhileEntitled(w, r, judge, func(w http.ResponseWriter) { serveAudited(w, r, route, caller, logger) })
			}
		case route.Scope == rest.Write:
			route.Serve(w, r, caller.Tenant)
		default:
			route.Serve(guardAnswer(w, r), r, caller.Tenant)
		}
	}
}

// isAboutATenantsData reports whether the routes of a scope show or change what a tenant has stored.
func isAboutATenantsData(scope rest.Scope) bool {
	return slices.Contains([]rest.Scope{rest.Read, rest.Rules, rest.Dashboards, rest.Delete, rest.Manage}, scope)
}

// attributeConnection charges a request's connection to its tenant, so that the right client loses connections when
// there are too many.
func attributeConnection(w http.ResponseWriter, r *http.Request, scope rest.Scope, tenant string) {
	// No tenant can have this name.
	const administrators = "/admin"
	switch scope {
	case rest.Public:
	case rest.Admin, rest.Metrics, rest.Usage, rest.Standby:
		conntrack.Identify(w, r, administrators)
	case rest.Read, rest.Delete: // Their bodies are forms, which are read before any other limit applies.
		conntrack.ChargeBody(r.Context())
		fallthrough
	default:
		conntrack.Identify(w, r, tenant)
	}
}

// Diagnostics returns the routes for a node's own metrics and profiles. alone keeps a profile of the processors from
// overlapping another.
func Diagnostics(metrics prometheus.Gatherer, alone func(http.HandlerFunc) http.HandlerFunc) []rest.Route {
	route := func(pattern string, scope rest.Scope, h http.HandlerFunc) rest.Route {
		serve := func(w http.ResponseWriter, r *http.Request, _ string) { h(w, r) }
		return rest.Route{Pattern: pattern, Scope: scope, Serve: serve}
	}
	return []rest.Route{
		route("GET /metrics", rest.Metrics, promhttp.HandlerFor(metrics, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP),
		route("GET /debug/pprof/", rest.Admin, pprof.Index),
		route("GET /debug/pprof/profile", rest.Admin, alone(pprof.Profile)),
		route("GET /debug/pprof/trace", rest.Admin, pprof.Trace),
	}
}

// RefuseWithoutRole returns routes that refuse what the given ones would do, because this node lacks a role.
func RefuseWithoutRole(routes []rest.Route, role string) []rest.Route {
	message := fmt.Sprintf("this node does not have the %s role; send the request to one that does", role)
	refusals := make([]rest.Route, len(routes))
	for i, route := range routes {
		route.Serve = func(w http.ResponseWriter, _ *http.Request, _ string) {
			w.Header().Set(client.LacksRoleHeader, role)
			rest.Fail(w, http.StatusServiceUnavailable, "%s", message)
		}
		refusals[i] = route
	}
	return refusals
}
