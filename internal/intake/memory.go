package intake

import (
	"fmt"
	"math/bits"
	"sync"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
)

// An bodyBuffer is the memory of a request until it is decoded.
type bodyBuffer struct {
	body decode.Body
	reservation
}

// A job is the memory of a request from then on.
type job struct {
	write
	builder decode.Builder
	// largest is the size of request that its memory has grown for.
	largest int
	reservation
}

// An reservation is a pass that grows on demand.
type reservation struct {
	permit      limits.Permit
	bytes, base int
	limiter     *limits.MemoryLimiter
	// reserve is grow, bound once so that no request allocates it.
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
	// A small request that has had its turn is not sent away because others have filled the gate since.
	const small = 64 << 10
	if refusal := a.permit.Resize(bytes); refusal != nil && bytes > small {
		return refusal
	}
	a.bytes = bytes
	return nil
}

// pools keeps memory by size, in steps of four from 32 KiB, or small requests would end up holding large ones'.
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
