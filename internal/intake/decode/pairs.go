package decode

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
)

// nameHalves renames Rules.ReplicaLabel to model.HalfLabel wherever it occurs. The shards then need not know the
// tenant's settings, and a change of that setting leaves stored series as they are.
func (b *Builder) nameHalves() {
	name := b.rules.ReplicaLabel
	if name == "" || b.rules.Verbatim {
		return
	}
	var unpaired uint32 // an origin without the label
	for i := range b.Series {
		s := &b.Series[i]
		if s.Origin != 0 && s.Origin == unpaired {
			continue
		}
		// A name of one byte leaves the length as it was.
		size := len(s.Labels)
		if s.Labels = nameHalf(s.Labels, name); len(s.Labels) == size && len(name) > len(model.HalfLabel) {
			unpaired = s.Origin
		}
	}
	// No target gives its own series a reserved name.
	if !strings.HasPrefix(name, "__") && b.hasSeveralHalves() {
		b.checkHalves()
	}
}

// asHalf gives a series the labels under which it is stored, in place.
func (b *Builder) asHalf(series model.Labels) model.Labels {
	if b.rules.ReplicaLabel == "" || b.rules.Verbatim {
		return series
	}
	return nameHalf(series, b.rules.ReplicaLabel)
}

func (b *Builder) hasSeveralHalves() bool {
	var last []byte
	for i := range b.Series {
		if half := b.Series[i].Labels.Get(model.HalfLabel); half != nil {
			if last != nil && !bytes.Equal(half, last) {
				return true
			}
			last = half
		}
	}
	return false
}

// checkHalves reports series that would be merged, although they are not the halves of a pair. Halves that come in one
// request and have a time in common have the same measurement. One sender's own series, such as the lags of a database's
// replicas, have the time of one scrape and different values.
func (b *Builder) checkHalves() {
	type key struct {
		pair xxh3.Uint128
		t    int64
	}
	type measurement struct {
		series int
		value  uint64
	}
	const bytesPerKey = 96
	if !b.fits(bytesPerKey * (b.Points + b.Histograms)) {
		return
	}
	first := map[key]measurement{}
	for i, s := range b.Series {
		half := s.Labels.Get(model.HalfLabel)
		pair := xxh3.Hash128(s.Labels.WithoutHalf())
		differs := func(t int64, value uint64) bool {
			m, seen := first[key{pair, t}]
			if !seen {
				first[key{pair, t}] = measurement{i, value}
			}
			return seen && m.value != value && !bytes.Equal(half, b.Series[m.series].Labels.Get(model.HalfLabel))
		}
		if half != nil && (slices.ContainsFunc(s.Points, func(p model.Point) bool { return differs(p.T, math.Float64bits(p.V)) }) ||
			slices.ContainsFunc(s.Histograms, func(h model.Histogram) bool { return differs(h.T, xxh3.Hash(h.Data)) })) {
			b.Reject("series %.300s: it has several values at one time that differ only in %s, which is the tenant's ha_replica_label. They are stored, "+
				"but count as one; set ha_replica_label to a label that only the senders of a pair add, such as __replica__",
				s.Labels.WithoutHalf().String(), b.rules.ReplicaLabel)
			return
		}
	}
}

// nameHalf works in place, which it can because no name is shorter than model.HalfLabel.
func nameHalf(l model.Labels, replicaLabel string) model.Labels {
	for rest := l; ; {
		name, value, next, ok := rest.Next()
		// Names are sorted, so with the usual replica label this ends at a series' second name.
		if !ok || name[0] > replicaLabel[0] {
			return l
		}
		if string(name) == replicaLabel {
			var buffer [128]byte
			half := model.AppendLabel(buffer[:0], []byte(model.HalfLabel), value)
			return append(append(l[:len(l)-len(rest)], next...), half...)
		}
		rest = next
	}
}
