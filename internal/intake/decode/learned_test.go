package decode

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A pupil keeps what its requests have shown, as the catalog would.
type pupil struct{ rules Rules }

func newPupil() *pupil {
	return &pupil{Rules{MaxT: 1 << 50, HostTags: true, Turns: new(Turns), Learned: tenant.LearnedLabels{}}}
}

func (p *pupil) senderOf(variant, start uint64, t int64) string {
	var b Builder
	for {
		b.Reset(p.rules)
		sender := b.senderOf(nil, turn{series: 77, variant: variant, start: start, t: t})
		if b.ToLearn == nil {
			return string(sender)
		}
		maps.Copy(p.rules.Learned, b.ToLearn)
	}
}

func TestAnyNumberOfSendersEndUpApartAndOneKeepsTheSeries(t *testing.T) {
	for seed := range uint64(200) {
		p, senders, at := newPupil(), 2+rand.New(rand.NewPCG(seed, 0)).IntN(15), int64(seed)<<26
		names := map[string]bool{}
		for range senders + 3 {
			clear(names)
			for sender := range uint64(senders) {
				at += 100
				names[p.senderOf(1+sender, sender, at)] = true
			}
		}
		require.Len(t, names, senders, "seed %d", seed)
		require.True(t, names[""], "seed %d", seed)
	}
}

func TestOnlyTurnsShowTwoSenders(t *testing.T) {
	// Each write has a variant, a start and a time in seconds.
	for name, writes := range map[string][][3]int{
		"one follows another":            {{1, 0, 1}, {2, 0, 2}, {2, 0, 3}, {3, 0, 4}},
		"an ending process flushes once": {{1, 0, 1}, {2, 0, 2}, {1, 0, 3}, {2, 0, 4}, {2, 0, 5}},
		"a retry comes late":             {{1, 0, 1}, {2, 0, 3}, {1, 0, 2}, {2, 0, 4}},
		"a backlog comes late":           {{2, 0, 9}, {1, 0, 1}, {2, 0, 10}, {1, 0, 2}, {2, 0, 11}},
		"a process's id is used again":   {{1, 1, 1}, {2, 2, 2}, {1, 3, 3}, {2, 4, 4}, {1, 5, 5}},
		"an upgrade is rolled back":      {{1, 0, 1}, {2, 0, 400}, {1, 0, 401}, {2, 0, 402}, {1, 0, 403}},
		"two buckets get the same data":  {{1, 0, 1}, {2, 0, 1}, {2, 0, 2}, {1, 0, 2}, {1, 0, 3}, {2, 0, 3}, {1, 0, 4}},
		"each of those misses points":    {{1, 0, 1}, {2, 0, 1}, {2, 0, 2}, {1, 0, 3}, {2, 0, 4}, {1, 0, 5}},
	} {
		p := newPupil()
		for _, w := range writes {
			require.Empty(t, p.senderOf(uint64(w[0]), uint64(w[1]), int64(w[2])*1000), name)
		}
	}
}

func TestAHostsTagsCostItsSeriesNothing(t *testing.T) {
	p := newPupil()
	p.rules.MaxLabelBytes, p.rules.ReplicaLabel = 16, "replica"
	decode := func(d Decoder, body string) *Builder {
		var b Builder
		require.NoError(t, b.Decode(d, []byte(body), p.rules))
		require.NoError(t, b.Invalid())
		maps.Copy(p.rules.Learned, b.ToLearn)
		return &b
	}
	labels := func(host, tags string) string {
		body := fmt.Sprintf(`{"series": [{"metric": "m", "host": %q, "tags": [%s], "points": [[1, 9]]}]}`, host, tags)
		return decode(DatadogJSON, body).Series[0].Labels.String()
	}
	const announcement = `{"internalHostname": "a", "host-tags": {"google cloud platform": ["id:1"],
		"system": ["team:y", "team:x", "env:prod", "host:b", "__name__:n", "replica:1", "long:0123456789abcdefg", ""]}}`
	decode(DatadogHost, announcement)
	require.Empty(t, decode(DatadogHost, announcement).ToLearn)
	for _, other := range []string{`{"internalHostname": "a", "events": {}}`, `{"internalHostname": "a", "host-tags": {`, ``} {
		require.Empty(t, decode(DatadogHost, other).ToLearn, other)
	}
	require.Equal(t, `{__name__="m", env="prod", host="a", team="x,y"}`, labels("a", ""))
	require.Equal(t, `{__name__="m", env="test", host="a", team="x,y"}`, labels("a", `"env:test"`))
	require.Equal(t, `{__name__="m", host="b"}`, labels("b", ""))
	p.rules.MaxLabels = 4
	require.Equal(t, `{__name__="m", env="prod", host="a"}`, labels("a", ""))
	p.rules.HostTags = false
	require.Equal(t, `{__name__="m", host="a"}`, labels("a", ""))
	p.rules.HostTags = true
	decode(DatadogHost, `{"internalHostname": "a", "host-tags": {"system": []}}`)
	require.Equal(t, `{__name__="m", host="a"}`, labels("a", ""))
}
