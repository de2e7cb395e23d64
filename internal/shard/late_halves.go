package shard

import (
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/shard/pair"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// lateHalves has, by serial number, those halves of pairs in memory that have had a point behind the watermark.
// See journal/a-late-half.md.
type lateHalves map[uint64]pair.Late

// note records a write whose oldest point is at minT, which is behind its Passed.
func (l lateHalves) note(rec seriestable.Record, from *Origin, minT int64) {
	if rec.ID.IsHalf() {
		serial := rec.Key.Serial()
		l[serial] = l[serial].With(pair.Delay{From: minT, Until: from.Passed})
	}
}

// Late says for which of a rule's windows stored series i came too late. It is empty unless the selection is ForRule.
func (set *Set) Late(i int) pair.Late {
	if !set.f.sel.ForRule {
		return nil
	}
	l := set.latest(i)
	sh := set.f.shards[l.part].Shard
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.lateHalves[l.key.Serial()]
}

// appendLateHalves adds nothing if there are none, as before cluster version 9.
func (c *snapshot) appendLateHalves(b []byte) []byte {
	for i := 0; i < len(c.series) && len(c.lateHalves) > 0; i++ {
		serial := c.series[i].Key.Serial()
		if l, ok := c.lateHalves[serial]; ok && !c.series[i].evicting {
			b = l.Append(codec.AppendUvarints(b, serial))
		}
	}
	return b
}

func (l lateHalves) read(r *codec.Reader) {
	for r.Err() == nil && r.Len() > 0 {
		serial := r.Uvarint()
		l[serial] = pair.ReadLate(r)
	}
}
