package rulesapi

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const namespacePath = "/prometheus/config/v1/rules/n"

// Each case saves its groups in order, and only the last may be refused.
func TestARuleMayNotReadAheadIntoItsOwnCircle(t *testing.T) {
	const (
		clock = `{name: a, rules: [{record: clock, expr: time()}]}`
		ahead = `{name: b, rules: [{record: ahead, expr: clock offset -20s}]}`
	)
	for _, c := range []struct {
		groups  []string
		refusal string
	}{
		{[]string{`{name: g, rules: [{record: clock, expr: time()}, {record: ahead, expr: x * clock offset -20s}]}`}, "rule ahead of this group reads ahead"},
		{[]string{`{name: g, rules: [{record: a, expr: x}, {alert: A, expr: "rate(a[5m] smoothed)"}]}`}, "into what rule a of this group writes"},
		{[]string{`{name: g, rules: [{alert: A, expr: x}, {alert: B, expr: "ALERTS{alertname='A'} offset -1m"}]}`}, "into what rule A of this group writes"},
		{[]string{`{name: a, rules: [{record: clock, expr: sum(ahead)}]}`, ahead}, "into what rule clock of group n/a writes"},
		{[]string{ahead, `{name: c, rules: [{record: via, expr: ahead}]}`, `{name: a, rules: [{record: clock, expr: via}]}`}, "rule ahead of group n/b reads ahead"},
		{[]string{clock, ahead}, ""},
		{[]string{ahead, clock}, ""},
		{[]string{`{name: g, rules: [{record: a, expr: x offset -1m}, {record: b, expr: a offset 1m}]}`}, ""},
		{[]string{`{name: b, rules: [{record: clock, expr: sum(ahead)}]}`, ahead}, ""},
	} {
		f := &fake{}
		for i, group := range c.groups {
			w := serve(f, "POST", namespacePath, group)
			if i < len(c.groups)-1 || c.refusal == "" {
				assert.Equal(t, http.StatusAccepted, w.Code, "%s: %s", group, w.Body)
			} else if assert.Equal(t, http.StatusBadRequest, w.Code, group) {
				assert.Contains(t, w.Body.String(), c.refusal)
			}
		}
	}
}

func TestOnlyAGroupThatSharesAMetricIsAnchored(t *testing.T) {
	f := &fake{}
	serve(f, "POST", namespacePath, `{name: a, rules: [{record: slo, expr: x}]}`)
	serve(f, "POST", namespacePath, `{name: b, interval: 5m, rules: [{record: slo, expr: y}]}`)
	serve(f, "POST", namespacePath, `{name: c, interval: 5m, rules: [{record: alone, expr: y}]}`)
	require.Len(t, f.groups, 3)
	assert.NotZero(t, f.groups[1].Anchor)
	assert.Zero(t, f.groups[2].Anchor)
	for _, stated := range []string{"{cluster: eu}", "{}", "null"} {
		w := serve(f, "POST", namespacePath, `{name: d, external_labels: `+stated+`, rules: []}`)
		assert.Equal(t, http.StatusAccepted, w.Code, "%s: %s", stated, w.Body)
	}
}
