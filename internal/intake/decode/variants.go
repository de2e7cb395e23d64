package decode

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
)

// This file finds the variants that turns.go compares. Their hashes are kept in the catalog, and must not change.

// A namedPart has hashes of the labels that a resource or a scope gives its series, and of what it leaves out.
type namedPart struct{ labels, variant uint64 }

// unpromotedProcess returns the variant of a resource that is about to be promoted. Of the attributes that it loses, only
// the process's id counts. Any other may come and go for one sender, as when only some gateways add it.
func (d *otlpDecoder) unpromotedProcess() uint64 {
	const name = "process.pid"
	rules := &d.b.rules.Translation
	if !rules.PromotesSome || slices.Contains(rules.Promoted, name) {
		return 0
	}
	return sumOfPairs([]pair{{[]byte(name), d.resource.get(name)}})
}

// noteScope follows the reading of a scope's labels.
func (d *otlpDecoder) noteScope(scope []byte) error {
	name, version, _ := nameAndVersion(scope) // A scope that gives no labels need not be well formed.
	if d.b.rules.ScopeLabels {
		name = nil
	}
	d.ofScope = namedPart{sumOfPairs(d.scope.pairs), sumOfPairs([]pair{{scopeName, name}})}
	d.ofVersion = sumOfPairs([]pair{{scopeVersion, version}})
	return nil
}

// nameSender gives the current point senderLabel, if it needs that. Deltas never do, since they add up.
func (d *otlpDecoder) nameSender() {
	variant := d.ofResource.variant + d.ofScope.variant + d.hidden
	// While a Collector is being upgraded, both versions report the same gauges, whose sums must not double.
	if !d.isGauge {
		variant += d.ofVersion
	}
	if d.names != nil {
		variant += d.spelling + d.resource.spelling + d.scope.spelling + d.point.spelling
	}
	if variant == 0 || d.delta || d.refusal != "" || d.b.rules.Turns == nil || !d.b.rules.allows(d.t) || d.point.has(senderLabel) {
		return
	}
	labels := d.ofResource.labels - d.hidden + d.ofScope.labels + sumOfPairs(d.point.pairs)
	if sender := d.b.senderOf(d.name, turn{xxh3.HashSeed(d.name, labels), variant, d.origin.Start, d.t}); sender != nil {
		d.point.pairs = append(d.point.pairs, pair{senderLabel, sender})
		sortPairs(d.point.pairs)
	}
}

// nameBucketsSenders is nameSender for all the series of line protocol, in a tenant without the label of their bucket.
func (b *Builder) nameBucketsSenders() {
	tenant := xxh3.HashString(b.rules.Translation.Tenant)
	for i := range b.Series {
		s := &b.Series[i]
		now := turn{series: xxh3.HashSeed(s.Labels, tenant), variant: b.unlabelledBucket, t: s.Points[0].T}
		sender := b.senderOf(s.Labels.Get(model.MetricName), now)
		if sender == nil || s.Labels.Get(string(senderLabel)) != nil || !b.fits(len(s.Labels)) {
			continue
		}
		later := s.Labels
		for name, _, rest, ok := later.Next(); ok && bytes.Compare(name, senderLabel) < 0; name, _, rest, ok = later.Next() {
			later = rest
		}
		label := model.AppendLabel(nil, senderLabel, sender)
		b.growLabels(len(s.Labels) + len(label))
		start := len(b.labels)
		b.labels = append(append(append(b.labels, s.Labels[:len(s.Labels)-len(later)]...), label...), later...)
		s.Labels = slices.Clip(b.labels[start:])
	}
}
