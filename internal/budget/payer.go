package budget

import "sync/atomic"

// A Payer accounts for the memory of one piece of work. Whatever grows with a tenant's data takes one as a parameter, so
// that a caller cannot forget it. A Lease is a Payer.
type Payer interface {
	// Grow is called before n more bytes are held, and may forbid them.
	Grow(n int64) error
}

// PayerFunc is a Payer that keeps an account of its own.
type PayerFunc func(n int64) error

// Grow calls f.
func (f PayerFunc) Grow(n int64) error { return f(n) }

// Unlimited allows everything. It is for work that does not run in a node, or that is bounded in another way, which its
// caller's comment names. test/layout has the list of those.
type Unlimited struct{}

// Grow never fails.
func (Unlimited) Grow(int64) error { return nil }

// A Loan is a part of a Lease that ends before the rest. It is safe for concurrent use.
type Loan struct {
	lease *Lease
	taken atomic.Int64
}

// Loan starts an empty Loan.
func (l *Lease) Loan() *Loan { return &Loan{lease: l} }

// Grow is the Lease's.
func (l *Loan) Grow(n int64) error {
	err := l.lease.Grow(n)
	if err == nil {
		l.taken.Add(n)
	}
	return err
}

// Repay gives back all that the Loan has grown by.
func (l *Loan) Repay() {
	n, p := l.taken.Swap(0), l.lease.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	l.lease.asked.Add(-n)
	l.lease.give(min(n, l.lease.held))
}
