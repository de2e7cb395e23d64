package kernel

import (
	"context"
	"math"
)

// Op combines each value of a row with a scalar.
type Op struct {
	// Func is one of PromQL's operators or functions, as it is written there.
	Func string
	Arg  float64
	// Time makes the scalar the step's time, in place of Arg.
	Time bool
	// Swap puts the scalar on the left.
	Swap bool
	// Bool makes a comparison give 0 or 1, instead of dropping values.
	Bool bool
}

// The Funcs that have no name in PromQL.
const (
	// Negate is the unary minus.
	Negate = "negate"
	// Exists turns every value into 1, and keeps the metric's name. Such a row is a few bytes when it is encoded.
	Exists = "exists"
)

// Valid reports whether the op can be applied.
func (o Op) Valid() bool {
	return arithmetic(o.Func) != nil || comparison(o.Func) != nil || o.TakesHistograms()
}

// KeepsName reports whether rows still have their metric's name after the op.
func (o Op) KeepsName() bool { return o.Func == Exists || (!o.Bool && comparison(o.Func) != nil) }

// stepsPerCheck are computed between two calls of a context's Err. One remainder can take 20 microseconds.
const stepsPerCheck = 256

// Apply changes a row in place. It fails if the context ends.
func (o Op) Apply(ctx context.Context, g Grid, row []float64) error {
	if o.Func == HistogramQuantile {
		return ErrNeedsEngine // The floats may be classic buckets.
	}
	if o.TakesHistograms() {
		Fill(row, Absent())
	}
	compute := arithmetic(o.Func)
	test := comparison(o.Func)
	for from := 0; from < len(row); from += stepsPerCheck {
		if err := ctx.Err(); err != nil {
			return err
		}
		to := min(from+stepsPerCheck, len(row))
		if o.applyQuickly(row[from:to]) {
			continue
		}
		for i := from; i < to; i++ {
			v := row[i]
			if !Present(v) {
				continue
			}
			a, b := v, o.Arg
			if o.Time {
				b = seconds(g.At(i))
			}
			if o.Swap {
				a, b = b, a
			}
			row[i] = o.result(compute, test, a, b, v)
		}
	}
	return nil
}

// applyQuickly is Apply for the commonest ops, without a call for each step. It is false for any other.
func (o Op) applyQuickly(row []float64) bool {
	switch {
	case o.Time:
		return false
	case o.Func == Exists:
		for i, v := range row {
			if Present(v) {
				row[i] = 1
			}
		}
	case o.Func == "*":
		for i, v := range row {
			row[i] = paired(v*o.Arg, v, v)
		}
	case o.Func == "/" && !o.Swap:
		for i, v := range row {
			row[i] = paired(v/o.Arg, v, v)
		}
	default:
		return false
	}
	return true
}

// Pair combines two rows into dst, which may be either of them. It fails if the context ends.
func (o Op) Pair(ctx context.Context, dst, left, right []float64) error {
	compute := arithmetic(o.Func)
	test := comparison(o.Func)
	for from := 0; from < len(left); from += stepsPerCheck {
		if err := ctx.Err(); err != nil {
			return err
		}
		to := min(from+stepsPerCheck, len(left))
		if pairQuickly(o.Func, dst[from:to], left[from:to], right[from:to]) {
			continue
		}
		for i := from; i < to; i++ {
			a, b := left[i], right[i]
			dst[i] = Absent()
			if Present(a) && Present(b) {
				dst[i] = o.result(compute, test, a, b, a)
			}
		}
	}
	return nil
}

// pairQuickly is Pair for the operators that most joins use, without a call for each step. It is false for any other.
func pairQuickly(operator string, dst, left, right []float64) bool {
	left, right = left[:len(dst)], right[:len(dst)]
	switch operator {
	case "+":
		for i, a := range left {
			dst[i] = paired(a+right[i], a, right[i])
		}
	case "-":
		for i, a := range left {
			dst[i] = paired(a-right[i], a, right[i])
		}
	case "*":
		for i, a := range left {
			dst[i] = paired(a*right[i], a, right[i])
		}
	case "/":
		for i, a := range left {
			dst[i] = paired(a/right[i], a, right[i])
		}
	default:
		return false
	}
	return true
}

// paired returns v, which was computed from a and b, unless one of them is absent. Absent is a NaN, so v is then a NaN too.
func paired(v, a, b float64) float64 {
	if !math.IsNaN(v) || (Present(a) && Present(b)) {
		return v
	}
	return Absent()
}

// Of applies the op to one number.
func (o Op) Of(v float64) float64 {
	return o.result(arithmetic(o.Func), comparison(o.Func), v, o.Arg, v)
}

func (o Op) result(compute func(a, b float64) float64, test func(a, b float64) bool, a, b, kept float64) float64 {
	if compute != nil {
		// A change of sign could make Absent of some other NaN.
		if v := compute(a, b); Present(v) {
			return v
		}
		return math.NaN()
	}
	switch holds := test(a, b); {
	case o.Bool && holds:
		return 1
	case o.Bool:
		return 0
	case holds:
		return kept
	}
	return Absent()
}

func arithmetic(name string) func(a, b float64) float64 {
	switch name {
	case "+":
		return func(a, b float64) float64 { return a + b }
	case "-":
		return func(a, b float64) float64 { return a - b }
	case "*":
		return func(a, b float64) float64 { return a * b }
	case "/":
		return func(a, b float64) float64 { return a / b }
	case "%":
		return math.Mod
	case "^":
		return math.Pow
	case "atan2":
		return math.Atan2
	case "clamp_min":
		return math.Max
	case "clamp_max":
		return math.Min
	case Exists:
		return func(_, _ float64) float64 { return 1 }
	case "round":
		return func(a, nearest float64) float64 { return math.Floor(a*(1/nearest)+0.5) / (1 / nearest) }
	}
	if f := unary[name]; f != nil {
		return func(a, _ float64) float64 { return f(a) }
	}
	return nil
}

func comparison(name string) func(a, b float64) bool {
	switch name {
	case "==":
		return func(a, b float64) bool { return a == b }
	case "!=":
		return func(a, b float64) bool { return a != b }
	case "<":
		return func(a, b float64) bool { return a < b }
	case "<=":
		return func(a, b float64) bool { return a <= b }
	case ">":
		return func(a, b float64) bool { return a > b }
	case ">=":
		return func(a, b float64) bool { return a >= b }
	}
	return nil
}
