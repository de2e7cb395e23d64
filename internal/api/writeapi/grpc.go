package writeapi

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborlight/tidemark/internal/intake/decode"
)

const exportMethod = "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export"

// GRPC serves OTLP's one method for metrics. It hands each call to next as OTLP over HTTP, so that both are authorized,
// admitted and limited by the same code. gRPC's own server would read each message whole before any of that.
func GRPC(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := &grpcReply{ResponseWriter: w, status: http.StatusOK}
		if r.Method == http.MethodPost && r.URL.Path == exportMethod {
			r.URL, r.Body = &url.URL{Path: "/v1/metrics"}, &grpcMessage{ReadCloser: r.Body, compression: r.Header.Get("Grpc-Encoding")}
			r.Header.Set("Content-Type", protobuf)
			next.ServeHTTP(reply, r)
		} else {
			http.Error(reply, "Tidemark stores only metrics, and this port serves only "+exportMethod, http.StatusNotFound)
		}
		reply.send()
	})
}

// grpcPort returns the port at which a call came in, or nothing if it is not gRPC.
func grpcPort(r *http.Request) string {
	if _, isGRPC := r.Body.(*grpcMessage); !isGRPC {
		return ""
	}
	return strconv.Itoa(r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr).Port)
}

// A grpcMessage is the one message of a call's body.
type grpcMessage struct {
	io.ReadCloser
	compression string
	left        int64
}

// readPrefix reads the five bytes before the message. A client that names a compression need not use it for every message.
func (m *grpcMessage) readPrefix() (length int64, e decode.Encoding, err error) {
	var prefix [5]byte
	switch _, err := io.ReadFull(m.ReadCloser, prefix[:]); {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || prefix[0] > 1:
		return 0, 0, decode.Invalid(errors.New("the body is not a gRPC message"))
	case err != nil:
		return 0, 0, fmt.Errorf("%w: %w", decode.ErrInterrupted, err)
	}
	m.left = int64(binary.BigEndian.Uint32(prefix[1:]))
	if prefix[0] == 1 {
		e, err = decode.ParseEncoding(m.compression, decode.Identity)
	}
	return m.left, e, err
}

func (m *grpcMessage) Read(p []byte) (int, error) {
	n, err := m.ReadCloser.Read(p)
	if m.left -= int64(n); m.left < 0 || (m.left > 0 && err == io.EOF) {
		return n, errors.New("the gRPC message does not have the length that it announced")
	}
	return n, err
}

// A grpcReply gathers an answer in HTTP's terms, and sends it in gRPC's.
type grpcReply struct {
	http.ResponseWriter
	status int
	body   bytes.Buffer
}

func (g *grpcReply) WriteHeader(status int)      { g.status = status }
func (g *grpcReply) Write(p []byte) (int, error) { return g.body.Write(p) }

func (g *grpcReply) send() {
	header, message := g.Header(), g.body.String()
	var failure struct{ Error string } // as rest.Fail words it
	if header.Get("Content-Type") == "application/json" && json.Unmarshal(g.body.Bytes(), &failure) == nil {
		message = failure.Error
	}
	header.Set("Content-Type", "application/grpc")
	header["Content-Length"] = nil
	if g.status == http.StatusOK {
		header.Set(http.TrailerPrefix+"Grpc-Status", "0")
		prefix := binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))
		_, _ = g.ResponseWriter.Write(append(prefix, message...)) // Fails only if the client has gone.
		return
	}
	const longest = 1 << 10 // Clients refuse over 8 KiB of headers.
	code, message := codeOf(g.status), strings.ToValidUTF8(strings.TrimSpace(message[:min(len(message), longest)]), "?")
	header.Set("Grpc-Status", strconv.Itoa(int(code)))
	header.Set("Grpc-Message", url.PathEscape(message))
	if seconds, err := strconv.ParseUint(header.Get("Retry-After"), 10, 64); err == nil {
		header.Set("Grpc-Status-Details-Bin", base64.RawStdEncoding.EncodeToString(withRetryInfo(encodeStatus(code, message), seconds)))
	}
}

// codeOf gives only 503 a code that OTLP's senders retry.
func codeOf(status int) codes.Code {
	switch status {
	case http.StatusServiceUnavailable:
		return codes.Unavailable
	case http.StatusUnauthorized:
		return codes.Unauthenticated
	case http.StatusForbidden:
		return codes.PermissionDenied
	case http.StatusNotFound:
		return codes.Unimplemented
	}
	return codes.InvalidArgument
}

// encodeStatus returns a google.rpc.Status.
func encodeStatus(code codes.Code, message string) []byte {
	return appendField(appendNumber(nil, 1, uint64(code)), 2, []byte(message))
}

// withRetryInfo adds gRPC's form of Retry-After to a status.
func withRetryInfo(status []byte, seconds uint64) []byte {
	info := appendField(nil, 1, appendNumber(nil, 1, seconds))
	return appendField(status, 3, appendField(appendField(nil, 1, []byte("type.googleapis.com/google.rpc.RetryInfo")), 2, info))
}

func appendNumber(dst []byte, field protowire.Number, n uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(dst, field, protowire.VarintType), n)
}

func appendField(dst []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, field, protowire.BytesType), value)
}
