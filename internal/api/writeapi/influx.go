package writeapi

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/intake/decode"
)

// influxVersion is the release of InfluxDB 1 whose answers these are. Some clients refuse a server that names none.
const influxVersion = "1.8.10"

// lineDecoder passes over the org that clients insist on. The tenant is found as for every other route.
func lineDecoder(h *rest.Head) (decode.Decoder, error) {
	query := h.URL.Query()
	decoder, err := decode.LineProtocol(query.Get("precision"), bucketOf(query))
	if err != nil {
		return nil, decode.Invalid(err)
	}
	return decoder, nil
}

// bucketOf names a database and retention policy of InfluxDB 1 as InfluxDB 2 does, so a sender may change its API.
func bucketOf(query url.Values) string {
	bucket := cmp.Or(query.Get("bucket"), query.Get("db"))
	if policy := query.Get("rp"); policy != "" {
		bucket += "/" + policy
	}
	return strings.TrimSuffix(bucket, "/autogen")
}

// answerStored puts a warning in a header, since 204 has no body.
func answerStored(w http.ResponseWriter, e *exchange) {
	if warning := e.written.Warning; warning != "" {
		quoted := strconv.QuoteToASCII(warning) // It has the sender's own text.
		w.Header().Set("X-Tidemark-Warning", quoted[1:len(quoted)-1])
	}
	w.WriteHeader(http.StatusNoContent)
}

func answerInflux2(w http.ResponseWriter, e *exchange) {
	err := e.err
	if err == nil {
		answerStored(w, e)
		return
	}
	status := prepareFailure(w, err)
	code := "invalid"
	switch status {
	case http.StatusServiceUnavailable:
		code = "unavailable"
	case http.StatusRequestEntityTooLarge:
		code = "request too large"
	case http.StatusUnsupportedMediaType:
		code = "unsupported media type"
	}
	rest.JSON(w, status, object{"code": code, "message": explain(err)})
}

func answerInflux1(w http.ResponseWriter, e *exchange) {
	w.Header().Set("X-Influxdb-Version", influxVersion)
	err := e.err
	if err == nil {
		answerStored(w, e)
		return
	}
	status := prepareFailure(w, err)
	message := explain(err)
	if status == http.StatusBadRequest {
		// Older releases of Telegraf send a request again for ever, unless they find these words.
		message = "partial write: " + message
	}
	rest.JSON(w, status, object{"error": message})
}

// InfluxHandshake returns the endpoints that InfluxDB's clients call before they write. They read and change nothing,
// so they need no intake.
func InfluxHandshake() []rest.Route {
	return []rest.Route{
		{Pattern: "GET /ping", Scope: rest.Public, Serve: ping},
		{Pattern: "GET /query", Scope: rest.Write, Serve: createDatabase},
		{Pattern: "POST /query", Scope: rest.Write, Serve: createDatabase},
	}
}

func ping(w http.ResponseWriter, r *http.Request, _ string) {
	w.Header().Set("X-Influxdb-Version", influxVersion)
	if r.URL.Query().Get("verbose") == "true" {
		rest.JSON(w, http.StatusOK, object{"version": influxVersion})
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

// createDatabase reports success for the one statement that senders make. A tenant needs no database.
func createDatabase(w http.ResponseWriter, r *http.Request, _ string) {
	const maxBytes = 4 << 10
	conntrack.MarkSeen(r.Context())
	w.Header().Set("X-Influxdb-Version", influxVersion)
	r.Body = http.MaxBytesReader(w, r.Body, maxBytes)
	statement := r.FormValue("q")
	words := strings.Fields(strings.ToUpper(statement[:min(len(statement), maxBytes)]))
	if len(words) < 3 || words[0] != "CREATE" || words[1] != "DATABASE" {
		rest.JSON(w, http.StatusBadRequest, object{"error": "of InfluxQL, only CREATE DATABASE is accepted; send PromQL to /api/v1/query"})
		return
	}
	rest.JSON(w, http.StatusOK, object{"results": []object{{"statement_id": 0}}})
}
