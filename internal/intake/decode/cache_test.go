package decode

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
)

// BenchmarkLayoutCache is the least that a cache of agents' request layouts would have to do on a hit: walk the
// request, hash its label bytes, find the agent among those of a sixth of Harborlight, and copy out its series' IDs.
func BenchmarkLayoutCache(b *testing.B) {
	const agents = 416_000
	var messages [][]byte
	for _, s := range agentRequest(1) {
		messages = append(messages, plainMessage(b, s.samples[0], s.labels...))
	}
	cache := make(map[uint64]*[60]model.SeriesID, agents)
	for agent := range uint64(agents) {
		cache[agent] = &[60]model.SeriesID{{Hi: agent}}
		for i := range 60 {
			cache[agent][i].Lo = agent
		}
	}
	var labels []byte
	var points [60]model.Point
	var series [60]model.Series
	for b.Loop() {
		labels = labels[:0]
		for i, message := range messages {
			at := 0
			for message[at] == 1<<3|wireBytes {
				at += 2 + int(message[at+1])
			}
			labels = binary.AppendUvarint(append(labels, message[:at]...), uint64(at))
			points[i], _ = plainSample(message[at+2:])
		}
		ids := cache[(xxh3.Hash128(labels).Lo^rand.Uint64())%agents]
		for i := range series {
			series[i] = model.Series{ID: ids[i], Points: points[i : i+1]}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*60), "ns/point")
}

func BenchmarkIDs(b *testing.B) {
	var all []model.Labels
	for _, s := range agentRequest(1) {
		all = append(all, model.FromStrings(s.labels...))
	}
	hasher := model.NewHasher(1, "a")
	for b.Loop() {
		for _, l := range all {
			hasher.ID(l)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*60), "ns/point")
}
