package model

import (
	"bytes"
	"slices"
	"strconv"
)

// A Rival numbers a second writer of a series. Its points are stored apart, as a half behind all the others. 0 is none.
type Rival uint16

const (
	// RivalPrefix begins the HalfLabel of a Rival, and its number follows.
	RivalPrefix = "second-writer-"
	// Two writers of a series get one number once in mostRivals times, and then share a half.
	mostRivals = 1<<14 - 1
	rivalShift = 18
	// rivalBits are all set in the rank of a Rival's half, and the number is in the rest. So a reader knows such a half
	// by its ID, and a leader can name it without the series' labels.
	rivalBits = rankBits &^ (mostRivals << rivalShift)
)

// RivalOf returns the number that a series gives the writer with some hash.
func (id SeriesID) RivalOf(writer uint32) Rival {
	return Rival(1 + (uint64(writer)+id.Rank()>>rivalShift)%mostRivals)
}

// IsRival reports whether the series is the half of a Rival.
func (id SeriesID) IsRival() bool { return id.Hi&(rivalBits|halfBit) == rivalBits|halfBit }

// OfRival returns the ID of a Rival's half of the series, or for 0 the series' own.
func (id SeriesID) OfRival(r Rival) SeriesID {
	if r == 0 {
		return id
	}
	pair := id.Pair()
	half := SeriesID{Hi: pair.hi | rivalBits | halfBit | uint64(r)<<rivalShift}
	half.Lo = pair.lo ^ half.scrambledRank()
	return half
}

// OfRival returns the labels that go with SeriesID.OfRival. It does not change l.
func (l Labels) OfRival(r Rival) Labels {
	if r == 0 || l == nil {
		return l
	}
	return AppendLabel(slices.Clip(l.WithoutHalf()), HalfLabel, RivalPrefix+strconv.Itoa(int(r)))
}

// rivalIn returns the Rival that the value of a HalfLabel names, or 0.
func rivalIn(half []byte) Rival {
	digits, ok := bytes.CutPrefix(half, []byte(RivalPrefix))
	if !ok {
		return 0
	}
	if n, err := strconv.ParseUint(string(digits), 10, 16); err == nil && n <= mostRivals && digits[0] != '0' {
		return Rival(n)
	}
	return 0
}
