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
	"time"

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

// A protocol is what one endpoint's senders speak.
type protocol struct {
	// decoder goes by the request's headers and parameters. usual is the compression of a request that names none.
	decoder func(*rest.Head) (decode.Decoder, error)
	usual   decode.Encoding
	answer  func(http.ResponseWriter, *exchange)
}

type endpoint struct {
	path string
	*protocol
}

func endpoints() []endpoint {
	remoteWrite := &protocol{remoteWriteDecoder, decode.Snappy, answerRemoteWrite}
	otlp := &protocol{otlpDecoder, decode.Identity, answerOTLP}
	return []endpoint{
		{"/api/v1/write", remoteWrite},
		{"/v1/metrics", otlp},
		{"/api/v2/write", &protocol{lineDecoder, decode.Identity, answerInflux2}},
		{"/datadog/api/v1/series", datadog(decode.DatadogJSON, decode.DatadogJSON)},
		{"/datadog/api/v2/series", datadog(decode.DatadogJSON, decode.DatadogSeries)},
		{"/datadog/api/beta/sketches", datadog(decode.DatadogSketches, decode.DatadogSketches)},
		{"/datadog/api/v1/check_run", datadog(decode.DatadogChecks, decode.DatadogChecks)},
		{datadogHostPath, datadog(decode.DatadogHost, decode.DatadogHost)},

		// The paths of Mimir, Prometheus and InfluxDB 1, so that their senders need change only the host name.
		{"/api/v1/push", remoteWrite},
		{"/otlp/v1/metrics", otlp},
		{"/api/v1/otlp/v1/metrics", otlp},
		{"/write", &protocol{lineDecoder, decode.Identity, answerInflux1}},
	}
}

// protocolsByPath also has the paths that api.Handler adds.
func protocolsByPath() map[string]*protocol {
	byPath := map[string]*protocol{}
	for _, e := range endpoints() {
		if byPath[e.path] = e.protocol; strings.HasPrefix(e.path, "/api/v1/") {
			byPath["/prometheus"+e.path] = e.protocol
		}
	}
	return byPath
}

// Routes returns the write endpoints.
func Routes(in Intake) (routes []rest.Route) {
	for _, e := range endpoints() {
		serve := func(w http.ResponseWriter, r *http.Request, tenant string) { e.serve(in, w, r, tenant) }
		routes = append(routes, rest.Route{Pattern: "POST " + e.path, Scope: rest.Write, Serve: serve})
	}
	return routes
}

// IsWrite returns a function that reports whether a path is one of the write endpoints'.
func IsWrite() func(path string) bool {
	byPath := protocolsByPath()
	return func(path string) bool { return byPath[path] != nil }
}

// An exchange is one write, from its head to its answer.
type exchange struct {
	rest.Head
	protocol       *protocol
	tenant         string
	backfill, grpc bool
	began          time.Time

	written intake.Written
	err     error
}

func (p *protocol) serve(in Intake, w http.ResponseWriter, r *http.Request, tenant string) {
	e := exchange{Head: rest.HeadOf(r), protocol: p, tenant: tenant, backfill: rest.IsBackfill(r)}
	var request intake.Request
	e.err = e.describe(r.Body, &request)
	request.Verbatim, request.RuleOutput, request.Task = rest.IsVerbatim(r), rest.IsRuleOutput(r), writeloop.TaskOf(r.Context())
	if message, isGRPC := r.Body.(*grpcMessage); isGRPC {
		e.grpc, request.ReadPrefix, request.Addressing.GRPCPort = true, message.readPrefix, grpcPort(r)
	}
	if e.err == nil {
		e.written, e.err = in.Accept(r.Context(), request)
	}
	e.drain(r.Context(), r.Body)
	p.answer(w, &e)
}

// describe tells the intake what the head says.
func (e *exchange) describe(body io.Reader, r *intake.Request) (err error) {
	h := &e.Head
	e.began = time.Now()
	if r.Decoder, err = e.protocol.decoder(h); err != nil {
		return err
	}
	if h.URL.RawQuery != "" && h.URL.Query().Has(rest.ExtraLabel) {
		return errExtraLabel
	}
	if r.Encoding, err = decode.ParseEncoding(h.ContentEncoding, e.protocol.usual); err != nil {
		return err
	}
	r.Tenant, r.Body, r.Length = e.tenant, body, h.Length
	var client netip.Addr
	r.Addressing, client = addressingOf(h)
	// The connection's own address may be one of several load balancers', and all the programs of one machine share the
	// loopback address.
	if r.Sender = sender(h); client.IsValid() && !client.IsLoopback() {
		r.SenderTag = model.TagAddress(r.Addressing.Client)
	}
	r.Backfill, r.Datadog, r.Pace = e.backfill || announcesHost(h), isDatadog(h), paceOf(h)
	r.MayDrop, r.Anonymous = mayDrop(h), h.UserAgent == ""
	r.Seen, r.CancelIfGone, r.IfAnswerIsLost = conntrack.MarkSeen, conntrack.CancelIfGone, conntrack.IfAnswerIsLost
	r.Age, r.FirstAge, r.BodyRead = conntrack.Age, conntrack.FirstAge, conntrack.BodyRead
	return nil
}

