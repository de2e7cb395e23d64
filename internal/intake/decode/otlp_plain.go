package decode

import (
	"strconv"

	"github.com/harborlight/tidemark/internal/model"
)

// plainFloat is a shortcut for float. It reports false, and stores nothing, unless the series is plain.
func (d *otlpDecoder) plainFloat(suffix string, label []byte, bound, v float64) bool {
	b := d.b
	isUsual := d.whyRefused() == "" && len(d.exemplars) == 0
	if !isUsual || d.stale || len(d.name) == 0 || !d.shareLabels() {
		return false
	}
	d.suffixed = append(append(d.suffixed[:0], d.name...), suffix...)
	own := append(b.open.pairs, pair{metricName, d.suffixed})
	if d.delta {
		own = append(own, pair{temporalityLabel, deltaTemporality})
	}
	own = append(own, d.point.pairs[:min(len(d.point.pairs), mostKeptPairs)]...) // So many are not plain.
	if label != nil {
		d.bound = strconv.AppendFloat(d.bound[:0], bound, 'f', -1, 64)
		own = append(own, pair{label, d.bound})
	}
	b.open.pairs = own[:0]
	if d.isMerged(own, d.sharedSum) || !b.plainSeries(&b.shared, own, model.Point{T: d.t, V: v}) {
		return false
	}
	d.noteInfoTime()
	if d.delta {
		d.noteRepeat()
		b.deltas = append(b.deltas, pendingDelta{len(b.Series) - 1, d.origin})
	}
	b.cut()
	return true
}

// A sharing says whether a Builder has the labels of the current resource and scope as its shared ones.
type sharing byte

const (
	untried sharing = iota
	isShared
	notPlain
)

// shareLabels does its work at a scope's first point, so that empty scopes cost nothing.
func (d *otlpDecoder) shareLabels() bool {
	b := d.b
	if d.sharing != untried {
		return d.sharing == isShared
	}
	d.sharing = notPlain
	if b.rules.noShortcuts || len(d.resource.pairs)+len(d.scope.pairs) > mostKeptPairs {
		return false
	}
	all := append(append(b.open.pairs, d.resource.pairs...), d.scope.pairs...)
	b.open.pairs = all[:0]
	if sortPairs(all) >= 0 {
		return false
	}
	b.shared.reset()
	for _, p := range all {
		if len(p.value) > 0 && !(p.isASCII() && b.shared.add(p, &b.rules)) {
			return false
		}
	}
	if d.names != nil {
		d.sharedSum = sumOfPairs(all)
	}
	d.sharing = isShared
	return true
}
