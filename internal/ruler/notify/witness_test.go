package notify

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A receiver that stands in for an Alertmanager may answer any GET, and take any POST for a list of alerts.
func TestAReceiverThatIsNoAlertmanagerIsOnlyAskedForItsStatus(t *testing.T) {
	for _, answer := range []string{"", "ok", "null", "{}", "[]", `[{"labels": {"alertname": "High"}}]`} {
		var mu sync.Mutex
		requests := map[string]bool{}
		receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			requests[r.Method+" "+r.URL.Path] = true
			_, _ = io.WriteString(w, answer)
		}))
		client := NewClient(Config{Cluster: 1})
		assert.Error(t, client.Testify(t.Context(), receiver.URL, "acme", "a node", Testimony{At: time.Now()}), answer)
		assert.False(t, client.IsVouchedFor(t.Context(), receiver.URL, "acme", 0), answer)
		receiver.Close()
		delete(requests, "GET "+statusPath)
		assert.Empty(t, requests, answer)
	}
}

func TestQuestionsThatHangKeepNoAlertFromAConnection(t *testing.T) {
	asked := make(chan struct{}, maxConns)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, alertsPath) {
			asked <- struct{}{}
			<-r.Context().Done()
		}
	}))
	defer receiver.Close()
	client := NewClient(Config{})
	client.questions = &http.Client{Transport: client.questions.Transport} // They hang until the test ends.
	ctx, cancel := context.WithCancel(t.Context())
	var questions sync.WaitGroup
	defer questions.Wait()
	defer cancel()
	for range maxConns {
		questions.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, receiver.URL+statusPath, http.NoBody)
			if response, err := client.questions.Do(request); err == nil {
				_ = response.Body.Close()
			}
		})
		<-asked
	}
	require.NoError(t, client.Post(t.Context(), receiver.URL, "acme", []Alert{{}}))
}
