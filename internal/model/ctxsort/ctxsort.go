// Package ctxsort sorts slices that may be so long that a query's deadline passes meanwhile.
package ctxsort

import (
	"context"
	"slices"
)

// Func is slices.SortFunc, but it calls ctx.Err between comparisons. After an error the order is undefined.
func Func[E any](ctx context.Context, items []E, compare func(a, b E) int) (err error) {
	const comparisonsPerCheck = 256
	comparisons := 0
	slices.SortFunc(items, func(a, b E) int {
		if err != nil {
			return 0 // Items that are all equal are sorted in one pass.
		}
		comparisons++
		if comparisons%comparisonsPerCheck == 0 {
			err = ctx.Err()
		}
		return compare(a, b)
	})
	return err
}
