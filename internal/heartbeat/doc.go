// Package heartbeat carries what intakes know about writes to the partitions, whose watermarks depend on it.
// Read package watermark first.
//
// It has three parts:
//   - The Sender, at each intake, is told of every write request (request.go). It turns those that fail or are slow
//     into holds (tracker.go), and once a second sends a heartbeat with them to every node that has a replica (compose.go).
//   - The Proposer, at each node, turns the heartbeats into one log entry a second for each partition that the node
//     leads (leader.go), and tells each intake what has been committed.
//   - Watermarks reads the resulting watermarks from any node.
//
// The heartbeats are also how nodes compare their clocks (agreement.go). NodeTime is the time that comes of it.
//
// Invariants:
//   - A heartbeat says that every request which the intake has seen is either acknowledged or under one of its holds. So
//     a query begun after a watermark was read sees all points up to it, whichever replica it was read from.
//   - A heartbeat's time is taken first. Its holds are taken once every request that had reached the machine by
//     then has been read.
//   - A heartbeat counts for a partition only if it is complete: it carries every hold that the partition is not known
//     to have committed. Any heartbeat may therefore be lost.
//   - A heartbeat carries a bounded number of holds. One stands for those of a crowd with a common cause (most_refused.go,
//     common_queue.go), and the others take turns while the partitions' clocks wait (outbox.go). No hold is dropped.
//   - Whenever an intake may have missed senders without a record, its next heartbeat belongs to a new epoch, which
//     partitions treat as a loss.
//   - A heartbeat that cannot reach a node goes through another, so an intake that is cut off from only some leaders
//     still holds their partitions. If it reaches none of a partition's majority, the cluster may have split, and its
//     heartbeats say so.
//   - Within an epoch, an intake's time advances with its monotonic clock.
//   - No tick is dated before its partition's clock, unless senders agree with the earlier time or none can be asked.
//   - A leader counts an intake's silence in ticks that it has committed, never in time. So a leader that is slow
//     itself takes no intake for lost, and an intake goes on sending it complete heartbeats (deferred.go).
//
// docs/formats/watermark.md describes the bytes.
package heartbeat
