// Package watermark derives, from one partition's log, the time before which no more of a tenant's data is known to
// be on its way. Rules are evaluated only up to that time, so that missing data never pages anybody.
//
// Every intake sends a heartbeat each second, and the partition's leader writes them to the log as a Tick. The
// partition's clock is the oldest heartbeat among the intakes that it knows. In good health every watermark is that
// clock less the tenant's lateness.
//
// That is not enough once a write has failed, because its sender will send the same points again, perhaps a minute
// later. So the State remembers the spans of time whose points may have been turned away, until their senders have had
// time to retry. There are two sources of them:
//
//   - An intake reports a request that was refused or abandoned, has no answer yet, or was accepted late. The report
//     is a Hold, and what the State keeps of it is a trouble (trouble.go, retry.go).
//   - An intake falls silent or restarts, and so may have turned senders away without a record. That is a loss
//     (loss.go). It freezes every tenant for a retry horizon, and for longer while senders that know no other
//     intake stay silent (rollcall.go, stranded.go). An outage of the load balancer is one too (unreachable.go).
//
// The tenant's watermark stops at the earliest of these spans. The watermark of one series stops only where that
// series lacks a point within one. No gaps are stored: a reader takes the tenant's Outlook (outlook.go), and compares
// it with the series' timestamps (series.go). A trouble also says what is known of its sender, so that a host which
// dies while another's sender is stuck does not wait for it (identity.go).
//
// Invariants:
//   - A State is a function of the entries applied to it and of its Shard, which
//     is itself a function of the log. It reads no clock and does no I/O.
//   - Nothing new is ever placed below the watermark, so under unchanged settings
//     the watermark never goes back. The one exception is a clock found to have
//     run far ahead of every intake: see State.rewind.
//   - Whatever keeps the watermark back lasts for as long as there is a sign of it, and then expires
//     by the partition's clock. It is named by Explain, and ends when an operator releases the tenant.
//
// docs/watermark.md has every case in a table, and docs/formats/watermark.md describes the bytes. Outlooks may be worked
// out differently in a new release, but all that Apply does is a format: replicas of two releases must agree on it.
package watermark
