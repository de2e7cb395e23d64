//go:build slow

package cluster

import (
	"net"
	"net/http"
	"testing"
)

// The load balancer has an address of its own, and another sender of the same tenant goes on writing straight to the node that it loses.
func TestADirectWriterDoesNotHideThatTheBalancerCannotReachANode(t *testing.T) {
	t.Parallel()
	elsewhere := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	transport := &http.Transport{DialContext: elsewhere.DialContext}
	t.Cleanup(transport.CloseIdleConnections)
	cutTheBalancerOffANode(t, transport, 0)
}
