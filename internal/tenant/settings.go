package tenant

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant/relabel"
)

// What happens to new series beyond MaxSeries.
const (
	Retry  = "retry"
	Reject = "reject"
)

// A tenant may change RejectedMetrics itself, so the list is bounded.
const (
	maxRejectedMetrics     = 100
	maxRejectedMetricBytes = 256
)

const (
	maxReplicaLabelBytes = 64
	// maxExemplarBytes keeps a tenant's exemplars small enough to be part of every snapshot of a partition.
	maxExemplarBytes = 32 << 20
)

// Settings are a tenant's limits and expectations. A limit of 0 means none.
type Settings struct {
	Partitions int `json:"partitions"`

	MaxSeries       int    `json:"max_series"`
	OverSeriesLimit string `json:"over_series_limit"`
	// RejectedMetrics names the metrics whose new series get 400, whether or not there is room for them.
	RejectedMetrics       []string `json:"rejected_metrics"`
	MaxNewSeriesPerSecond float64  `json:"max_new_series_per_second"`
	MaxPointsPerSecond    float64  `json:"max_points_per_second"`
	MaxLabelsPerSeries    int      `json:"max_labels_per_series"`
	MaxLabelBytes         int      `json:"max_label_bytes"`
	// MaxSeriesPerMetric bounds the active series of each metric. New ones beyond it get 400.
	MaxSeriesPerMetric int `json:"max_series_per_metric"`
	// SeriesBudgets do the same for each value of some labels.
	SeriesBudgets SeriesBudgets `json:"series_budgets"`
	// MetricRelabelConfigs drop series as they arrive. Their senders get 2xx.
	MetricRelabelConfigs relabel.Configs `json:"metric_relabel_configs"`
	// HAReplicaLabel names the label in which the halves of a pair of senders differ. If it is empty, none are a pair.
	HAReplicaLabel string `json:"ha_replica_label"`
	// OTLPScopeLabels and InfluxBucketLabel add the labels that tell apart OTLP's scopes, and InfluxDB's buckets.
	OTLPScopeLabels   bool `json:"otlp_scope_labels"`
	InfluxBucketLabel bool `json:"influx_bucket_label"`
	// OTLPScopeVersionLabel says when a scope's labels include its version.
	OTLPScopeVersionLabel string `json:"otlp_scope_version_label"`
	// OTLPExactLabels keeps both values of a name that a point shares with its resource, and follows Prometheus's names
	// to the letter where the tenant has those. Without it, series have the labels that release 0.3.0 gave them.
	OTLPExactLabels bool `json:"otlp_exact_labels"`
	// DatadogHostTags lets a host's series be stored with its tags where they have been so far, or where a rule or a token needs that.
	DatadogHostTags bool `json:"datadog_host_tags"`
	// DatadogNormalizeNames spells names and tags as Datadog does. Without it they are stored as they are sent.
	DatadogNormalizeNames bool `json:"datadog_normalize_names"`
	// OTLPTranslationStrategy says how OTLP's names become Prometheus's.
	OTLPTranslationStrategy string `json:"otlp_translation_strategy"`
	// OTLPPromoteResourceAttributes names the attributes that label each series of their resource, or has AllAttributes.
	OTLPPromoteResourceAttributes []string `json:"otlp_promote_resource_attributes"`

	LatenessSeconds     float64 `json:"lateness_seconds"`
	RetryHorizonSeconds float64 `json:"retry_horizon_seconds"`
	PatienceSeconds     float64 `json:"patience_seconds"`
	// ConfirmSeconds is nil for the lateness and the retry horizon together. See Confirm.
	ConfirmSeconds *float64 `json:"confirm_seconds"`
	RetentionDays  float64  `json:"retention_days"`
	// RetentionRules keep some series for less time than that.
	RetentionRules RetentionRules `json:"retention_rules"`
	// LossAcceptedUntil is in Unix seconds. Answers are no longer marked for the recoveries up to then.
	LossAcceptedUntil int64 `json:"loss_accepted_until"`
	// RestoredLossAt is in Unix seconds, or 0. It is the time of a recovery in the cluster that the tenant was restored from,
	// and marks answers as a recovery of its partitions here would.
	RestoredLossAt int64 `json:"restored_loss_at"`
	// Restoring suspends RetentionRules, because a restore has yet to load the rule groups whose points they must spare.
	Restoring bool `json:"restoring"`
	// MaxStoredBytes bounds the tenant's files and blocks, not counting replicas.
	MaxStoredBytes int64 `json:"max_stored_bytes"`
	// ExemplarBytes is the memory for the tenant's newest exemplars. With 0, none are stored.
	ExemplarBytes int `json:"exemplar_bytes"`

	MaxQuerySeries       int     `json:"max_query_series"`
	MaxQueryPoints       int64   `json:"max_query_points"`
	MaxQuerySeconds      float64 `json:"max_query_seconds"`
	MaxConcurrentQueries int     `json:"max_concurrent_queries"`
	// EstimateLongQueries lets queries of seven days or more be estimated from downsampled points without asking.
	EstimateLongQueries bool `json:"estimate_long_queries"`
	// BlockedQueries are the operator's, and then the team's own.
	BlockedQueries BlockedQueries `json:"blocked_queries"`

	MaxRules int `json:"max_rules"`
	// MaxRuleBytes bounds the memory of all the tenant's rule groups, once they are parsed.
	MaxRuleBytes int `json:"max_rule_bytes"`
	// MaxAlertStateBytes bounds, in each of its partitions, the alerts, unsent pages and recorded series that its rules remember.
	MaxAlertStateBytes int `json:"max_alert_state_bytes"`
	// SkipOwedWindows has a rule give up each window that it would otherwise owe, as if someone had skipped it.
	SkipOwedWindows bool `json:"skip_owed_windows"`
	// MaxDashboardBytes bounds its saved dashboards, once they are compressed.
	MaxDashboardBytes int64 `json:"max_dashboard_bytes"`
	// AlertmanagerURLs replace the cluster's for this tenant.
	AlertmanagerURLs []string `json:"alertmanager_urls"`
	// AlertmanagerWaitSeconds, unless it is 0, is taken for the longest group_wait or group_interval of the tenant's
	// outside Alertmanagers, whatever their status shows.
	AlertmanagerWaitSeconds int `json:"alertmanager_wait_seconds"`
	// ReceiversMayBePrivate lets the receivers of the tenant's pager be at loopback, private and link-local addresses.
	ReceiversMayBePrivate bool `json:"receivers_may_be_private"`
	// ExternalLabels are added to the alerts that lack them when they are sent, and are known to templates.
	ExternalLabels map[string]string `json:"external_labels"`

	// UsageSeries has the tenant's usage and limits written into it, as series.
	UsageSeries bool `json:"usage_series"`
	// OwnLimits are the limits that the team has set itself. See own.go.
	OwnLimits Overrides `json:"own_limits"`
}

