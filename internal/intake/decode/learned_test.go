package decode

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A pupil keeps what its requests have shown, as the catalog would.
type pupil struct{ rules Rules }

func newPupil() *pupil {
	return &pupil{Rules{MaxT: 1 << 50, HostTags: true, Learned: tenant.LearnedLabels{}}}
}

func TestAHostsTagsCostItsSeriesNothing(t *testing.T) {
	p := newPupil()
	p.rules.MaxLabelBytes, p.rules.ReplicaLabel = 16, "replica"
	decode := func(d Decoder, body string) *Builder {
		var b Builder
		require.NoError(t, b.Decode(d, []byte(body), p.rules))
		require.NoError(t, b.Invalid())
		if a := b.Announced; a != nil {
			p.rules.Learned[tenant.LearnedKey(a.Host)] = tenant.Learned{Tags: a.Tags}
		}
		return &b
	}
	labels := func(host, tags string) string {
		body := fmt.Sprintf(`{"series": [{"metric": "m", "host": %q, "tags": [%s], "points": [[1, 9]]}]}`, host, tags)
		return decode(DatadogJSON, body).Series[0].Labels.String()
	}
	const announcement = `{"internalHostname": "a", "host-tags": {"google cloud platform": ["id:1"],
		"system": ["team:y", "team:x", "env:prod", "host:b", "__name__:n", "replica:1", "long:0123456789abcdefg", ""]}}`
	a := decode(DatadogHost, announcement).Announced
	require.Equal(t, `{__name__="datadog_host_info", hostname="a", tag_env="prod", tag_long="0123456789abcdefg", tag_team="x,y"}`, a.Info.String())
	require.Equal(t, []string{"env", "long", "team"}, a.Keys.OfHosts)
	require.Contains(t, a.Keys.Repeated, "team")
	for _, other := range []string{`{"internalHostname": "a", "events": {}}`, `{"internalHostname": "a", "host-tags": {`, ``} {
		require.Nil(t, decode(DatadogHost, other).Announced, other)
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
