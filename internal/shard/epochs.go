package shard

import "slices"

// Two copies of a log can hold the same elections at the same indexes, so terms do not tell them apart. But a copy is run by other
// processes. So each process logs a random number, its epoch, before the first entry that it proposes.

// keptEpochs bounds what a snapshot and a head remember.
const keptEpochs = 128

// Epochs has, for each of a log's latest epochs in order, its number and then the index of its entry. It never changes.
type Epochs []uint64

// With returns the epochs after an entry. One that repeats the last does nothing.
func (e Epochs) With(epoch, index uint64) Epochs {
	if len(e) >= 2 && e[len(e)-2] == epoch {
		return e
	}
	return append(slices.Clip(e[max(0, len(e)-2*(keptEpochs-1)):]), epoch, index)
}

// at returns the epoch of an entry, or 0 if it is before the first that is remembered.
func (e Epochs) at(index uint64) uint64 {
	for i := len(e) - 2; i >= 0; i -= 2 {
		if e[i+1] <= index {
			return e[i]
		}
	}
	return 0
}

// agreeAt reports whether two logs are known to have an entry from the same process.
func (e Epochs) agreeAt(other Epochs, index uint64) bool {
	return e.at(index) != 0 && e.at(index) == other.at(index)
}

// HasEpochs reports whether the list was written at cluster version 11 or later.
func (l *SavedList) HasEpochs() bool { return len(l.header.GetEpochs()) > 0 }
