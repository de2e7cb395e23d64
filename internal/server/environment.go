package server

import (
	"net"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

// A environment is the clock, disk and network that a node is handed. A build with
// the "faults" tag hands it ones that can be told to misbehave.
type environment struct {
	clock  clock.Clock
	disk   vfs.FS
	wrap   func(net.Conn, rpc.NodeID) net.Conn
	routes func(*node) []rest.Route
}
