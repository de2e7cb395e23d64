package decode

import (
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
)

// dropped has hashes of what the current point's series may lack in their labels. It does no harm if they have it.
type dropped struct {
	// pid and unpromoted are of the resource's attributes.
	pid, unpromoted uint64
	scope, version  uint64
	// metric is of its type and unit.
	metric uint64
	kind   variant.Kind
	// last is what the Builder's variant was made of, unless that is 0.
	last variant.Parts
}

// noteScope takes a ScopeMetrics. It judges nothing, since a scope that gives no labels has always been passed over.
func (d *otlpDecoder) noteScope(message []byte) {
	d.dropped.scope, d.dropped.version = 0, 0
	_ = each(message, 1, func(scope []byte) error {
		for f := (fields{rest: scope}); f.next(); {
			switch f.tag {
			case 1<<3 | wireBytes, 3<<3 | wireBytes:
				d.dropped.scope += hashUnlessEmpty(f.bytes)
			case 2<<3 | wireBytes:
				d.dropped.version = hashUnlessEmpty(f.bytes)
			}
		}
		return nil
	})
}

// hashUnlessEmpty makes an empty field the same as none, as protobuf does.
func hashUnlessEmpty(text []byte) uint64 {
	if len(text) == 0 {
		return 0
	}
	return xxh3.Hash(text)
}

func (d *otlpDecoder) noteMetric(about *model.Metadata, kind uint64) {
	d.b.stream = variant.Stream{}
	d.dropped.metric, d.dropped.kind = hashUnlessEmpty(about.Unit)+kind, variant.Counter
	if about.Type == model.TypeGauge {
		d.dropped.kind = variant.Gauge
	}
}

// setVariant is called for each point, once its attributes are known.
func (d *otlpDecoder) setVariant(kind variant.Kind) {
	if d.delta {
		return
	}
	if d.b.stream.Start = int64(d.origin.Start / 1e6); d.b.stream.Start >= d.t {
		d.b.stream.Start = variant.OwnTime
	}
	resource := d.dropped.pid + d.hidden
	// Gateways may give one sender's points different attributes. A gauge could not show that it is still one thing.
	if kind == variant.Counter {
		resource += d.dropped.unpromoted
	}
	name := d.dropped.metric + d.spelling + d.resource.spelling + d.scope.spelling + d.point.spelling + d.point.emptied
	// A metric's points mostly have one variant.
	if last := &d.dropped.last; d.b.stream.Kind() != kind || name != last[variant.Name] || resource != last[variant.Resource] {
		*last = variant.Parts{variant.Name: name, variant.Scope: d.dropped.scope, variant.Version: d.dropped.version, variant.Resource: resource}
		d.b.stream.Variant = variant.New(kind, last)
	}
}
