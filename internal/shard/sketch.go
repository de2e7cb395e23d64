package shard

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

const sketchSize = 256

// A Sketch is the smallest hashes of a set, in order. Sketches of several sets tell how much those overlap.
type Sketch []uint32

func (s *Sketch) add(member []byte) {
	hash := uint32(xxh3.Hash(member))
	if len(*s) == sketchSize && hash >= (*s)[sketchSize-1] {
		return
	}
	if i, found := slices.BinarySearch(*s, hash); !found {
		*s = slices.Insert((*s)[:min(len(*s), sketchSize-1)], i, hash)
	}
}

// Distinct estimates the size of the union of some sets, as a part of the sum of their sizes.
// It is exact if they are small, or the same, or have nothing in common.
func Distinct(samples []Sketch) float64 {
	known := uint32(math.MaxUint32) // no sketch lacks a hash up to this
	for _, s := range samples {
		if len(s) >= sketchSize {
			known = min(known, s[len(s)-1])
		}
	}
	hashes := slices.DeleteFunc(slices.Concat(samples...), func(hash uint32) bool { return hash > known })
	if len(hashes) == 0 {
		return 1
	}
	slices.Sort(hashes)
	all := len(hashes)
	return float64(len(slices.Compact(hashes))) / float64(all)
}
