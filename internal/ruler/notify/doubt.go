package notify

import (
	"maps"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// doubtFor is how long a request with no known outcome is expected to arrive at most.
const doubtFor = 10 * time.Minute

// doubts are the pages that may still be on their way as firing, in a request that
// timed out or in one of an earlier leader. That could arrive after the resolution
// and leave the alert firing, so these pages are kept, and their resolutions repeated.
type doubts struct {
	// An earlier leader may have sent the pages that started before takeover.
	takeover int64
	ledFrom  time.Duration

	mu       sync.Mutex
	timedOut map[uint64]time.Duration // by page
}

func (d *doubts) add(batch []notice, mono time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.timedOut, func(_ uint64, at time.Duration) bool { return mono-at >= doubtFor })
	for _, n := range batch {
		if n.purpose != asResolved {
			d.timedOut[n.ID] = mono
		}
	}
}

// at returns a function that tells whether a page is in doubt.
func (d *doubts) at(mono time.Duration) func(*rulestate.Page) bool {
	return func(page *rulestate.Page) bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		at, ok := d.timedOut[page.ID]
		return (ok && mono-at < doubtFor) || (page.StartsAt < d.takeover && mono-d.ledFrom < doubtFor)
	}
}
