// Package outbound makes the transport of every HTTP call that Tidemark makes to another program.
//
// A connection can die without a reset, as when a firewall forgets it or the machine behind an address is replaced.
// Such a connection must not outlast the call that meets it:
//   - Calls go by HTTP/1.1, so a call that is given up closes its connection. In HTTP/2 the retry would use it again.
//   - The kernel probes each quiet connection, so all the dead ones of a pool go within seconds, and not one for each retry.
//
// A server that is alive may still never answer, so each caller needs a deadline of its own.
// The pager's receivers have transports of Alertmanager's making, which keep no connection.
package outbound

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// NewTransport returns a transport with connections of its own. The caller may set its pool's sizes and its TLS.
func NewTransport() *http.Transport {
	t := &http.Transport{}
	Configure(t)
	return t
}

// Shared returns the transport for calls that need no connections of their own.
var Shared = sync.OnceValue(func() http.RoundTripper { return NewTransport() })

// Dialer returns one whose connections end within 20 s of their peer's death, if they are quiet.
func Dialer() *net.Dialer {
	const probeEvery = 5 * time.Second
	return &net.Dialer{
		Timeout:         15 * time.Second,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: probeEvery, Interval: probeEvery, Count: 3},
	}
}

// Configure is NewTransport for a transport that a library has made.
func Configure(t *http.Transport) {
	t.Proxy, t.DialContext = http.ProxyFromEnvironment, Dialer().DialContext
	t.TLSHandshakeTimeout, t.IdleConnTimeout = 10*time.Second, time.Minute
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
}
