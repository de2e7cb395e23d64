package notify

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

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
