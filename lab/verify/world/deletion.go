package world

import (
	"fmt"
	"strings"
)

// deletableEvery is odd, so that the hosts that lose points have every format and style among them.
const deletableEvery = 7

// A Deletion names the points of one host's metric from From to To, both included. A To of 0 leaves both ends open.
type Deletion struct {
	Host, Metric int
	From, To     int64 `json:",omitempty"`
}

// Covers reports whether the deletion's range holds a timestamp.
func (d Deletion) Covers(t int64) bool { return d.To == 0 || (d.From <= t && t <= d.To) }

// Ends reports whether the deletion takes all of a series, which is given as Tidemark prints it. Its next point makes it a new one.
func (d Deletion) Ends(series string) bool {
	return d.To == 0 && strings.HasPrefix(series, fmt.Sprintf(`{__name__=%q, host="%d",`, metricName(d.Metric), d.Host))
}

// Deletable reports whether points of a host may be deleted. They are never of a metric that rules read.
func (w *World) Deletable(host int) bool {
	h := &w.Hosts[host]
	return w.Deleting && w.SeriesPerHost > LoadSlot+1 && host%deletableEvery == 0 && h.Role == Steady && w.Tenants[h.Tenant].Relay == ""
}

// Everything asks for all that a deletion's series have up to the given time, deleted or not.
func (w *World) Everything(d Deletion, end int64) Question {
	h := &w.Hosts[d.Host]
	return Question{Shape: Raw, Tenant: h.Tenant, Rack: h.Rack, Host: d.Host, Metric: d.Metric, End: end, Window: end - w.Start + 1, Steps: 1}
}
