package writeapi

import (
	"errors"
	"fmt"
	"mime"
	"net/http"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
)

func otlpDecoder(h *rest.Head) (decode.Decoder, error) {
	switch mediaType(h) {
	case protobuf:
		return decode.OTLP, nil
	case "application/json":
		return decode.OTLPJSON, nil
	}
	return nil, fmt.Errorf("%w: Content-Type is %.100q; use %s or application/json", decode.ErrUnsupported, h.ContentType, protobuf)
}

func mediaType(h *rest.Head) string {
	if h.ContentType == protobuf {
		return protobuf
	}
	kind, _, _ := mime.ParseMediaType(h.ContentType)
	return kind
}

// answerOTLP gives a request with bad points 400, and no partial success, because 2xx says that all is stored.
func answerOTLP(w http.ResponseWriter, e *exchange) {
	kind := mediaType(&e.Head)
	reply := otlpReply{json: kind == "application/json"}
	if e.err == nil {
		reply.success(w, strings.ToValidUTF8(e.written.Warning, "?"))
		return
	}
	err := withinExportTimeout(e.err, time.Since(e.began))
	if e.grpc || (kind != protobuf && !reply.json) {
		fail(w, err)
		return
	}
	reply.failure(w, prepareFailure(w, err), strings.ToValidUTF8(explain(err), "?"))
}

// withinExportTimeout shortens the Retry-After of a refusal. An SDK gives an export ten seconds, retries included, and
// drops it at once if it is told to wait for longer than it has left. A Collector backs off by itself.
func withinExportTimeout(err error, took time.Duration) error {
	const lastTry, longestPause = 9 * time.Second, 3 * time.Second
	refusal, ok := errors.AsType[*limits.Refusal](err)
	if !ok || refusal.Final {
		return err
	}
	sooner := *refusal
	sooner.RetryAfter = min(refusal.RetryAfter, longestPause, (lastTry - took).Truncate(time.Second))
	return &sooner
}

// An otlpReply is in the format of its request.
type otlpReply struct{ json bool }

// success answers with an ExportMetricsServiceResponse. OTLP gives a warning as a partial success that rejects nothing.
func (o otlpReply) success(w http.ResponseWriter, warning string) {
	if warning == "" {
		o.send(w, http.StatusOK, object{}, nil)
		return
	}
	encoded := appendField(nil, 1, appendField(nil, 2, []byte(warning)))
	o.send(w, http.StatusOK, object{"partialSuccess": object{"errorMessage": warning}}, encoded)
}

// failure answers with a google.rpc.Status.
func (o otlpReply) failure(w http.ResponseWriter, status int, message string) {
	code := codes.InvalidArgument
	if status == http.StatusServiceUnavailable {
		code = codes.Unavailable
	}
	o.send(w, status, object{"code": code, "message": message}, encodeStatus(code, message))
}

func (o otlpReply) send(w http.ResponseWriter, status int, asJSON object, asProtobuf []byte) {
	if o.json {
		rest.JSON(w, status, asJSON)
		return
	}
	w.Header().Set("Content-Type", protobuf)
	w.WriteHeader(status)
	_, _ = w.Write(asProtobuf) // Fails only if the client has gone.
}
