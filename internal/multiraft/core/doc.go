// Package core is a node's half of every replicated log that it takes part in,
// as one deterministic, single-threaded state machine.
//
// A [Node] owns no goroutine, clock or socket. It is fed ticks, messages and
// requests; [Node.Settle] then turns all that has changed into one batch for
// the write-ahead log and one envelope for each peer. Whatever touches a disk or
// a machine is handed to the [Env] as a job. Package replog runs a Node on
// goroutines. Most of its tests are in test/sim/logs, which runs the same Node from a seed.
//
// Consensus is go.etcd.io/raft's. Timers are ours: the library is never ticked,
// so that its one source of randomness is never used. A leader that is short of
// disk, CPU or network makes way for another (handover.go, distance.go).
//
// # A write, file by file
//
//  1. [Node.Propose] queues an entry at its group's leader, and [Node.Flush] gives all
//     that are queued to raft (proposal.go).
//  2. Raft's output is taken (advance.go). Entries go into the group's log (entrylog.go)
//     and, as records (record.go), into the next round of the write-ahead log (journal.go).
//     Messages go into one envelope for each peer (envelope.go, neighbour.go).
//  3. A follower admits them (replica.go), and answers once its own round is durable.
//  4. Committed entries are applied by a job (machine.go). Each replica publishes how far it
//     knows the log to be committed (view.go), and then tells the leader.
//  5. The proposal succeeds when a majority have done so (leader.go).
//
// The other files are for when something changes: election.go and handover.go choose leaders,
// by what condition.go and distance.go measure; steer.go moves replicas; compact.go takes
// checkpoints and trims the log; fetch.go, lend.go and shipment.go copy a checkpoint to
// another node; recover.go starts from the disk, once inspect.go has found its formats
// readable; force.go does without a lost majority.
//
// # Words
//
// A replica is hollow while it has no log. A life is one start of a node. A round is one write
// and sync of the write-ahead log, and a promise is a record that a peer will rely on: a vote
// or an entry. A neighbour vouches for a node whose disk is no older than it remembers.
// To touch a replica is to have the next Settle look at it.
//
// # Invariants, and the files that keep them
//
//   - No vote or acknowledgement of an entry leaves before the record behind it
//     is durable (journal.go).
//   - A proposal succeeds only once it is applied here, and a majority of the
//     voters have published a position at or past it (leader.go).
//   - A replica publishes no position until it has reached a read index that it
//     asked for in this life, from a leader that has committed in its own term
//     (reads.go).
//   - Membership changes one node at a time, and only once a majority knows of
//     the last change (steer.go).
//   - A node takes no part in a group until its peers have said that its disk is
//     no older than they remember it (neighbour.go).
//   - A replica without a log does not vote. It gets one by fetching a checkpoint
//     that covers an entry proposed after it asked, and so all that it may ever
//     have acknowledged (fetch.go, lend.go).
//   - Within one process a machine never goes back to an earlier state (machine.go).
//   - No committed entry is skipped. A machine that cannot apply one stops serving,
//     and takes no further checkpoint (machine.go).
//   - The write-ahead log is trimmed only behind every local checkpoint, and
//     waits for no absent node (compact.go).
package core
