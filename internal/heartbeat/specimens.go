package heartbeat

import (
	"bytes"

	"github.com/harborlight/tidemark/internal/model"
)

// A request has dozens of series of each target, and all say the same of their machine. This file picks the few that
// the survey for sites and the test for several machines must read. journal/following-senders-cheaply.md has the measurements.
//
// Invariant: a series is passed over only after one of the same run that has the same kind of metric, and the same value
// of every label that those two read.

// A metricKind is all that they read of a metric's name. The kinds from systemMetric on are those of systemExporters.
type metricKind uint8

const (
	plainMetric metricKind = iota
	upMetric
	probeMetric
	webServerMetric
	containerMetric
	systemMetric
)

func kindOf(metric []byte) metricKind {
	end := 0
	for end < len(metric) && metric[end] != '_' && metric[end] != '.' {
		end++
	}
	switch string(metric[:end]) {
	case "up":
		if end == len(metric) {
			return upMetric
		}
	case "probe":
		if bytes.HasPrefix(metric, []byte("probe_")) {
			return probeMetric
		}
	case "nginx", "apache", "caddy", "traefik", "haproxy", "envoy", "varnish":
		if end == len(metric) || metric[end] == '_' {
			return webServerMetric
		}
	case "container", "docker":
		if bytes.HasPrefix(bytes.TrimPrefix(metric, []byte("docker_")), []byte("container_")) {
			return containerMetric
		}
	case "node", "windows", "machine", "system":
		return systemKindOf(metric)
	}
	return plainMetric
}

func systemKindOf(metric []byte) metricKind {
	for i := range systemExporters {
		for _, prefix := range systemExporters[i].prefixes {
			if last := len(prefix) - 1; last < len(metric) && metric[last] == prefix[last] && string(metric[:len(prefix)]) == prefix {
				return systemMetric + metricKind(i)
			}
		}
	}
	return plainMetric
}

// isOriginLabel reports whether a label says where a series is from.
func isOriginLabel(name []byte) bool {
	switch string(name) {
	case "host", "hostname", "host_name", "host.name", "k8s_node_name", "k8s.node.name", "instance", "node", "pod", "job":
		return true
	}
	isSiteLabel, _ := judgeLabel(name)
	return isSiteLabel
}

// maxOriginLabels is more than most series have. One with more is like no other.
const maxOriginLabels = 12

// An origin has a series' labels for which isOriginLabel.
type origin struct {
	pieces [maxOriginLabels]originLabel
	n      int
	// metric is the last series', which is of that kind.
	metric []byte
	kind   metricKind
	// number is the last series' model.Series.Origin.
	number uint32
}

// An originLabel is the first size bytes of tail, which is the end of some series' encoding.
type originLabel struct {
	tail []byte
	size int
}

// readSeries is read, but takes the decoder's word that a series is from the same place.
func (o *origin) readSeries(s *model.Series) (kind metricKind, same bool) {
	if s.Origin != 0 && s.Origin == o.number {
		if name, value, _ := labelAt(s.Labels, 0); string(name) == model.MetricName {
			return o.kindOf(value), true
		}
	}
	o.number = s.Origin
	return o.read(s.Labels)
}

func (o *origin) kindOf(metric []byte) metricKind {
	if !bytes.Equal(metric, o.metric) {
		o.metric, o.kind = metric, kindOf(metric)
	}
	return o.kind
}

// read takes the next series, and reports whether it is from the same place as the last.
func (o *origin) read(labels model.Labels) (kind metricKind, same bool) {
	same, n := true, 0
	for at := 0; at < len(labels); {
		if rest := labels[at:]; same && n < o.n && rest[0] == o.pieces[n].tail[0] {
			// Most of a target's series differ only in their metric, and in a label or two.
			piece := &o.pieces[n]
			if len(rest) == len(piece.tail) && bytes.Equal(rest, piece.tail) {
				return kind, true
			}
			if bytes.HasPrefix(rest, piece.tail[:piece.size]) {
				piece.tail, at, n = rest, at+piece.size, n+1
				continue
			}
		}
		name, value, end := labelAt(labels, at)
		if string(name) == model.MetricName {
			kind = o.kindOf(value)
		} else if isOriginLabel(name) {
			if n == maxOriginLabels {
				*o = origin{n: -1}
				return kind, false
			}
			o.pieces[n], same, n = originLabel{labels[at:], end - at}, false, n+1
		}
		at = end
	}
	same, o.n = same && n == o.n, n
	return kind, same
}

// labelAt is Labels.Next by offsets, which stay in registers.
func labelAt(labels model.Labels, at int) (name, value []byte, end int) {
	if mid := at + 1 + int(labels[at]); mid < len(labels) && labels[at]|labels[mid] < 0x80 {
		if end = mid + 1 + int(labels[mid]); end <= len(labels) {
			return labels[at+1 : mid], labels[mid+1 : end], end
		}
	}
	name, value, rest, _ := labels[at:].Next()
	return name, value, len(labels) - len(rest)
}

// appendSpecimens appends those of n series that stand for all.
func appendSpecimens(specimens []model.Labels, n int, seriesAt func(int) *model.Series) []model.Labels {
	var o origin
	var seen uint32
	for i := range n {
		s := seriesAt(i)
		labels := s.Labels
		kind, same := o.readSeries(s)
		if !same {
			seen = 0
		}
		bit := uint32(1) << kind
		if kind == containerMetric {
			bit = containerBit(labels)
		}
		if seen&bit == 0 {
			specimens, seen = append(specimens, labels), seen|bit
		}
	}
	return specimens
}

// containerBit tells apart the runtimes' series that systemExporterOf does.
func containerBit(labels model.Labels) uint32 {
	switch {
	case !namesAContainer(labels):
		return 1 << containerMetric
	case len(labels.Get("name")) > 0:
		return 1 << 31
	}
	return 1 << 30
}

// A readRequest is a request's series. It finds their specimens once, if they are asked for.
type readRequest struct {
	batch []model.Series
	// ofAll and ofSample are nil until then, and room holds them if they are few.
	ofAll, ofSample []model.Labels
	room            [2][sampledSeries]model.Labels
	// These are for its survey, which seldom finds a second job.
	jobRoom   [1]surveyedJob
	namesRoom [leastMachines]machineNames
}

// beginReading returns a readRequest, which is valid until endReading.
func (s *sites) beginReading(batch []model.Series) *readRequest {
	r, ok := s.requests.Get().(*readRequest)
	if !ok {
		r = new(readRequest)
	}
	r.batch = batch
	return r
}

func (s *sites) endReading(r *readRequest) {
	*r = readRequest{}
	s.requests.Put(r)
}

func (r *readRequest) sampleSpecimens() []model.Labels {
	if r.ofSample == nil {
		r.ofSample = appendSpecimens(r.room[1][:0], min(len(r.batch), sampledSeries), func(i int) *model.Series { return sampled(r.batch, i) })
	}
	return r.ofSample
}

func (r *readRequest) specimens() []model.Labels {
	if r.ofAll == nil {
		r.ofAll = appendSpecimens(r.room[0][:0], len(r.batch), func(i int) *model.Series { return &r.batch[i] })
	}
	return r.ofAll
}
