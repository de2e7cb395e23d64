package plan

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model/ctxsort"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// order is a call of sort, sort_by_label or their opposites around a whole expression.
type order struct {
	descending, byLabels bool
	labels               []string
}

// splitOrder returns the order that an expression asks for, if any, and the expression that is to be sorted.
func splitOrder(expr parser.Expr) (*order, parser.Expr) {
	call, ok := unwrapParens(expr).(*parser.Call)
	if !ok {
		return nil, expr
	}
	name, descending := strings.CutSuffix(call.Func.Name, "_desc")
	if name != "sort" && name != "sort_by_label" {
		return nil, expr
	}
	return &order{descending: descending, byLabels: name != "sort", labels: texts(call.Args[1:])}, call.Args[0]
}

// sort sorts rows of one step. NaN comes last either way, and equal values are in the order in which they came.
func (o *order) sort(e *evaluation, rows []kernel.Row) error {
	const bytesPerItem, bytesPerKey = 80, 24
	type item struct {
		kernel.Row
		place int
		keys  [][]byte
	}
	items := make([]item, len(rows))
	for i, row := range rows {
		if err := e.grow(bytesPerItem + bytesPerKey*len(o.labels)); err != nil {
			return err
		}
		items[i] = item{Row: row, place: i, keys: make([][]byte, len(o.labels))}
		for k, name := range o.labels {
			items[i].keys[k] = row.Labels.Get(name)
		}
	}
	direction := 1
	if o.descending {
		direction = -1
	}
	err := ctxsort.Func(e.ctx, items, func(a, b item) int {
		if o.byLabels {
			if c := slices.CompareFunc(a.keys, b.keys, compareNaturally); c != 0 {
				return direction * c
			}
			return direction * a.Labels.Compare(b.Labels)
		}
		c := cmp.Compare(a.Values[0], b.Values[0])
		if math.IsNaN(a.Values[0]) || math.IsNaN(b.Values[0]) {
			return cmp.Or(-c, a.place-b.place)
		}
		return cmp.Or(direction*c, a.place-b.place)
	})
	for i := range items {
		rows[i] = items[i].Row
	}
	return err
}

// compareNaturally compares runs of digits as numbers, and all else as text. It gives what the engine's library does,
// which takes a hundred times as long. So the empty text is not before any other, and of "01" and "1" each is before the other.
func compareNaturally(a, b []byte) int {
	if bytes.Equal(a, b) {
		return 0
	}
	for len(a) > 0 && len(b) > 0 {
		x, y := firstRun(a), firstRun(b)
		if c := compareRuns(x, y); c != 0 {
			return c
		}
		a, b = a[len(x):], b[len(y):]
		if len(a) == 0 {
			return -1
		}
	}
	return 1
}

func isDigit(c byte) bool { return c >= '0' && c <= '9' }

func firstRun(text []byte) []byte {
	n := 1
	for n < len(text) && isDigit(text[n]) == isDigit(text[0]) {
		n++
	}
	return text[:n]
}

func compareRuns(a, b []byte) int {
	asText := bytes.Compare(a, b)
	if asText == 0 || !isDigit(a[0]) || !isDigit(b[0]) {
		return asText
	}
	x, tooLong := strconv.Atoi(string(a))
	y, alsoTooLong := strconv.Atoi(string(b))
	if tooLong != nil || alsoTooLong != nil {
		return asText
	}
	return cmp.Compare(x, y)
}
