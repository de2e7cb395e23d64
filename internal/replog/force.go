package replog

import (
	"errors"

	"github.com/harborlight/tidemark/internal/disk"
	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/replog/core"
)

// Survivor is a replica on the disk of a node that is not running.
type Survivor struct {
	Group  Group
	Voters []peer.ID // as far as the replica knows
	Commit uint64
}

// Force makes a node that is not running the only voter of each of its groups
// that choose picks, and commits all that it has logged for them. It returns those.
//
// It is the last resort for groups whose majority is lost for good: whatever
// was acknowledged without this replica is gone. The other voters must never
// come back with their disks. A choose that picks nothing just lists the replicas.
func Force(self peer.ID, fsys disk.FS, choose func(Survivor) bool) ([]Survivor, error) {
	var env offline
	node, err := core.Open(Config{Self: self, FS: fsys}.withDefaults().core(&env, func(core.Event) {}))
	if err != nil {
		return nil, err
	}
	var forced []Survivor
	for _, g := range node.Views().Groups() {
		status, _ := node.Views().Status(g)
		if s := (Survivor{g, status.Voters, status.Commit}); choose(s) {
			node.Force(g)
			forced = append(forced, s)
		}
	}
	node.Stop()
	for node.Settle(); !node.Done(); node.Settle() {
		j := env.jobs[0]
		env.jobs = env.jobs[1:]
		j.work()
		j.then()
	}
	if node.Stats().Unwritten {
		err = ErrDiskFull
	}
	return forced, errors.Join(err, node.Err(), node.Close())
}

// offline is a world without peers, whose jobs wait to be run.
type offline struct{ jobs []job }

func (*offline) Send(peer.ID, peer.Lane, []byte) {}

func (o *offline) Go(_ core.Queue, work, then func()) { o.jobs = append(o.jobs, job{work, then}) }
