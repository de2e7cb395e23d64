// Package heartbeat connects intakes, partitions and readers of watermarks.
//
// The Sender at each intake watches write requests, and sends every node that
// holds a replica one beat a second. The Proposer at each node turns the beats
// into one log entry a second for each partition that it leads. Watermarks reads the
// resulting watermarks from any node.
//
// Invariants:
//   - A beat vouches only for requests that were acknowledged; the others are
//     under its holds. So a query begun after a watermark was seen holds all that
//     the watermark vouches for, whichever replica it was read from.
//   - A beat's time is taken first, and its holds once every request that had
//     reached the machine by then has been read.
//   - A beat vouches for a partition only if it carries every hold that the
//     partition is not known to have committed. Any beat may therefore be lost.
//   - Whenever an intake may have missed senders without a record, its next beat
//     belongs to a new run, which partitions treat as a loss.
//   - A beat that cannot reach a node goes through another, so an intake that is cut
//     off from only some leaders still holds their partitions. If it reaches none of
//     a partition's majority, the cluster may have split, and its beats say so.
//   - Within a run, an intake's time advances with its monotonic clock.
//   - A leader counts an intake's silence in ticks that it has committed, never in
//     time, so its own troubles cost no intake its place.
//
// docs/formats/watermark.md describes the bytes.
package heartbeat
