package forward

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
)

// This file finds the partitions that keep live batches waiting far longer than the others do. If all are slow, none lags.

const (
	// A partition lags if it takes leastLag, and lagFactor times as long as the quickest quarter of the partitions.
	leastLag, lagFactor = 500 * time.Millisecond, 4
	// The lags are looked for every surveyEvery while batches are under way, and hold for surveyLasts.
	surveyEvery, surveyLasts = 100 * time.Millisecond, time.Second
)

// A progress is how promptly a queue's batches are answered.
type progress struct {
	// sentAt is when the latest batch that has its ack was sent, and took how long that took.
	sentAt, took time.Duration
	// behindSince is since when the last survey found it to have had no answer, or 0.
	behindSince time.Duration
}

func (p *progress) noteAck(sentAt, now time.Duration) {
	if sentAt >= p.sentAt {
		p.sentAt, p.took = sentAt, now-sentAt
	}
}

// A survey has the lags of the partitions that have one. It never changes.
type survey struct {
	at   time.Duration
	lags map[model.Partition]time.Duration
}

// Lag returns the longest lag among some partitions, or 0 if none of them lags.
func (fw *Forwarder) Lag(partitions []model.Partition) (lag time.Duration) {
	s := fw.survey.Load()
	if s == nil || fw.clock.Mono()-s.at > surveyLasts {
		return 0
	}
	for _, p := range partitions {
		lag = max(lag, s.lags[p])
	}
	return lag
}

// surveyLags publishes a survey, if one is due. The caller holds fw.mu.
func (fw *Forwarder) surveyLags() {
	now := fw.clock.Mono()
	if now-fw.surveyedAt < surveyEvery {
		return
	}
	fw.surveyedAt = now
	behind := fw.findBehind(now)
	if len(behind) == 0 {
		fw.survey.Store(nil)
		return
	}
	var waits []time.Duration
	for _, q := range fw.queues {
		if q == nil || q.class != Live {
			continue
		}
		if q.behindSince = behind[q]; q.behindSince != 0 {
			waits = append(waits, now-q.behindSince)
		} else if q.sentAt != 0 && now-q.sentAt < 2*Timeout {
			waits = append(waits, q.took)
		}
	}
	slices.Sort(waits)
	least := max(leastLag, lagFactor*waits[len(waits)/4])
	s := &survey{at: now, lags: map[model.Partition]time.Duration{}}
	for q, since := range behind {
		if now-since >= least {
			s.lags[q.partition] = now - since
		}
	}
	fw.survey.Store(s)
}

// findBehind returns since when each live queue has had no answer, if it is failing or that is leastLag ago. A batch that a
// later one has overtaken does not count, since it waits for its own tenant's turn.
func (fw *Forwarder) findBehind(now time.Duration) (behind map[*queue]time.Duration) {
	note := func(q *queue, since time.Duration) {
		if q.failures > 0 && q.behindSince > q.sentAt {
			since = min(since, q.behindSince)
		}
		if behind == nil {
			behind = map[*queue]time.Duration{}
		}
		behind[q] = min(cmp.Or(behind[q], since), since)
	}
	for _, c := range fw.inflight {
		if c.class == Live && now-c.sentAt >= leastLag {
			for _, item := range c.items {
				if item != nil && c.sentAt > item.queue.sentAt {
					note(item.queue, c.sentAt)
				}
			}
		}
	}
	for _, q := range fw.due {
		if q.class == Live && q.failures > 0 {
			note(q, now)
		}
	}
	return behind
}
