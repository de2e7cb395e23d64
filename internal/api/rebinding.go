package api

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/api/rest"
)

// RefuseRebinding protects a node that has no credentials, and is safe only because it listens on loopback.
//
// The owner of a web page can point its name at 127.0.0.1, and a browser then takes the node for part of that site. Only the
// Host header shows it. So a request that may be a browser's must call the node by an IP address, by localhost, or by one of
// the given names. A browser sends Origin with every method but GET and HEAD, so no agent's write is ever refused here.
// Nor is what InfluxDB's and Datadog's clients ask before they write, which reads nothing and changes nothing.
func RefuseRebinding(next http.Handler, names ...string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mayBeBrowser := r.Method == http.MethodGet || r.Method == http.MethodHead || r.Header.Get("Origin") != ""
		isHandshake := r.URL.Path == "/ping" || r.URL.Path == "/query" || r.URL.Path == "/datadog/api/v1/validate"
		if mayBeBrowser && !isHandshake && !isOwnName(r.Host, names) {
			rest.Fail(w, http.StatusForbidden, "this node has no credentials, so it does not answer to the name %.100q, which any web page could "+
				"have pointed at it; call it localhost, or give that name in --external-url, or use --admin-token", r.Host)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func isOwnName(host string, names []string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	host = strings.ToLower(strings.TrimSuffix(host, "."))
	_, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return err == nil || host == "" || host == "localhost" || strings.HasSuffix(host, ".localhost") ||
		slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, host) })
}
