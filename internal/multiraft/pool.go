package multiraft

import (
	"runtime"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft/core"
)

// reportEvery is how long a busy worker keeps finished jobs from the loop.
// Waking it for each would cost more than most jobs do.
const reportEvery = 500 * time.Microsecond

func workersFor(q core.Queue) int {
	switch cores := runtime.GOMAXPROCS(0); q {
	case core.QueueWAL:
		return 1
	case core.QueueApply:
		return min(max(cores/2, 2), 6)
	case core.QueueReplay, core.QueueCatchUp:
		return min(max(cores, 4), 16)
	default:
		return 6
	}
}

type job struct{ work, then func() }

// pool runs one kind of job. Its queue needs no bound of its own: the core has
// at most a few jobs under way for each replica.
type pool struct {
	workers int
	inbox   *inbox
	added   []job // by the loop, since it last dispatched

	mu      sync.Mutex
	ready   sync.Cond
	queue   []job
	stopped bool
}

func newPool(workers int, inbox *inbox) *pool {
	p := &pool{workers: workers, inbox: inbox}
	p.ready.L = &p.mu
	return p
}

func (p *pool) start(wg *sync.WaitGroup) {
	for range p.workers {
		wg.Go(p.work)
	}
}

func (p *pool) add(j job) { p.added = append(p.added, j) }

// dispatch hands over the added jobs. It wakes one worker, and each wakes
// another while jobs are left, so that a few short jobs wake only a few.
func (p *pool) dispatch() {
	if len(p.added) == 0 {
		return
	}
	p.mu.Lock()
	p.queue = append(p.queue, p.added...)
	p.mu.Unlock()
	p.ready.Signal()
	clear(p.added)
	p.added = p.added[:0]
}

func (p *pool) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopped = true
	p.ready.Broadcast()
}

func (p *pool) work() {
	for p.await() {
		reported := time.Now()
		for j, ok := p.next(); ok; j, ok = p.next() {
			j.work()
			p.inbox.postQuietly(j.then)
			if time.Since(reported) >= reportEvery {
				p.inbox.notify()
				reported = time.Now()
			}
		}
		p.inbox.notify()
	}
}

// await waits for jobs, and reports false once the pool has stopped.
func (p *pool) await() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.queue) == 0 && !p.stopped {
		p.ready.Wait()
	}
	if len(p.queue) > 1 {
		p.ready.Signal()
	}
	return !p.stopped
}

func (p *pool) next() (job, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == 0 {
		return job{}, false
	}
	j := p.queue[0]
	p.queue[0] = job{}
	p.queue = p.queue[1:]
	return j, true
}
