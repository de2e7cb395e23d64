package heartbeat

import (
	"bytes"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// lookalikes tells machines of one name apart by labels that it does not know, such as an agent's external labels.
// Their requests begin with the same metric and job, and differ in a machine's label: one that no series under that
// name has been seen to lack, or that is on `up`, which has only its target's. It is safe for concurrent use.
//
// A slot has 32 bits of its key, and a value. One that is overwritten costs a comparison, and one a minute is enough.
type lookalikes [1 << 17]atomic.Uint64

// differs notes a request, and reports whether an earlier one like it was another machine's.
func (l *lookalikes) differs(sample []model.Labels, names *machineNames, id watermark.Identity, seed uint64) bool {
	machine := xxh3.HashStringSeed("machine", seed+uint64(names.number()))
	var present nameSet
	for name := range commonLabels(sample) {
		present |= setOf(name)
	}
	everywhere, hasHost := l.intersect(machine, present), names.hasHost()
	// Requests are compared only if the same labels counted in both.
	kind := xxh3.HashSeed(sample[0].Get("job"), xxh3.HashSeed(sample[0].Get("__name__"), machine+uint64(everywhere)))
	hasUp := slices.ContainsFunc(sample, func(s model.Labels) bool { return string(s.Get("__name__")) == "up" })
	var own uint64
	if !hasHost {
		own = xxh3.Hash(sample[0].Get("instance")) // Each port may be forwarded to another machine.
		if hasUp {
			everywhere = present
		}
	}
	otherNode := false
	for name, label := range commonLabels(sample) {
		if setOf(name)&^everywhere != 0 || (hasHost && string(name) == "pod") {
			continue
		}
		own = xxh3.HashSeed(label, own)
		if string(name) == "node" { // It names a machine, whatever the metric and the job.
			otherNode = l.swap(xxh3.HashSeed(name, machine), uint32(xxh3.Hash(label)))
		}
	}
	otherLabels := l.swap(kind, uint32(own))
	if hasHost { // A host's name is doubted only if it has several targets, as a relay's has.
		otherTarget := l.swap(xxh3.HashStringSeed("target", kind), id.Host())
		otherLabels = otherLabels && (otherTarget || id.Host() == watermark.SeveralHosts)
	}
	// The first difference may be within a host's first scrape, whose other series have yet to come.
	return (otherNode || otherLabels) && (hasUp || l.mark(xxh3.HashStringSeed("differed", machine)))
}

// commonLabels yields the name and the encoding of each label that all the series share, but for metric, job and instance.
func commonLabels(sample []model.Labels) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, label []byte) bool) {
		for rest := sample[0]; len(rest) > 0; {
			name, _, next, ok := rest.Next()
			if !ok {
				return
			}
			label := rest[:len(rest)-len(next)]
			rest = next
			switch string(name) {
			case "__name__", "job", "instance":
				continue
			}
			lacks := func(other model.Labels) bool { return !bytes.Contains(other, label) }
			if !slices.ContainsFunc(sample[1:], lacks) && !yield(name, label) {
				return
			}
		}
	}
}

// A nameSet is a Bloom filter of labels' names. Its mistakes make a label a machine's, so they await and do not page.
type nameSet uint32

func setOf(name []byte) nameSet {
	h := xxh3.Hash(name)
	return 1<<(h%32) | 1<<(h>>8%32) | 1<<(h>>16%32)
}

// intersect returns the names that have been in every set given for a key.
func (l *lookalikes) intersect(key uint64, names nameSet) nameSet {
	slot := &l[key%uint64(len(l))]
	for {
		last, next := slot.Load(), key>>32<<32|uint64(names)
		if last>>32 == key>>32 {
			next &= last
		}
		if next == last || slot.CompareAndSwap(last, next) {
			return nameSet(next)
		}
	}
}

// mark remembers a key, and reports whether it was known.
func (l *lookalikes) mark(key uint64) bool { return l[key%uint64(len(l))].Swap(key) == key }

func (l *lookalikes) isMarked(key uint64) bool { return l[key%uint64(len(l))].Load() == key }

// get returns the value that replace has remembered for a key, or zero.
func (l *lookalikes) get(key uint64) uint32 {
	if slot := l[key%uint64(len(l))].Load(); slot>>32 == key>>32 {
		return uint32(slot)
	}
	return 0
}

// replace remembers a value for a key, and returns the one before, or zero.
func (l *lookalikes) replace(key uint64, value uint32) uint32 {
	if last := l[key%uint64(len(l))].Swap(key>>32<<32 | uint64(value)); last>>32 == key>>32 {
		return uint32(last)
	}
	return 0
}

// swap remembers a value for a kind of request, and reports whether it is known to have had another.
func (l *lookalikes) swap(kind uint64, value uint32) (changed bool) {
	slot := kind>>32<<32 | uint64(value)
	last := l[kind%uint64(len(l))].Swap(slot)
	return last>>32 == slot>>32 && last != slot
}
