package rules

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A source is silent from 100 on. The load of host a has stopped, and is known to be another sender's.
func TestASilentSourceWithholdsNoAbsenceThatItCouldNotFill(t *testing.T) {
	silence := watermark.Trouble{Span: watermark.Span{From: 100, To: 900}, Via: model.SourceID("eu"), Strangers: true}
	o := &watermark.Outlook{Tenant: 99, Unseen: 800, Limit: 900, Troubles: []watermark.Trouble{silence}, Waits: []watermark.Wait{{Trouble: silence}}}
	dead := query.LaggingSeries{Labels: model.FromStrings("__name__", "load", "instance", "a", "job", "j"), Watermark: 800, Vouches: true}
	const lastSeen = `max by (instance) (ts_of_last_over_time(load[1d]) or ts_of_last_over_time(load_average[1d]))`
	for expr, want := range map[string]int64{
		`timestamp(load) unless on (instance) maintenance`:                                                                99,
		fmt.Sprintf(`time() - %s > 90 unless on (instance) (%[1]s <= on (instance) %smark)`, lastSeen, model.UsagePrefix): 800,
		`timestamp(load) unless on (job) maintenance`:                                                                     99,
		`timestamp(load) unless on (job) ` + model.UsagePrefix + "mark":                                                   800,
	} {
		g, err := Parse([]byte(`{name: g, rules: [{alert: Down, expr: '` + expr + `'}]}`))
		require.NoError(t, err)
		marks := g.Rules[0].analysis.watermarks(o, []query.LaggingSeries{dead})
		assert.Equal(t, want, marks.of(model.FromStrings("alertname", "Down", "instance", "a", "job", "j")), expr)
	}
}
