package cluster

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

var handshakers = flag.Int("flood.handshakers", 3000, "how many clients replay a TLS handshake")

// The stranger has the honest tenant's address, as it would behind a load balancer that passes TLS through.
func TestAFloodOfHandshakesDoesNotStopPages(t *testing.T) {
	t.Parallel()
	// Under the race detector a handshake takes many times as long.
	n := startHTTPS(t, clustertest.Build(t), "GOMAXPROCS=2", "TIDEMARK_MEMORY=256MiB")
	send := func(method, path, body string) string {
		req, err := http.NewRequest(method, "https://"+n.address+path, strings.NewReader(body))
		require.NoError(t, err)
		resp, err := n.client.Do(req)
		require.NoError(t, err)
		defer resp.Body.Close()
		text, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		require.Equal(t, 2, resp.StatusCode/100, string(text))
		return string(text)
	}
	send("PUT", "/admin/tenants/default", `{"lateness_seconds": 3}`)
	send("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: High, expr: load_value > 0}]}`)

	// The honest sender has one connection, which it opened before the flood.
	const every = 500 * time.Millisecond
	next := time.Now()
	scrape := func(value int) {
		time.Sleep(time.Until(next))
		send("POST", "/api/v2/write?precision=ms", fmt.Sprintf("load,host=a value=%d %d\n", value, next.UnixMilli()))
		next = next.Add(every)
	}
	for range 16 {
		scrape(0)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	hello := clientHello(t)
	for range *handshakers {
		flood.Go(func() { replay(ctx, n.address, hello) })
	}
	for range 16 {
		scrape(0)
	}
	breach := next
	for !strings.Contains(send("GET", "/api/v1/alerts", ""), "High") {
		require.Less(t, time.Since(breach), *floodWait, "no page came during the flood")
		scrape(1)
	}
	t.Logf("the page came %.1f s after the breach", time.Since(breach).Seconds())
}

func clientHello(t *testing.T) []byte {
	client, server := net.Pipe()
	defer server.Close()
	go func() { _ = tls.Client(client, &tls.Config{InsecureSkipVerify: true}).Handshake() }() // It fails when the pipe closes.
	hello := make([]byte, 16<<10)
	size, err := server.Read(hello)
	require.NoError(t, err)
	return hello[:size]
}

// replay makes the node sign one handshake after another, at almost no cost to itself.
func replay(ctx context.Context, address string, hello []byte) {
	for ctx.Err() == nil {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		_, _ = conn.Write(hello)
		_, _ = conn.Read(make([]byte, 1))
		_ = conn.Close()
		stop()
	}
}
