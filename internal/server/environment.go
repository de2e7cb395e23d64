package server

import (
	"net"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

// An environment is the clock, disk and network that a node uses. In a build with the "faults" tag, they can be
// told to misbehave.
type environment struct {
	clock      clock.Clock
	disk       vfs.FS
	wrap       func(net.Conn, rpc.NodeID) net.Conn
	wrapBucket func(bucket.Bucket) bucket.Bucket
	routes     func(*node) []rest.Route
}
