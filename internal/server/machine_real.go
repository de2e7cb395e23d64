//go:build !faults

package server

import (
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/vfs"
)

func newMachine(data string) machine {
	return machine{clock: clock.System(), disk: disk.OS(data), routes: func(*life) []rest.Route { return nil }}
}
