package codec

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
)

// AppendUvarints appends unsigned varints, without their number.
func AppendUvarints(dst []byte, values ...uint64) []byte {
	for _, v := range values {
		dst = binary.AppendUvarint(dst, v)
	}
	return dst
}

// AppendVarints appends zigzag varints, without their number.
func AppendVarints(dst []byte, values ...int64) []byte {
	for _, v := range values {
		dst = binary.AppendVarint(dst, v)
	}
	return dst
}

// AppendList appends items behind their number. Each must take at least one byte.
func AppendList[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	dst = AppendCount(dst, len(items))
	for _, item := range items {
		dst = appendItem(dst, item)
	}
	return dst
}

// AppendMap appends a map as the list of its entries in order of key, so that equal maps give equal bytes.
func AppendMap[K cmp.Ordered, V any](dst []byte, m map[K]V, appendEntry func([]byte, K, V) []byte) []byte {
	dst = AppendCount(dst, len(m))
	if len(m) == 0 {
		return dst // Sorting allocates even then.
	}
	for _, k := range slices.Sorted(maps.Keys(m)) {
		dst = appendEntry(dst, k, m[k])
	}
	return dst
}

// ReadList reads what AppendList wrote, and stops at the first error. An empty list is nil.
func ReadList[T any](r *Reader, readItem func(*Reader) T) []T {
	// An item may be far larger in memory than encoded, so a long list has to prove itself.
	const trusted = 512
	n := r.Count(1)
	items := slices.Grow([]T(nil), min(n, trusted))
	for ; n > 0 && r.Err() == nil; n-- {
		items = append(items, readItem(r))
	}
	return items
}
