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

// A forgotten series stays in memory while last-hour queries still want it, because
// finding it there is twenty times faster than in an archive. But only a few may: a
// quarter as many as the shard knows, and some for shards that know hardly any.
const (
	lingerTime   = 75 * time.Minute
	lingerShare  = 4
	lingerAnyway = 64
)

// chooseLeaving decides which forgotten series are archived now. When too many would
// linger, the tenants with the most lose theirs, and the others notice nothing.
func (c *checkpoint) chooseLeaving() {
	before := seconds(c.clock - lingerTime.Milliseconds())
	lingering := map[uint32][]*member{}
	room := lingerAnyway * lingerShare
	for i := range c.members {
		m := &c.members[i]
		m.leaving = m.Forgotten && m.At < before
		if !m.Forgotten {
			room++
		} else if !m.leaving {
			lingering[m.Tenant] = append(lingering[m.Tenant], m)
		}
	}
	room /= lingerShare
	for _, members := range slices.SortedFunc(maps.Values(lingering), func(a, b []*member) int {
		return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a[0].Tenant, b[0].Tenant))
	}) {
		room -= len(members)
		for _, m := range members {
			m.leaving = room < 0
		}
	}
}

// seriesPerArchive bounds the postings that are held in memory while a file is written.
const seriesPerArchive = 64 << 10

func (c *checkpoint) writeArchives(members []*member) error {
	var leaving []*member
	for _, m := range members {
		if m.leaving && m.Life != seriestable.Unborn() {
			leaving = append(leaving, m)
		}
	}
	source := labelSource{checkpoint: c}
	defer source.close()
	for some := range slices.Chunk(leaving, seriesPerArchive) {
		err := c.add(archives, func(t *table.Writer) error {
			w := diskindex.NewWriter(t)
			for _, m := range some {
				w.Add(m.Tenant, diskindex.Series{Key: m.Key, ID: m.ID, Life: m.Life, Labels: source.labels(m)})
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

func (c *checkpoint) evict() {
	sh := c.sh
	var slots []uint32
	serials := map[uint32][]uint64{}
	for i := range c.members {
		if m := &c.members[i]; m.leaving {
			slots, serials[m.Tenant] = append(slots, m.slot), append(serials[m.Tenant], m.Key.Serial())
		}
	}
	for some := range slices.Chunk(slots, stride) {
		sh.mu.Lock()
		for _, slot := range some {
			sh.roster.Remove(slot)
		}
		sh.mu.Unlock()
	}
	if len(slots) > 0 {
		sh.mu.Lock()
		sh.roster.Shrink()
		sh.mu.Unlock()
	}
	for number, gone := range serials {
		c.tenants[number].index.Remove(sh.partition, func(key seriestable.Key) bool {
			_, found := slices.BinarySearch(gone, key.Serial())
			return found
		})
	}
}
