package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/watermark"
)

// TestStoredCursorAgainstReading counts how often each way passes a missing point, and how often it waits though none is missing.
// A sender with eight workers delivers a backlog in which one request may be left behind.
func TestStoredCursorAgainstReading(t *testing.T) {
	const interval, held, trials = 15_000, 600_000, 20_000
	for _, c := range []struct {
		name            string
		backlog, jitter int64
		straggler       bool // one point comes last
	}{
		{"90 s", 90_000, 1, false}, {"90 s, jitter of a fifth", 90_000, interval / 5, false},
		{"10 min, one straggler", 600_000, 1, true}, {"90 s, irregular", 90_000, interval, false},
	} {
		var passed, waited [2]int
		for seed := range uint64(trials) {
			random, limit := rand.New(rand.NewPCG(seed, 0)), held+c.backlog
			var times []int64
			for due := int64(300_000); due < limit+2*interval; due += interval {
				times = append(times, due+random.Int64N(c.jitter))
			}
			first, _ := slices.BinarySearch(times, held+1)
			for chunk := range slices.Chunk(times[first:], 8) {
				random.Shuffle(len(chunk), func(i, j int) { chunk[i], chunk[j] = chunk[j], chunk[i] })
			}
			if c.straggler {
				times[first], times[len(times)-1] = times[len(times)-1], times[first]
			}
			missing := limit + 1
			if seed%2 == 0 {
				i := first + random.IntN(len(times)-first)
				missing = min(missing, times[i])
				times = slices.Delete(times, i, i+1)
			}
			var cursor seriestable.Cursor
			for _, at := range times {
				cursor.Observe(at)
			}
			slices.Sort(times)
			o := watermark.Outlook{Tenant: held, Unseen: held, Limit: limit}
			read, _ := o.Series(watermark.Evidence{Times: times, IsStale: func(int) bool { return false }})
			for way, mark := range []int64{min(cursor.Watermark(), limit), read} {
				if mark >= missing {
					passed[way]++
				} else if seed%2 == 1 && mark < limit {
					waited[way]++
				}
			}
		}
		t.Logf("%s: passed a missing point: stored %d, read %d; waited for nothing: stored %d, read %d; of %d each", c.name, passed[0], passed[1], waited[0], waited[1], trials/2)
	}
}
