package bench

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
)

// A frontDoor is the nodes' --external-url. It sends their probes where the agents' balancer would send a write, and
// through the same queue.
type frontDoor struct {
	pick  atomic.Pointer[func(context.Context) (string, bool)] // nil until the nodes have started
	proxy httputil.ReverseProxy
}

func newFrontDoor(trust *tls.Config) *frontDoor {
	return &frontDoor{proxy: httputil.ReverseProxy{
		Transport:    &http.Transport{TLSClientConfig: trust},
		Rewrite:      func(*httputil.ProxyRequest) {},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}}
}

func (d *frontDoor) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if pick := d.pick.Load(); pick != nil {
		node, up := (*pick)(r.Context())
		if target, err := url.Parse(node); err == nil && up {
			r.URL = target
			d.proxy.ServeHTTP(w, r)
			return
		}
	}
	w.WriteHeader(http.StatusBadGateway)
}
