package kernel

import (
	"bytes"
	"slices"

	"github.com/prometheus/prometheus/schema"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// SplitMetric appends to metric the labels of l that describe it (its name, type
// and unit), and the others to rest.
func SplitMetric(l, metric, rest model.Labels) (_, _ model.Labels) {
	for {
		name, _, after, ok := l.Next()
		if !ok || string(name) > "__z" {
			return metric, append(rest, l...)
		}
		if pair := l[:len(l)-len(after)]; schema.IsMetadataLabel(string(name)) {
			metric = append(metric, pair...)
		} else {
			rest = append(rest, pair...)
		}
		l = after
	}
}

// AppendWith appends a copy of l in which a label has the given value. An empty value removes it.
func AppendWith(dst, l model.Labels, name string, value []byte) model.Labels {
	before, after := l, model.Labels(nil)
	for rest := l; len(rest) > 0; {
		n, _, next, ok := rest.Next()
		if !ok || string(n) >= name {
			if before, after = l[:len(l)-len(rest)], rest; string(n) == name {
				after = next
			}
			break
		}
		rest = next
	}
	if dst = append(dst, before...); len(value) > 0 {
		dst = model.AppendLabel(dst, []byte(name), value)
	}
	return append(dst, after...)
}

// HasMetric reports whether any of the labels describes a metric.
func HasMetric(l model.Labels) bool {
	for name := range l.All() {
		if string(name) > "__z" {
			break
		}
		if schema.IsMetadataLabel(string(name)) {
			return true
		}
	}
	return false
}

// maxMetrics is more than an answer has room to name in its annotations.
const maxMetrics = 32

// Metrics is the first few distinct metrics whose names a pipeline dropped. A node's result starts with it. The
// coordinator needs it for annotations, and to tell whether dropping the names may have made two series alike.
type Metrics []model.Labels

func (m Metrics) lacks(metric model.Labels) bool {
	return len(m) < maxMetrics && !slices.ContainsFunc(m, func(l model.Labels) bool { return bytes.Equal(l, metric) })
}

// IsFull reports whether some metrics may have found no room.
func (m Metrics) IsFull() bool { return len(m) >= maxMetrics }

// Add copies a metric, if it is new and there is room.
func (m *Metrics) Add(metric model.Labels) {
	if m.lacks(metric) {
		*m = append(*m, slices.Clone(metric))
	}
}

// Union returns the metrics of both lists, as far as there is room. It changes neither.
func (m Metrics) Union(other Metrics) Metrics {
	if len(m) == 0 {
		return other
	}
	for _, metric := range other {
		if m.lacks(metric) {
			m = append(slices.Clip(m), metric)
		}
	}
	return m
}

// AppendTo appends what Read reads.
func (m Metrics) AppendTo(dst []byte) []byte {
	dst = codec.AppendCount(dst, len(m))
	for _, metric := range m {
		dst = codec.AppendBytes(dst, metric)
	}
	return dst
}

// Read adds another list's metrics, which stay parts of the reader's bytes.
func (m *Metrics) Read(r *codec.Reader) {
	for range r.Count(1) {
		if metric := r.Bytes(); m.lacks(metric) {
			*m = append(*m, metric)
		}
	}
}
