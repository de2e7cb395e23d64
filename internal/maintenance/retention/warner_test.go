package retention_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/maintenance/retention"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A plan's regular expressions are not compiled, so the matchers must come from a real one.
func TestTheWarnerJudgesAPlansRegularExpressions(t *testing.T) {
	owner := &tenant.Tenant{Settings: tenant.Settings{RetentionRules: tenant.RetentionRules{{Match: `{job="debug"}`, Hours: 1}}}}
	warner := retention.NewWarner(clock.System())
	for expr, warns := range map[string]bool{
		`up{job=~"deb.*"}`:   true,
		`up{job=~"api|web"}`: false,
		`up{job!~"deb.*"}`:   false,
		`up{job!~"api|web"}`: true,
		`up{job="api"}`:      false,
		// This is too large to compile for a warning, so it may select anything.
		`up{job=~"` + strings.Repeat("[ab]{900}", 4) + `"}`: true,
	} {
		parsed, err := query.Parse(expr)
		require.NoError(t, err)
		scan := plan.New(parsed).Scans(kernel.Grid{Step: 1, Count: 1}, time.Minute)[0]
		require.Equal(t, warns, warner.Warning(owner, scan.Matchers, 0) != "", expr)
	}
}
