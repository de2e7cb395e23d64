package rules

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// windowWithHoles returns one whose first rule was set aside at some times, and whose second reads that 27 hours later.
func windowWithHoles(t *testing.T, holes ...time.Duration) *Window {
	g, err := Parse([]byte(`{name: g, interval: 1m, rules: [{record: holed, expr: costly}, {alert: Gone, expr: 'absent_over_time(holed[1m] offset 27h)'}]}`))
	require.NoError(t, err)
	w := NewWindow(g, &rulestate.Group{ID: 1}, NewGraph(map[uint64]Flow{1: g.Flow()}), External{}, Owe)
	for _, hole := range holes {
		w.state.Next = hole.Milliseconds()
		w.noteGap(g.Rules[0], w.state.Next-1)
	}
	return w
}

func (w *Window) readsGapAt(at time.Duration) bool {
	w.state.Next = at.Milliseconds()
	suspended, _ := w.checkInputs(w.group.Rules[1])
	_, shown := w.checkOldGaps(w.group.Rules[1])
	return suspended || shown != nil
}

func TestAHoleIsRememberedThoughAnotherFollowsADayLater(t *testing.T) {
	w := windowWithHoles(t, time.Hour, 26*time.Hour)
	assert.True(t, w.readsGapAt(28*time.Hour), "a false page: the first hole is judged")
	assert.False(t, w.readsGapAt(40*time.Hour), "a missed page: the time between the holes is not judged")
	assert.True(t, w.readsGapAt(53*time.Hour), "a false page: the second hole is judged")

	gaps := map[rulestate.RuleKey]rulestate.Gap{w.group.Rules[0].Key: w.gaps[w.group.Rules[0]]}
	assert.Len(t, w.out.graph.ShortOutputs(1, gaps), 2, "other groups learn of both")
	assert.Len(t, w.out.graph.DroppedGaps(1, gaps), 2, "the catalog is handed both")
}

// After a recovery of the catalog, a group evaluates windows from before a gap that it has taken back.
func TestAHoleIsRememberedThoughAnEarlierOneIsNotedAfterIt(t *testing.T) {
	w := windowWithHoles(t, 5*time.Hour, time.Hour)
	assert.True(t, w.readsGapAt(28*time.Hour), "a false page: the earlier hole is judged")
	assert.True(t, w.readsGapAt(32*time.Hour), "a false page: the later hole is judged")
}

func TestTheOldestHolesAreJoinedAndNoneIsForgotten(t *testing.T) {
	var holes []time.Duration
	for i := range 3 * maxEarlierGaps {
		holes = append(holes, time.Duration(1+25*i)*time.Hour)
	}
	w := windowWithHoles(t, holes...)
	assert.Len(t, w.gaps[w.group.Rules[0]].Earlier, maxEarlierGaps)
	for i, hole := range holes {
		assert.True(t, w.readsGapAt(hole+27*time.Hour), "a false page for hole %d", i)
		assert.Equal(t, i < len(holes)-maxEarlierGaps-1, w.readsGapAt(hole+39*time.Hour), "after hole %d", i)
	}
}

// Series are left out once a day. If the group has been edited meanwhile, it may have had any interval between two holes.
func TestASeriesCanBeWholeInJoinedHolesUnlessTheGroupWasEdited(t *testing.T) {
	for _, edited := range []bool{false, true} {
		w := windowWithHoles(t)
		r := w.group.Rules[0]
		for day := range 2 * maxEarlierGaps {
			if edited && day == 3 {
				w.state.Revision++
			}
			w.state.Next += (25 * time.Hour).Milliseconds()
			w.noteGap(r, w.state.Next)
		}
		assert.Equal(t, !edited, w.ownOutput(r, w.gaps[r].Earlier[0]).onlyLacksSeries(), "edited: %v", edited)
	}
}

// The group may have had any interval between the first two holes.
func TestAGapIsNotExtendedAcrossWindowsOfAnotherRevision(t *testing.T) {
	w := windowWithHoles(t, time.Hour)
	r := w.group.Rules[0]
	for _, minute := range []int64{90, 91} {
		w.state.Revision++
		w.state.Next = minute * time.Minute.Milliseconds()
		w.noteGap(r, w.state.Next)
	}
	var minutes []int64
	for _, gap := range slices.Collect(w.gaps[r].All) {
		minutes = append(minutes, gap.From/time.Minute.Milliseconds(), gap.To/time.Minute.Milliseconds())
	}
	assert.Equal(t, []int64{60, 60, 90, 91}, minutes)
}
