package scheduler

import "github.com/harborlight/tidemark/internal/scheduler/indexheap"

type (
	flowHeap   = indexheap.Heap[*flow]
	waiterHeap = indexheap.Heap[*waiter]
)

func (f *flow) Before(other *flow) bool { return f.priority < other.priority }
func (f *flow) MoveTo(position int)     { f.position = position }

func (w *waiter) Before(other *waiter) bool {
	return w.rank < other.rank || (w.rank == other.rank && w.arrival < other.arrival)
}

func (w *waiter) MoveTo(position int) { w.position = position }
