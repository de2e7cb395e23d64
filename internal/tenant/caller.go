package tenant

import (
	"context"
	"errors"
)

var (
	// ErrDeleted ends a request whose tenant has been deleted, whether or not there is a later one of the name.
	ErrDeleted = errors.New("the tenant has been deleted since this request began, or this node had not heard of it; send the request again")
	// ErrSuperseded ends a write or a deletion from an earlier Tenant.Epoch than a partition's.
	ErrSuperseded = errors.New("the tenant has been promoted, here or in another cluster, and this node had not heard of it; send the request again")
	// ErrRevoked ends a request whose token has been revoked since it was checked.
	ErrRevoked = errors.New("the token has been revoked")
	// ErrSuspended ends a request whose token has been suspended, or has come to need a confirmation, since it was checked.
	ErrSuspended = errors.New("the token has been suspended, or awaits an administrator's confirmation")
)

// A Caller is whom a request acts for, as that was fixed when its token was checked.
//
// A name can be used again, and a request can outlast its tenant, or be let in by a node that has not heard of the
// deletion. So the Caller travels in the request's context, and every log that the request reaches judges it again.
type Caller struct {
	// Tenant is empty if the request is not bound to one generation of a tenant.
	Tenant     string `json:"tenant,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	// Token is the ID of its token, and is empty if that is not one of the catalog's.
	Token string `json:"token,omitempty"`
	// Strict says that the request is no write of samples. Its token must then be neither suspended nor unconfirmed, and
	// its SignIn, if it has one, not revoked. The catalog's log has both from cluster version 12.
	Strict bool    `json:"strict,omitempty"`
	SignIn *SignIn `json:"sign_in,omitempty"`
	// Epoch, if set, is the Tenant.Epoch in which the request may change a partition.
	Epoch *uint64 `json:"-"`
	// Catalog is the copy that let the request in. It is nil on the other nodes.
	Catalog Judge `json:"-"`
}

// A SignIn is what a person's ID token says of itself.
type SignIn struct {
	Subject  string `json:"subject"`
	Email    string `json:"email,omitempty"`
	IssuedAt int64  `json:"issued_at"`
}

// A Judge knows which tokens and tenants there are.
type Judge interface {
	// Admit returns ErrRevoked, ErrSuspended, ErrDeleted or nil.
	Admit(*Caller) error
}

type callerKey struct{}

// WithCaller returns a context for the work that is done for a caller.
func WithCaller(ctx context.Context, c *Caller) context.Context {
	return &CallerContext{ctx, c}
}

// A CallerContext is what WithCaller returns. A request that has one as its part spares an object.
type CallerContext struct {
	context.Context
	Caller *Caller
}

// Value implements context.Context.
func (c *CallerContext) Value(key any) any {
	if _, ok := key.(callerKey); ok {
		return c.Caller
	}
	return c.Context.Value(key)
}

// CallerOf returns nil if the work is done for no caller, or for one that nothing can revoke.
func CallerOf(ctx context.Context) *Caller {
	c, _ := ctx.Value(callerKey{}).(*Caller)
	return c
}

// CheckCaller judges a context's caller by this node's copy of the catalog. Changes reach a copy in order. So if it
// returns nil, whatever was read from the copy before the call was the caller's own, and not a later tenant's.
func CheckCaller(ctx context.Context) error {
	if c := CallerOf(ctx); c != nil && c.Catalog != nil {
		return c.Catalog.Admit(c)
	}
	return nil
}
