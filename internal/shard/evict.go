package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A forgotten series lingers in memory for as long as last-hour queries select it, because
// finding it there is twenty times faster than finding it on disk. Lingering series are
// limited to a quarter of the shard's known series, plus a few for very small shards.
const (
	lingerTime   = 75 * time.Minute
	lingerShare  = 4
	lingerAnyway = 64
)

// chooseEvictions decides which forgotten series are evicted now. When too many would
// linger, the tenants with the most lose theirs, and the others notice nothing.
func (c *snapshot) chooseEvictions() {
	before := seconds(c.clock - lingerTime.Milliseconds())
	lingering := map[uint32][]*capturedSeries{}
	room := lingerAnyway * lingerShare
	for i := range c.series {
		m := &c.series[i]
		m.evicting = m.Forgotten() && (m.At < before || m.IsHistory())
		if !m.Forgotten() {
			room++
		} else if !m.evicting {
			lingering[m.Tenant] = append(lingering[m.Tenant], m)
		}
	}
	room /= lingerShare
	for _, captured := range slices.SortedFunc(maps.Values(lingering), func(a, b []*capturedSeries) int {
		return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a[0].Tenant, b[0].Tenant))
	}) {
		room -= len(captured)
		for _, m := range captured {
			m.evicting = room < 0
		}
	}
}

// An index file ends at seriesPerIndexFile, or sooner if the postings that must be held for it are too large.
const seriesPerIndexFile = 64 << 10

func (c *snapshot) writeIndexFiles(captured []*capturedSeries) error {
	var evicting []*capturedSeries
	for _, m := range captured {
		if m.evicting && m.Lifetime != seriestable.EmptyLifetime() {
			evicting = append(evicting, m)
		}
	}
	source := labelSource{snapshot: c}
	defer source.close()
	for len(evicting) > 0 {
		err := c.add(indexFiles, func(t *table.Writer) error {
			w := diskindex.NewWriter(t)
			for n := 0; n < seriesPerIndexFile && len(evicting) > 0 && !w.Full(); n++ {
				m := evicting[0]
				evicting = evicting[1:]
				w.Add(m.Tenant, diskindex.Series{Key: m.Key, ID: m.ID, Lifetime: m.Lifetime, Labels: source.labels(m)})
			}
			w.Flush()
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *snapshot) evict() {
	sh := c.sh
	var slots []uint32
	serials := map[uint32][]uint64{}
	for i := range c.series {
		if m := &c.series[i]; m.evicting {
			slots, serials[m.Tenant] = append(slots, m.slot), append(serials[m.Tenant], m.Key.Serial())
		}
	}
	for some := range slices.Chunk(slots, seriesPerLock) {
		sh.changing(func() {
			for _, slot := range some {
				rec := sh.table.Get(slot)
				if rec.IsHistory() {
					sh.forgottenHistory.Add(-1)
				}
				delete(sh.lateHalves, rec.Key.Serial())
				sh.table.Remove(slot)
			}
		})
	}
	if len(slots) > 0 {
		sh.changing(func() {
			sh.table.Shrink()
		})
	}
	for number, gone := range serials {
		c.tenants[number].index.Remove(sh.partition, func(key seriestable.Key) bool {
			_, found := slices.BinarySearch(gone, key.Serial())
			return found
		})
	}
}
