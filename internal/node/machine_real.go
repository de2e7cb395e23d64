//go:build !faults

package node

import (
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/disk"
)

func newMachine(data string) machine {
	return machine{clock: clock.System(), disk: disk.OS(data), routes: func(*life) []rest.Route { return nil }}
}
