package model

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// A RunHasher gives the IDs that its Hasher does, more quickly if series come by target. Finding and hashing the labels that
// name the target costs more than hashing all the bytes, so it remembers where the last series had them.
//
// It keeps part of the labels that it is given, which must not change while it is used.
type RunHasher struct {
	Hasher
	// tail has an earlier series' labels from the first that names its target on, of which the last ends at span. target is their
	// hash. No other label of it shows in an ID.
	tail   Labels
	span   int
	target uint64
}

// ID hashes a label set.
func (h *RunHasher) ID(l Labels) SeriesID {
	first, end := -1, 0 // of the labels that name the target
	target := h.seed
	for at := 0; at < len(l); {
		valueAt := at + 2 + int(l[at])
		if valueAt > len(l) || l[at]|l[valueAt-1] >= 0x80 || valueAt+int(l[valueAt-1]) > len(l) {
			return h.Hasher.ID(l)
		}
		next := valueAt + int(l[valueAt-1])
		switch string(l[at+1 : valueAt-1]) {
		case hostLabel, instanceLabel, podLabel:
			if first < 0 && h.span > 0 && bytes.HasPrefix(l[at:], h.tail[:h.span]) {
				first, end, target = at, at+h.span, h.target
				if next = end; bytes.Equal(l[end:], h.tail[h.span:]) {
					next = len(l)
				}
				break
			}
			if first < 0 {
				first = at
			}
			end, target = next, xxh3.HashSeed(l[valueAt:next], target)
		case TemporalityLabel, HalfLabel:
			return h.Hasher.ID(l)
		}
		at = next
	}
	sum := xxh3.Hash128Seed(l, h.seed)
	id := SeriesID{Hi: sum.Hi &^ (halfBit | deltaBit), Lo: sum.Lo}
	if first >= 0 {
		id.Hi = id.Hi&^targetBits | target&targetBits
		h.tail, h.span, h.target = l[first:], end-first, target
	}
	return id
}
