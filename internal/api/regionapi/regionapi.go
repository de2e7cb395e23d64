// Package regionapi has the routes by which an operator makes a cluster follow another or take over, and those at which a
// standby asks the cluster that it follows.
package regionapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/regions"
	"github.com/harborlight/tidemark/internal/tenant"
)

const maxRequestBytes = 64 << 20

// Routes returns the endpoints.
func Routes(source *regions.Source, follower *regions.Follower) []rest.Route {
	return []rest.Route{
		{Pattern: "GET /admin/standby", Scope: rest.Admin, Serve: func(w http.ResponseWriter, _ *http.Request, _ string) {
			rest.JSON(w, http.StatusOK, follower.Status())
		}},
		{Pattern: "PUT /admin/standby", Scope: rest.Admin, Serve: func(w http.ResponseWriter, r *http.Request, _ string) {
			var request regions.FollowRequest
			if err := rest.ReadJSON(w, r, &request); err != nil {
				rest.Fail(w, http.StatusBadRequest, "reading what to follow: %v", err)
				return
			}
			addressOnly, err := follower.Follow(r.Context(), request)
			status := follower.Status()
			status.AddressOnly = addressOnly
			answer(w, status, err)
		}},
		{Pattern: "DELETE /admin/standby", Scope: rest.Admin, Serve: func(w http.ResponseWriter, r *http.Request, _ string) {
			err := follower.Unfollow(r.Context(), r.URL.Query().Get("tenant"))
			answer(w, follower.Status(), err)
		}},
		{Pattern: "POST /admin/standby/promote", Scope: rest.Admin, Serve: func(w http.ResponseWriter, r *http.Request, _ string) {
			promoted, err := follower.Promote(r.Context(), r.URL.Query().Get("tenant"))
			answer(w, promoted, err)
		}},
		{Pattern: "GET " + regions.HelloPath, Scope: rest.Standby, Serve: func(w http.ResponseWriter, r *http.Request, _ string) {
			hello, err := source.Hello(r.Context())
			answer(w, hello, err)
		}},
		{Pattern: "POST " + regions.RoundPath, Scope: rest.Standby, Serve: message(source.Round), OnlyReads: true},
		{Pattern: "POST " + regions.CopyPath, Scope: rest.Standby, Serve: message(source.Copy), OnlyReads: true},
		{Pattern: "POST " + regions.YieldPath, Scope: rest.Standby, Serve: message(source.Yield)},
	}
}

func answer(w http.ResponseWriter, v any, err error) {
	switch {
	case err == nil:
		rest.JSON(w, http.StatusOK, v)
	case errors.Is(err, codec.ErrMalformed):
		rest.Fail(w, http.StatusBadRequest, "%v", err)
	case errors.Is(err, regions.ErrOtherCluster), errors.As(err, new(*catalog.Invalid)):
		rest.Fail(w, http.StatusConflict, "%v", err)
	default:
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
	}
}

func message(serve func(context.Context, []byte) ([]byte, error)) func(http.ResponseWriter, *http.Request, string) {
	return func(w http.ResponseWriter, r *http.Request, _ string) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
		if err == nil {
			body, err = serve(r.Context(), body)
		}
		if err != nil {
			answer(w, nil, err)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(body) // Fails only if the client has gone.
	}
}

// RefuseEdits has the routes that change a tenant's rules, pager, dashboards, settings or series refuse a standby's.
func RefuseEdits(routes []rest.Route, isStandby func(id string) bool) {
	edits := []rest.Scope{rest.Rules, rest.Dashboards, rest.Delete, rest.Manage}
	for i, route := range routes {
		if strings.HasPrefix(route.Pattern, "GET ") || !slices.Contains(edits, route.Scope) {
			continue
		}
		routes[i].Serve = func(w http.ResponseWriter, r *http.Request, id string) {
			if isStandby(id) {
				rest.Fail(w, http.StatusServiceUnavailable, "%v", tenant.StandbyError(id))
			} else {
				route.Serve(w, r, id)
			}
		}
	}
}

// RefuseOldPagers has a pager's lists of alerts and silences, which have no place for a warning, refuse while a standby is behind.
func RefuseOldPagers(routes []rest.Route, isBehind func(id string) bool) {
	for i, route := range routes {
		if !strings.HasPrefix(route.Pattern, "GET /alertmanager/api/v2/alerts") && !strings.HasPrefix(route.Pattern, "GET /alertmanager/api/v2/silence") {
			continue
		}
		routes[i].Serve = func(w http.ResponseWriter, r *http.Request, id string) {
			if isBehind(id) {
				rest.Fail(w, http.StatusServiceUnavailable, "this cluster is a standby, and its copy of the pager is out of date; `tidemark status` says why")
			} else {
				route.Serve(w, r, id)
			}
		}
	}
}
