package core

import (
	"errors"
	"io/fs"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/rpc"
)

// termsPerLife is more elections than a group is expected to hold. See Status.Life.
const termsPerLife = 1 << 20

// Life changes whenever a group is forced or started anew, and so may have lost what it had committed. It
// also changes after a million elections. While it stays the same, the group's log has only been added to.
func (s Status) Life() uint64 { return s.Term / termsPerLife }

// Force makes this node the only voter of a group, and commits all of its log, and then some more entries.
// It is for a group whose majority is lost for good, and must come before the
// node has been given any other input.
func (n *Node) Force(g Group, more [][]byte) {
	r := n.replicas[g]
	if r == nil || r.raft == nil {
		return
	}
	// The leap in term outranks any election that the lost replicas may have held.
	r.term += termsPerLife
	r.vote = 0
	first := r.log.last + 1
	for _, data := range slices.Concat([][]byte{nil}, more) {
		r.log.append([]*pb.Entry{{Term: new(r.term), Index: new(r.log.last + 1), Data: data}})
	}
	r.commit = r.log.last
	r.members = quorum.Members{Index: first, Voters: []rpc.NodeID{n.cfg.Self}}
	r.saveEntries(first)
	r.saveState()
	r.startRaft()
}

// Discard deletes this node's replica of a group that is forced on another node,
// whose log may contradict this one. Like Force, it must come first.
func (n *Node) Discard(g Group) {
	if r := n.replicas[g]; r != nil && r.raft != nil {
		r.delete()
	}
}

// Rebootstrap starts a group anew in the given life, with this node as its only voter, and a machine that is opened
// from state. Its replica must have been discarded before the node was opened. Like Force, it must come first.
func (n *Node) Rebootstrap(g Group, life uint64, state []byte) error {
	r := n.replica(g)
	if r.raft != nil {
		return nil
	}
	r.term = life * termsPerLife
	voters := []rpc.NodeID{n.cfg.Self}
	if state == nil {
		r.bootstrap(voters, emptyIndex)
		return nil
	}
	// A log that began at emptyIndex would make an empty machine if its snapshot were damaged.
	manifest := snapshot.Manifest{Index: emptyIndex + 1, Term: r.term, Members: initialMembers(voters), State: state}
	if err := r.folder.Prepare(manifest); err != nil {
		return err
	}
	if err := r.folder.Commit(manifest); err != nil {
		return err
	}
	r.bootstrap(voters, manifest.Index)
	return nil
}

// Remains describes a replica on the disk of a node that is not running.
type Remains struct {
	Life uint64 `json:"life"`
	// The term and the index of its last entry. Of two replicas, the one that is ahead in those has all that the
	// other has committed.
	LastTerm uint64 `json:"last_term"`
	Last     uint64 `json:"last"`
	// Members are those that it knows of.
	Members quorum.Members `json:"members"`
}

// Survey describes the replicas of a node that has just been opened.
func (n *Node) Survey() map[Group]Remains {
	all := map[Group]Remains{}
	for _, r := range n.replicaList {
		if r.raft != nil {
			all[r.group] = Remains{Life: r.term / termsPerLife, LastTerm: r.log.termAt(r.log.last), Last: r.log.last, Members: r.members}
		}
	}
	return all
}

// A History names what a replica has committed: the entries up to Commit, of which Terms says where the latest began.
type History struct {
	Commit uint64
	Terms  []snapshot.TermStart
}

// Histories describes the committed logs of a node that has just been opened.
func (n *Node) Histories() map[Group]History {
	all := map[Group]History{}
	for _, r := range n.replicaList {
		if r.raft != nil {
			manifest, _ := r.folder.Read() // Without one, the terms begin with the log.
			r.machine.terms = manifest.Terms
			all[r.group] = History{Commit: r.commit, Terms: r.termsThrough(r.commit)}
		}
	}
	return all
}

// Replay returns a group's machine as Force would leave it, with all of the log applied. It is for a node that has just been opened.
func (n *Node) Replay(g Group, open opener) (StateMachine, error) {
	r := n.replicas[g]
	if r == nil || r.raft == nil {
		return nil, ErrNoReplica
	}
	manifest, err := r.folder.Read()
	if errors.Is(err, fs.ErrNotExist) {
		manifest, err = snapshot.Manifest{Index: emptyIndex}, nil
	}
	if err != nil {
		return nil, err
	}
	if manifest.Index < r.log.base {
		return nil, errors.New("the snapshot is older than the start of the log")
	}
	m, err := open(g, r.folder.Dir(manifest.Generation), Snapshot{State: manifest.State, Files: manifest.Names()})
	for next := manifest.Index + 1; err == nil && next <= r.log.last; {
		job := applyJob{machine: m, view: r.view, from: next}
		if next >= r.log.tailStart() {
			job.entries = r.log.from(next)
		} else if job.entries, err = readBack(n.wal.log, r.log.marksFrom(next), next, n.cfg.Limits.MessageBytes); err != nil {
			break
		}
		job.run()
		next, err = next+uint64(len(job.entries)), job.applyErr
	}
	return m, err
}
