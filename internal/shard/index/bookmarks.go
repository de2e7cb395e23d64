package index

import (
	"sort"

	"github.com/harborlight/tidemark/internal/shard/arena"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// A bookmark is a place from which a long list can be read: where a run begins, and what the list had stored then.
// So a search among the newest series, or the newest values of a name, reads only the ends of lists.
// The zero bookmark is a list's beginning.
type bookmark struct {
	number uint32
	stored arena.Buffer
}

// bytesPerBookmark allows for slices that have grown to twice what they hold.
const bytesPerBookmark = 2 * 16

func (e *version) addToList(pool *slab.Pool, id, n uint32) {
	l := &e.pairs[id].list
	if !l.add(pool, &e.lists, n) {
		return
	}
	if e.bookmarks == nil {
		e.bookmarks = map[uint32][]bookmark{}
	}
	e.bookmarks[id] = append(e.bookmarks[id], bookmark{n, l.stored})
	e.bookmarkCount++
}

// readRuns appends the runs of a pair's list from a number on.
func (s *Search) readRuns(dst []run, id, from uint32) []run {
	v := s.view
	var l list
	var mark bookmark
	v.reading(func() {
		if l = v.pairs[id].list; l.last < from {
			l = list{}
		} else if from > 0 {
			marks := v.bookmarks[id]
			if passed := sort.Search(len(marks), func(i int) bool { return marks[i].number > from }); passed > 0 {
				mark = marks[passed-1]
			}
		}
		s.text = v.lists.ReadSince(s.text[:0], mark.stored, l.stored)
	})
	known := len(dst)
	dst = appendRuns(dst, mark, s.text, l.more)
	return dst[:known+len(dropBefore(dst[known:], from))]
}
