package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATenantIsOnTimeUntilAWriteIsLate(t *testing.T) {
	hold := func(kind Kind, age int64) func(*rig, Terms) {
		return func(r *rig, a Terms) {
			r.beats[1].Holds = []Hold{{Terms: a, Kind: kind, From: r.now - age, To: r.now, Seen: r.now, Until: r.now + minute}}
		}
	}
	for name, c := range map[string]struct {
		happen func(*rig, Terms)
		onTime bool
	}{
		"a node is lost":                {func(*rig, Terms) {}, true},
		"a write is just in time":       {func(r *rig, a Terms) { r.state.NoteOldest("a", r.now-a.Lateness+1, false) }, true},
		"a write is late":               {func(r *rig, a Terms) { r.state.NoteOldest("a", r.now-a.Lateness, false) }, false},
		"another tenant's is":           {func(r *rig, _ Terms) { r.state.NoteOldest("b", 0, false) }, true},
		"a retry is just in time":       {hold(Backlog, 14*second), true},
		"another partition's is late":   {hold(Backlog, 15*second), false},
		"one may be stored, unanswered": {hold(InFlight, 15*second), false},
		"the lateness has been longer": {func(r *rig, a Terms) {
			r.hosts[0].Lateness = minute
			r.pass(5 * second)
			r.hosts[0].Lateness = a.Lateness
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r, a := newRig(t), usual("a")
			r.state.version = versionReadingAhead
			r.add(a, "eu", 1)
			r.pass(minute)
			r.lose(0)
			r.pass(20 * second)
			read := r.outlook(a)
			c.happen(r, a)
			r.pass(20 * second)
			restored, err := Restore(r.state.Snapshot())
			require.NoError(t, err)
			require.Equal(t, c.onTime, new(restored.Outlook(a)).IsOnTimeSince(read.Limit))
		})
	}
}

func TestNoTenantIsKnownToBeOnTimeBeforeAnUpgradeIsFinalized(t *testing.T) {
	r := newRig(t)
	r.pass(minute)
	before := r.state.Snapshot()
	r.state.NoteOldest("a", 0, false)
	require.Zero(t, r.outlook(usual("a")).OnTimeSince)
	require.Equal(t, before, r.state.Snapshot())
}
