// Package compactor keeps the history of a node's replicas in order, in the background.
//
// On a partition's leader it cuts the log into periods, seals them into blocks, merges and
// expires the blocks, verifies those in the bucket, and deletes from it what is no longer needed.
// On every replica it fetches the blocks that the log has named, and verifies those on the disk. Package shard
// does the work; this one decides when, and how much of it runs at once.
//
// Nothing waits for the compactor. While it fails, as it does when the bucket is down, the
// replicas keep their own files for longer.
package compactor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/shard"
)

const (
	tick = time.Second
	// planInterval is how often a leader looks for blocks to merge or expire.
	planInterval  = 10 * time.Second
	scrubInterval = time.Minute
	maxScrubStep  = 10 * scrubInterval
	// deleteDelay lets the other replicas adopt a list before the blocks that it has replaced leave the bucket.
	deleteDelay = time.Minute
	maxBackoff  = 30 * time.Second
	// proposeTimeout is well above the time after which the log gives up on a proposal.
	proposeTimeout = 30 * time.Second

	// Building blocks takes processor time, so there is one such job for every few cores. The others mostly wait.
	coresPerBuild = 8
	maxTransfers  = 4
	// A build of many new series holds about 700 bytes for each, which is a sixth of the memory of a node up to 1 GiB.
	memoryPerBuild = 512 << 20
)

// Config configures a Compactor.
type Config struct {
	Replicas *partition.Set
	Blocks   *blockstore.Store
	// Claim is nil without a bucket.
	Claim   *blockstore.Claim
	Guard   *crashguard.Guard
	Clock   clock.Clock
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Memory is the node's.
	Memory int64
}

// A Compactor runs at most one job at a time for each replica.
type Compactor struct {
	cfg      Config
	failures *prometheus.CounterVec
	// mayDeleteUntil is a reading of the monotonic clock.
	mayDeleteUntil atomic.Int64
}

// New returns a Compactor, which does nothing until Run.
func New(cfg Config) *Compactor {
	c := &Compactor{cfg: cfg, failures: promauto.With(cfg.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tidemark_compactor_failures_total", Help: "Jobs on blocks that failed, and will be tried again.",
	}, []string{"job"})}
	c.failures.WithLabelValues("claim") // An alert reads it.
	return c
}

// A replica is the compactor's state for one partition. It belongs to the job that has set busy.
type replica struct {
	*partition.Replica
	busy                                 atomic.Bool
	compact, adopt, save, collect, scrub schedule
	planAt                               time.Duration
	// These are versions of the list of blocks: the last that was saved in the bucket, and the last whose garbage was listed.
	saved, listed uint64
	garbage       []string
	// scrubbedUntil is the time on the partition's clock up to which the bucket has been scrubbed, here or by the leader.
	scrubbedUntil int64
}

// A schedule says when a kind of job may next run.
type schedule struct{ notBefore, backoff time.Duration }

type job struct {
	name     string
	schedule *schedule
	builds   bool
	run      func(context.Context, *replica) error
}

// Run works until ctx ends.
func (c *Compactor) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	if c.cfg.Claim != nil {
		workers.Go(func() { c.renewClaim(ctx) })
	}
	replicas := map[*partition.Replica]*replica{}
	builds := pool{workers: &workers, size: mostBuilds(runtime.GOMAXPROCS(0), c.cfg.Memory)}
	transfers := pool{workers: &workers, size: maxTransfers}
	for clock.Sleep(ctx, tick) {
		c.cfg.Blocks.Trim()
		var toBuild, toTransfer []func()
		for _, r := range c.track(replicas) {
			r.cutIfDue()
			switch j := c.nextJob(r); {
			case j == nil:
			case j.builds:
				toBuild = append(toBuild, func() { c.run(ctx, r, j) })
			default:
				toTransfer = append(toTransfer, func() { c.run(ctx, r, j) })
			}
		}
		builds.replace(toBuild)
		transfers.replace(toTransfer)
	}
	return nil
}