const defaultReplicaLabel = "__replica__"

// Defaults returns the settings that apply when nobody has set any.
func Defaults() Settings {
	return Settings{
		Partitions:            1,
		MaxSeries:             2_000_000,
		OverSeriesLimit:       Retry,
		RejectedMetrics:       []string{},
		MaxNewSeriesPerSecond: 20_000,
		MaxPointsPerSecond:    500_000,
		MaxLabelsPerSeries:    128,
		MaxLabelBytes:         4096,
		HAReplicaLabel:        defaultReplicaLabel,
		OTLPScopeLabels:       true,
		InfluxBucketLabel:     true,
		OTLPExactLabels:       true,
		DatadogHostTags:       true,
		DatadogNormalizeNames: true,
		LatenessSeconds:       15,
		RetryHorizonSeconds:   90,
		PatienceSeconds:       7200,
		RetentionDays:         15,
		ExemplarBytes:         4 << 20,
		MaxQuerySeries:        2_000_000,
		MaxQueryPoints:        2_000_000_000,
		MaxQuerySeconds:       60,
		MaxConcurrentQueries:  64,
		MaxRules:              100_000,
		MaxRuleBytes:          320 << 20,
		MaxAlertStateBytes:    32 << 20,
		MaxDashboardBytes:     512 << 10,
		AlertmanagerURLs:      []string{},
		ExternalLabels:        map[string]string{},
		BlockedQueries:        BlockedQueries{},
		RetentionRules:        RetentionRules{},
		SeriesBudgets:         SeriesBudgets{},
		OwnLimits:             Overrides{},

		OTLPScopeVersionLabel:         ScopeVersionNever,
		OTLPTranslationStrategy:       NoTranslation,
		OTLPPromoteResourceAttributes: []string{AllAttributes},
	}
}

// Rejects reports whether a metric is one of RejectedMetrics.
func (s *Settings) Rejects(metric []byte) bool {
	return slices.ContainsFunc(s.RejectedMetrics, func(name string) bool { return name == string(metric) })
}

// MayRejectAny reports whether the new series of any metric may get 400 for lack of room.
func (s *Settings) MayRejectAny() bool {
	return s.OverSeriesLimit == Reject || s.CapsSeries()
}

// CapsSeries reports whether a metric, or the value of a label, has a limit on its series.
func (s *Settings) CapsSeries() bool {
	return s.MaxSeriesPerMetric > 0 || s.SeriesBudgets.AnyEnforced()
}

