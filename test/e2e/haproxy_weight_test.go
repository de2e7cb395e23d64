//go:build e2e

package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api"
	"github.com/harborlight/tidemark/internal/localcluster"
)

func TestHAProxyAsShippedSendsASlowNodeLess(t *testing.T) {
	shipped, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(t, err)
	address := localcluster.FreeAddress()
	config := "global\n  maxconn 256\n  nbthread 1\n" + strings.Replace(string(shipped), "bind :9400", "bind "+address, 1)
	var percent, served [3]atomic.Int64
	for i := range served {
		percent[i].Store(100)
		front := new(api.FrontHandler)
		front.SetBackend(&api.Backend{
			Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served[i].Add(1) }),
			Ready:   func() error { return nil }, Weight: func() float64 { return float64(percent[i].Load()) / 100 },
		})
		node := httptest.NewServer(front)
		t.Cleanup(node.Close)
		at := node.Listener.Addr().(*net.TCPAddr)
		config = strings.Replace(config, fmt.Sprintf("10.0.0.%d:9400 agent-port 9400", i+1), fmt.Sprintf("%v agent-port %d", at, at.Port), 1)
	}
	require.NotContains(t, config, "10.0.0.")
	launch(t, config, "http://"+address+"/-/ready", program(t, "haproxy"), "-db", "-f")

	firstComesToGet := func(want int64) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			served[0].Store(0)
			for range 180 {
				resp, err := http.Post("http://"+address+"/api/v1/write", "", nil)
				require.NoError(t, err)
				resp.Body.Close()
			}
			require.InDelta(t, want, served[0].Load(), 3)
		}, time.Minute, 200*time.Millisecond)
	}
	percent[0].Store(25)
	firstComesToGet(20)
	percent[0].Store(100)
	firstComesToGet(60)
}
