package model

// Metadata is a metric's type, help text and unit, as a sender gave them.
type Metadata struct {
	Metric, Help, Unit []byte
	Type               MetricType
}

// MetricType is a kind of metric, numbered as remote write numbers them.
type MetricType byte

// The types.
const (
	TypeUnknown MetricType = iota
	TypeCounter
	TypeGauge
	TypeHistogram
	TypeGaugeHistogram
	TypeSummary
	TypeInfo
	TypeStateSet
)

// String gives the type's name in Prometheus's API.
func (t MetricType) String() string {
	if t > TypeStateSet {
		t = TypeUnknown
	}
	return [...]string{"unknown", "counter", "gauge", "histogram", "gaugehistogram", "summary", "info", "stateset"}[t]
}