// MaxPagerBytes bounds the alerts in the tenant's pager. They are all read at once, so they get a part of MaxAlertStateBytes.
func (s Settings) MaxPagerBytes() int64 {
	return cmp.Or(int64(s.MaxAlertStateBytes)/4, math.MaxInt64)
}

// Lateness is how late a healthy agent's points may be.
func (s Settings) Lateness() time.Duration { return seconds(s.LatenessSeconds) }

// RetryHorizon is the longest that the tenant's agents wait before they try again.
func (s Settings) RetryHorizon() time.Duration { return seconds(s.RetryHorizonSeconds) }

// Confirm is how old a gap must be before an alert starts or ends for lack of its points.
func (s Settings) Confirm() time.Duration {
	if s.ConfirmSeconds == nil {
		return s.Lateness() + s.RetryHorizon()
	}
	return seconds(*s.ConfirmSeconds)
}

// Patience is how long a source that has fallen silent is awaited.
func (s Settings) Patience() time.Duration { return seconds(s.PatienceSeconds) }

// MaxRetentionDays is a century.
const MaxRetentionDays = 36500

// Retention is how long points are kept.
func (s Settings) Retention() time.Duration { return seconds(s.RetentionDays * 24 * 60 * 60) }

// latestAcceptance is in the year 5138. It keeps a time in milliseconds from accepting every loss to come.
const latestAcceptance = 100_000_000_000

// AcceptsLoss reports whether the operator has accepted what a recovery at the given time has lost.
func (s Settings) AcceptsLoss(recoveredAt int64) bool { return recoveredAt/1000 <= s.LossAcceptedUntil }

