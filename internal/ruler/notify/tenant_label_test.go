package notify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestAPagerGetsATeamsOwnTenantLabelUnlessThePageFiredWithout(t *testing.T) {
	c := newClient()
	own, plain := model.FromStrings("tenant", "gold"), model.FromStrings("a", "b")
	after := c.Stamped("acme", Alert{Labels: own})
	before := after
	before.external = nil // A page from cluster version 8 lacks keepsTenantLabel.
	sent := func(destination string, a Alert) map[string]string {
		return c.encode(destination, "acme", []Alert{a})[0].Labels
	}

	renamed := map[string]string{"tenant": "acme", "exported_tenant": "gold"}
	require.Equal(t, map[string]string{"tenant": "gold"}, sent(pagerScheme, after))
	require.Equal(t, renamed, sent(pagerScheme, before))
	require.Equal(t, renamed, sent("http://shared", after))
	require.Equal(t, map[string]string{"a": "b", "tenant": "acme"}, sent(pagerScheme, Alert{Labels: plain}))

	require.True(t, sentAlike(plain, before.external, after.external), "a moved rule would resolve its successor")
	require.False(t, sentAlike(own, before.external, after.external))
}
