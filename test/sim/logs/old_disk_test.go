package logs

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft/core"
	"github.com/harborlight/tidemark/test/sim"
)

// An old disk returns when the only node that could find it old is cut off, and the only other has been away since before.
func TestOldDisksBesideALaggingNode(t *testing.T) {
	sim.RunFewer(t, 4, []string{"old_folder", "old_volume", "old_disk_waited", "stale_disk_refused"}, func(_ *testing.T, seeded *sim.World) {
		w := &world{World: seeded}
		w.Play(func() {
			w.bootstrap()
			w.startClients()
			for range 2 {
				w.storm(w.UpTo(10 * time.Second))
				w.calm()
				w.restoreBesideLagging()
				w.calm()
			}
		}, w.describe)
	})
}

// cutOff cuts a node's links for some time, or with 0 mends them.
func (w *world) cutOff(n *node, lasts time.Duration) {
	for _, other := range w.nodes {
		w.net.cut[link{n.id, other.id}], w.net.cut[link{other.id, n.id}] = w.Now+lasts, w.Now+lasts
	}
}

// restoreBesideLagging restores either a folder, which shows that it is a copy, or a volume that was saved well after
// the lagging node had left.
func (w *world) restoreBesideLagging() {
	g := sim.Pick(w, w.groups...)
	if len(g.wanted) != 3 || slices.ContainsFunc(w.groups, func(g *group) bool { return len(g.wanted) < 3 }) {
		return
	}
	roles := w.Rand.Perm(3)
	lagging, restored, knowing := w.node(g.wanted[roles[0]]), w.node(g.wanted[roles[1]]), w.node(g.wanted[roles[2]])
	w.underReplicated = true
	w.Pass(5 * time.Second)
	w.cutOff(lagging, time.Minute)
	copied := w.OneIn(2)
	if !copied {
		w.Pass(4 * time.Second)
	}
	old := restored.disk.Crash(nil)
	w.Pass(6 * time.Second)

	w.Tell("node %d gets an old disk", restored.id)
	w.reached(map[bool]string{true: "old_folder", false: "old_volume"}[copied])
	w.cutOff(lagging, 0)
	w.cutOff(knowing, 10*time.Second)
	restored.process, restored.disk, restored.untrustedDisk, restored.copied = nil, old, true, copied
	restored.start()
	w.Pass(80 * core.TickInterval)
	if l := restored.process; l != nil && len(l.core.Stats().Awaited) > 0 {
		w.reached("old_disk_waited")
	}
}
