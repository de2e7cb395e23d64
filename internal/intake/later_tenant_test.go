package intake_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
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
	})
}

func TestAWriteThatIsTriedAgainDoesNotReachALaterTenant(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.unfinalized.Store(true)
		c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
		c.deleteTeam()
		time.AfterFunc(1100*time.Millisecond, c.useTheNameAgain)
		c.post("team", hosts("up", 0, 60, time.Now(), 2)).is(t, 503, "has been deleted")
		time.Sleep(2 * time.Second)
		require.Empty(t, c.stored("team"))

		c.post("team", hosts("up", 0, 60, time.Now(), 3)).is(t, 204, "")
		c.expect("team", 60, 3)
	})
}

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

func TestAWriteOnItsWayDoesNotReachALaterTenant(t *testing.T) {
	simulate(t, requireAWriteOnItsWayMissesTheLaterTenant)
}

func TestAnIntakeThatHasNotHeardOfADeletionReachesNoLaterTenant(t *testing.T) {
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
func TestTheOutputOfARuleThatWaitsForALeaderReachesNoLaterTenant(t *testing.T) {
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

func TestALaterTenantsWritesAreStored(t *testing.T) {
	for name, prepare := range map[string]func(*cluster){
		"from another node": func(*cluster) {},
		"from the leader":   func(c *cluster) { c.leadAll(1) },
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

// G101
func TestAnIntakeThatHasMissedAChangeOfNamingStoresNothingByTheOldOne(t *testing.T) {
	for name, change := range map[string]func(*tenant.Settings){
		"a label":         func(s *tenant.Settings) { s.InfluxBucketLabel = !s.InfluxBucketLabel },
		"a translation":   func(s *tenant.Settings) { s.OTLPPromoteResourceAttributes = []string{"host.name"} },
		"exemplar_bytes":  func(s *tenant.Settings) { s.ExemplarBytes *= 2 },
		"another setting": func(s *tenant.Settings) { s.MaxQuerySeries++ },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *cluster) {
				c.leadAll(2)
				earlier := *c.configure("team", func(*tenant.Settings) {})
				later := earlier
				earlier.Revision, later.Revision = 1, 2
				change(&later.Settings)
				c.nodes[0].behind.Store(&earlier)
				c.change(func() { c.tenants["team"] = &later })
				if answer := c.post("team", hosts("up", 0, 5, time.Now(), 2)); name == "another setting" {
					answer.is(t, 204, "")
				} else {
					answer.is(t, 503, "has changed since")
					require.Empty(t, c.stored("team"))
				}
			})
		})
	}
}
