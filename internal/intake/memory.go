package intake

import (
	"fmt"
	"math/bits"
	"sync"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
)

// An arrival is the memory of a request until it is decoded.
type arrival struct {
	body decode.Body
	allowance
}

// A job is the memory of a request from then on.
type job struct {
	write
	batch decode.Builder
	// largest is the size of request that its memory has grown for.
	largest int
	allowance
}

// An allowance is a pass that grows on demand.
type allowance struct {
	pass          limits.Permit
	bytes, beside int
	guard         *limits.MemoryLimiter
	// room is grow, bound once so that no request allocates it.
	room decode.Room
}

func (a *allowance) hold(pass limits.Permit, bytes int, guard *limits.MemoryLimiter) {
	if a.room == nil {
		a.room = a.grow
	}
	a.pass = pass
	a.bytes = bytes
	a.beside = 0
	a.guard = guard
}

func (a *allowance) grow(bytes int) error {
	if a.beside+bytes <= a.bytes {
		return nil
	}
	return a.resize(a.beside + bytes)
}

func (a *allowance) resize(bytes int) error {
	if most := a.guard.Largest(); bytes > most {
		return fmt.Errorf("%w: it needs over %d MiB, which is all that this node's --memory allows one request; send smaller batches", decode.ErrTooLarge, most>>20)
	}
	if refusal := a.guard.MayHold(bytes); refusal != nil && bytes > a.bytes {
		return refusal
	}
	// A small request that has had its turn is not sent away because others have filled the gate since.
	const small = 64 << 10
	if refusal := a.pass.Resize(bytes); refusal != nil && bytes > small {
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
