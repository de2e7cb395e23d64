// Package tenant says what a tenant is: its name, its settings, and the
// partitions that its series are hashed over.
//
// A Tenant is immutable; a change makes a new one. The partition of a point
// depends only on its series and timestamp, and never changes once the point may
// have been stored. That is what lets a retry find its first copy.
package tenant

import (
	"fmt"
	"strings"
)

const (
	// Default is the tenant of a request that names none.
	Default = "default"
	// Template is not a tenant. Its settings apply wherever a tenant has none of its own.
	Template = "_default"

	maxIDLength = 150
)

// Tenant is one customer's share of the cluster.
type Tenant struct {
	ID       string
	Settings Settings
	// Overrides are those of the settings that are the tenant's own.
	Overrides Overrides
	Layout    Layout
	// Generation is 0 for the first tenant of a name, and rises each time that one is deleted.
	Generation uint64
	// Revision changes whenever the settings do, even back to what they were. It is a version of the catalog that had
	// them. It is not stored, and nodes need not agree on it. Otherwise it changes only when a node takes a whole new copy of the catalog.
	Revision uint64
	// StoredBytes is what the tenant was found to store when it last reached MaxStoredBytes, or 0 if it has since been below that.
	StoredBytes int64
	// RaisedFromDays is the shortest retention that it has had, or 0 if its retention was never raised.
	RaisedFromDays float64
	// Expiring says that shards may have dropped expired points since its retention was last raised.
	Expiring     bool
	Rejections   Rejections
	Samplings    Samplings
	ShortRecords ShortRecords
	Learned      LearnedLabels
	TagKeys      TagKeys
	// Renamings are its latest, which need not be under way any more.
	Renamings   []Renaming
	FormerRules FormerRules
	Deletions   Deletions
	Awaiting    Awaiting
	Region      Region
	// Losses are those that the catalog knows of, accepted or not. Each partition also knows its own latest recovery.
	Losses []Loss
	// RecoveryEpoch, from cluster version 12, is the time of the catalog's latest recovery. See Epoch.
	RecoveryEpoch uint64
	// RestoredThrough is the time of the latest recovery after which the points that were set aside have been restored.
	RestoredThrough int64
	// Local may be nil. It is the one part that changes, and the copies of a Tenant share it.
	Local *Local `json:"-"`
}

// IsFull reports whether the tenant has reached MaxStoredBytes.
func (t *Tenant) IsFull() bool {
	return t.Settings.MaxStoredBytes > 0 && t.StoredBytes >= t.Settings.MaxStoredBytes
}

// WithoutWriteLimits returns a copy of the tenant that may be sent any points, series and dashboards, as by a restore.
func (t Tenant) WithoutWriteLimits() *Tenant {
	s := &t.Settings
	s.MaxSeries, s.MaxNewSeriesPerSecond, s.MaxPointsPerSecond = 0, 0, 0
	s.MaxStoredBytes, s.MaxDashboardBytes = 0, 0
	return t.ForRuleOutput()
}

// ForRuleOutput returns a copy of the tenant without the settings that pick among its senders' series, which do not
// apply to what its rules record.
func (t Tenant) ForRuleOutput() *Tenant {
	s := &t.Settings
	s.MaxLabelsPerSeries, s.MaxLabelBytes = 0, 0
	s.RejectedMetrics, s.MaxSeriesPerMetric, s.SeriesBudgets, s.MetricRelabelConfigs = nil, 0, nil, ""
	return &t
}

// WithLayout returns a copy of the tenant with another layout.
func (t Tenant) WithLayout(l Layout) *Tenant {
	t.Layout = l
	return &t
}

// New returns a tenant with the given settings in a cluster of so many partitions.
func New(id string, s Settings, clusterSeed uint64, clusterPartitions int) *Tenant {
	return &Tenant{ID: id, Settings: s, Layout: NewLayout(id, clusterSeed, clusterPartitions, FirstSpan(s.Partitions))}
}

// CheckID returns an error unless id may name a tenant.
func CheckID(id string) error {
	allowed := func(r rune) bool {
		return ('a' <= r && r <= 'z') || ('A' <= r && r <= 'Z') || ('0' <= r && r <= '9') || strings.ContainsRune("!-_.*'()", r)
	}
	switch {
	case id == "" || len(id) > maxIDLength:
		return fmt.Errorf("a tenant's name has 1 to %d characters, not %d", maxIDLength, len(id))
	case id == "." || id == ".." || id == Template:
		return fmt.Errorf("the name %q is reserved; choose another for the tenant", id)
	case strings.ContainsFunc(id, func(r rune) bool { return !allowed(r) }):
		return fmt.Errorf("tenant %q: use only letters, digits and !-_.*'()", id)
	}
	return nil
}
