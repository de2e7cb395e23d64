// Package ctxsort sorts slices that may be so long that a query's deadline passes meanwhile.
package ctxsort

import (
	"context"
	"slices"
)

const comparisonsPerCheck = 256

// Func is slices.SortFunc, but it calls ctx.Err between comparisons. After an error the order is undefined.
func Func[E any](ctx context.Context, items []E, compare func(a, b E) int) (err error) {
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

// Merge returns the items of some sorted lists in order. It calls ctx.Err as Func does, and may return one of the lists.
func Merge[E any](ctx context.Context, lists [][]E, compare func(a, b E) int) ([]E, error) {
	switch len(lists) {
	case 0:
		return nil, nil
	case 1:
		return lists[0], nil
	}
	a, err := Merge(ctx, lists[:len(lists)/2], compare)
	if err != nil {
		return nil, err
	}
	b, err := Merge(ctx, lists[len(lists)/2:], compare)
	if err != nil {
		return nil, err
	}
	merged := make([]E, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if compare(b[0], a[0]) < 0 {
			a, b = b, a
		}
		merged = append(merged, a[0])
		a = a[1:]
		if len(merged)%comparisonsPerCheck == 0 {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
		}
	}
	return append(append(merged, a...), b...), nil
}
