package intake_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
)

const teamDeletedAt = 5

// deleteTeam has every partition delete the tenant "team". The intake's catalog does not hear of that.
func (c *cluster) deleteTeam() {
	for p := range c.leaders {
		require.NoError(c.t, c.leader(model.Partition(p)).DeleteTenant(c.t.Context(), "team", teamDeletedAt))
	}
}

// useTheNameAgain puts a later tenant called "team" into the catalog.
func (c *cluster) useTheNameAgain() {
	c.change(func() {
		later := *c.tenants["team"]
		later.Generation = teamDeletedAt
		c.tenants["team"] = &later
		c.version.Store(teamDeletedAt + 1)
	})
}

func TestBeforeFinalizingAWriteThatIsTriedAgainDoesNotReachALaterTenant(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.unfinalized.Store(true)
		c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
		c.deleteTeam()
		time.AfterFunc(1100*time.Millisecond, c.useTheNameAgain)
		c.post("team", hosts("up", 0, 60, time.Now(), 2)).is(t, 503, "has been deleted")
		require.Empty(t, c.stored("team"))

		c.post("team", hosts("up", 0, 60, time.Now(), 3)).is(t, 204, "")
		c.expect("team", 60, 3)
	})
}

// The batch has its labels and is on its way to the leader, where the intake can no longer stop it.
func TestBeforeFinalizingAWriteOnItsWayDoesNotReachALaterTenant(t *testing.T) {
	if knownbug.Open(t, "P11", "the later tenant has the earlier one's point") {
		return
	}
	simulate(t, func(t *testing.T, c *cluster) {
		c.unfinalized.Store(true)
		c.change(func() {
			for p := range c.leaders {
				c.leaders[p] = 2
			}
		})
		time.Sleep(5 * time.Second)
		c.post("team", hosts("up", 0, 1, time.Now(), 1)).is(t, 204, "")
		c.nodes[1].delay.Store(int64(400 * time.Millisecond))
		time.AfterFunc(600*time.Millisecond, func() {
			c.deleteTeam()
			c.useTheNameAgain()
		})
		r := c.post("team", hosts("new", 0, 1, time.Now(), 2))
		require.Empty(t, c.stored("team"), "the later tenant has the earlier one's point, whose write got %d", r.Code)
	})
}

func TestBeforeFinalizingADeltaThatDoesNotCountIsRefused(t *testing.T) {
	if knownbug.Open(t, "Y9", "a delta that does not count was acknowledged") {
		return
	}
	simulate(t, func(t *testing.T, c *cluster) {
		c.unfinalized.Store(true)
		at := time.Now()
		c.post("team", deltas(0, 1, at, 1)).is(t, 204, "")
		r := c.post("team", deltas(0, 1, at, 2))
		c.expect("team", 1, 1)
		require.Equal(t, http.StatusBadRequest, r.Code, "a delta that does not count was acknowledged")
	})
}
