// Package core is a node's half of every replicated log that it takes part in,
// as one deterministic, single-threaded state machine.
//
// A [Node] owns no goroutine, clock or socket. It is fed ticks, messages and
// requests; [Node.Settle] then turns all that has changed into one batch for
// the write-ahead log and one envelope for each peer. Whatever touches a disk or
// a machine is handed to the [Env] as a job. Package replog runs a Node on
// goroutines; package sim runs the same Node from a seed.
//
// Consensus is go.etcd.io/raft's. Timers are ours: the library is never ticked,
// so that its one source of randomness is never used. A leader that is short of
// disk, CPU or network makes way for another (handover.go, distance.go).
//
// The invariants, and the files that keep them:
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
//   - The write-ahead log is trimmed only behind every local checkpoint, and
//     waits for no absent node (compact.go).
package core