// mostBuilds is how many blocks a node builds at once.
func mostBuilds(cores int, memory int64) int32 {
	return int32(min(int64(1+cores/coresPerBuild), max(1, memory/memoryPerBuild)))
}

func (c *Compactor) renewClaim(ctx context.Context) {
	warned := false
	for ok := true; ok; ok = clock.Sleep(ctx, blockstore.ClaimInterval) {
		began := c.cfg.Clock.Mono()
		exclusive, err := c.cfg.Claim.Renew(ctx)
		c.mayDeleteUntil.Store(0)
		if exclusive {
			c.mayDeleteUntil.Store(int64(began + 2*blockstore.ClaimInterval))
		}
		if err != nil && ctx.Err() == nil {
			c.failures.WithLabelValues("claim").Inc()
		}
		shared := errors.Is(err, blockstore.ErrShared)
		if shared && !warned {
			c.cfg.Logger.Error("nothing is deleted from the bucket, not even expired or deleted points", "error", err)
		}
		warned = shared
	}
}

// MayDelete reports whether the node's claim lets it delete from the bucket.
func (c *Compactor) MayDelete() bool { return int64(c.cfg.Clock.Mono()) < c.mayDeleteUntil.Load() }

// track returns the states of the replicas that are open now, in random order so that none is starved.
func (c *Compactor) track(replicas map[*partition.Replica]*replica) []*replica {
	maps.DeleteFunc(replicas, func(r *partition.Replica, _ *replica) bool {
		current, _ := c.cfg.Replicas.Get(r.ID())
		return current != r
	})
	var all []*replica
	for _, r := range c.cfg.Replicas.All() {
		if replicas[r] == nil {
			replicas[r] = &replica{Replica: r, scrub: schedule{notBefore: c.cfg.Clock.Mono() + scrubInterval}}
		}
		all = append(all, replicas[r])
	}
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// cutIfDue does not wait for the outcome. A cut that is lost is proposed again, and one that comes twice does nothing.
func (r *replica) cutIfDue() {
	if period, due := r.CutDue(); due && r.Status().Leading {
		r.ProposeCut(period)
	}
}

func (c *Compactor) nextJob(r *replica) *job {
	if !r.busy.CompareAndSwap(false, true) {
		return nil
	}
	defer r.busy.Store(false)
	now := c.cfg.Clock.Mono()
	status := r.Status()
	version := r.Shard().ServedVersion()
	collectDue := (len(r.garbage) > 0 && c.MayDelete()) || (len(r.garbage) == 0 && r.listed != version)
	switch {
	case !status.Serving:
		// A replica that is replaying its log would fetch blocks that have since been replaced.
		return nil
	case status.Leading && now >= r.save.notBefore && r.saved != version && c.cfg.Claim != nil:
		return &job{"save", &r.save, false, c.save}
	case status.Leading && now >= r.collect.notBefore && collectDue && c.cfg.Claim != nil:
		// This comes before compacting, of which there is always more to do while deletions keep coming.
		return &job{"collect", &r.collect, false, c.collect}
	case status.Leading && now >= r.compact.notBefore && (now >= r.planAt || r.Shard().SealDue()):
		return &job{"compact", &r.compact, true, c.compact}
	case now >= r.adopt.notBefore && r.Shard().AdoptionDue():
		return &job{"adopt", &r.adopt, false, func(ctx context.Context, r *replica) error { return r.Shard().Adopt(ctx) }}
	case now >= r.scrub.notBefore:
		return &job{"scrub", &r.scrub, false, c.scrub}
	}
	return nil
}

func (c *Compactor) run(ctx context.Context, r *replica, j *job) {
	if ctx.Err() != nil || !r.busy.CompareAndSwap(false, true) {
		return
	}
	defer r.busy.Store(false)
	s := j.schedule
	if c.cfg.Clock.Mono() < s.notBefore {
		return
	}
	w := crashguard.Work{Kind: "job on blocks", Name: fmt.Sprintf("%s, partition %d", j.name, r.ID())}
	err := c.cfg.Guard.Run(ctx, w, func(ctx context.Context) error { return j.run(ctx, r) })
	if err == nil || ctx.Err() != nil || errors.Is(err, shard.ErrNotOpen) {
		s.backoff = 0
		return
	}
	c.failures.WithLabelValues(j.name).Inc()
	// A single failure is normal when leaders change or nodes restart.
	if s.backoff == 2*tick {
		c.cfg.Logger.Warn("a job on a partition's blocks keeps failing, and will be tried again; no data is lost meanwhile",
			"partition", r.ID(), "job", j.name, "error", err)
	}
	s.backoff = min(cmp.Or(2*s.backoff, tick), maxBackoff)
	s.notBefore = c.cfg.Clock.Mono() + s.backoff
}

// compact takes one step, so that a partition with much to do does not keep the others from sealing.
func (c *Compactor) compact(ctx context.Context, r *replica) error {
	progress, err := r.Shard().Compact(ctx, r.Watermark().Clock(), func(ctx context.Context, list []byte) error {
		ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
		defer cancel()
		return r.ProposeBlocks(ctx, list)
	})
	if !progress && err == nil {
		r.planAt = c.cfg.Clock.Mono() + planInterval
	}
	return err
}

// save keeps the bucket's copy of the list up to date, so that the cluster can be restored from the bucket.
func (c *Compactor) save(ctx context.Context, r *replica) error {
	version := r.Shard().ServedVersion()
	if err := r.SaveHead(ctx); err != nil {
		return err
	}
	r.saved = version
	r.save.notBefore = c.cfg.Clock.Mono() + planInterval
	return nil
}

// collect deletes the garbage that it found last time, and looks for more.
func (c *Compactor) collect(ctx context.Context, r *replica) error {
	for len(r.garbage) > 0 {
		if !c.MayDelete() {
			return nil
		}
		if err := r.Shard().DeleteGarbage(ctx, r.garbage[0]); err != nil {
			return err
		}
		r.garbage = r.garbage[1:]
	}
	version := r.Shard().ServedVersion()
	if r.listed == version {
		return nil
	}
	if r.saved != version {
		// The list that is in the bucket must not outlive its blocks.
		if err := c.save(ctx, r); err != nil {
			return err
		}
	}
	garbage, err := r.Shard().Garbage(ctx)
	if err == nil {
		r.listed = version
	} else if len(garbage) == 0 {
		return err
	}
	r.garbage = garbage
	r.collect.notBefore = c.cfg.Clock.Mono() + planInterval
	if len(garbage) > 0 {
		r.collect.notBefore = c.cfg.Clock.Mono() + deleteDelay
	}
	return nil
}

func (c *Compactor) scrub(ctx context.Context, r *replica) error {
	r.scrub.notBefore = c.cfg.Clock.Mono() + scrubInterval
	if err := r.Shard().ScrubBlocks(ctx, scrubInterval); err != nil {
		return err
	}
	now := r.Watermark().Clock()
	if r.Status().Leading && r.scrubbedUntil != 0 {
		// After an outage it catches up a little at a time, since sealing waits meanwhile.
		now = min(now, r.scrubbedUntil+maxScrubStep.Milliseconds())
		if err := r.Shard().ScrubBucket(ctx, r.scrubbedUntil, now); err != nil {
			return err
		}
	}
	r.scrubbedUntil = now
	return nil
}

// A pool runs jobs on a bounded number of goroutines. Its queue is made afresh at every tick.
type pool struct {
	workers *sync.WaitGroup
	size    int32

	mu      sync.Mutex
	running int32
	queue   []func()
}

func (p *pool) replace(queue []func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queue = queue
	for range min(p.size-p.running, int32(len(queue))) {
		p.running++
		p.workers.Go(func() {
			for job := p.next(); job != nil; job = p.next() {
				job()
			}
		})
	}
}

// next returns nil, and counts its caller as stopped, when the queue is empty.
func (p *pool) next() func() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == 0 {
		p.running--
		return nil
	}
	job := p.queue[0]
	p.queue = p.queue[1:]
	return job
}
