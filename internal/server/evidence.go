package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/server/datadir"
)

// A machine that is rolled back whole takes its progress file along. So a node notes its progress in two more places.
// The machine's memory proves that a restart has lost nothing. The bucket shows that the node went on without a peer,
// which would otherwise vouch for the old disk. See journal/witnesses-of-a-disk.md.

// longestNoteInterval is how often the note in the bucket is renewed in the end, while a peer stays away.
const longestNoteInterval = time.Minute

// evidence is what the node knows of its disk from those places.
type evidence struct {
	// memory is nil where it is not needed, or cannot be written. remembered is what it had at the start.
	memory     *datadir.State
	remembered uint64
	// noted is what the bucket has, or nil until that has been read.
	noted atomic.Pointer[uint64]
	// verdict is the latest multiraft.Evidence.
	verdict atomic.Int64
}

// usesWitness reports whether the node keeps a note in the bucket.
func (n *node) usesWitness() bool {
	return n.bucket != nil && !n.alone() && !n.clusterVersion().WritesV11()
}

// openEvidence returns multiraft.Config.Evidence.
func (n *node) openEvidence() func(uint64) multiraft.Evidence {
	e, usesWitness := &n.evidence, n.usesWitness()
	if n.bucket != nil || n.catalog.Cluster().Replicas == 1 {
		if state, err := datadir.StateOf(n.cfg.Data, n.self.Peer); err == nil {
			if state, err = state.InMemory(); err == nil {
				e.memory, e.remembered = &state, state.Progress(n.self.ID)
			}
		}
		n.tasks = append(n.tasks, n.rememberProgress)
	}
	if n.bucket != nil {
		n.tasks = append(n.tasks, n.keepWitness)
	}
	return func(syncSeq uint64) multiraft.Evidence {
		verdict := multiraft.Unproven
		switch noted := e.noted.Load(); {
		case syncSeq == 0 || (0 < e.remembered && e.remembered <= syncSeq):
			verdict = multiraft.Newest
		case usesWitness && (noted == nil || *noted > syncSeq):
			verdict = multiraft.Suspect
		}
		e.verdict.Store(int64(verdict))
		return verdict
	}
}

func (e *evidence) says(verdict multiraft.Evidence) bool { return e.verdict.Load() == int64(verdict) }

// rememberProgress keeps the machine's memory up to date, from when the disk is known to be the newest.
func (n *node) rememberProgress(ctx context.Context) error {
	e, isNewest := &n.evidence, false
	for noted := uint64(0); e.memory != nil && clock.Poll(ctx, diskCheckEvery); {
		isNewest = isNewest || e.says(multiraft.Newest) || n.host.DiskCheck().Passed
		if syncSeq := n.host.SyncSeq(); isNewest && syncSeq != noted && !n.alone() {
			n.remember(syncSeq)
			noted = syncSeq
		}
	}
	return nil
}

func (n *node) remember(syncSeq uint64) {
	if memory := n.evidence.memory; memory != nil {
		_ = memory.SaveProgress(n.self.ID, syncSeq) // The next start then waits for a witness.
	}
}

// keepWitness reads the note in the bucket if the disk depends on it. Later it writes one whenever the node leaves another
// peer behind, and then ever more seldom.
func (n *node) keepWitness(ctx context.Context) error {
	isNoteAhead := n.readWitness(ctx)
	var next, interval time.Duration
	for leftBehind := 0; clock.Poll(ctx, diskCheckEvery); {
		check, now := n.host.DiskCheck(), n.env.clock.Mono()
		if check.LeftBehind > leftBehind {
			next, interval = now, diskCheckEvery
		}
		leftBehind = check.LeftBehind
		// A note that is ahead of a disk that its peers have accepted would make the next start wait for nothing.
		if isDue := leftBehind > 0 || isNoteAhead; !isDue || now < next || !n.usesWitness() {
			continue
		}
		if n.blocks.SaveProgress(ctx, n.self.ID, n.host.SyncSeq()) == nil {
			isNoteAhead = false
		}
		interval = min(2*max(interval, diskCheckEvery), longestNoteInterval)
		next = now + interval
	}
	return nil
}

// readWitness returns once the bucket has cleared the disk, or the peers have. It reports whether the note may be ahead of the disk.
func (n *node) readWitness(ctx context.Context) (mayBeAhead bool) {
	e := &n.evidence
	for ; e.says(multiraft.Suspect) && ctx.Err() == nil; clock.Poll(ctx, diskCheckEvery) {
		if n.host.DiskCheck().Passed {
			e.verdict.Store(int64(multiraft.Unproven))
			return true
		}
		if e.noted.Load() != nil {
			continue
		}
		if noted, err := n.blocks.Progress(ctx, n.self.ID); err == nil {
			e.noted.Store(&noted)
		}
	}
	return false
}
