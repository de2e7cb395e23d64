package scan

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/watermark"
)

// In each case one sender goes on adding to the series every 5 s, so its timestamps have no gap. The other stops as the hold begins.
func TestADeltaIsCompleteOnlyWhileNoneOfItsSendersIsInTrouble(t *testing.T) {
	const held, unseen, limit = 600_000, 1_700_000, 1_800_000
	eu, us := shard.Origin{Via: model.SourceID("eu")}, shard.Origin{Via: model.SourceID("us")}
	at := func(from shard.Origin, address string) shard.Origin {
		from.Sender = model.TagAddress(address)
		return from
	}
	byOTLP := shard.Origin{Via: eu.Via | model.SourceMayDrop}
	silent := watermark.Trouble{Via: us.Via, Strangers: true}
	failed := watermark.Trouble{Identity: watermark.Identity{Address: model.TagAddress("b"), Targets: watermark.SeveralTargets}}
	stuck := failed
	stuck.Strangers = true
	for name, c := range map[string]struct {
		goesOn, stops shard.Origin
		// phase is how much later the timestamps of the sender that stops are.
		phase   int64
		label   string
		trouble watermark.Trouble
		want    int64
		awaited bool
	}{
		"a silent source has added to it":       {eu, us, 0, "service", silent, held, true},
		"and to a series of one host":           {eu, us, 0, "host", silent, held, true},
		"and at times of its own":               {eu, us, 2500, "host", silent, held, true},
		"a failing sender has added to it":      {at(eu, "a"), at(eu, "b"), 0, "host", failed, held, true},
		"a failing sender may have":             {eu, eu, 0, "host", failed, held, true},
		"a sender has stopped with a backlog":   {eu, eu, 0, "host", watermark.Trouble{NoHoles: true}, held, true},
		"the host is another source's":          {eu, eu, 0, "host", silent, limit, false},
		"and that source has two protocols":     {eu, byOTLP, 0, "host", silent, limit, false},
		"the host is another sender's":          {at(eu, "a"), at(eu, "a"), 0, "host", stuck, limit, false},
		"a silent source may begin to add":      {eu, eu, 0, "service", silent, unseen, false},
		"a sender that is stuck may begin, too": {at(eu, "a"), at(eu, "a"), 0, "service", stuck, held, false},
	} {
		n := newNode(t, 0)
		ls := model.FromStrings("__name__", "orders", model.TemporalityLabel, model.Delta, c.label, "x")
		add := func(from shard.Origin, when int64, v float64) {
			from.At, from.Lasting = when, true
			delta := model.Histogram{T: when, Data: tally.AppendNumber(nil, v, tally.Origin{})}
			n.shard.Append("t", from, []model.Series{{ID: model.NewHasher(0, "t").ID(ls), Labels: ls, Histograms: []model.Histogram{delta}}})
		}
		for when := int64(5000); when <= limit+5000; when += 5000 {
			if add(c.goesOn, when, 50); when < held {
				add(c.stops, when+c.phase, 70)
			}
		}
		set, err := n.cfg.Store.Select(t.Context(), shard.Selection{
			Tenant: "t", Partitions: []model.Partition{0}, MaxT: math.MaxInt64,
			Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "orders")},
		}, budget.Unlimited{})
		require.NoError(t, err)
		c.trouble.Span = watermark.Span{From: held + 1, To: limit}
		o := watermark.Outlook{Tenant: held, Unseen: unseen, Limit: limit, Lateness: 15_000, Horizon: limit - unseen, Troubles: []watermark.Trouble{c.trouble}}
		got, err := CheckSeries(t.Context(), &o, set, 0, new(shard.Samples))
		set.Close()
		require.NoError(t, err)
		assert.Equal(t, c.want, got.Watermark, name)
		assert.Equal(t, c.awaited, got.Awaited, name)
	}
}
