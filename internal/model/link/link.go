// Package link makes the addresses in the UI to which a page leads.
package link

import (
	"net/url"
	"strconv"
	"strings"
)

// A Site is the UI as one tenant sees it.
type Site struct {
	// URL is the address by which people reach the cluster.
	URL    string
	Tenant string
}

// Base is the URL without a slash at its end.
func (s Site) Base() string { return strings.TrimSuffix(s.URL, "/") }

// Alerts opens the list of the tenant's alerts.
func (s Site) Alerts() string { return s.Base() + "/alerts?tenant=" + url.QueryEscape(s.Tenant) }

// Budgets opens the tenant's series budgets.
func (s Site) Budgets() string { return s.Base() + "/budgets?tenant=" + url.QueryEscape(s.Tenant) }

// Graph opens the graph of an expression up to a time. With a time of 0, the graph follows the present.
func (s Site) Graph(expr string, at int64) string {
	params := url.Values{"tenant": {s.Tenant}, "query": {expr}}
	if at != 0 {
		// The UI takes whole seconds. Rounding down would leave out the point that caused the page.
		params.Set("end", strconv.FormatInt((at+999)/1000, 10))
	}
	return s.Base() + "/?" + params.Encode()
}

// Table is like Graph, but opens the expression's values as a table.
func (s Site) Table(expr string, at int64) string { return s.Graph(expr, at) + "&view=table" }
