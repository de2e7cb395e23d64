package node

import (
	"net"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/disk"
	"github.com/harborlight/tidemark/internal/peer"
)

// A machine is the clock, disk and network that a node is handed. A build with
// the "faults" tag hands it ones that can be told to misbehave.
type machine struct {
	clock  clock.Clock
	disk   disk.FS
	wrap   func(net.Conn, peer.ID) net.Conn
	routes func(*life) []rest.Route
}
