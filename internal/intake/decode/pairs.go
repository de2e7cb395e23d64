package decode

import (
	"bytes"
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// nameHalves renames Rules.ReplicaLabel to model.HalfLabel wherever it occurs. The shards then need not know the
// tenant's settings, and a change of that setting leaves stored series as they are.
func (b *Builder) nameHalves() {
	// One search through all the labels costs a request that has no such label next to nothing.
	name := b.rules.ReplicaLabel
	var buffer [binary.MaxVarintLen64 + 64]byte
	if name == "" || !bytes.Contains(b.labels, codec.AppendString(buffer[:0], name)) {
		return
	}
	for i := range b.Series {
		b.Series[i].Labels = nameHalf(b.Series[i].Labels, name)
	}
}

// nameHalf works in place, which it can because no name is shorter than model.HalfLabel.
func nameHalf(l model.Labels, replicaLabel string) model.Labels {
	for rest := l; ; {
		name, value, next, ok := rest.Next()
		if !ok {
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
