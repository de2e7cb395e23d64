package decode

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// Spellings remembers the names that a node's translated series were last sent with. It has one slot for each hash, so a
// series may be forgotten. The zero value is empty, takes no memory until it is used, and is safe for concurrent use.
type Spellings struct {
	once sync.Once
	// Each slot has half of a series' hash, above half of its spelling.
	slots []atomic.Uint64
}

// swap notes a series' spelling, and reports whether it had another.
func (s *Spellings) swap(series, spelling uint64) (changed bool) {
	const slots = 1 << 20
	s.once.Do(func() { s.slots = make([]atomic.Uint64, slots) })
	slot, entry := &s.slots[series%slots], series>>32<<32|spelling>>32
	old := slot.Load()
	if old != entry {
		slot.Store(entry)
	}
	return old != entry && old>>32 == entry>>32
}

// noteSpelling warns if a series was last sent with other names. That is no error, since its program may have
// renamed it. Two that take turns are warned of each time.
func (b *Builder) noteSpelling(own []pair, labels, spelling uint64) {
	t := &b.rules.Translation
	if t.Recent != nil && t.Recent.swap(xxh3.HashStringSeed(t.Tenant, labels), spelling) && b.Respelt == "" {
		b.Respelt = fmt.Sprintf("series %s was last sent with other names or another unit, and otlp_translation_strategy "+
			"makes one series of both; if they measure different things, rename one", describe(own))
	}
}

// noteHidden warns if a series was last sent by a resource that differs only in values which its point hides.
func (b *Builder) noteHidden(own []pair, labels, hidden uint64) {
	t := &b.rules.Translation
	// The complement leaves the series' own slot to noteSpelling.
	if t.Recent != nil && t.Recent.swap(xxh3.HashStringSeed(t.Tenant, ^labels), hidden) && b.Respelt == "" {
		b.Respelt = fmt.Sprintf("series %s was last sent by another resource, and an attribute of its point hides the label that "+
			"tells the two apart; if both are running, set otlp_exact_labels=true for this tenant", describe(own))
	}
}