// QueryTimeout is how long a query may run, or 0 for no limit. A tiny limit must not round down to that.
func (s Settings) QueryTimeout() time.Duration {
	if s.MaxQuerySeconds == 0 {
		return 0
	}
	return max(seconds(s.MaxQuerySeconds), time.Nanosecond)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Overrides are the settings that someone has named, by their JSON names.
type Overrides map[string]json.RawMessage

// Merge returns o with the changes made. A null removes an override.
func (o Overrides) Merge(changes Overrides) Overrides {
	merged := Overrides{}
	maps.Copy(merged, o)
	maps.Copy(merged, changes)
	maps.DeleteFunc(merged, func(_ string, v json.RawMessage) bool { return bytes.Equal(v, []byte("null")) })
	return merged
}

// With returns s with the overrides applied, or an error that names the first bad one.
func (s Settings) With(o Overrides) (Settings, error) {
	names := settingNames()
	for _, name := range slices.Sorted(maps.Keys(o)) {
		i := slices.Index(names, name)
		if i < 0 {
			return s, fmt.Errorf("there is no setting %q; the settings are %s", name, strings.Join(names, ", "))
		}
		field := reflect.ValueOf(&s).Elem().Field(i)
		field.SetZero()
		if err := json.Unmarshal(o[name], field.Addr().Interface()); err != nil {
			if _, explains := field.Addr().Interface().(json.Unmarshaler); explains {
				return s, fmt.Errorf("%s: %w", name, err)
			}
			return s, fmt.Errorf("%s must be %s, not %s", name, describe(field.Kind()), o[name])
		}
		if blocked, ok := field.Addr().Interface().(*BlockedQueries); ok && blocked.check() != nil {
			return s, fmt.Errorf("%s: %w", name, blocked.check())
		}
		if (field.CanInt() && field.Int() < 0) || (field.CanFloat() && field.Float() < 0) {
			return s, fmt.Errorf("%s must not be negative", name)
		}
	}
	if err := s.check(); err != nil {
		return s, err
	}
	return s.withOwnLimits()
}

// CheckPatterns returns an error unless the regular expressions in some overrides compile. It is for the node that
// proposes a change. With leaves it out, since it is slow, and its verdict could differ between releases of Go.
func (o Overrides) CheckPatterns() error {
	s, err := Defaults().With(o.Merge(nil))
	if err != nil {
		return err
	}
	if _, err := s.MetricRelabelConfigs.Compile(""); err != nil {
		return fmt.Errorf("metric_relabel_configs: %w", err)
	}
	if err := s.MetricRelabelConfigs.CheckLabels(); err != nil {
		return fmt.Errorf("metric_relabel_configs: %w", err)
	}
	if err := s.BlockedQueries.checkPatterns(); err != nil {
		return fmt.Errorf("blocked_queries: %w", err)
	}
	if err := s.RetentionRules.checkPatterns(); err != nil {
		return fmt.Errorf("retention_rules: %w", err)
	}
	return nil
}

// SettingNames returns the JSON name of each field of Settings, in order.
func SettingNames() []string { return slices.Clone(settingNames()) }

var settingNames = sync.OnceValue(func() (names []string) {
	for field := range reflect.TypeFor[Settings]().Fields() {
		names = append(names, field.Tag.Get("json"))
	}
	return names
})

// Copy takes the named setting from other settings, and reports whether that has changed it. It does nothing if there
// is no such setting.
func (s *Settings) Copy(name string, from *Settings) bool {
	i := slices.Index(settingNames(), name)
	if i < 0 {
		return false
	}
	field, value := reflect.ValueOf(s).Elem().Field(i), reflect.ValueOf(from).Elem().Field(i)
	if reflect.DeepEqual(field.Addr().Interface(), value.Addr().Interface()) {
		return false
	}
	field.Set(value)
	return true
}

func describe(k reflect.Kind) string {
	switch k {
	case reflect.String:
		return "a string"
	case reflect.Slice:
		return "a list of strings"
	case reflect.Map:
		return `an object of strings, like {"region": "eu"}`
	case reflect.Bool:
		return "true or false"
	case reflect.Float64, reflect.Pointer:
		return "a number"
	}
	return "a whole number"
}

func (s Settings) check() error {
	const day = 24 * 60 * 60
	switch {
	case s.Partitions < 1:
		return errors.New("partitions must be at least 1")
	case s.OverSeriesLimit != Retry && s.OverSeriesLimit != Reject:
		return fmt.Errorf("over_series_limit must be %q or %q, not %q", Retry, Reject, s.OverSeriesLimit)
	case len(s.RejectedMetrics) > maxRejectedMetrics:
		return fmt.Errorf("rejected_metrics may name %d metrics at most; over_series_limit=reject covers them all", maxRejectedMetrics)
	case slices.ContainsFunc(s.RejectedMetrics, func(name string) bool { return name == "" || len(name) > maxRejectedMetricBytes }):
		return fmt.Errorf("each name in rejected_metrics must have 1 to %d bytes", maxRejectedMetricBytes)
	case s.HAReplicaLabel == model.MetricName || len(s.HAReplicaLabel) > maxReplicaLabelBytes:
		return fmt.Errorf("ha_replica_label must name a label other than %s, in at most %d bytes", model.MetricName, maxReplicaLabelBytes)
	case s.ExemplarBytes > maxExemplarBytes:
		return fmt.Errorf("exemplar_bytes must be at most %d", maxExemplarBytes)
	case s.ExternalLabels[""] != "":
		return errors.New("each of external_labels needs a name")
	case s.RetentionDays == 0 || s.RetentionDays > MaxRetentionDays:
		return fmt.Errorf("retention_days must be above 0 and at most %d", MaxRetentionDays)
	case s.AlertmanagerWaitSeconds > day:
		return fmt.Errorf("alertmanager_wait_seconds must be at most %d", day)
	case s.RestoredLossAt > latestAcceptance:
		return errors.New("restored_loss_at must be a time in Unix seconds, as date +%s prints it")
	case s.LossAcceptedUntil > latestAcceptance:
		return errors.New("loss_accepted_until must be a time in Unix seconds, as date +%s prints it")
	case s.ConfirmSeconds != nil && (*s.ConfirmSeconds < 0 || *s.ConfirmSeconds > day):
		return fmt.Errorf("confirm_seconds must be from 0 to %d, or null for the lateness and the retry horizon together", day)
	case s.PatienceSeconds > 7*day:
		return fmt.Errorf("patience_seconds must be at most %d", 7*day)
	case max(s.LatenessSeconds, s.RetryHorizonSeconds, s.MaxQuerySeconds) > day:
		return fmt.Errorf("lateness_seconds, retry_horizon_seconds and max_query_seconds must be at most %d", day)
	}
	if err := s.checkOTLP(); err != nil {
		return err
	}
	for _, address := range s.AlertmanagerURLs {
		if err := CheckAlertmanagerURL(address); err != nil {
			return fmt.Errorf("alertmanager_urls: %w", err)
		}
	}
	return nil
}

// CheckAlertmanagerURL returns an error unless alerts could be posted to address.
func CheckAlertmanagerURL(address string) error {
	if u, err := url.Parse(address); err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" {
		return errors.New("an address is not like http://alertmanager:9093") // Any part of it may be a password.
	}
	return nil
}

// ReplicaLabelSum stands for HAReplicaLabel where there is little room. It is 0 for the default.
func (s *Settings) ReplicaLabelSum() uint32 {
	if s.HAReplicaLabel == defaultReplicaLabel {
		return 0
	}
	return uint32(xxh3.HashString(s.HAReplicaLabel)) | 1
}
