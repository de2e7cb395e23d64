package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/tenant"
)

// An intake answers 503 to a request with a bad point if its tenant's revision has changed meanwhile.
func TestAReshardingThatSettlesIsNoChangeOfSettings(t *testing.T) {
	if knownbug.Open(t, "P50", "the settings seem to have changed") {
		return
	}
	span := tenant.Span{From: 100, ShardSize: 4}
	s := testState(t, configure("a", `{"partitions": 2}`), configure("a", `{"partitions": 4}`), Change{Reshard: &Reshard{Tenant: "a", Span: span}})
	before := s.tenants["a"]

	span.Settled = 300
	require.NoError(t, s.apply(Change{Reshard: &Reshard{Tenant: "a", Span: span}}))
	after := s.tenants["a"]
	require.Equal(t, before.Settings, after.Settings)
	require.Equal(t, before.Revision, after.Revision, "the settings seem to have changed")
}
