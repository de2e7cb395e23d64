package decode

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// someTargets encodes series that mostly differ from the one before in a label or two, with sizes around every limit.
func someTargets(t testing.TB, rng *rand.Rand) (body []byte) {
	names := append(strings.Fields(`A __name__x __replica__ __temporality__ host host_name host_names id instance instances job le pod replica zone`),
		"a\x00", "a", "é", strings.Repeat("n", 31), strings.Repeat("n", 32), strings.Repeat("n", 128))
	set := map[string]string{}
	for range 1 + rng.IntN(40) {
		set[model.MetricName] = strings.Repeat("m", 1+rng.IntN(60))
		for range rng.IntN(3) {
			name := names[rng.IntN(len(names))]
			set[name] = []string{"a", "b", "delta", strings.Repeat("v", 20+rng.IntN(45)), strings.Repeat("w", 120+rng.IntN(16)) + name[:1]}[rng.IntN(5)]
			if len(set) > 6 || len(name) > 100 || name == "é" {
				delete(set, slices.Sorted(maps.Keys(set))[rng.IntN(len(set))])
			}
		}
		var pairs []string
		for _, name := range slices.Sorted(maps.Keys(set)) {
			pairs = append(pairs, name, set[name])
		}
		if len(pairs) > 2 && rng.IntN(20) == 0 {
			pairs[len(pairs)-2] = names[rng.IntN(len(names))] // It may be out of order, or there twice.
		}
		message := plainMessage(t, model.Point{T: 1000, V: rng.Float64()}, pairs...)
		if rng.IntN(200) == 0 {
			message[rng.IntN(len(message))] = byte(rng.Uint32())
		}
		body = codec.AppendBytes(append(body, 1<<3|wireBytes), message)
	}
	return body
}

func FuzzShortcutsOfTargets(f *testing.F) { fuzzShortcuts(f, RemoteWrite1, someTargets) }

func labelsOfOrigin(s *model.Series) (origin model.Labels) {
	for name, value := range s.Labels.All() {
		if model.OriginPrefixes.MayHave(model.PrefixOfName(string(name))) {
			origin = model.AppendLabel(origin, name, value)
		}
	}
	return origin
}

func TestSeriesOfOneOriginAgreeInItsLabelsAndKeepTheirIDs(t *testing.T) {
	rng, hasher, followers := rand.New(rand.NewPCG(5, 6)), model.NewHasher(1, "a"), 0
	var b Builder
	for range 3000 {
		rules := Rules{MaxT: 1 << 50, ReplicaLabel: []string{"", "__replica__", "replica", "pod"}[rng.IntN(4)]}
		if b.Decode(RemoteWrite1, someTargets(t, rng), rules) != nil {
			continue
		}
		ids, origins := model.RequestHasher{Hasher: hasher}, map[uint32]model.Labels{}
		for i := range b.Series {
			s := &b.Series[i]
			require.Equal(t, hasher.ID(s.Labels), ids.IDOf(s), "%v", s.Labels)
			if first, seen := origins[s.Origin]; seen && s.Origin != 0 {
				require.Equal(t, first, labelsOfOrigin(s))
				followers++
			}
			origins[s.Origin] = labelsOfOrigin(s)
		}
	}
	require.Greater(t, followers, 10_000)
}

func TestATargetsOwnLabelsDoNotEndItsOrigin(t *testing.T) {
	for _, name := range strings.Fields("__name__ le quantile code status method cpu core mode device mountpoint fstype state direction id image name") {
		require.False(t, model.OriginPrefixes.MayHave(model.PrefixOfName(name)), name)
	}
}

// It also shows that the assembly writes nothing beyond the window.
func FuzzShortLabels(f *testing.F) {
	rng := rand.New(rand.NewPCG(7, 8))
	for range 100 {
		for series := (fields{rest: someTargets(f, rng)}); series.next(); {
			f.Add(series.bytes[:len(series.bytes)-rng.IntN(len(series.bytes))*rng.IntN(2)], uint8(shortLabel-rng.IntN(2)*rng.IntN(40)))
		}
	}
	f.Fuzz(func(t *testing.T, message []byte, most uint8) {
		size := len(message) + window
		in := append(slices.Clone(message), bytes.Repeat([]byte("v"), window)...)
		run := func(copyShort func(c *labelCursor, out, origin, in []byte)) []any {
			c := labelCursor{end: len(message), mostShort: min(int(most), shortLabel), replica: model.PrefixOfName("replica")}
			out, origin := make([]byte, size+window), make([]byte, size+window)
			copyShort(&c, out[:size], origin[:size], in)
			require.Equal(t, make([]byte, 2*window), slices.Concat(out[size:], origin[size:]))
			return []any{c, out[:c.written], origin[:c.kept]}
		}
		require.Equal(t, run((*labelCursor).copyShortPortably), run((*labelCursor).copyShort))
	})
}
