package crashguard

import (
	"fmt"
	"runtime/debug"
)

// A Panic is what Catch makes of one.
type Panic struct {
	Cause string
	Stack []byte
}

func (p *Panic) Error() string { return "a bug in Tidemark, which should be reported: " + p.Cause }

// Catch returns what do returns, or a *Panic. It is for a caller that reports the failure itself. do must release its
// locks by defer, and the caller must stop using whatever do may have left half changed.
func Catch(do func() error) (err error) {
	defer func() {
		if bug := recover(); bug != nil {
			err = &Panic{Cause: fmt.Sprintf("%.200s", fmt.Sprint(bug)), Stack: debug.Stack()}
		}
	}()
	return do()
}

// Contain returns what do returns, or an *Error if it panics. It is Run for a part of a request, which is never set
// aside: the node does not repeat it, and nothing tells it from the tenant's other requests. A nil Guard contains a panic too.
func (g *Guard) Contain(kind, tenant string, do func() error) error {
	return g.report(Catch(do), func() Work { return Work{Kind: kind, Tenant: tenant} })
}

// report passes on the result of Catch. It counts and logs a panic, and makes an *Error of it.
func (g *Guard) report(err error, work func() Work) error {
	p, panicked := err.(*Panic)
	if !panicked {
		return err
	}
	e := &Error{Work: work(), Cause: p.Cause}
	if g == nil {
		return e
	}
	return g.fail(e, p.Stack)
}
