//go:build faults

package node

import (
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/disk"
	"github.com/harborlight/tidemark/internal/node/fault"
)

func newMachine(data string) machine {
	faults := fault.New(clock.System(), disk.OS(data))
	return machine{clock: faults, disk: faults.Disk, wrap: faults.Wrap, routes: func(l *life) []rest.Route {
		return faults.Routes(fault.Cluster{Network: l.network, Holders: l.catalog.Holders, Suspend: l.host.Suspend})
	}}
}
