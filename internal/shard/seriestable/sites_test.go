package seriestable

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/model"
)

func TestADeltaIsNotSharedBecauseItsSiteIsFoundOrMoves(t *testing.T) {
	sources := map[rune]string{'c': "lb", 'a': "lb from 192.0.2.1", 'b': "lb from site=b", 'o': "other"}
	for writes, shared := range map[string]bool{"caaaaa": false, "aaaaacaaaa": false, "aaabbb": false, "abab": true, "ao": true} {
		rec := NewRecord(0, model.SeriesID{Hi: math.MaxUint64}, 0)
		for i, source := range writes {
			rec.NoteAmongSites(model.SourceID(sources[source]), uint32(i))
		}
		assert.Equal(t, shared, rec.Shared(), writes)
	}
}
