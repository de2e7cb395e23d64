package heartbeat

import (
	"net"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Most senders repeat the request that has failed, so each failure renews the hold on their oldest points. Datadog's
// Agent tries its newest request instead. The older ones wait unseen, and their holds would run out.

// NewestFirst reports that the request's sender is of that kind.
func (r Request) NewestFirst() {
	if r.sender == nil {
		return
	}
	r.sender.mu.Lock()
	defer r.sender.mu.Unlock()
	r.active.newestFirst = true
}

// queue returns an unread request that stands for all that waits in f's sender. It is the same at each of the sender's
// failures, so the partitions take each for a retry of the first. No stored request passes for it.
func (f *activeRequest) queue() *activeRequest {
	return &activeRequest{
		terms: f.terms, partitions: f.partitions, sender: f.sender, identity: f.identity, arrived: f.arrived,
		upload: watermark.QueueOf(hostKey(f.sender), f.host),
	}
}

// The Agent dates StatsD's points at the start of a bucket, and sends the buckets that have ended at each flush.
const (
	agentBucket = 10 * second
	// agentFlush is the time between two flushes, and some for the way.
	agentFlush = 20 * second
)

// awaitNextFlush holds for an Agent's open bucket, if its tenant has chosen a lateness that the Agent's points come close
// to. Their age goes up and down by a bucket from one flush to the next.
func (tr *tracker) awaitNextFlush(f *activeRequest, now int64) {
	age, lateness := f.began-f.oldest, f.terms.Lateness
	if f.newestFirst && lateness < agentBucket+agentFlush && age >= max(agentBucket, lateness-agentBucket) {
		tr.add(f, watermark.Hold{
			Kind: watermark.Backlog, From: f.began - agentBucket - second, To: now, Seen: now, Until: f.began + agentFlush,
		}, now)
	}
}

// firstHost tells apart the senders that share an address. It is zero if the request names no host.
func firstHost(batch []model.Series) uint64 {
	if len(batch) == 0 {
		return 0
	}
	if host := batch[0].Labels.Get("host"); len(host) > 0 {
		return xxh3.Hash(host)
	}
	return 0
}

// hostKey leaves out the port, since a retry comes from another.
func hostKey(address string) uint64 {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	return xxh3.HashString(address)
}
