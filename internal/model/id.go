package model

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
)

// SeriesID is a 128-bit hash of a series' tenant and labels. Some of its bits say what a reader or a writer must know
// of every series, so that neither has to look at the labels for it.
type SeriesID struct{ Hi, Lo uint64 }

// The parts of a SeriesID's high word.
const (
	targetBits = math.MaxUint16
	halfBit    = 1 << 16
	deltaBit   = 1 << 17
	spreadBit  = 1 << 32
	// rankBits are a hash of the HalfLabel's value, if the series has one.
	rankBits = math.MaxUint64 &^ (targetBits | halfBit | deltaBit | spreadBit)
)

// TargetHash is the hash of the labels that say which target the series was scraped from: instance, host and pod. A
// series that has none of them is a target by itself.
func (id SeriesID) TargetHash() uint16 { return uint16(id.Hi) }

const hostLabel, instanceLabel, podLabel = "host", "instance", "pod"

// IsTargetLabel reports whether a label is one of those that TargetHash goes by.
func IsTargetLabel(name []byte) bool {
	return string(name) == hostLabel || string(name) == instanceLabel || string(name) == podLabel
}

// IsDelta reports whether each of the series' points is the change since the one before. See TemporalityLabel.
func (id SeriesID) IsDelta() bool { return id.Hi&deltaBit != 0 }

// IsHalf reports whether the series has a HalfLabel.
func (id SeriesID) IsHalf() bool { return id.Hi&halfBit != 0 }

// Rank orders the halves of a pair, in the same way for all of a tenant's series. So the buckets of a histogram, for
// example, are read from the same scrape. A series without a HalfLabel comes before any that has one.
func (id SeriesID) Rank() uint64 {
	if !id.IsHalf() {
		return 0
	}
	return id.Hi & (rankBits | halfBit)
}

// A PairID is the same for series whose labels differ only in the HalfLabel. It includes all the bits by which a
// series is routed, so they are stored in the same shard.
type PairID struct{ hi, lo uint64 }

// Pair returns the ID of the pair that the series is, or could be, a half of.
func (id SeriesID) Pair() PairID {
	return PairID{hi: id.Hi &^ (rankBits | halfBit), lo: id.Lo ^ id.scrambledRank()}
}

// Hash spreads pairs evenly, whatever their targets.
func (id PairID) Hash() uint64 { return id.lo }

// scrambledRank keeps the low words of a pair's halves apart, since some hash tables use no more than that.
func (id SeriesID) scrambledRank() uint64 { return (id.Rank() >> 16) * 0x9e3779b97f4a7c15 }

func (id SeriesID) String() string { return fmt.Sprintf("%016x%016x", id.Hi, id.Lo) }

// AppendID appends the sixteen bytes that ReadID reads.
func AppendID(dst []byte, id SeriesID) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, id.Hi), id.Lo)
}

// ReadID reads what AppendID wrote.
func ReadID(r *codec.Reader) SeriesID { return SeriesID{Hi: r.Uint64(), Lo: r.Uint64()} }

// A Hasher gives the IDs of one tenant's series.
type Hasher struct{ seed uint64 }

// NewHasher returns the Hasher of a tenant in the cluster with the given seed.
func NewHasher(seed uint64, tenant string) Hasher {
	return Hasher{seed: xxh3.HashStringSeed(tenant, seed)}
}

// ID hashes a label set.
func (h Hasher) ID(l Labels) SeriesID {
	id, _ := h.id(l)
	return id
}

// A RequestHasher gives the IDs of one request's series. It reads the labels of the first with each Origin, and only
// hashes those of the series that follow it.
type RequestHasher struct {
	Hasher
	origin uint32
	// bits are those of ofOrigin in the high word of that first series.
	bits, ofOrigin uint64
	// halfBytes is the size of its HalfLabel, if it has one.
	halfBytes int
}

// IDOf returns the ID of a series' labels.
func (h *RequestHasher) IDOf(s *Series) (id SeriesID) {
	if s.Origin != 0 && s.Origin == h.origin {
		sum := xxh3.Hash128Seed(s.Labels[:len(s.Labels)-h.halfBytes], h.seed)
		id.Hi = sum.Hi&^h.ofOrigin | h.bits
		id.Lo = sum.Lo ^ id.scrambledRank()
		return id
	}
	id, h.ofOrigin = h.id(s.Labels)
	h.origin, h.bits, h.halfBytes = s.Origin, id.Hi&h.ofOrigin, 0
	if s.Origin != 0 && id.IsHalf() {
		h.halfBytes = len(s.Labels) - len(s.Labels.WithoutHalf())
	}
	return id
}

// id also says which bits of the high word follow from the origin's labels alone.
func (h Hasher) id(l Labels) (id SeriesID, ofOrigin uint64) {
	sum := xxh3.Hash128Seed(l, h.seed)
	ofOrigin = halfBit | deltaBit
	id = SeriesID{Hi: sum.Hi &^ ofOrigin, Lo: sum.Lo}
	target := h.seed
	// This runs for every point. Next would take longer than the hashes, so it is left for the labels that are long.
	for at := 0; at < len(l); {
		var name, value []byte
		valueAt := at + 2 + int(l[at])
		if valueAt <= len(l) && l[at]|l[valueAt-1] < 0x80 && valueAt+int(l[valueAt-1]) <= len(l) {
			end := valueAt + int(l[valueAt-1])
			name, value, at = l[at+1:valueAt-1], l[valueAt:end], end
		} else {
			var rest Labels
			var ok bool
			if name, value, rest, ok = l[at:].Next(); !ok {
				break
			}
			at = len(l) - len(rest)
		}
		switch string(name) {
		case hostLabel, instanceLabel, podLabel:
			target = xxh3.HashSeed(value, target)
			id.Hi, ofOrigin = id.Hi&^targetBits|target&targetBits, ofOrigin|targetBits
		case TemporalityLabel:
			if string(value) == Delta {
				id.Hi |= deltaBit
			}
		case HalfLabel:
			id, ofOrigin = h.id(l.WithoutHalf())
			ofOrigin |= rankBits
			id.Hi = id.Hi&^rankBits | xxh3.HashSeed(value, h.seed)&rankBits | halfBit
			id.Lo ^= id.scrambledRank()
			id = id.OfRival(rivalIn(value))
		}
	}
	return id, ofOrigin
}
