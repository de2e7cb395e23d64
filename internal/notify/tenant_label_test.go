package notify

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestAPagerGetsATeamsOwnTenantLabelUnlessThePageFiredWithout(t *testing.T) {
	c := newClient()
	own, plain := model.FromStrings("tenant", "gold"), model.FromStrings("a", "b")
	after := c.Stamped("acme", Alert{Labels: own})
	before := after
	before.external = nil // A page from cluster version 8 lacks namingMark.
	sent := func(destination string, a Alert) map[string]string {
		return c.encode(destination, "acme", []Alert{a})[0].Labels
	}

	renamed := map[string]string{"tenant": "acme", "exported_tenant": "gold"}
	require.Equal(t, map[string]string{"tenant": "gold"}, sent(pagerScheme, after))
	require.Equal(t, renamed, sent(pagerScheme, before))
	require.Equal(t, renamed, sent("http://shared", after))
	require.Equal(t, map[string]string{"a": "b", "tenant": "acme"}, sent(pagerScheme, Alert{Labels: plain}))

	require.True(t, sentAlike(route{"acme", pagerScheme}, plain, before.external, after.external), "a moved rule would resolve its successor")
	require.False(t, sentAlike(route{"acme", pagerScheme}, own, before.external, after.external))
}

func TestAlertsWithDifferentLabelsAreNeverSentToAnAlertmanagerWithTheSame(t *testing.T) {
	c := newClient()
	all := []model.Labels{nil}
	for _, name := range []string{"exported_exported_tenant", "exported_tenant", "tenant"} {
		for _, ls := range all {
			for _, value := range []string{"acme", "gold"} {
				all = append(all, model.AppendLabel(ls[:len(ls):len(ls)], name, value))
			}
		}
	}
	sent := map[string]bool{}
	for _, ls := range all {
		got := c.encode("http://shared", "acme", []Alert{{Labels: ls}})[0].Labels
		require.Equal(t, "acme", got["tenant"])
		sent[fmt.Sprint(got)] = true
	}
	require.Len(t, sent, 27)
}

func TestAPageFromVersion9KeepsItsLabels(t *testing.T) {
	c := newClient()
	alert := Alert{Labels: model.FromStrings("exported_tenant", "gold", "tenant", "platform")}
	before := c.Stamped("acme", alert)
	before.external = model.FromStrings(namingMark, "1")
	sent := c.encode("http://shared", "acme", []Alert{before, alert})
	require.Equal(t, map[string]string{"tenant": "acme", "exported_tenant": "platform"}, sent[0].Labels)
	require.Equal(t, map[string]string{"tenant": "acme", "exported_tenant": "gold", "exported_exported_tenant": "platform"}, sent[1].Labels)
}
