package agents

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/harborlight/tidemark/lab/fleet"
)

// makeIrregular is for a sender of an irregular fleet.
func (s *Sender) makeIrregular(interval int64, rng *rand.Rand) {
	s.queues, s.shuffles = 1, s.Style.Shuffles
	if s.Style.Shards && len(s.Hosts) > 1 {
		s.queues = 1 << rng.IntN(4)
		// A batch is several requests of each queue, so that most requests begin and end within a scrape.
		s.flush = min(3000, interval)
		s.span = s.flush
		s.parallel = 1
	}
}

// deal puts the points of some scrapes into the sender's queues, oldest scrape first. A series keeps to one queue.
func (s *Sender) deal(scrapes []fleet.Scrape) [][]point {
	slices.SortStableFunc(scrapes, func(a, b fleet.Scrape) int { return cmp.Compare(a.T, b.T) })
	queues := make([][]point, s.queues)
	var order [fleet.SeriesPerHost]fleet.Slot
	for i := range order {
		order[i] = fleet.Slot(i)
	}
	for i := range scrapes {
		if s.shuffles {
			rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		}
		for _, slot := range order {
			// Prometheus takes a series' number modulo its queues, and numbers a target's series in a row.
			queue := &queues[(scrapes[i].Host.Index+int(slot))%s.queues]
			*queue = append(*queue, point{&scrapes[i], slot})
		}
	}
	return queues
}
