package kernel

import (
	"math"
	"time"
)

// unary has the functions of one value, by their names in PromQL.
var unary = map[string]func(float64) float64{
	"abs": math.Abs, "ceil": math.Ceil, "floor": math.Floor, "sgn": sign,
	"sqrt": math.Sqrt, "exp": math.Exp, "ln": math.Log, "log2": math.Log2, "log10": math.Log10,
	"sin": math.Sin, "cos": math.Cos, "tan": math.Tan, "asin": math.Asin, "acos": math.Acos, "atan": math.Atan,
	"sinh": math.Sinh, "cosh": math.Cosh, "tanh": math.Tanh, "asinh": math.Asinh, "acosh": math.Acosh, "atanh": math.Atanh,

	Negate: func(v float64) float64 { return -v },
	"deg":  func(v float64) float64 { return v * (180 / math.Pi) },
	"rad":  func(v float64) float64 { return v * (math.Pi / 180) },

	"year": ofDate(time.Time.Year), "month": ofDate(time.Time.Month), "hour": ofDate(time.Time.Hour), "minute": ofDate(time.Time.Minute),
	"day_of_year": ofDate(time.Time.YearDay), "day_of_month": ofDate(time.Time.Day), "day_of_week": ofDate(time.Time.Weekday),
	"days_in_month": ofDate(daysInMonth),
}

func sign(v float64) float64 {
	if v == 0 || math.IsNaN(v) {
		return v
	}
	return math.Copysign(1, v)
}

func ofDate[N ~int](part func(time.Time) N) func(float64) float64 {
	return func(seconds float64) float64 { return float64(part(time.Unix(int64(seconds), 0).UTC())) }
}

// daysInMonth goes by how far a day that no month has runs over into the next.
func daysInMonth(t time.Time) int {
	const tooLate = 32
	year, month, _ := t.Date()
	return tooLate - time.Date(year, month, tooLate, 0, 0, 0, 0, time.UTC).Day()
}
