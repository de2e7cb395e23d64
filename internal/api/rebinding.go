package api

import (
	"net"
	"net/http"
	"net/netip"
	"path"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/api/rest"
)

// RefuseRebinding protects a node that has no credentials, and is safe only because strangers cannot reach it.
//
// The owner of a web page can point its name at the node's address, and a browser then takes the node for part of that site. Only the
// Host header shows it. So a request that may be a browser's must call the node by an IP address, by localhost, or by one of
// the given names, which are as for path.Match. A browser sends Origin with every method but GET and HEAD, so no agent's write is ever refused here.
// Nor is what load balancers, and InfluxDB's and Datadog's clients, ask before they write, which reads nothing and changes nothing.
func RefuseRebinding(next http.Handler, names ...string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mayBeBrowser := r.Method == http.MethodGet || r.Method == http.MethodHead || r.Header.Get("Origin") != ""
		isHandshake := slices.Contains([]string{"/ping", "/query", "/datadog/api/v1/validate", "/-/healthy", "/-/ready", "/-/weight"}, r.URL.Path)
		if mayBeBrowser && !isHandshake && !isOwnName(r.Host, names) {
			rest.Fail(w, http.StatusForbidden, "this node has no credentials, so it does not answer to the name %.100q, which any web page could "+
				"have pointed at it; give that name in --allowed-host, or use --admin-token", r.Host)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// PrivateNames returns the patterns for names that no stranger can have in the public DNS.
func PrivateNames() []string {
	return []string{anyBareName, "*.local", "*.internal", "*.svc", "*.localdomain", "*.home.arpa"}
}

// anyBareName stands for those without a dot, as containers and services have.
const anyBareName = "/"

func isOwnName(host string, names []string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	host = strings.ToLower(strings.TrimSuffix(host, "."))
	_, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return err == nil || host == "" || host == "localhost" || strings.HasSuffix(host, ".localhost") ||
		slices.ContainsFunc(names, func(name string) bool {
			matches, _ := path.Match(strings.ToLower(name), host) // A bad pattern matches nothing.
			return matches || (name == anyBareName && !strings.Contains(host, "."))
		})
}
