// Package writeapi serves the endpoints that agents write to.
//
// A handler works out the request's format from its headers and leaves the rest
// to the intake. Whatever the format, the answer is 2xx, 503 for anything that
// may succeed later, or a 4xx for what is known never to. It is never 429 or 500,
// on which common senders drop their data.
package writeapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/api/writeloop"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	maxRetrySeconds = 30
	protobuf        = "application/x-protobuf"
)

// VictoriaMetrics adds such a label to each series. To ignore it would merge the series of different senders.
var errExtraLabel = decode.Invalid(errors.New("a write does not take " + rest.ExtraLabel +
	"; have the sender add the label, as Prometheus does with external_labels"))

type object = map[string]any

// Intake stores requests. See intake.Intake.Accept.
type Intake interface {
	Accept(ctx context.Context, r intake.Request) (intake.Written, error)
}

// Routes returns the write endpoints.
func Routes(in Intake) []rest.Route {
	h := handlers{in}
	return []rest.Route{
		{Pattern: "POST /api/v1/write", Scope: rest.Write, Serve: h.remoteWrite},
		{Pattern: "POST /v1/metrics", Scope: rest.Write, Serve: h.otlp},
		{Pattern: "POST /api/v2/write", Scope: rest.Write, Serve: h.influx2},
		{Pattern: "POST /datadog/api/v1/series", Scope: rest.Write, Serve: h.datadog(decode.DatadogJSON, decode.DatadogJSON)},
		{Pattern: "POST /datadog/api/v2/series", Scope: rest.Write, Serve: h.datadog(decode.DatadogJSON, decode.DatadogSeries)},
		{Pattern: "POST /datadog/api/beta/sketches", Scope: rest.Write, Serve: h.datadog(decode.DatadogSketches, decode.DatadogSketches)},
		{Pattern: "POST /datadog/api/v1/check_run", Scope: rest.Write, Serve: h.datadog(decode.DatadogChecks, decode.DatadogChecks)},
		{Pattern: "POST " + datadogHostPath, Scope: rest.Write, Serve: h.datadog(decode.DatadogHost, decode.DatadogHost)},

		// The paths of Mimir, Prometheus and InfluxDB 1, so that their senders need change only the host name.
		{Pattern: "POST /api/v1/push", Scope: rest.Write, Serve: h.remoteWrite},
		{Pattern: "POST /otlp/v1/metrics", Scope: rest.Write, Serve: h.otlp},
		{Pattern: "POST /api/v1/otlp/v1/metrics", Scope: rest.Write, Serve: h.otlp},
		{Pattern: "POST /write", Scope: rest.Write, Serve: h.influx1},
	}
}

// IsWrite returns a function that reports whether a path is one of the write endpoints'.
func IsWrite() func(path string) bool {
	paths := map[string]bool{}
	for _, route := range Routes(nil) {
		paths[strings.TrimPrefix(route.Pattern, "POST ")] = true
	}
	return func(path string) bool { return paths[strings.TrimPrefix(path, "/prometheus")] }
}

type handlers struct{ intake Intake }

