package notify

import (
	"maps"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// longestInFlight is how long a request with an unknown outcome is assumed to take at most.
const longestInFlight = 10 * time.Minute

// inFlightPages tracks the pages that may still be on their way to Alertmanager as firing, in a request
// that timed out or that an earlier leader made. Such a request could arrive after the resolution and
// leave the alert firing. So these pages are kept, and their resolutions are repeated.
type inFlightPages struct {
	// An earlier leader may have sent the pages that started before takeover.
	takeover    int64
	leaderSince time.Duration

	mu       sync.Mutex
	timedOut map[uint64]time.Duration // by page
}

func (f *inFlightPages) add(batch []notification, mono time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.timedOut, func(_ uint64, at time.Duration) bool { return mono-at >= longestInFlight })
	for _, n := range batch {
		if n.purpose != asResolved {
			f.timedOut[n.ID] = mono
		}
	}
}

// at returns a function that tells whether a page may still be in flight.
func (f *inFlightPages) at(mono time.Duration) func(*rulestate.Page) bool {
	return func(page *rulestate.Page) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		at, ok := f.timedOut[page.ID]
		return (ok && mono-at < longestInFlight) || (page.StartsAt < f.takeover && mono-f.leaderSince < longestInFlight)
	}
}
