// Package indexheap is a heap whose items know their position in it, so that any of them can be moved or removed.
package indexheap

// A Heap implements heap.Interface. An item is told its position, which is -1 once it has left.
type Heap[T interface {
	Before(T) bool
	MoveTo(position int)
}] []T

func (h Heap[T]) Len() int           { return len(h) }
func (h Heap[T]) Less(i, j int) bool { return h[i].Before(h[j]) }

func (h Heap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].MoveTo(i)
	h[j].MoveTo(j)
}

func (h *Heap[T]) Push(x any) {
	item := x.(T)
	item.MoveTo(len(*h))
	*h = append(*h, item)
}

func (h *Heap[T]) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	clear((*h)[last:])
	*h = (*h)[:last]
	item.MoveTo(-1)
	return item
}