func (h handlers) remoteWrite(w http.ResponseWriter, r *http.Request, tenant string) {
	second, err := isRemoteWrite2(r.Header.Get("Content-Type"))
	if err != nil {
		fail(w, r, err)
		return
	}
	decoder := decode.RemoteWrite1
	if second {
		decoder = decode.RemoteWrite2
	}
	written, err := h.accept(r, tenant, decoder, decode.Snappy)
	if rest.IsBackfill(r) {
		w.Header().Set(client.StoredHeader, strconv.Itoa(written.Points+written.Histograms))
		w.Header().Set(client.ConflictingHeader, strconv.Itoa(written.Conflicting))
		w.Header().Set(client.DroppedHeader, strconv.Itoa(written.Dropped.Points+written.Dropped.Histograms))
	}
	if second {
		// Prometheus takes a count that falls short for a failure, so what the tenant has chosen to drop is included.
		w.Header().Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(written.Points+written.Dropped.Points))
		w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", strconv.Itoa(written.Histograms+written.Dropped.Histograms))
		w.Header().Set("X-Prometheus-Remote-Write-Exemplars-Written", strconv.Itoa(written.Exemplars+written.Dropped.Exemplars))
	}
	if err != nil {
		fail(w, r, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func isRemoteWrite2(contentType string) (bool, error) {
	const first, second = "prometheus.WriteRequest", "io.prometheus.write.v2.Request"
	if contentType == protobuf || contentType == "" {
		return false, nil
	}
	kind, params, err := mime.ParseMediaType(contentType)
	if message := params["proto"]; err == nil && kind == protobuf && (message == "" || message == first || message == second) {
		return message == second, nil
	}
	return false, fmt.Errorf("%w: Content-Type is %.100q; use %s, with proto=%s for remote write 2.0", decode.ErrUnsupported, contentType, protobuf, second)
}

// accept hands a request to the intake. usual is its compression if it names none.
func (h handlers) accept(r *http.Request, tenant string, decoder decode.Decoder, usual decode.Encoding) (intake.Written, error) {
	if r.URL.Query().Has(rest.ExtraLabel) {
		return intake.Written{}, errExtraLabel
	}
	encoding, err := decode.ParseEncoding(r.Header.Get("Content-Encoding"), usual)
	if err != nil {
		return intake.Written{}, err
	}
	var readPrefix func() (int64, decode.Encoding, error)
	if message, isGRPC := r.Body.(*grpcMessage); isGRPC {
		readPrefix = message.readPrefix
	}
	return h.intake.Accept(r.Context(), intake.Request{
		Tenant: tenant, Sender: sender(r), SenderTag: senderTag(r), Verbatim: rest.IsVerbatim(r),
		Backfill: rest.IsBackfill(r) || announcesHost(r), Datadog: isDatadog(r),
		RuleOutput: rest.IsRuleOutput(r),
		ReadPrefix: readPrefix, Pace: paceOf(r), IfAnswerIsLost: conntrack.IfAnswerIsLost,
		BodyRead:   func() { conntrack.BodyRead(r.Context()) },
		Addressing: AddressingOf(r), Body: r.Body, Length: r.ContentLength, Encoding: encoding, Decoder: decoder,
		Seen: conntrack.MarkSeen, CancelIfGone: conntrack.CancelIfGone, Age: conntrack.Age, FirstAge: conntrack.FirstAge,
		MayDrop: mayDrop(r), Anonymous: r.UserAgent() == "", Task: writeloop.TaskOf(r.Context()),
	})
}

// keepers are parts of the User-Agents of the programs that send OTLP and keep what they could not send. A custom
// build of the Collector has a name of its own, but ends with its platform.
var keepers = []string{
	"collector", "otelcol", "alloy", "prometheus", "telegraf", "vmagent", "(linux/", "(windows/", "(darwin/",
}

// mayDrop reports whether the sender may be a library without a queue. A gap in any other's series is real, and must page.
func mayDrop(r *http.Request) bool {
	if !strings.HasSuffix(r.URL.Path, "/v1/metrics") {
		return isDatadogLibrary(r)
	}
	agent := strings.ToLower(r.UserAgent())
	if agent == "" { // An SDK names itself.
		return false
	}
	return !slices.ContainsFunc(keepers, func(name string) bool { return strings.Contains(agent, name) })
}

// AddressingOf returns what a request's headers say of its source. A sender that lies can mislead only its own tenant.
func AddressingOf(r *http.Request) heartbeat.Addressing {
	given, _, _ := strings.Cut(r.Header.Get("X-Forwarded-Host"), ",")
	client, _, _ := strings.Cut(r.Header.Get("X-Forwarded-For"), ",")
	return heartbeat.Addressing{
		Client: ipOf(client), Peer: ipOf(r.RemoteAddr),
		Name: r.Header.Get("X-Tidemark-Source"), Host: cmp.Or(given, r.Host),
		Proxied: given != "" || r.Header.Get("X-Forwarded-For") != "", GRPCPort: grpcPort(r),
	}
}

// ipOf returns an address without its port, or nothing if it is no IP address.
func ipOf(address string) string {
	if address == "" {
		return ""
	}
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	if _, err := netip.ParseAddr(address); err != nil {
		return ""
	}
	return address
}

// senderTag stands for the address that a load balancer gives. The connection's own address may be one
// of several load balancers', and all the programs of one machine share the loopback address.
func senderTag(r *http.Request) model.SenderTag {
	first, _, _ := strings.Cut(r.Header.Get("X-Forwarded-For"), ",")
	if first = ipOf(first); first == "" || netip.MustParseAddr(first).IsLoopback() {
		return 0
	}
	return model.TagAddress(first)
}

// sender names who to look at when a request holds a watermark. A sender that lies can mislead only its own tenant.
func sender(r *http.Request) string {
	const longest = 64
	address := r.RemoteAddr
	if first, _, _ := strings.Cut(r.Header.Get("X-Forwarded-For"), ","); first != "" && len(first) <= longest {
		address = first
	}
	if name := r.Header.Get("X-Tidemark-Source"); name != "" && len(name) <= longest {
		return name + " at " + address
	}
	return address
}

// fail answers in plain text, which senders copy into their logs.
func fail(w http.ResponseWriter, r *http.Request, err error) {
	http.Error(w, explain(err), prepareFailure(w, r, err))
}

// explain returns what a sender is told of an error.
func explain(err error) string { return rpc.Anonymize(err.Error()) }

// prepareFailure does all that an answer with err needs but its body, and returns its status.
func prepareFailure(w http.ResponseWriter, r *http.Request, err error) (status int) {
	conntrack.MarkSeen(r.Context())
	// A sender whose body is left unread sees a broken connection, and not why.
	const mostDrained = 4 * decode.MaxBodyBytes
	if r.ContentLength <= mostDrained {
		_, _ = io.CopyN(io.Discard, r.Body, mostDrained)
	}
	switch {
	case !intake.IsFinal(err):
		seconds := 1.0
		if refusal, ok := errors.AsType[*limits.Refusal](err); ok {
			seconds = min(max(1, math.Ceil(refusal.RetryAfter.Seconds())), maxRetrySeconds)
		}
		w.Header().Set("Retry-After", strconv.Itoa(int(seconds)))
		return http.StatusServiceUnavailable
	case errors.Is(err, decode.ErrTooLarge):
		return http.StatusRequestEntityTooLarge
	case errors.Is(err, decode.ErrUnsupported):
		return http.StatusUnsupportedMediaType
	}
	return http.StatusBadRequest
}
