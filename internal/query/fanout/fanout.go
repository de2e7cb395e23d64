// Package fanout reads each of a set of partitions from exactly one node.
//
// A node answers for several partitions at once, perhaps with their sum, so a
// reply can only be used whole or not at all. When a call fails, its partitions
// are covered again without that node, and either the call's reply is kept or
// that cover's replies are. Nothing is ever counted twice.
package fanout

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/series"
)

const (
	// watchInterval is how often a node with a call outstanding is checked on.
	watchInterval = 50 * time.Millisecond
	// lostAfter is the silence after which a call is given up.
	lostAfter = 500 * time.Millisecond
)

// Config configures a Fanout.
type Config struct {
	Self peer.ID
	// Silence says for how long a node has given no sign of life, and asks for one.
	Silence func(peer.ID) time.Duration
}

// Fanout holds what all the reads of one node share.
type Fanout struct{ cfg Config }

// New returns a Fanout.
func New(cfg Config) *Fanout { return &Fanout{cfg: cfg} }

// Survey knows from whom a partition can be read.
type Survey interface {
	// Candidates appends them best first. The first prime are equally good.
	Candidates(dst []peer.ID, p series.Partition) (nodes []peer.ID, prime int)
}

// Call is one request to one node.
type Call struct {
	Node       peer.ID
	Partitions []series.Partition
}

// Job is one read.
type Job[R any] struct {
	Survey Survey
	// Do makes a call, and stops when ctx ends. Its reply covers the call's
	// partitions except those refused; a node that fails has refused them all.
	// An error is one that no other node would avoid, and ends the job.
	Do func(ctx context.Context, c Call) (reply R, refused []series.Partition, err error)
}

// Result holds replies that together cover, once each, all partitions but the unserved.
type Result[R any] struct {
	Replies  []R
	Unserved []series.Partition
	Err      error
}

func (r *Result[R]) add(other Result[R]) {
	r.Replies = append(r.Replies, other.Replies...)
	r.Unserved = append(r.Unserved, other.Unserved...)
	if r.Err == nil {
		r.Err = other.Err
	}
}

// Run reads the partitions, trying each of a partition's candidates at most once.
func Run[R any](ctx context.Context, f *Fanout, job Job[R], partitions []series.Partition) Result[R] {
	return (&run[R]{f, job}).cover(ctx, partitions, nil)
}

type run[R any] struct {
	*Fanout
	job Job[R]
}

func (r *run[R]) cover(ctx context.Context, partitions []series.Partition, tried []peer.ID) Result[R] {
	calls, unserved := assign(r.job.Survey, partitions, tried, r.cfg.Self)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan Result[R], len(calls))
	for _, c := range calls {
		go func() { results <- r.pursue(ctx, c, tried) }()
	}
	all := Result[R]{Unserved: unserved}
	for range calls {
		if all.add(<-results); all.Err != nil {
			break
		}
	}
	return all
}

// pursue makes a call, and covers elsewhere whatever it leaves unserved.
func (r *run[R]) pursue(ctx context.Context, c Call, tried []peer.ID) Result[R] {
	first := r.watch(ctx, c)
	if first.Err != nil || len(first.Unserved) == 0 {
		return first
	}
	rest := r.cover(ctx, first.Unserved, append(slices.Clip(tried), c.Node))
	rest.Replies = append(rest.Replies, first.Replies...)
	return rest
}

// watch waits for a call for as long as its node shows signs of life.
func (r *run[R]) watch(ctx context.Context, c Call) Result[R] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan Result[R], 1)
	go func() { done <- r.do(ctx, c) }()
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	for {
		select {
		case result := <-done:
			return result
		case <-ticker.C:
			if r.cfg.Silence(c.Node) > lostAfter {
				return Result[R]{Unserved: c.Partitions}
			}
		}
	}
}

func (r *run[R]) do(ctx context.Context, c Call) Result[R] {
	reply, refused, err := r.job.Do(ctx, c)
	switch {
	case ctx.Err() != nil:
		return Result[R]{Err: context.Cause(ctx)}
	case err != nil || len(refused) == len(c.Partitions):
		return Result[R]{Unserved: refused, Err: err}
	}
	return Result[R]{Replies: []R{reply}, Unserved: refused}
}
