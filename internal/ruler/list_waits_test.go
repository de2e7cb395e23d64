package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// withVacantHolders runs a test in which all holders reply, but while a part fails too few have a replica that has caught up.
func withVacantHolders(t *testing.T, test func(t *testing.T, w *world, part string, confirmsAList func() bool)) {
	for _, part := range []string{"all replicas", "catching up"} {
		t.Run(part, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.load(`{name: g, `+highLoad, 0)
				w.runTo(30)
				test(t, w, part, func() bool {
					began, s := time.Now(), w.nodes[0].scheduler
					statuses := s.Status(t.Context(), w.RuleGroups(""))
					s.Confirm(t.Context(), statuses, began)
					return statuses[0].Confirmed
				})
			})
		})
	}
}

// This is promise Q2.
func TestAListWhoseHoldersHaveLongLackedReplicasIsMarkedInTime(t *testing.T) {
	withVacantHolders(t, func(t *testing.T, w *world, part string, confirmsAList func() bool) {
		w.fail(part, true)
		w.runTo(90)
		began := time.Now()
		require.False(t, confirmsAList())
		assert.LessOrEqual(t, time.Since(began), time.Second, "the marked list is late")
	})
}

// This is promise Q1. They have lacked their replicas once before, for a minute.
func TestAListWaitsForHoldersThatHaveOnlyJustLostTheirReplicas(t *testing.T) {
	withVacantHolders(t, func(t *testing.T, w *world, part string, confirmsAList func() bool) {
		w.fail(part, true)
		w.runTo(90)
		w.fail(part, false)
		w.runTo(100)
		w.fail(part, true)
		time.AfterFunc(3*time.Second, func() { w.fail(part, false) })
		w.runTo(101)
		assert.True(t, confirmsAList())
	})
}
