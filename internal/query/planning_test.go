package query_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Finding the parts that have a plan must not compile each part afresh for every level above it. The test compares two
// times, so that a slow machine does not matter.
func TestPlanningTakesAboutAsLongAsParsing(t *testing.T) {
	c := querytest.New(t, querytest.Config{Nodes: 1, Partitions: 1})
	c.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 1 })
	for _, expr := range []string{
		// With 4,900 signs and 180 classes it is still within the limits.
		strings.Repeat("-", 200) + `(sort(m) + label_replace(m, "a", "b", "c", "(?i)` + strings.Repeat("[B-𞥃]", 15) + `"))`,
		"sort(m)" + strings.Repeat("+1", 2490),
	} {
		began := time.Now()
		_, err := query.Prepare(expr)
		assert.NoError(t, err)
		parsing := time.Since(began)

		began = time.Now()
		_, _ = c.Nodes[0].Instant(t.Context(), "t", expr, time.UnixMilli(epoch), query.Options{Timeout: 4 * parsing})
		assert.Less(t, time.Since(began), time.Second+15*parsing, "%.30s... is parsed in %v, and its timeout is four times that", expr, parsing)
	}
}
