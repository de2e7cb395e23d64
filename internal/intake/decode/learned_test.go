package decode

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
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
	require.Equal(t, `{__host_tags__="env,team", __name__="m", env="prod", host="a", team="x,y"}`, labels("a", ""))
	require.Equal(t, `{__host_tags__="team", __name__="m", env="test", host="a", team="x,y"}`, labels("a", `"env:test"`))
	require.Equal(t, `{__name__="m", host="b"}`, labels("b", ""))
	p.rules.MaxLabels = 4
	require.Equal(t, `{__name__="m", host="a"}`, labels("a", ""))
	p.rules.MaxLabels = 5
	require.Equal(t, `{__host_tags__="env", __name__="m", env="prod", host="a"}`, labels("a", ""))
	p.rules.HostTags = false
	require.Equal(t, `{__name__="m", host="a"}`, labels("a", ""))
	p.rules.HostTags = true
	decode(DatadogHost, `{"internalHostname": "a", "host-tags": {"system": []}}`)
	require.Equal(t, `{__name__="m", host="a"}`, labels("a", ""))
}

// The oracle is the same request without host tags.
func TestHostTagsNeitherMergeNorInvalidateAnySeries(t *testing.T) {
	tags := []string{"a:1", "a:2", "b:1", "a,b:1", "0123456789abcde:1", "__host_tags__:x"}
	subset := func(bits int) string {
		var some []string
		for i, tag := range tags {
			if bits>>i&1 == 1 {
				some = append(some, strconv.Quote(tag))
			}
		}
		return strings.Join(some, ",")
	}
	var b Builder
	for _, room := range [][2]int{{0, 0}, {6, 0}, {7, 16}, {0, 8}} {
		owners := map[string]string{}
		for ofHost := range 1 << len(tags) {
			rules := newPupil().rules
			rules.MaxLabels, rules.MaxLabelBytes = room[0], room[1]
			require.NoError(t, b.Decode(DatadogHost, fmt.Appendf(nil, `{"internalHostname": "a", "host-tags": {"system": [%s]}}`, subset(ofHost)), rules))
			maps.Copy(rules.Learned, b.ToLearn)
			for own := range 2 << len(tags) {
				labels := func(hostTags bool) string {
					rules.HostTags = hostTags
					require.NoError(t, b.Decode(DatadogJSON, fmt.Appendf(nil, `{"series": [{"metric": "m", "type": %q, "host": "a",
						"tags": [%s], "points": [[1, 9]]}]}`, []string{"gauge", "count"}[own%2], subset(own/2)), rules))
					if b.Invalid() != nil {
						return "invalid"
					}
					return b.Series[0].Labels.String()
				}
				sent, stored := labels(false), labels(true)
				require.Equal(t, sent == "invalid", stored == "invalid", sent)
				if owner, taken := owners[stored]; taken {
					require.Equal(t, owner, sent, "both become %s", stored)
				}
				owners[stored] = sent
			}
		}
	}
}
