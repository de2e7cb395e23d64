// Package core runs all of one node's Raft replicas as a single deterministic state machine.
//
// The simple design gives each Raft group a goroutine, a log file and messages of its own. With hundreds of
// groups on a node, that costs hundreds of syncs and packets for each write. Here all groups share one
// write-ahead log (WAL), and whatever they have to write or send at one time is combined: into one group
// commit for the disk, and one message batch for each peer.
//
// A [Node] is used like raft's RawNode, and owns no goroutine, clock or socket. The caller feeds it ticks,
// messages and proposals, and then calls [Node.Process]. Work that touches a disk or a state machine is handed
// to the [Env] as a job. Package multiraft runs a Node on goroutines. Most of the tests are in test/sim/logs,
// which runs the same Node from a seed.
//
// Consensus is go.etcd.io/raft's, but the timers are ours. The library is never ticked, because its election
// timeout is random in a way that a simulation cannot seed.
//
// # The path of a write
//
//  1. [Node.Propose] queues an entry at its group's leader, and [Node.Flush] gives all queued entries to raft
//     (proposal.go).
//  2. The replica handles raft's Ready (ready.go). Entries go into the group's log (entrylog.go) and, as
//     records (record.go), into the next group commit (wal.go). Messages go into the peer's next batch
//     (batch.go, peer.go).
//  3. A follower steps them (replica.go), and responds once its own group commit is durable.
//  4. A job applies the committed entries (machine.go). Each replica publishes its commit index to readers
//     (view.go), and then acknowledges that index to the leader.
//  5. The proposal succeeds when a majority have done so (leader.go). That is one round trip later than in
//     plain Raft, and it lets readers find every acknowledged write without a leader (package quorum).
//
// # The other files
//
//   - election.go, succession.go and leader_transfer.go choose leaders, by what health.go and latency.go measure.
//   - shortcuts.go keeps from raft the messages that would tell it nothing.
//   - catch_up.go paces the return of a node.
//   - membership.go adds and removes replicas.
//   - compaction.go takes snapshots and trims the WAL.
//   - snapshot_send.go, snapshot_receive.go and snapshot_message.go copy a snapshot to another node.
//   - recover.go starts a node from its disk, once inspect.go has found the formats readable.
//   - force.go revives a group whose majority is lost.
//
// # Invariants, and the files that keep them
//
//   - No vote or acknowledgement of an entry is sent before its record is durable (wal.go).
//   - A proposal succeeds only once it is applied here, and a majority of the voters have published a commit
//     index at or past it (leader.go).
//   - After a start, a replica publishes no commit index until it has reached a read index that it has
//     requested since, from a leader that has committed an entry of its own term (read_index.go).
//   - Membership changes only once a majority knows of the last change. It changes one node at a time, except
//     that one voter becomes three in a joint change (membership.go).
//   - A node takes no part in a group until its peers have confirmed that its disk is no older than they
//     remember it (peer.go), and one of them is known to have heard it to its end (witness.go).
//   - A committed entry is never overwritten. A replica whose leader contradicts one halts (fork.go).
//   - A replica without a log does not vote. It gets one from a snapshot that covers an entry proposed after
//     it asked, and therefore all that it may ever have acknowledged (snapshot_send.go).
//   - Within one process a state machine never goes back to an earlier state (machine.go).
//   - No committed entry is skipped. A state machine that cannot apply one stops serving, and takes no
//     further snapshot (machine.go).
//   - The WAL is trimmed only behind every local snapshot, and waits for no absent node (compaction.go).
package core
