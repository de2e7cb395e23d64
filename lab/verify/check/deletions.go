package check

import (
	"net/http"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// A fate is what deletions have done to a point, as one answer may see it.
type fate int

const (
	kept    fate = iota // it is judged like any other point
	unknown             // its write and a deletion may have come in either order
	gone                // no answer may hold it
)

type deletion struct {
	world.Deletion
	id int
	// The attempt that got a 204 began and ended at these times. They are 0 until one has.
	began, ended time.Duration
	// A request that failed may still take effect, at any time.
	failed bool
}

// A delivery is the way of one scrape of a deletable host into the cluster.
type delivery struct {
	sent   time.Duration
	failed bool // one of its requests did, and may still be stored
}

type hostScrape struct{ host, scrape int }

func (c *Checker) delete(d *record.Delete) {
	if d.Attempt == nil {
		c.deletions[d.Host] = append(c.deletions[d.Host], deletion{Deletion: d.Deletion, id: d.ID})
		return
	}
	if status := d.Attempt.Status; status != 0 && status != http.StatusNoContent && status != http.StatusServiceUnavailable {
		c.broke(WrongRefusal, "node %d answered %d to a deletion: %s", d.Attempt.Node, status, d.Attempt.Error)
	}
	for i := range c.deletions[d.Host] {
		switch known := &c.deletions[d.Host][i]; {
		case known.id != d.ID:
		case d.Attempt.OK():
			known.began = d.Attempt.Start
			known.ended = c.now
			c.report.Deletions++
		default:
			known.failed = true
		}
	}
}

// noteDelivery changes what is known of each scrape of a batch, if its host is deletable.
func (c *Checker) noteDelivery(b record.Batch, change func(*delivery)) {
	if !c.w.Deletable(b.Host) {
		return
	}
	for s := b.From; s < b.To; s++ {
		d := c.deliveries[hostScrape{b.Host, s}]
		change(&d)
		c.deliveries[hostScrape{b.Host, s}] = d
	}
}

// mayShowDeleted reports whether an answer has said that it may come from a replica that knows nothing of a deletion.
func mayShowDeleted(r *record.Read) bool { return !r.Complete && r.OutOfDate && !r.Strict }

// fate says what an answer may hold of a metric at one scrape.
func (c *Checker) fate(r *record.Read, host, metric, scrape int) fate {
	asOf := r.Start
	if c.phase == record.Restored {
		asOf = c.backup
	}
	result := kept
	for _, d := range c.deletions[host] {
		if d.Metric != metric || !d.Covers(c.w.Timestamp(host, scrape)) {
			continue
		}
		way := c.deliveries[hostScrape{host, scrape}]
		sentAfter := c.state(host, scrape) == unsent || way.sent > d.ended
		switch {
		case d.ended == 0:
			result = unknown
		case d.ended < asOf && c.state(host, scrape).ackedBefore(d.began) && !way.failed:
			return gone
		case !sentAfter || d.failed:
			result = unknown
		}
	}
	return result
}
