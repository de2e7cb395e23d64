package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
)

func TestAMissingFileIsDamageOnlyWhileItsTransferLasts(t *testing.T) {
	for ended, want := range map[bool]machineState{false: machineDamaged, true: machineOpen} {
		c := newLockstep(t, 1)
		n := c.nodes[0]
		r := n.replicas[0]
		manifest := &snapshot.Manifest{Generation: r.machine.generation, Files: []snapshot.File{{Name: "deleted", Size: 1}}}
		s := &snapshotSender{r: r, to: 2, manifest: manifest}
		n.senders = append(n.senders, s)
		r.machine.pins++

		s.read(0, 0)
		if ended {
			s.end()
		}
		c.quiesce()
		require.Equal(t, want, r.machine.state, "the transfer has ended: %t", ended)
	}
}
