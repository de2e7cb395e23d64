package cli

import (
	"fmt"
	"strings"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/budget"
)

// describeLoad names the nodes that are slow or overloaded, and the reshardings that wait for memory.
func describeLoad(nodes []adminapi.Node) (lines []string) {
	var overloaded []string
	for _, n := range nodes {
		if n.SlowAt != 0 {
			lines = append(lines, fmt.Sprintf("%s is slow: it gets %.0f%% of its processors' time, and so is given less to do. "+
				"Look for a busy host or another program on its machine.", n.URL, 100*n.SlowAt))
		}
		for _, w := range n.Reshardings {
			lines = append(lines, fmt.Sprintf("Tenant %s waits to be resharded to %d partitions: %s would need %.0f%% of its --memory "+
				"while the series move, and may use %.0f%%. Add nodes, or raise --memory.", w.Tenant, w.Partitions, w.Node, 100*w.Peak, 100*budget.Tight))
		}
		if n.Overloaded {
			overloaded = append(overloaded, n.URL)
		}
	}
	switch {
	case 2*len(overloaded) > len(nodes):
		lines = append(lines, fmt.Sprintf("The cluster is overloaded: %d of %d nodes have more work than they can do. Add nodes, or lower the load.",
			len(overloaded), len(nodes)))
	case len(overloaded) > 0:
		lines = append(lines, "These nodes are overloaded: "+strings.Join(overloaded, ", ")+".")
	}
	return lines
}
