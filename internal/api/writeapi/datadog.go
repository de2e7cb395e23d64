package writeapi

import (
	"io"
	"net/http"
	"strings"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/tenant"
)

// datadog returns the protocol of one of Datadog's endpoints, given its decoders for JSON and for any other content.
func datadog(ofJSON, ofOther decode.Decoder) *protocol {
	decoder := func(h *rest.Head) (decode.Decoder, error) {
		if strings.Contains(h.ContentType, "json") {
			return ofJSON, nil
		}
		return ofOther, nil
	}
	return &protocol{decoder, decode.Identity, answerDatadog}
}

func answerDatadog(w http.ResponseWriter, e *exchange) {
	if e.err != nil {
		status := prepareFailure(w, e.err)
		if status == http.StatusUnsupportedMediaType {
			status = http.StatusBadRequest // The Agent would send it again for ever.
		}
		rest.JSON(w, status, object{"errors": []string{explain(e.err)}})
		return
	}
	var answer struct {
		Errors   []string `json:"errors,omitzero"`
		Status   string   `json:"status,omitzero"`
		Warnings []string `json:"warnings,omitzero"`
	}
	if strings.Contains(e.URL.Path, "/v2/") {
		answer.Errors = []string{}
	} else { // A client of version 1 takes even an empty list for a failure.
		answer.Status = "ok"
	}
	if e.written.Warning != "" {
		answer.Warnings = []string{e.written.Warning}
	}
	rest.JSON(w, http.StatusAccepted, answer)
}

func isDatadog(h *rest.Head) bool { return strings.HasPrefix(h.URL.Path, "/datadog/") }

const datadogHostPath = "/datadog/intake/"

// announcesHost reports whether a request may have a host's tags. It has no points, so it must hold no watermark.
func announcesHost(h *rest.Head) bool { return strings.Contains(h.URL.Path, datadogHostPath) }

// paceOf returns what a sender needs of its tenant's settings, if that is more than the defaults give.
func paceOf(h *rest.Head) tenant.Pace {
	if isDatadog(h) && (h.AgentVersion != "" || strings.HasPrefix(h.UserAgent, "datadog-agent/")) {
		return tenant.DatadogPace()
	}
	return tenant.Pace{}
}

// isDatadogLibrary reports whether the sender is one of Datadog's API clients, which drop what they cannot send at once.
func isDatadogLibrary(h *rest.Head) bool {
	return isDatadog(h) && (strings.HasPrefix(h.UserAgent, "datadog-api-client") || strings.HasPrefix(h.UserAgent, "datadogpy"))
}

// DatadogHandshake returns the endpoints at which Datadog's Agent checks its key, and sends what is no metric. They
// store nothing. The Agent retries a 404, and such requests would push its metrics out of its queue.
func DatadogHandshake() []rest.Route {
	validate := func(w http.ResponseWriter, _ *http.Request, _ string) {
		rest.JSON(w, http.StatusOK, object{"valid": true})
	}
	routes := []rest.Route{{Pattern: "GET /datadog/api/v1/validate", Scope: rest.Write, Serve: validate}}
	for _, path := range []string{"api/v1/metadata", "api/v2/host_metadata"} {
		routes = append(routes, rest.Route{Pattern: "POST /datadog/" + path, Scope: rest.Write, Serve: discard})
	}
	return append(routes, rest.Route{Pattern: "POST /datadog/", Scope: rest.Write, Serve: explainUnserved})
}

// explainUnserved answers 404, on which an Agent keeps what it could not send.
func explainUnserved(w http.ResponseWriter, r *http.Request, _ string) {
	conntrack.MarkSeen(r.Context())
	advice := "Tidemark takes metrics at /datadog/api/v1/series, /datadog/api/v2/series and /datadog/api/beta/sketches, " +
		"and service checks at /datadog/api/v1/check_run; turn off the Agent's other products, or give them another address"
	if strings.Contains(r.URL.Path, "/metrics/v3") {
		advice = `version 3 of Datadog's metrics is not served; set use_v3_api.series.enabled: "false" in datadog.yaml, and restart the Agent`
	}
	rest.JSON(w, http.StatusNotFound, object{"errors": []string{advice}})
}

func discard(w http.ResponseWriter, r *http.Request, _ string) {
	conntrack.MarkSeen(r.Context())
	_, _ = io.CopyN(io.Discard, r.Body, decode.MaxBodyBytes) // Nothing depends on it.
	rest.JSON(w, http.StatusAccepted, object{"status": "ok", "warnings": []string{"not stored: Tidemark keeps only metrics"}})
}
