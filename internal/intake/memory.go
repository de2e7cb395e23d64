package intake

import (
	"context"
	"sync"

	"github.com/harborlight/tidemark/internal/admit"
	"github.com/harborlight/tidemark/internal/wire"
)

// An arrival is the memory of a request until it is decoded.
type arrival struct {
	body wire.Body
	allowance
}

// A job is the memory of a request from then on.
type job struct {
	write
	batch wire.Batch
	allowance
}

// An allowance is a pass that grows on demand.
type allowance struct {
	pass          admit.Pass
	bytes, beside int
	// room is grow, bound once so that no request allocates it.
	room wire.Room
}

func (a *allowance) enter(ctx context.Context, gate *admit.Gate, r *request, bytes int) error {
	if a.room == nil {
		a.room = a.grow
	}
	pass, refusal := gate.Enter(ctx, r.Tenant, r.Backfill, bytes)
	if refusal != nil {
		return refusal
	}
	a.pass, a.bytes, a.beside = pass, bytes, 0
	return nil
}

func (a *allowance) grow(bytes int) error {
	if a.beside+bytes <= a.bytes {
		return nil
	}
	return a.resize(a.beside + bytes)
}

func (a *allowance) resize(bytes int) error {
	if refusal := a.pass.Resize(bytes); refusal != nil {
		return refusal
	}
	a.bytes = bytes
	return nil
}

// pools keeps the memory of large requests apart, or every small one would end up holding some.
type pools[T any] struct{ small, large sync.Pool }

func (p *pools[T]) get(bytes int) *T {
	if v, ok := p.of(bytes).Get().(*T); ok {
		return v
	}
	return new(T)
}

func (p *pools[T]) put(v *T, bytes int) { p.of(bytes).Put(v) }

func (p *pools[T]) of(bytes int) *sync.Pool {
	if bytes > 128<<10 {
		return &p.large
	}
	return &p.small
}
