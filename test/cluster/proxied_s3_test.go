package cluster

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// A s3Fault may answer a request in the server's place, and reports whether it has. forward passes the
// request on, and may be called at any later time.
type s3Fault func(w http.ResponseWriter, r *http.Request, forward func() *httptest.ResponseRecorder) bool

// A proxiedS3 is an S3 server with the bucket "metrics", behind a proxy. The server is the versitygw at a
// given path, or else one in memory.
type proxiedS3 struct {
	env []string
	// memory is nil for a versitygw.
	memory *s3mem.Backend
	fault  atomic.Pointer[s3Fault]
}

func (s *proxiedS3) set(f s3Fault) { s.fault.Store(&f) }

func startProxiedS3(t *testing.T, program string) *proxiedS3 {
	s := new(proxiedS3)
	var address string
	if program != "" {
		root := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(root, "metrics"), 0o755))
		address = localcluster.FreeAddress()
		stop, err := localcluster.StartProgram(t.Context(), filepath.Join(t.TempDir(), "log"), "http://"+address+"/health",
			program, "--quiet", "--port", address, "--health", "/health", "--access", "id", "--secret", "secret", "--region", "here", "posix", root)
		require.NoError(t, err)
		t.Cleanup(stop)
	} else {
		s.memory = s3mem.New()
		require.NoError(t, s.memory.CreateBucket("metrics"))
		server := httptest.NewServer(gofakes3.New(s.memory).Server())
		t.Cleanup(server.Close)
		address = server.Listener.Addr().String()
	}
	transport := &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 32}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return
		}
		forward := func() *httptest.ResponseRecorder {
			answer := httptest.NewRecorder()
			request, _ := http.NewRequest(r.Method, "http://"+address+r.URL.RequestURI(), bytes.NewReader(body))
			request.Host, request.Header = r.Host, r.Header.Clone()
			response, err := transport.RoundTrip(request)
			if err != nil {
				answer.WriteHeader(http.StatusBadGateway)
				return answer
			}
			defer response.Body.Close()
			for name, values := range response.Header {
				answer.Header()[name] = values
			}
			answer.WriteHeader(response.StatusCode)
			_, _ = io.Copy(answer, response.Body)
			return answer
		}
		if f := s.fault.Load(); f == nil || *f == nil || !(*f)(w, r, forward) {
			relayPart(w, forward(), 1)
		}
	}))
	t.Cleanup(func() { proxy.CloseClientConnections(); proxy.Close() })
	s.env = []string{"AWS_ENDPOINT_URL=" + proxy.URL, "AWS_REGION=here", "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=secret"}
	return s
}

// relayPart sends an answer's headers, and a share of its body.
func relayPart(w http.ResponseWriter, answer *httptest.ResponseRecorder, share float64) {
	for name, values := range answer.Header() {
		w.Header()[name] = values
	}
	w.WriteHeader(answer.Code)
	_, _ = w.Write(answer.Body.Bytes()[:int(share*float64(answer.Body.Len()))])
	w.(http.Flusher).Flush()
}
