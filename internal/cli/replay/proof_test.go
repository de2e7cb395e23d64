package replay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/rules"
)

var everyMinute = Member{Group: Group{Group: &rules.Group{Name: "g", Interval: time.Minute}}}

func TestASpanHasTheFirstWindowOfEachGroup(t *testing.T) {
	from := func(progress groupProgress) int64 {
		return (&Mending{groups: map[[2]string]groupProgress{{"", "g"}: progress}}).provisionalFrom(everyMinute)
	}
	require.EqualValues(t, 110_001, from(groupProgress{ProvisionalFrom: 170_000, Last: 290_000}), "another group may begin at 120 s")
	require.EqualValues(t, 200_000, from(groupProgress{ProvisionalFrom: 200_000, Last: 290_000}), "nothing before an edit is touched")
}

func TestABackupsValueIsComparedExactly(t *testing.T) {
	backedUp, evaluated := place{"m", 60_000}, place{"m", 120_000}
	s := stretch{
		p:      &provisional{rules: []Member{everyMinute}},
		stored: points{backedUp: 1.8e9, evaluated: 0.3},
		wanted: points{evaluated: 0.30000000000000004},
		backup: points{backedUp: 1.8e9 + 1},
	}
	require.NoError(t, s.wantOnlyProven())
	require.Equal(t, map[place]bool{backedUp: true}, s.differing())
}

func TestARightRecordOfLostInputDoesNotKeepItsSeriesFromBeingMended(t *testing.T) {
	if knownbug.Open(t, "T1348", "the wrong record stays") {
		return
	}
	sealed, wrong := place{"m", 60_000}, place{"m", 120_000}
	s := stretch{
		p:      &provisional{rules: []Member{everyMinute}, proof: proof{reproduced: map[string]bool{}}},
		ruled:  map[string]bool{"m": true},
		stored: points{sealed: 120, wrong: 81},
		wanted: points{sealed: 110, wrong: 81},
	}
	s.noteReproduced()
	s.wanted, s.backup = points{sealed: 120, wrong: 120}, points{sealed: 120}
	require.NoError(t, s.wantOnlyProven(), "the wrong record stays")
	require.Equal(t, points{sealed: 120, wrong: 120}, s.wanted)
}
