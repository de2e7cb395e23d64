package server

import "github.com/harborlight/tidemark/internal/rpc"

// runsV9 is query.Config.RunsV9.
func (n *node) runsV9(id rpc.NodeID) bool {
	m, ok := n.catalog.Member(id)
	return ok && m.Supports.Newest.WritesV9()
}
