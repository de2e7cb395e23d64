package batch

import (
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
)

// stamped is the first byte of a batch that has a Stamp. An ordinary batch follows the stamp.
const stamped = 4

// A Stamp says what the sender of a batch took its tenant to be.
type Stamp struct {
	Generation uint64
	// Revision is that of the settings by which the labels were read, or 0 if no settings played a part.
	Revision uint64
	// ReplicaLabel is tenant.Settings.ReplicaLabelSum of those settings.
	ReplicaLabel uint32
}

// Append appends the stamp to dst. The batch must come next.
func (s Stamp) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, stamped), s.Generation)
	return binary.AppendUvarint(binary.AppendUvarint(dst, s.Revision), uint64(s.ReplicaLabel))
}

// cutStamp returns a batch's stamp, if it has one, and the rest. A malformed stamp is left in place, where it is an unknown version.
func cutStamp(data []byte) (s Stamp, rest []byte, found bool) {
	if len(data) == 0 || data[0] != stamped {
		return Stamp{}, data, false
	}
	r := codec.NewReader(data[1:])
	s = Stamp{Generation: r.Uvarint(), Revision: r.Uvarint(), ReplicaLabel: uint32(r.Uvarint())}
	if r.Err() != nil {
		return Stamp{}, data, false
	}
	return s, r.Rest(), true
}

// Predates reports whether the batch is known to be for a tenant that a version of the catalog has deleted.
func (p *Batch) Predates(deletion uint64) bool { return p.Stamped && p.Stamp.Generation < deletion }
