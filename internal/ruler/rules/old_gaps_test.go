package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

func TestAHoleIsRememberedThoughAnotherFollowsADayLater(t *testing.T) {
	if knownbug.Open(t, "W45", "a false page") {
		return
	}
	g, err := Parse([]byte(`{name: g, rules: [{record: holed, expr: costly}, {alert: Gone, expr: 'absent_over_time(holed[1m] offset 27h)'}]}`))
	require.NoError(t, err)
	state := &rulestate.Group{ID: 1}
	w := NewWindow(g, state, NewGraph(map[uint64]Flow{1: g.Flow()}), External{})
	for _, hole := range []time.Duration{time.Hour, 26 * time.Hour} {
		state.Next = hole.Milliseconds()
		w.noteGap(g.Rules[0], state.Next-1)
	}
	state.Next = (28 * time.Hour).Milliseconds()
	_, shown := w.checkOldGaps(g.Rules[1])
	assert.Error(t, shown, "a false page: the first hole is judged")
}
