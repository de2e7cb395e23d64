package balancer

import (
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/multiraft"
)

const (
	// loadTimeConstant smooths each partition's share of the series, so that a short burst moves few replicas.
	loadTimeConstant = 30 * time.Minute
	// emptyPartition is what a partition costs a node without any series, as a number of series. It keeps an almost
	// empty cluster from being rebalanced, however uneven its series are.
	emptyPartition = 10_000
)

// load holds the series of each partition that has been reported.
type load map[multiraft.Group]seriesCount

type seriesCount struct {
	latest, average float64
	// known is how long the partition has been watched.
	known time.Duration
}

// update takes in a poll of all tenants' usage, which only leaders report.
func (l load) update(groups statuspoll.Groups, elapsed time.Duration) {
	for id, g := range groups {
		if g.Leader == 0 || id == catalog.Group {
			continue
		}
		count := l[id]
		count.latest = 0
		for _, u := range g.Usage {
			count.latest += float64(u.Series)
		}
		count.known += elapsed
		count.average += (count.latest - count.average) * min(1, float64(elapsed)/float64(min(count.known, loadTimeConstant)))
		l[id] = count
	}
}

// weights returns each partition's cost to a node, which is 1 for an empty one. One that has never been reported
// counts as the mean.
//
// The latest total is shared out in proportion to the averages. So the weights are right from the first poll on, both in
// a cluster that is filling and on a node that has just come to lead the catalog.
func (l load) weights(partitions int) map[multiraft.Group]float64 {
	var total seriesCount
	for _, count := range l {
		total.latest += count.latest
		total.average += count.average
	}
	weights := map[multiraft.Group]float64{}
	for id := range multiraft.Group(partitions) {
		share := 1 / float64(max(len(l), 1))
		if count, reported := l[id]; reported {
			share = count.average / max(total.average, 1)
		}
		weights[id] = 1 + share*total.latest/emptyPartition
	}
	return weights
}
