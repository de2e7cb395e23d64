// Package watermark derives, from one partition's log, the time before which no
// more of a tenant's data is known to be on its way.
//
// The partition's clock is the oldest heartbeat among the intakes on its roster.
// A tenant's watermark is that clock less the tenant's lateness, kept behind:
//
//   - holds, by which an intake reports requests that it refused, has not yet
//     acknowledged, or accepted late, unless their series always come that late;
//   - the freeze, after an intake was lost and may have turned senders away unrecorded,
//     and for as long as it may be doing so on the far side of a split;
//   - the roll call, while the series that came through a departed intake have
//     not turned up again.
//
// Invariants:
//   - A State is a function of the entries applied to it and of the census, which
//     is itself a function of the log. It reads no clock and does no I/O.
//   - Nothing new is ever placed below the watermark, so under unchanged settings
//     the watermark never goes back. The one exception is a clock found to have
//     run far ahead of every intake: see State.rewind.
//   - Whatever keeps the watermark back expires by the partition's clock, is
//     named by Explain, and yields to a release.
//
// docs/formats/watermark.md describes the bytes.
package watermark
