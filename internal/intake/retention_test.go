package intake_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
)

func TestAPointThatOnlyARaisedRetentionAdmitsWaitsUntilThatIsBound(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("a", func(s *tenant.Settings) { s.RetentionDays = 30 }).RaisedFromDays = 2
		aged := func(days int) response { return c.post("a", hosts("load", 0, 1, time.Now().AddDate(0, 0, -days), 1)) }
		c.unbound.Store(true)
		aged(1).is(t, http.StatusNoContent, "")
		aged(3).is(t, http.StatusServiceUnavailable, "longer retention")
		c.unbound.Store(false)
		aged(3).is(t, http.StatusNoContent, "")
	})
}
