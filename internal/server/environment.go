package server

import (
	"net"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

// An environment is the clock, disk and network that a node uses. In a build with the "faults" tag, they can be
// told to misbehave.
type environment struct {
	clock clock.Clock
	// fast says that a benchmark is taking the clock through days in seconds.
	fast bool
	// tenantPartitions is for catalog.InitialCluster.
	tenantPartitions int
	// movesPerSecond is for balancer.Config.
	movesPerSecond int

	disk       vfs.FS
	wrap       func(net.Conn, rpc.NodeID) net.Conn
	wrapBucket func(bucket.Bucket) bucket.Bucket
	catalogCut func() bool
	routes     func(*node) []rest.Route
	// alwaysSweep is as in writeloop.Server.
	alwaysSweep bool
}

// logLimits returns the limits of the replicated logs. Those count ticks of real time, which a fast clock does not hasten.
func (e environment) logLimits(memory int64) multiraft.Limits {
	limits := multiraft.LimitsWithin(memory)
	if e.fast {
		limits.SnapshotInterval = 2 * time.Second
		limits.Retention = time.Second
	}
	return limits
}
