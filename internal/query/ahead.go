package query

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/fanout"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/probe"
	"github.com/harborlight/tidemark/internal/query/scan"
)

// A small panel spends as long on the round trip of its probe as on its scan. So it *reads ahead*: the scans leave with
// the probe, and each replica says how far it had applied its log before it read.
//
// The invariant: a reply is used only once the probe has ended, and only if each of its partitions had been applied up to
// the read index. That is just what a replica waits for otherwise. All other partitions are read again in the usual way.

const (
	// smallQuery is the processor time up to which a query reads ahead, and so the most that can be wasted.
	smallQuery = 3 * time.Millisecond
	// aheadLimit is how long it goes on while the probe has no majorities.
	aheadLimit = 200 * time.Millisecond
	// aheadCatchUp is how long a replica may take to apply what it knows of. The probe will show one that has.
	aheadCatchUp = 2 * time.Millisecond
)

// errOldRetention says that a read has begun without its probe, which then showed that the tenant's retention may have changed.
var errOldRetention = errors.New("the retention may have changed")

// aheadBudget stops reading ahead while too many replicas turn out to be behind. Concurrent updates may be lost.
type aheadBudget struct{ debt atomic.Int64 }

// A query that was in vain is paid for by so many others. With that, one in three at most reads something twice.
const queriesPerMiss, savedMisses = 3, 20

func (b *aheadBudget) allows() bool {
	debt := b.debt.Load()
	if debt > 0 {
		b.debt.Store(debt - 1)
	}
	return debt < savedMisses*queriesPerMiss
}

func (e *Engine) isSmall(tenant string, tasks []scan.Task) bool {
	cost := e.costs.get(shapeOf(tenant, tasks))
	if cost == 0 {
		cost = guessCost(tasks)
	}
	return cost <= smallQuery
}

// beginProbe sends the probe. It waits for the answers unless the read is likely to go ahead of them.
func (r *read) beginProbe(ctx context.Context) error {
	if !r.options.looksSmall || r.tenant == nil || r.readIndexes != nil || !r.aheadBudget.allows() {
		return r.probe(ctx)
	}
	partitions := r.tenant.Layout.Partitions()
	r.catalogAtProbe = r.cfg.Catalog.Version()
	if r.putOff = r.prober.Begin(partitions); r.putOff.IsDecided() || !r.putOff.ExpectsMajorities(partitions) {
		return r.awaitProbe(ctx, r.putOff)
	}
	return nil
}

// probe finds the read indexes of the tenant's partitions, unless the read has them already.
func (r *read) probe(ctx context.Context) error {
	switch {
	case r.tenant == nil || r.readIndexes != nil:
		return nil
	case r.putOff == nil:
		return r.awaitProbe(ctx, r.prober.Begin(r.tenant.Layout.Partitions()))
	}
	err := r.awaitProbe(ctx, r.putOff)
	// The read has taken its keys of tags and its losses already, so it does not help if the catalog has caught up since.
	if err == nil && (r.readIndexes.RetentionsVersion() > r.catalogAtProbe || r.mayHaveOldRetention()) {
		return errOldRetention
	}
	return err
}

func (r *read) awaitProbe(ctx context.Context, begun *probe.Result) error {
	defer r.timed(&r.stats.Probe)()
	err := r.prober.Await(ctx, begun)
	if err == nil {
		r.readIndexes = begun
	}
	return err
}

// probeUnlessSmall leaves the read without read indexes only if its tasks are to be read ahead.
func (r *read) probeUnlessSmall(ctx context.Context, tasks []scan.Task) error {
	mayHaveExpired := func(t scan.Task) bool { return r.mustConfirmRetention(t.MinT) }
	if r.putOff != nil && r.readIndexes == nil && r.isSmall(r.id, tasks) && !slices.ContainsFunc(tasks, mayHaveExpired) {
		return nil
	}
	return r.probe(ctx)
}

// An aheadReply is a reply, and the partitions that it covers.
type aheadReply struct {
	*scan.Reply
	partitions []model.Partition
}

// gatherAhead returns the replies that hold every acknowledged point, and the partitions that they leave. It ends the probe.
func (r *read) gatherAhead(ctx context.Context, tasks []scan.Task, partitions []model.Partition) (replies []*scan.Reply, left []model.Partition, _ error) {
	if r.readIndexes != nil || r.putOff == nil || r.putOff.IsDecided() {
		return nil, partitions, r.probe(ctx)
	}
	result := r.scanAhead(ctx, tasks, partitions)
	if !r.putOff.IsDecided() {
		r.leaveAdmission() // What is left is mostly waiting.
	}
	if err := r.probe(ctx); err != nil {
		return nil, nil, err
	}
	if errors.Is(result.Err, kernel.ErrNeedsEngine) {
		return nil, nil, result.Err
	}
	if result.Err != nil {
		return nil, partitions, nil // It may be that of a replica which is behind.
	}
	left = slices.Clone(partitions)
	for _, reply := range result.Replies {
		isBehind := func(p model.Partition) bool {
			needed, known := r.readIndexes.ReadIndex(p)
			i := slices.IndexFunc(reply.Applied, func(s scan.Source) bool { return s.Partition == p })
			return !known || i < 0 || reply.Applied[i].ReadIndex.Index < needed.Index
		}
		if len(reply.partitions) > 0 && !slices.ContainsFunc(reply.partitions, isBehind) {
			replies, left = append(replies, reply.Reply), withoutPartitions(left, reply.partitions)
		}
	}
	if r.metrics.observeAhead(len(left) == 0); len(left) > 0 {
		r.aheadBudget.debt.Add(queriesPerMiss)
	}
	return replies, left, nil
}

func (r *read) scanAhead(ctx context.Context, tasks []scan.Task, partitions []model.Partition) fanout.Result[aheadReply] {
	defer r.timed(&r.stats.Fetch)()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probing := r.putOff
	limit := time.AfterFunc(aheadLimit, func() {
		if !probing.IsDecided() {
			cancel()
		}
	})
	defer limit.Stop()
	request := r.request(tasks)
	request.CatchUpTimeout, request.TellsApplied = aheadCatchUp, true
	return fanout.Run(ctx, r.fanout, fanout.Job[aheadReply]{
		Replicas: probe.Ahead{Result: probing}, Cost: r.costs.get(shapeOf(r.id, tasks)), Unprobed: true,
		Do: func(ctx context.Context, c fanout.Call) (aheadReply, []model.Partition, error) {
			q := request
			q.Sources = make([]scan.Source, len(c.Partitions))
			for i, p := range c.Partitions {
				q.Sources[i].Partition = p
			}
			// What a node refuses is not asked of another here, but left to the probe, which knows more.
			reply, refused, err := r.callContained(ctx, c, &q)
			return aheadReply{reply, withoutPartitions(slices.Clone(c.Partitions), refused)}, nil, err
		},
	}, partitions)
}

// withoutPartitions changes its first argument.
func withoutPartitions(partitions, others []model.Partition) []model.Partition {
	return slices.DeleteFunc(partitions, func(p model.Partition) bool { return slices.Contains(others, p) })
}
