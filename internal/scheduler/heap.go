package scheduler

type (
	flowHeap   = indexedHeap[*flow]
	waiterHeap = indexedHeap[*waiter]
)

func (f *flow) Before(other *flow) bool { return f.priority < other.priority }
func (f *flow) MoveTo(position int)     { f.position = position }

func (w *waiter) Before(other *waiter) bool {
	return w.rank < other.rank || (w.rank == other.rank && w.arrival < other.arrival)
}

func (w *waiter) MoveTo(position int) { w.position = position }

// An indexedHeap implements heap.Interface for items that know their position in it, which is -1 once they have left.
type indexedHeap[T interface {
	Before(T) bool
	MoveTo(position int)
}] []T

func (h indexedHeap[T]) Len() int           { return len(h) }
func (h indexedHeap[T]) Less(i, j int) bool { return h[i].Before(h[j]) }

func (h indexedHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].MoveTo(i)
	h[j].MoveTo(j)
}

func (h *indexedHeap[T]) Push(x any) {
	item := x.(T)
	item.MoveTo(len(*h))
	*h = append(*h, item)
}

func (h *indexedHeap[T]) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	clear((*h)[last:])
	*h = (*h)[:last]
	item.MoveTo(-1)
	return item
}
