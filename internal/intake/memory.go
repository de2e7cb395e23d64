package intake

import (
	"math/bits"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/prefetch"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A bodyBuffer holds a request's body as it was sent, until it has been decoded. It is pooled.
type bodyBuffer struct {
	body decode.Body
	reservation
}

// A job holds a request's decoded series and encoded batches, until the request is answered. It is pooled.
type job struct {
	write
	builder decode.Builder
	// workspace is nil while the builder and the sorter have no memory. mayShed says that kept is set.
	workspace *workspace
	mayShed   bool
	kept      keptBody
	shedder   shedder
	// largest is the size of the largest request that the job's buffers have grown for. It decides the job's pool.
	largest int
	// permit is the request's place among the writes under way.
	permit scheduler.Permit
	// covered says that the heartbeat sender has been told of the request's points.
	covered bool
	// overLimit describes the series that the tenant's limits have kept out of its parts so far.
	overLimit watermark.Patterns
	reservation
}

// prefetch begins to fetch a job that was last used a flush ago, and the buffers that it will fill once it has decoded.
func (j *job) prefetch() {
	prefetch.Object(j)
	prefetch.Slice(j.kept.body.Bytes())
	prefetch.Slice(j.encoded)
	prefetch.Slice(j.items)
	prefetch.Slice(j.spans)
	prefetch.Slice(j.states)
	prefetch.Slice(j.outgoing)
	prefetch.Slice(j.stamp)
}

// A reservation is memory from a pool. It grows on demand, since a request's size is not known until it is decoded.
type reservation struct {
	pool   *budget.Pool
	holder budget.Holder
	// bytes is what it holds. base is memory in use that callers of grow do not count: the decompressed body.
	bytes, base int
	// outgrown says that it was refused what it could not have had even alone.
	outgrown bool
	// mayShrink says that its request could do with less, by being taken in parts. It then gets no overdraft.
	mayShrink bool
	// overdrawn is the most that it has had beyond any share, if it has its pool's overdraft.
	overdrawn int
	// reserve is the method value of grow. It is kept so that each request need not allocate one.
	reserve decode.Reserve
}

// open starts an empty reservation, which must be closed.
func (a *reservation) open(pool *budget.Pool, r *request) {
	if a.reserve == nil {
		a.reserve = a.grow
	}
	a.pool = pool
	a.holder = budget.Holder{Tenant: r.Tenant, Backfill: r.Backfill}
	a.bytes = 0
	a.base = 0
	a.outgrown, a.mayShrink, a.overdrawn = false, false, 0
}

func (a *reservation) close() {
	a.pool.Give(a.holder, int64(a.bytes))
	if a.overdrawn > 0 {
		a.pool.EndOverdraft()
	}
}

func (a *reservation) grow(bytes int) error {
	if a.base+bytes <= a.bytes {
		return nil
	}
	return a.resize(a.base + bytes)
}

func (a *reservation) resize(bytes int) error {
	switch more := int64(bytes - a.bytes); {
	case int64(bytes) > a.pool.Most():
		return a.overdraw(bytes)
	case more <= 0:
		a.pool.Give(a.holder, -more)
	case !a.pool.Take(a.holder, more):
		a.outgrown = int64(bytes) > a.pool.MostNow()
		return limits.Refuse(limits.Memory, 10*time.Second, "tenant %s has its share of the %d MiB that this node has for writes just now; send fewer or smaller requests", a.holder.Tenant, a.pool.Size()>>20)
	}
	a.bytes = bytes
	return nil
}

// overdraw is for a request that needs more than any share of a small node. A larger node would take it, so it is never
// refused for good.
func (a *reservation) overdraw(bytes int) error {
	if a.mayShrink || !a.pool.Overdraw(int64(bytes-max(a.bytes, a.overdrawn)), a.overdrawn > 0) {
		a.outgrown = true
		return limits.Refuse(limits.Memory, 10*time.Second,
			"the request needs over %d MiB, which this node cannot spare just now; send smaller batches, or raise --memory", bytes>>20)
	}
	a.overdrawn = max(a.overdrawn, bytes)
	return nil
}

// pools is a sync.Pool for each size class. The classes begin at 32 KiB and grow by a factor of four. With one pool,
// small requests would end up holding the buffers of large ones.
type pools[T any] [6]sync.Pool

func (p *pools[T]) get(bytes int) *T {
	if v, ok := p.of(bytes).Get().(*T); ok {
		return v
	}
	return new(T)
}

func (p *pools[T]) put(v *T, bytes int) { p.of(bytes).Put(v) }

func (p *pools[T]) of(bytes int) *sync.Pool {
	return &p[min((bits.Len(uint(max(bytes, 0))>>15)+1)/2, len(p)-1)]
}
