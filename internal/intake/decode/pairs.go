package decode

import "github.com/harborlight/tidemark/internal/model"

// nameHalves renames Rules.ReplicaLabel to model.HalfLabel wherever it occurs. The shards then need not know the
// tenant's settings, and a change of that setting leaves stored series as they are.
func (b *Builder) nameHalves() {
	name := b.rules.ReplicaLabel
	if name == "" || b.rules.Verbatim {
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
