package budget

import (
	"errors"
	"fmt"
)

// ErrExceeded is wrapped by the error of every query that is over a limit.
var ErrExceeded = errors.New("query over a limit")

// Excess is a limit that a query ran into.
type Excess struct {
	Limit  string // the setting's name
	Detail string // what was too much, and what to do
}

// Exceeded returns an Excess.
func Exceeded(limit, format string, args ...any) *Excess {
	return &Excess{Limit: limit, Detail: fmt.Sprintf(format, args...)}
}

func (e *Excess) Error() string { return "query over the limit " + e.Limit + ": " + e.Detail }
func (e *Excess) Unwrap() error { return ErrExceeded }
