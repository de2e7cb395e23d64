package intake_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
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

// earlierRelease is how a node of 0.1.0 answers a leader's question.
const earlierRelease = "node 1 does not serve forward.generation, or is still starting"

// beginUnfinalized has the second node lead everything, and gives the tenant "team" a point.
func (c *cluster) beginUnfinalized() {
	c.unfinalized.Store(true)
	c.leadAll(2)
	time.Sleep(5 * time.Second)
	c.post("team", hosts("up", 0, 1, time.Now(), 1)).is(c.t, 204, "")
}

// The batch has its labels and is on its way to the leader, where the intake can no longer stop it.
func requireAWriteOnItsWayMissesTheLaterTenant(t *testing.T, c *cluster) {
	c.beginUnfinalized()
	c.nodes[1].delay.Store(int64(400 * time.Millisecond))
	time.AfterFunc(600*time.Millisecond, func() {
		c.deleteTeam()
		c.useTheNameAgain()
	})
	r := c.post("team", hosts("new", 0, 1, time.Now(), 2))
	require.Empty(t, c.stored("team"), "the later tenant has the earlier one's point, whose write got %d", r.Code)
	r.is(t, 503, "has been deleted")
}

func TestBeforeFinalizingAWriteOnItsWayDoesNotReachALaterTenant(t *testing.T) {
	simulate(t, requireAWriteOnItsWayMissesTheLaterTenant)
}

func TestAWriteOnItsWayFromAnEarlierReleaseDoesNotReachALaterTenant(t *testing.T) {
	if knownbug.Open(t, "P11", "the later tenant has the earlier one's point") {
		return
	}
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes[0].refusal.Store(new(earlierRelease))
		requireAWriteOnItsWayMissesTheLaterTenant(t, c)
	})
}

// A node that is still starting answers the leader's question in the same words as an earlier release.
func TestBeforeFinalizingAWriteWhoseIntakeHasRestartedDoesNotReachALaterTenant(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.beginUnfinalized()
		c.nodes[1].delay.Store(int64(400 * time.Millisecond))
		time.AfterFunc(600*time.Millisecond, func() {
			c.deleteTeam()
			c.useTheNameAgain()
			c.nodes[0].refusal.Store(new(earlierRelease))
			c.nodes[0].restarted.Store(true)
		})
		c.post("team", hosts("new", 0, 1, time.Now(), 2))
		require.Empty(t, c.stored("team"))
	})
}

// A deletion in one partition has the leader ask about the message. The answer to that is the last that the intake gives
// before it restarts, and is still on its way when the leader's other partitions hear from the starting node.
func TestBeforeFinalizingALateAnswerOfAnIntakeThatHasRestartedLetsNoWriteReachALaterTenant(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.beginUnfinalized()
		c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
		team, _ := c.Tenant("team")
		c.nodes[1].delay.Store(int64(400 * time.Millisecond))
		time.AfterFunc(600*time.Millisecond, func() {
			c.deleteTeam()
			c.useTheNameAgain()
			deletion := shard.Deletion{ID: 1, Tenant: "other", Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "up")}}}
			assert.NoError(t, c.leader(team.Layout.Partitions()[0]).DeleteSeries(t.Context(), deletion))
			c.nodes[0].restarting.Store(true)
			c.nodes[0].refusal.Store(new(earlierRelease))
		})
		c.post("team", hosts("new", 0, 60, time.Now(), 2))
		require.Empty(t, c.stored("team"))
	})
}

func TestBeforeFinalizingAnIntakeThatHasNotHeardOfADeletionReachesNoLaterTenant(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.beginUnfinalized()
		earlier, _ := c.Tenant("team")
		c.nodes[0].behind.Store(earlier)
		c.deleteTeam()
		c.useTheNameAgain()
		c.post("team", hosts("up", 0, 60, time.Now(), 2)).is(t, 503, "has been deleted")
		require.Empty(t, c.stored("team"))

		c.nodes[0].behind.Store(nil)
		c.post("team", hosts("up", 0, 60, time.Now(), 3)).is(t, 204, "")
		c.expect("team", 60, 3)
	})
}

// The forwarder sends the batch again by itself, without the intake's look at its catalog.
func TestBeforeFinalizingTheOutputOfARuleThatWaitsForALeaderReachesNoLaterTenant(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.beginUnfinalized()
		earlier, _ := c.Tenant("team")
		c.nodes[1].delay.Store(int64(400 * time.Millisecond))
		time.AfterFunc(600*time.Millisecond, func() { c.leadAll(0) })
		time.AfterFunc(2*time.Second, func() {
			c.leadAll(3)
			c.deleteTeam()
			c.useTheNameAgain()
		})
		output := []model.Series{{Labels: model.FromStrings("__name__", "recorded"), Points: []model.Point{{T: time.Now().UnixMilli(), V: 2}}}}
		_, err := c.nodes[0].service.Writer().Write(t.Context(), earlier, output, func(model.Labels) int { return 0 })
		require.ErrorContains(t, err, "has been deleted")
		require.Empty(t, c.stored("team"))
	})
}

func TestBeforeFinalizingALaterTenantsWritesAreStored(t *testing.T) {
	for name, prepare := range map[string]func(*cluster){
		"from another node":       func(*cluster) {},
		"from the leader":         func(c *cluster) { c.leadAll(1) },
		"from an earlier release": func(c *cluster) { c.nodes[0].refusal.Store(new(earlierRelease)) },
		"after a question is lost": func(c *cluster) {
			c.nodes[0].refusal.Store(new("it is busy"))
			time.AfterFunc(time.Second, func() { c.nodes[0].refusal.Store(nil) })
		},
		"though a recovery has forgotten the deletion": func(c *cluster) { c.configure("team", func(*tenant.Settings) {}) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *cluster) {
				c.beginUnfinalized()
				c.deleteTeam()
				c.useTheNameAgain()
				prepare(c)
				c.post("team", hosts("up", 0, 60, time.Now(), 2)).is(t, 204, "")
				c.post("team", hosts("up", 0, 60, time.Now().Add(time.Second), 3)).is(t, 204, "")
				c.expect("team", 60, 2, 3)
			})
		})
	}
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
