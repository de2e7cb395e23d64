// Package watermark derives, from one partition's log, the time before which no
// more of a tenant's data is known to be on its way.
//
// The partition's clock is the oldest heartbeat among the intakes on its roster.
// In good health every watermark is that clock less the tenant's lateness. It is
// kept behind by the spans of time whose points may have been turned away:
//
//   - a trouble (trouble.go), which comes of a hold: an intake's report of a request
//     that was refused or abandoned, has no answer yet, or was accepted late;
//   - a loss (loss.go) of an intake, which may have turned senders away unrecorded. It
//     stays open while senders that know no other address are silent (rollcall.go).
//
// The tenant's watermark stops at the earliest of them. A series' own watermark stops
// only where it lacks a point in one. Nothing is stored for that: a reader takes the
// tenant's Outlook, and works it out from the series' timestamps (outlook.go).
//
// Invariants:
//   - A State is a function of the entries applied to it and of its Shard, which
//     is itself a function of the log. It reads no clock and does no I/O.
//   - Nothing new is ever placed below the watermark, so under unchanged settings
//     the watermark never goes back. The one exception is a clock found to have
//     run far ahead of every intake: see State.rewind.
//   - Whatever keeps the watermark back expires by the partition's clock, is
//     named by Explain, and yields to a release.
//
// docs/formats/watermark.md describes the bytes.
package watermark