// drain must precede the answer. A sender whose body is left unread sees a broken connection, and not why it was refused.
func (e *exchange) drain(ctx context.Context, body io.Reader) {
	const mostDrained = 4 * decode.MaxBodyBytes
	if e.err == nil {
		return
	}
	if conntrack.MarkSeen(ctx); e.Length <= mostDrained {
		_, _ = io.CopyN(io.Discard, body, mostDrained)
	}
}

func remoteWriteDecoder(h *rest.Head) (decode.Decoder, error) {
	second, err := isRemoteWrite2(h.ContentType)
	if second {
		return decode.RemoteWrite2, nil
	}
	return decode.RemoteWrite1, err
}

func answerRemoteWrite(w http.ResponseWriter, e *exchange) {
	written := &e.written
	if e.backfill {
		w.Header().Set(client.StoredHeader, strconv.Itoa(written.Points+written.Histograms))
		w.Header().Set(client.ConflictingHeader, strconv.Itoa(written.Conflicting))
		w.Header().Set(client.DroppedHeader, strconv.Itoa(written.Dropped.Points+written.Dropped.Histograms))
	}
	if second, _ := isRemoteWrite2(e.ContentType); second {
		// Prometheus takes a count that falls short for a failure, so what the tenant has chosen to drop is included.
		w.Header().Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(written.Points+written.Dropped.Points))
		w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", strconv.Itoa(written.Histograms+written.Dropped.Histograms))
		w.Header().Set("X-Prometheus-Remote-Write-Exemplars-Written", strconv.Itoa(written.Exemplars+written.Dropped.Exemplars))
	}
	if e.err != nil {
		fail(w, e.err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func isRemoteWrite2(contentType string) (bool, error) {
	const first, second = "prometheus.WriteRequest", "io.prometheus.write.v2.Request"
	switch contentType {
	case protobuf, "":
		return false, nil
	case protobuf + ";proto=" + second:
		return true, nil
	}
	kind, params, err := mime.ParseMediaType(contentType)
	if message := params["proto"]; err == nil && kind == protobuf && (message == "" || message == first || message == second) {
		return message == second, nil
	}
	return false, fmt.Errorf("%w: Content-Type is %.100q; use %s, with proto=%s for remote write 2.0", decode.ErrUnsupported, contentType, protobuf, second)
}

// keepers are parts of the User-Agents of the programs that send OTLP and keep what they could not send. A custom
// build of the Collector has a name of its own, but ends with its platform.
var keepers = []string{
	"collector", "otelcol", "alloy", "prometheus", "telegraf", "vmagent", "(linux/", "(windows/", "(darwin/",
}

// mayDrop reports whether the sender may be a library without a queue. A gap in any other's series is real, and must page.
func mayDrop(h *rest.Head) bool {
	if !strings.HasSuffix(h.URL.Path, "/v1/metrics") {
		return isDatadogLibrary(h)
	}
	agent := strings.ToLower(h.UserAgent)
	if agent == "" { // An SDK names itself.
		return false
	}
	return !slices.ContainsFunc(keepers, func(name string) bool { return strings.Contains(agent, name) })
}

// AddressingOf returns what a request's headers say of its source. A sender that lies can mislead only its own tenant.
func AddressingOf(r *http.Request) heartbeat.Addressing {
	addressing, _ := addressingOf(new(rest.HeadOf(r)))
	addressing.GRPCPort = grpcPort(r)
	return addressing
}

// addressingOf also returns the address that a load balancer gives, if any does.
func addressingOf(h *rest.Head) (a heartbeat.Addressing, client netip.Addr) {
	given, _, _ := strings.Cut(h.ForwardedHost, ",")
	first, _, _ := strings.Cut(h.ForwardedFor, ",")
	a = heartbeat.Addressing{Name: h.Source, Host: cmp.Or(given, h.Host), Proxied: given != "" || h.ForwardedFor != ""}
	a.Client, client = ipOf(first)
	a.Peer, _ = ipOf(h.RemoteAddr)
	return a, client
}

// ipOf returns an address without its port, or nothing if it is no IP address.
func ipOf(address string) (string, netip.Addr) {
	if address == "" {
		return "", netip.Addr{}
	}
	// The error for a missing port, or for a bare IPv6 address, would be allocated.
	if strings.Count(address, ":") == 1 || address[0] == '[' {
		if host, _, err := net.SplitHostPort(address); err == nil {
			address = host
		}
	}
	ip, err := netip.ParseAddr(address)
	if err != nil {
		return "", netip.Addr{}
	}
	return address, ip
}

// sender names who to look at when a request holds a watermark. A sender that lies can mislead only its own tenant.
func sender(h *rest.Head) string {
	const longest = 64
	address := h.RemoteAddr
	if first, _, _ := strings.Cut(h.ForwardedFor, ","); first != "" && len(first) <= longest {
		address = first
	}
	if h.Source != "" && len(h.Source) <= longest {
		return h.Source + " at " + address
	}
	return address
}

// fail answers in plain text, which senders copy into their logs.
func fail(w http.ResponseWriter, err error) { http.Error(w, explain(err), prepareFailure(w, err)) }

// explain returns what a sender is told of an error.
func explain(err error) string { return rpc.Anonymize(err.Error()) }

// prepareFailure does all that an answer with err needs but its body, and returns its status.
func prepareFailure(w http.ResponseWriter, err error) (status int) {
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
