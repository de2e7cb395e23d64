package query

import (
	"slices"

	"github.com/harborlight/tidemark/internal/query/scan"
)

// v8Tasks returns tasks that a node of the last release understands. It knows one kind of points, which is all that
// a single sender's series need. If there turn out to be pairs, the read fetches their halves: see needsHalves.
func v8Tasks(tasks []scan.Task) []scan.Task {
	tasks = slices.Clone(tasks)
	for i := range tasks {
		if tasks[i].ReadsPoints() {
			tasks[i].Kind = scan.Points
		}
	}
	return tasks
}
