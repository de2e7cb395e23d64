package record

import "time"

// Besides its hosts' points, a cluster keeps things that tenants add and remove one at a time. A run numbers
// them, and calls them items. Each is added once and removed once at most, so no request can undo a later one.

// A Store is a kind of item. Each has a tenant of its own.
type Store string

const (
	Dashboards Store = "dashboards"
	Silences   Store = "silences"    // each mutes an alert that is posted after it
	Alerts     Store = "alerts"      // posted to the tenant's pager, and removed by posting their end
	RuleGroups Store = "rule-groups" // of one alert that always fires, and pages through the tenant's pager
	Exemplars  Store = "exemplars"   // series of one point with an exemplar, which are read in every way but a query
	Expiring   Store = "expiring"    // points that are about to pass their tenant's retention, which removes them
	Tenants    Store = "tenants"     // a point in a tenant, which is removed by deleting the tenant
)

// ExpiresAfter is how long after it was sent a point of the Expiring passes the retention.
const ExpiresAfter = 3 * time.Minute

// Item names one item.
type Item struct {
	Store  Store
	Number int
}

// Change is noted once before an item is first added or removed, without an Attempt, and then after each attempt.
type Change struct {
	Item
	Remove  bool     `json:",omitempty"`
	Attempt *Attempt `json:",omitempty"`
}

// Listing is an attempt to read which items a store holds.
type Listing struct {
	Store Store
	View  string // the way in which it was read
	Attempt
	Marked  bool  `json:",omitempty"` // the answer says that it is incomplete or stale
	Numbers []int `json:",omitempty"` // -1 stands for anything that is not as it was sent
}

// Page is a notification about an item, as a receiver of the tenant's pager got it.
type Page struct {
	Item
	Resolved bool `json:",omitempty"`
}

// Usage is a complete reading of the points for which the tenant of the Exemplars is billed.
type Usage struct {
	Attempt
	Points int
}
