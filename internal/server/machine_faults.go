//go:build faults

package server

import (
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/server/fault"
	"github.com/harborlight/tidemark/internal/vfs"
)

func newMachine(data string) machine {
	faults := fault.New(clock.System(), vfs.OS(data))
	return machine{clock: faults, disk: faults.Disk, wrap: faults.Wrap, routes: func(l *life) []rest.Route {
		return faults.Routes(fault.Cluster{Network: l.network, Holders: l.catalog.Holders, Suspend: l.host.Suspend})
	}}
}
