package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/writeloop"
	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestOnlyANodeThatIsNotReadyClosesEachConnectionAfterItsAnswer(t *testing.T) {
	var unready atomic.Bool
	var front FrontHandler
	front.SetBackend(&Backend{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			conntrack.Identify(w, r, "acme")
			w.WriteHeader(http.StatusNoContent)
		}),
		Ready: func() error {
			if unready.Load() {
				return errors.New("cut off")
			}
			return nil
		},
	})
	limits := conntrack.Limits{Connections: func() int { return 100 }, Bytes: func() int64 { return 1 << 30 }}
	listener, err := conntrack.Listen("127.0.0.1:0", limits)
	require.NoError(t, err)
	plain := &http.Server{Handler: &front, ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour}
	conntrack.ConfigureServer(plain)
	server := writeloop.New(plain, func(path string) bool { return path == "/write" })
	go func() { _ = server.Serve(listener) }() // Returns only when closed.
	defer server.Close()

	for _, cutOff := range []bool{false, true, false} {
		unready.Store(cutOff)
		time.Sleep(readinessLasts)
		for _, path := range []string{"/write", "/write", "/query", "/write"} {
			answer, err := http.Post("http://"+listener.Addr().String()+path, "text/plain", strings.NewReader("x"))
			require.NoError(t, err)
			require.NoError(t, answer.Body.Close())
			require.Equal(t, http.StatusNoContent, answer.StatusCode)
			require.Equal(t, cutOff, answer.Close, path)
		}
	}
	for _, cutOff := range []bool{true, false, true, false} {
		unready.Store(cutOff)
		answer, err := http.Head("http://" + listener.Addr().String() + "/-/ready")
		require.NoError(t, err)
		require.Equal(t, cutOff, answer.StatusCode != http.StatusOK)
		require.Equal(t, cutOff, answer.Close, "a check's connection goes by its answer, however new that is")
	}
}

// A load balancer that has not dropped a node yet sends it writes as it starts again. Those wait, and then succeed.
func TestAProbeWaitsForAStartingNodeAsAWriteDoes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var front FrontHandler
		var admits atomic.Bool
		check := func(asProbe bool) (admitted bool, took time.Duration) {
			r, answer, began := httptest.NewRequest(http.MethodGet, "/-/ready", nil), httptest.NewRecorder(), time.Now()
			if asProbe {
				r.Header.Set(ProbeHeader, "true")
			}
			front.ServeHTTP(answer, r)
			return answer.Header().Get(AdmitsHeader) != "", time.Since(began).Truncate(time.Second)
		}
		expect := func(asProbe, admitted bool, after time.Duration) {
			t.Helper()
			got, took := check(asProbe)
			require.Equal(t, admitted, got)
			require.Equal(t, after, took)
		}
		expect(false, false, 0)
		expect(true, false, startupTimeout)

		backend := &Backend{Ready: func() error { return errors.New("catching up") }, Admits: admits.Load}
		time.AfterFunc(time.Second, func() { front.SetBackend(backend) })
		time.AfterFunc(2*time.Second, func() { admits.Store(true) })
		expect(true, true, 2*time.Second)

		admits.Store(false)
		expect(true, false, 0)
	})
}
