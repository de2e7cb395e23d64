package core

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/rpc"
)

// changes is what a run of raft's output has to be logged for.
type changes struct {
	first         uint64 // of the new entries, if there are any
	vote, members bool
}

// advance takes all of raft's output. Entries count as stored at once, so that a
// leader need not wait for its own disk; only the responses that vouch for them do.
func (r *replica) advance() {
	if r.raft == nil || !r.raft.HasReady() {
		return
	}
	var c changes
	for again := true; again; again = r.raft.HasReady() {
		r.take(r.raft.Ready(), &c)
	}
	if c.first != 0 {
		r.saveEntries(c.first)
	}
	if c.vote || c.members {
		r.saveState()
	}
	if c.members {
		r.rooted = r.n.journal.end()
	}
	if c.first != 0 || c.vote {
		r.promise()
	}
	for _, m := range r.responses {
		r.hold(m)
	}
	clear(r.responses)
	r.responses = r.responses[:0]
}

// take brings the replica's own state in line with one Ready.
func (r *replica) take(rd raft.Ready, c *changes) {
	if hs := rd.HardState; hs != nil && (hs.GetTerm() != r.term || rpc.NodeID(hs.GetVote()) != r.vote) {
		r.term, r.vote, c.vote = hs.GetTerm(), rpc.NodeID(hs.GetVote()), true
		r.confirmed = 0
		r.electionBegan()
	}
	if len(rd.Entries) > 0 {
		first := rd.Entries[0].GetIndex()
		if first <= r.log.last {
			r.n.note(EntriesOverwritten)
			r.log.cut(first - 1)
		}
		r.log.append(rd.Entries)
		if c.first == 0 || first < c.first {
			c.first = first
		}
	}
	if s := rd.SoftState; s != nil {
		r.role, r.leader = s.RaftState, rpc.NodeID(s.Lead)
		r.endLeadership()
		if r.role == raft.StateLeader {
			r.beginLeadership()
		}
	}
	for _, m := range rd.Messages {
		r.route(m, c)
	}
	for _, state := range rd.ReadStates {
		r.readAnswered(state)
	}
}

// route sorts one of raft's messages: to be sent at once, to be held until the disk has caught up, or answered here.
func (r *replica) route(m *pb.Message, c *changes) {
	switch m.GetType() {
	case pb.MsgStorageAppend:
		for _, response := range m.Responses {
			if response.GetType() == pb.MsgStorageAppendResp {
				_ = r.raft.Step(response)
				continue
			}
			if response.GetType() == pb.MsgAppResp && !response.GetReject() && response.GetTerm() == r.term {
				r.confirmed = response.GetIndex()
			}
			r.responses = append(r.responses, response)
		}
	case pb.MsgStorageApply:
		for _, e := range m.Entries {
			if e.GetType() == pb.EntryConfChange {
				r.changeMembers(e)
				c.members = true
			}
			r.handed = e.GetIndex()
		}
		if r.handed > r.commit {
			r.commit = r.handed
			r.report = true
		}
		_ = r.raft.Step(m.Responses[0])
	case pb.MsgVote:
		// Or a candidate could win a term, crash, and stand in it again.
		r.responses = append(r.responses, m)
	default:
		r.deliver(m)
	}
}

func (r *replica) changeMembers(e *pb.Entry) {
	var change pb.ConfChange
	if err := proto.Unmarshal(e.Data, &change); err != nil {
		r.n.fail(fmt.Errorf("entry %d of group %d: %w", e.GetIndex(), r.group, err))
		return
	}
	state := r.raft.ApplyConfChange(&change)
	r.members = quorum.Members{
		Index: e.GetIndex(), Voters: convert[rpc.NodeID](state.Voters), Learners: convert[rpc.NodeID](state.Learners),
	}
	r.n.relate(r)
	if r.lead != nil {
		r.lead.enrol()
	}
}

// deliver puts a message in its envelope, or steps it if it is to this replica.
func (r *replica) deliver(m *pb.Message) {
	switch to := rpc.NodeID(m.GetTo()); {
	case !r.active():
	case to == r.n.cfg.Self:
		r.step(m)
	case m.GetType() == pb.MsgApp && r.lead != nil && r.lead.spares(to):
		r.n.note(EntriesWithheld)
	default:
		nb := r.n.neighbour(to)
		nb.out = appendMessage(nb.out, r.group, m)
		if len(nb.out) >= envelopeBytes {
			r.n.sendEnvelope(nb)
		}
	}
}
