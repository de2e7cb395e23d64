package intake

import (
	"errors"

	"github.com/harborlight/tidemark/internal/prefetch"
)

// Nearly all of a small write's time is its wait for the flush, and a stack that is kept through that wait has left the
// processor's caches by its end. So Accept can return at that one point, once the request's batches are with the forwarder,
// and be called again when they have news. The second call goes straight back to where the first left off.
//
// The request keeps its registration with the heartbeat sender, its place and its memory meanwhile. It pauses once at
// most, and only if nothing of it is on the stack: if it has one part, and no exemplars.

// ErrPaused is no outcome. Accept must be called again, in the same Task once that has been woken, with what the Pause gives.
var ErrPaused = errors.New("the write is under way")

// A Pause keeps a request between two calls of Accept.
type Pause struct {
	served request
	// first is the storing of its first part.
	first storing
	// job is nil unless the request has paused.
	job *job
}

// Request returns the request, if it has paused.
func (p *Pause) Request() (_ Request, hasPaused bool) { return p.served.Request, p.job != nil }

// Prefetch begins to fetch what the second call of Accept will need.
func (p *Pause) Prefetch() {
	prefetch.Object(p.job)
	prefetch.Object(p.served.tenant)
	p.served.watch.Prefetch()
}

// hasPaused reports whether the request's first call of Accept has ended, or is ending, with ErrPaused.
func (r *request) hasPaused() bool { return r.Pause != nil && r.Pause.job != nil }

func (r *request) mayPause(j *job) bool {
	return r.Pause != nil && r.Task != nil && !j.builder.HasMoreParts() && len(j.builder.Exemplars) == 0
}
