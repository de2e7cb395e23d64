package server

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
	"github.com/harborlight/tidemark/internal/server/datadir"
)

// A process that ran alone may be restored with its memory and its disk after its cluster has grown, while its folder for state
// is not. It then takes writes under a note that the cluster knows. After a restart, that would look as if only the disk had been
// put back, and the disk would be discarded. Only the restored process can tell, by members in its peers file that it has never known,
// or by the loss of its datadir.State.Mark, which shows that it cannot see that file.

const (
	// peersTimeout is how long a write waits for a read of the peers file.
	peersTimeout = 2 * time.Second
	// lastReadTimeout is how long a node that is stopping waits for one.
	lastReadTimeout = 500 * time.Millisecond
)

// checkForRestoredMemory comes before each write that a node takes alone. Unless the peers file shows in time that the process
// is not a restored one, it gives the disk a note that no cluster knows. So a folder for state that hangs stops no writes.
func (n *node) checkForRestoredMemory() error {
	if n.lone.doubted.Load() {
		return nil
	}
	if read := n.peersInTime(); read.err == nil && read.mark == n.lone.mark.Load() && !n.hasForgotten(read.peers) {
		return nil
	}
	return n.doubtLoneWrites()
}

func (n *node) peersInTime() peersRead {
	select {
	case read := <-n.lone.peers.read(n.cfg.Data, n.self.Peer):
		return read
	case <-time.After(peersTimeout):
		return peersRead{err: context.DeadlineExceeded}
	}
}

// wroteInSightOfState reports whether the process that took the disk's last lone writes would have noticed that its cluster has grown.
// Only its mark shows that, in a peers file with members which the disk lacks. Any other may have been restored without knowing.
func (n *node) wroteInSightOfState(cfg bootstrap.Config) bool {
	state, err := datadir.StateOf(n.cfg.Data, n.self.Peer)
	if err != nil {
		return false
	}
	marked := state.PeersWithMark(n.dir.StateMark())
	return len(marked) == 1 && len(forgotten(cfg, marked[0].Cluster, marked[0].Members)) > 0
}

func (n *node) doubtLoneWrites() error {
	n.lone.mu.Lock()
	defer n.lone.mu.Unlock()
	if n.lone.doubted.Load() {
		return nil
	}
	known, err := n.dir.WroteAlone()
	if err == nil {
		err = n.dir.SaveWroteAlone(max(newNote(), known+1))
	}
	n.lone.doubted.Store(err == nil)
	return err
}

// endDoubt makes another note for the catalog, since a process that was saved during the doubt must keep one that is unknown.
func (n *node) endDoubt(mark uint64) {
	n.lone.mu.Lock()
	defer n.lone.mu.Unlock()
	n.lone.doubted.Store(false)
	_ = n.noteLoneWrites(mark) // After an error, the disk would only be kept where it could have been discarded.
}

// watchForRestoredMemory tells the operator of a restored process, and ends a doubt once the peers file shows that there is none.
func (n *node) watchForRestoredMemory(ctx context.Context) error {
	for running := true; running; {
		running = clock.Sleep(ctx, diskCheckEvery)
		if !n.lone.taken.Load() || !n.alone() {
			continue
		}
		switch read := n.awaitPeers(ctx); {
		case read.err != nil:
		case !n.hasForgotten(read.peers):
			if running && n.lone.doubted.Load() {
				n.endDoubt(read.mark)
			}
		case n.doubtLoneWrites() == nil:
			n.cfg.Logger.Warn("this process seems to have been restored from before its cluster grew, and will keep its disk for the operator; "+
				"restart it, so that it waits for the other members", "file", read.file)
			return nil
		}
	}
	return nil
}

// awaitPeers leaves a read that hangs behind soon after ctx has ended.
func (n *node) awaitPeers(ctx context.Context) peersRead {
	result := n.lone.peers.read(n.cfg.Data, n.self.Peer)
	select {
	case read := <-result:
		return read
	case <-ctx.Done():
	}
	select {
	case read := <-result:
		return read
	case <-time.After(lastReadTimeout):
		return peersRead{err: ctx.Err()}
	}
}

// hasForgotten reports whether a peers file has a member of this cluster that the catalog lacks.
func (n *node) hasForgotten(was datadir.Peers) bool {
	if was.Cluster.ID != n.catalog.Cluster().ID {
		return false
	}
	for id := range was.Members {
		if _, known := n.catalog.Member(id); !known {
			return true
		}
	}
	return false
}

// A peersReader reads the peers file for all who wait for it at once, so that a folder which hangs ties up one thread.
type peersReader struct {
	mu    sync.Mutex
	begun atomic.Uint64
	last  peersRead
}

type peersRead struct {
	file  string
	peers datadir.Peers
	mark  uint64
	err   error
}

// read sends the result of a read that began after the call.
func (r *peersReader) read(data, address string) <-chan peersRead {
	result, before := make(chan peersRead, 1), r.begun.Load()
	go func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.begun.CompareAndSwap(before, before+1) {
			r.last = readPeers(data, address)
		}
		result <- r.last
	}()
	return result
}

// readPeers finds no peers and no mark for a node that has no folder for state, or that may not use it.
func readPeers(data, address string) peersRead {
	state, err := datadir.StateOf(data, address)
	if err != nil {
		return peersRead{}
	}
	peers, err := state.Peers()
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) {
		return peersRead{}
	}
	if err != nil {
		return peersRead{err: err}
	}
	return peersRead{file: state.PeersFile(), peers: peers, mark: state.Mark(peers)}
}
