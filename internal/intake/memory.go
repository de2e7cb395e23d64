package intake

import (
	"fmt"
	"math/bits"
	"sync"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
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
	// largest is the size of the largest request that the job's buffers have grown for. It decides the job's pool.
	largest int
	reservation
}

// A reservation is a permit for memory that grows on demand, since a request's size is not known until it is decoded.
type reservation struct {
	permit limits.Permit
	// bytes is the size of the permit. base is memory in use that callers of grow do not count: the decompressed body.
	bytes, base int
	limiter     *limits.MemoryLimiter
	// reserve is the method value of grow. It is kept so that each request need not allocate one.
	reserve decode.Reserve
}

func (a *reservation) hold(permit limits.Permit, bytes int, memory *limits.MemoryLimiter) {
	if a.reserve == nil {
		a.reserve = a.grow
	}
	a.permit = permit
	a.bytes = bytes
	a.base = 0
	a.limiter = memory
}

func (a *reservation) grow(bytes int) error {
	if a.base+bytes <= a.bytes {
		return nil
	}
	return a.resize(a.base + bytes)
}

func (a *reservation) resize(bytes int) error {
	if most := a.limiter.Largest(); bytes > most {
		return fmt.Errorf("%w: it needs over %d MiB, which is all that this node's --memory allows one request; send smaller batches", decode.ErrTooLarge, most>>20)
	}
	if refusal := a.limiter.MayHold(bytes); refusal != nil && bytes > a.bytes {
		return refusal
	}
	// A small request that has been admitted is not refused because others have filled the semaphore since.
	const small = 64 << 10
	if refusal := a.permit.Resize(bytes); refusal != nil && bytes > small {
		return refusal
	}
	a.bytes = bytes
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
