package batch

import (
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
)

// The first byte of a batch that has a Stamp, without a source and with one. An ordinary batch follows the stamp.
const (
	stamped           = 4
	stampedWithSource = 8
	// inEpoch, from cluster version 12, precedes an epoch and then one of the above.
	inEpoch = 16
	// inGap is inEpoch with a Gap after the epoch.
	inGap = 17
)

// A Stamp says what the sender of a batch took its tenant to be.
type Stamp struct {
	Generation uint64
	// Revision is that of the settings by which the labels were read, or 0 if no settings played a part.
	Revision uint64
	// ReplicaLabel is tenant.Settings.IntakeSum of those settings, or at cluster version 11 their ReplicaLabelSum.
	ReplicaLabel uint32
	// Source is the model.SourceID of a live request from cluster version 9 on, and otherwise 0.
	Source uint32
	// Epoch is tenant.Tenant.Epoch, which is 0 before cluster version 12.
	Epoch uint64
	// Gap is tenant.Tenant.GapTerm for points that were not made by rules. It needs an Epoch.
	Gap uint64
}

// Append appends the stamp to dst. The batch must come next.
func (s Stamp) Append(dst []byte) []byte {
	if s.Gap != 0 {
		dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, inGap), s.Epoch), s.Gap)
	} else if s.Epoch != 0 {
		dst = binary.AppendUvarint(append(dst, inEpoch), s.Epoch)
	}
	if s.Source == 0 {
		dst = append(dst, stamped)
	} else {
		dst = binary.LittleEndian.AppendUint32(append(dst, stampedWithSource), s.Source)
	}
	dst = binary.AppendUvarint(dst, s.Generation)
	return binary.AppendUvarint(binary.AppendUvarint(dst, s.Revision), uint64(s.ReplicaLabel))
}

// cutStamp returns a batch's stamp, if it has one, and the rest. A malformed stamp is left in place, where it is an unknown version.
func cutStamp(data []byte) (s Stamp, rest []byte, found bool) {
	r := codec.NewReader(data)
	kind := r.Byte()
	if kind == inEpoch {
		s.Epoch, kind = r.Uvarint(), r.Byte()
	} else if kind == inGap {
		s.Epoch, s.Gap, kind = r.Uvarint(), r.Uvarint(), r.Byte()
	}
	if kind == stampedWithSource {
		s.Source = r.Uint32()
	} else if kind != stamped {
		return Stamp{}, data, false
	}
	s.Generation, s.Revision, s.ReplicaLabel = r.Uvarint(), r.Uvarint(), uint32(r.Uvarint())
	if r.Err() != nil {
		return Stamp{}, data, false
	}
	return s, r.Rest(), true
}

// Predates reports whether the batch is known to be for a tenant that a version of the catalog has deleted.
func (p *Batch) Predates(deletion uint64) bool { return p.Stamped && p.Stamp.Generation < deletion }
