package tenant

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// RenamingLasts is how long after a change of its Naming a tenant's senders end their former series. It is twice the
// time for which a series counts after its last point.
const RenamingLasts = 10 * time.Minute

// A Naming is the settings that decide under which labels a sender's series are stored.
type Naming struct {
	HAReplicaLabel                string   `json:"ha_replica_label"`
	OTLPScopeLabels               bool     `json:"otlp_scope_labels"`
	InfluxBucketLabel             bool     `json:"influx_bucket_label"`
	OTLPExactLabels               bool     `json:"otlp_exact_labels"`
	OTLPTranslationStrategy       string   `json:"otlp_translation_strategy"`
	OTLPPromoteResourceAttributes []string `json:"otlp_promote_resource_attributes"`
	DatadogHostTags               bool     `json:"datadog_host_tags"`
	DatadogNormalizeNames         bool     `json:"datadog_normalize_names,omitempty"`
	// OTLPScopeVersionLabel is empty for ScopeVersionIfSeveral, which is all that cluster version 10 has.
	OTLPScopeVersionLabel string `json:"otlp_scope_version_label,omitempty"`
}

// A Renaming is a change of a tenant's Naming.
type Renaming struct {
	At     int64  `json:"at"`
	Former Naming `json:"former"`
}

// IsUnderWay reports whether series of the former names may still count.
func (r Renaming) IsUnderWay(now int64) bool {
	return max(now-r.At, r.At-now) < RenamingLasts.Milliseconds()
}

// Naming returns that part of the settings.
func (s *Settings) Naming() Naming {
	versions := s.OTLPScopeVersionLabel
	if versions == ScopeVersionIfSeveral {
		versions = ""
	}
	return Naming{
		s.HAReplicaLabel, s.OTLPScopeLabels, s.InfluxBucketLabel, s.OTLPExactLabels, s.OTLPTranslationStrategy, s.OTLPPromoteResourceAttributes,
		s.DatadogHostTags, s.DatadogNormalizeNames, versions,
	}
}

// IntakeSum stands for the settings by which an intake names series and leaves out exemplars, where there is little room.
// It is 0 for the defaults.
func (s *Settings) IntakeSum() uint32 { return s.intakeHash() ^ defaultIntakeHash() }

var defaultIntakeHash = sync.OnceValue(func() uint32 { return new(Defaults()).intakeHash() })

func (s *Settings) intakeHash() uint32 {
	hash := uint64(s.ExemplarBytes)
	for _, isOn := range [...]bool{s.OTLPScopeLabels, s.InfluxBucketLabel, s.OTLPExactLabels, s.DatadogHostTags, s.DatadogNormalizeNames} {
		if hash <<= 1; isOn {
			hash++
		}
	}
	for _, text := range [...]string{s.HAReplicaLabel, s.OTLPTranslationStrategy, s.OTLPScopeVersionLabel} {
		hash = xxh3.HashStringSeed(text, hash)
	}
	for _, name := range s.OTLPPromoteResourceAttributes {
		hash = xxh3.HashStringSeed(name, hash)
	}
	return uint32(hash)
}

// IntakeSettings names those of IntakeSum.
func IntakeSettings() []string {
	return []string{
		"exemplar_bytes", "otlp_scope_labels", "influx_bucket_label", "otlp_exact_labels", "datadog_host_tags", "datadog_normalize_names",
		"ha_replica_label", "otlp_translation_strategy", "otlp_scope_version_label", "otlp_promote_resource_attributes",
	}
}

// WithNaming returns a copy of the tenant that names its series in another way.
func (t Tenant) WithNaming(n Naming) *Tenant {
	s := &t.Settings
	s.HAReplicaLabel, s.OTLPScopeLabels, s.InfluxBucketLabel = n.HAReplicaLabel, n.OTLPScopeLabels, n.InfluxBucketLabel
	s.OTLPExactLabels, s.OTLPTranslationStrategy, s.OTLPPromoteResourceAttributes = n.OTLPExactLabels, n.OTLPTranslationStrategy, n.OTLPPromoteResourceAttributes
	s.DatadogHostTags, s.DatadogNormalizeNames = n.DatadogHostTags, n.DatadogNormalizeNames
	s.OTLPScopeVersionLabel = cmp.Or(n.OTLPScopeVersionLabel, ScopeVersionIfSeveral)
	return &t
}

// OldestNames returns the changes by which a tenant with these settings names its series as b60e70b did. They spare what
// has been set for the tenant itself.
func (s *Settings) OldestNames(overridden []string) Overrides {
	changes := Overrides{}
	for _, name := range []string{"otlp_scope_labels", "influx_bucket_label", "otlp_exact_labels"} {
		if s.Has(name, []byte("true")) && !slices.Contains(overridden, name) {
			changes[name] = []byte("false")
		}
	}
	return changes
}

// AreOfAMigration reports whether the overrides lift all six write limits of b60e70b, as its restore does until it has loaded the rules.
func (o Overrides) AreOfAMigration() bool {
	limits := []string{"max_series", "max_new_series_per_second", "max_points_per_second", "max_labels_per_series", "max_label_bytes", "max_rules"}
	return !slices.ContainsFunc(limits, func(name string) bool { return string(o[name]) != "0" })
}
