// Package rest is what Tidemark's HTTP handlers have in common: how a route is
// declared, and Prometheus's JSON envelope.
//
// A handler runs only after its caller has been authorised for the route's Scope,
// and must take the tenant from its argument, never from a header.
package rest

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Scope is the permission that a route needs.
type Scope string

// The scopes. Admin includes all others.
const (
	Public     Scope = "public"
	Write      Scope = "write"
	Read       Scope = "read"
	Rules      Scope = "rules"
	Delete     Scope = "delete"
	Dashboards Scope = "dashboards"
	Manage     Scope = "manage"
	Metrics    Scope = "metrics"
	Usage      Scope = "usage"
	Standby    Scope = "standby"
	Admin      Scope = "admin"
)

// TenantScopes returns those that concern one tenant.
func TenantScopes() []Scope { return []Scope{Write, Read, Rules, Dashboards, Delete, Manage} }

// ClusterScopes returns the others that a token may have, each alone.
func ClusterScopes() []Scope { return []Scope{Admin, Metrics, Usage, Standby} }

// Route is one endpoint.
type Route struct {
	// Pattern is as http.ServeMux takes it, with a method: "GET /api/v1/query".
	Pattern string
	Scope   Scope
	Serve   func(w http.ResponseWriter, r *http.Request, tenant string)
	// TakesFilters says that the route deals with all the parameters that narrow a request, and with SelectorOf.
	// TakesMatch says that it honours Match. See CheckNarrowing.
	TakesFilters, TakesMatch bool
	// TakesTenants says that the route's tenant may stand for several, as "a|b" does.
	TakesTenants bool
	// OnlyReads says that the route changes nothing, whatever its scope and method, so that its calls are not audited.
	OnlyReads bool
}

// ReadJSON decodes a small body into v. It refuses a field that v does not have.
func ReadJSON(w http.ResponseWriter, r *http.Request, v any) error { return readJSON(w, r, v, 64<<10) }

// ReadRestoredJSON is ReadJSON for an administrator's restore, which sends at once what many requests have set.
func ReadRestoredJSON(w http.ResponseWriter, r *http.Request, v any) error {
	return readJSON(w, r, v, 8<<20)
}

func readJSON(w http.ResponseWriter, r *http.Request, v any, maxBytes int64) error {
	text := bufio.NewReader(http.MaxBytesReader(w, r.Body, maxBytes))
	// Some editors begin a file with a byte order mark.
	if first, _, err := text.ReadRune(); err == nil && first != '\ufeff' {
		_ = text.UnreadRune() // One has just been read.
	}
	body := json.NewDecoder(text)
	body.DisallowUnknownFields()
	if err := body.Decode(v); err != nil {
		return err
	}
	// The end of the body is where a request is judged again, and where it shows whether its client still waits.
	_, err := io.Copy(io.Discard, text)
	return err
}

// JSON answers with v as the whole body.
func JSON(w http.ResponseWriter, status int, v any) {
	body, err := json.Marshal(v)
	if err != nil {
		Fail(w, http.StatusInternalServerError, "encoding the answer: %v", err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(append(body, '\n')) // Fails only if the client has gone.
}

// Success answers 200 with data in Prometheus's envelope.
func Success(w http.ResponseWriter, data any) {
	JSON(w, http.StatusOK, struct {
		Status string `json:"status"`
		Data   any    `json:"data"`
	}{"success", data})
}

// Fail answers with an error in Prometheus's envelope. A 503 always carries Retry-After. It may pass on what
// went wrong between nodes, and does so without naming them.
func Fail(w http.ResponseWriter, status int, format string, args ...any) {
	message := fmt.Sprintf(format, args...)
	if status == http.StatusServiceUnavailable {
		message = rpc.Anonymize(message)
		w.Header().Set("Retry-After", cmp.Or(w.Header().Get("Retry-After"), "1"))
	}
	JSON(w, status, struct {
		Status    string `json:"status"`
		ErrorType string `json:"errorType"`
		Error     string `json:"error"`
	}{"error", errorType(status), message})
}

func errorType(status int) string {
	switch status {
	case http.StatusUnauthorized, http.StatusForbidden:
		return "unauthorized"
	case http.StatusNotFound:
		return "not_found"
	case http.StatusUnprocessableEntity:
		return "execution"
	case http.StatusServiceUnavailable:
		return "unavailable"
	case http.StatusInternalServerError:
		return "internal"
	}
	return "bad_data"
}

// IsBackfill reports whether a write says that its points are historical. Alerts do not wait for such points.
func IsBackfill(r *http.Request) bool {
	return strings.EqualFold(r.Header.Get("X-Tidemark-Backfill"), "true")
}

// IsVerbatim reports whether a request is a restore's. Its series, rules or dashboard are to be taken as a cluster
// once stored them, whatever the tenant's limits. Only an administrator may send one.
func IsVerbatim(r *http.Request) bool {
	return IsBackfill(r) && strings.EqualFold(r.Header.Get("X-Tidemark-Verbatim"), "true")
}

// IsRuleOutput reports whether a backfill is a replayed rule's, and is to be taken as the live rule's output would be.
// Package access lets only a caller who may write rules say so.
func IsRuleOutput(r *http.Request) bool {
	return IsBackfill(r) && strings.EqualFold(r.Header.Get(client.RuleOutputHeader), "true")
}

// MayChange reports whether a request that needs a scope may change rules, settings, tokens or anything else but by adding points.
func MayChange(need Scope, r *http.Request) bool {
	return need != Read && need != Write && need != Public && r.Method != http.MethodGet && r.Method != http.MethodHead
}
